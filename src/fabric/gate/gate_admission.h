// Rule 4: a quorum's votes may be stale by the time that a first packet arrives, and a host may have no room
// or no server for it. Admission decides whether a tuple gets a hold here.
#pragma once

#include "fabric/gate/gate_delivery.h"
#include "fabric/gate/gate_limits.h"
#include "fabric/gate/gate_listing.h"
#include "table/recent_names.h"

namespace ff {

class GateAdmission {
 public:
  GateAdmission(const GateParts& parts, const HostView& view, GateListing& listing, GateDelivery& delivery);

  void on_admit(const msg::Admit& admit, const Packet& packet);

  bool has_storage() const { return ports_.reserve_table(table_.next_growth()); }
  Backends& backends() { return backends_; }
  GateLimits& limits() { return limits_; }

 private:
  // For a block, a limit, or another server's id. `hold` may be null.
  bool turns_away(const msg::Admit& admit, const Key& key, const Packet& packet, const Hold* hold);
  // If not, whoever must know has been told.
  bool finds_place(const msg::Admit& admit, const Key& key);
  bool may_be_refused(const msg::Admit& admit, const Key& key);
  bool must_leave(const Hold& hold) const;
  // With this part of the repeaters' share, from 0 to 1.
  bool has_place(const Flow& flow, double of_repeaters);
  // Both return null if the client has been refused.
  Hold* begin_hold(const msg::Admit& admit, const Key& key, const Packet& packet);
  std::optional<uint16_t> choose_backend(const Key& key, ServiceId service, const Packet& packet) const;
  void note_admitted(Hold& hold, const msg::Admit& admit, const Packet& packet);
  void announce_udp_flow(const msg::Admit& admit, const Hold& hold);
  bool has_come_before(const msg::Admit& admit, const Hold& hold);
  void refuse(const msg::Admit& admit, const Key& key, msg::Refusal why);

  Node& node_;
  AgentPorts& ports_;
  HoldTable& table_;
  LentHolds& lent_;
  HomeNotices& homes_;
  TcpRepair& tcp_;
  const HostView& view_;
  GateListing& listing_;
  GateDelivery& delivery_;
  Backends& backends_;
  GateLimits limits_{node_, table_, backends_};
  // Hashes of recent Admits. Ids are given in order, so the first is a ring, which stays in the cache.
  ZeroedArray<uint32_t, size_t{1} << 16> first_admits_;  // By hold.
  RecentNames<bool> later_admits_;
};

}  // namespace ff
