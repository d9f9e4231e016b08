// Rule 5: a hold must outlast every packet of its connection, and then go, so that its tuple and its record
// are free again. A sweep visits each hold for that, and for whatever else only the passing of time brings
// about.
#pragma once

#include "fabric/gate/closed_ports.h"
#include "fabric/gate/gate_parts.h"
#include "fabric/gate/idle_time.h"
#include "fabric/gate/removed_addresses.h"
#include "fabric/gate/residents.h"
#include "table/zeroed_array.h"

namespace ff {

class GateExpiry {
 public:
  GateExpiry(const GateParts& parts, HostView& view);

  Time tick();

  Residents& residents() { return residents_; }
  IdleTime& idle_time() { return idle_time_; }
  void set_recorded_addresses(const std::vector<IpAddress>& addresses) {
    removed_.set_recorded(addresses, sweeper_.laps());
  }
  // The host has sent this flow's client an error. `hold` may be null.
  void on_closed_port(const Flow& flow, Hold* hold);
  void on_confirmed(const Hold& hold);
  // Resets a TCP connection whose server the host can no longer reach.
  void end_vanished(const Flow& flow);
  // Ends the connections whose packets the host drops. Silence proves nothing unless it is in order.
  void end_dropped(bool host_is_in_order);
  // Resets the server's end of a TCP connection, and gives up the hold.
  void abort(Hold& hold);
  // Resets both ends of every connection.
  void abort_all();
  // Whether that hold has lately ended while its route was in use. The packets that come by it are no strays.
  bool has_ended_early(HoldId id) { return id != HoldId::kNone && closed_[static_cast<uint32_t>(id)] == id; }
  // Without the UDP flows whose clients have timed out.
  std::vector<size_t> holds_by_backend() const;

 private:
  // Most holds need nothing for many seconds. The sweep reads this byte in place of their two cache lines.
  class VisitTime {
   public:
    static constexpr Seconds kLongestRest{15};

    VisitTime() = default;  // At once.
    explicit VisitTime(Seconds at) : bits_(static_cast<uint8_t>(at.count() | kIsSet)) {}
    bool is_due(Seconds now) const {
      return bits_ == 0 || (bits_ - now.count() - 1) % kIsSet >= kLongestRest.count();
    }

   private:
    static constexpr uint32_t kIsSet = 128;

    uint8_t bits_ = 0;
  };

  size_t sweep(size_t stripe);
  void visit_due();
  Seconds rest_of(const Hold& hold, Seconds now) const;
  void visit(Hold& hold, Seconds now);
  void sweep_udp(Hold& hold, Seconds now);
  void end_on_removed_address(Hold& hold);
  void count_as_timed_out(const Hold& hold, bool is_so);
  void tell_if_half_open(const Hold& hold, Seconds now);
  void tell_if_quiet(Hold& hold, Seconds now);
  void count_unsent_error(Hold& hold, Seconds now);
  bool may_be_given_away(const Flow& flow) const;
  void end_if_over(Hold& hold);
  void erase(const Key& key, Hold& hold);
  void let_go(Hold& hold);
  void let_go_early(Hold& hold);

  Node& node_;
  AgentPorts& ports_;
  HoldTable& table_;
  LentHolds& lent_;
  HomeNotices& homes_;
  TcpRepair& tcp_;
  EndedFlows& ended_flows_;
  const Backends& backends_;
  HostView& view_;
  Sweeper sweeper_;
  std::vector<VisitTime> visit_at_;  // By record, like the next two.
  std::vector<bool> is_half_open_;   // As far as the homes have been told.
  std::vector<bool> has_timed_out_;
  std::vector<size_t> timed_out_by_backend_ = std::vector<size_t>(kMaxBackendsPerHost);
  TokenBucket half_open_notices_{20'000, 2'000};  // A flood's holds lie together.
  std::vector<Hold*> due_;
  std::vector<Hold*> ended_;
  Residents residents_{node_, sweeper_};
  RemovedAddresses removed_{node_};
  ClosedPorts closed_ports_;
  ZeroedArray<HoldId, size_t{1} << 16> closed_;
  IdleTime idle_time_{table_, view_, node_.now()};
  Time ticked_at_{};
  Time sweep_from_{};
};

}  // namespace ff
