// Rules 4 to 6: the last word on which packets reach this host's game servers.
#pragma once

#include <deque>

#include "fabric/cluster/far_sites.h"
#include "fabric/connection/closed_ports.h"
#include "fabric/connection/coming_packets.h"
#include "fabric/connection/delivered_names.h"
#include "fabric/connection/ended_flows.h"
#include "fabric/connection/removed_addresses.h"
#include "fabric/connection/yields.h"
#include "fabric/offload/lent_holds.h"
#include "fabric/placement/backends.h"
#include "fabric/recovery/deposits.h"
#include "fabric/recovery/kept_votes.h"
#include "fabric/tables/bars.h"
#include "fabric/tables/pages.h"
#include "fabric/tcp/brake.h"
#include "fabric/tcp/deaf_servers.h"
#include "fabric/tcp/receipts.h"
#include "fabric/tcp/unanswered_syns.h"
#include "fabric/tcp/young_clients.h"
#include "table/recent_names.h"
#include "table/zeroed_array.h"

namespace ff {

class Gate {
 public:
  Gate(Node& node, AgentPorts& ports, HoldTable& table, const Deposits& deposits);

  ComingPackets& coming() { return coming_; }
  void on_admit(const msg::Admit& admit);
  void on_data(Peer& from, const msg::Data& data);
  void on_named_data(Peer& from, const msg::NamedData& data);
  // A datagram from a forwarder's kernel that this host's has left to us.
  void on_tunnelled(Bytes datagram);
  void on_ports_used(Peer& from, const msg::PortsUsed& used);
  void on_query(Peer& from, const msg::Query& query);
  void on_yield(Peer& from, const msg::Yield& yield);
  void on_copy(Peer& from, const msg::Copy& copy);
  void on_server_packet(MutableBytes bytes);
  // The kernel passes no packet unless `host_is_sound`.
  Time tick(bool fresh_view, bool host_is_sound);

  // Tells the homes whose seats are newer than `before` which addresses this host has.
  void on_new_seats(Revision before);

  void set_recorded_addresses(const std::vector<IpAddress>& addresses) {
    removed_.set_recorded(addresses, sweeper_.laps());
  }

  void doubt_table() { kept_votes_.begin(); }
  // Finds the connections whose servers have closed them unseen.
  void ask_all_again() { asks_again_ = true; }
  // Resets a TCP connection whose server the host can no longer reach.
  void end_vanished(const Flow& flow);
  // Answers may be lost or waiting on their way to this agent, so that silence proves nothing.
  void note_overload() {
    overloaded_at_ = node_.clocks.awake();
    deaf_servers_.forget_all();
  }
  // Resets both ends of every connection.
  void abort_all();
  // Resets the server's end of a TCP connection, and gives up the hold.
  void abort(Hold& hold) {
    reset_server(*refreshed(&hold));
    let_go_early(hold);
  }
  // The home that passes this host's routes and releases on to the other sites.
  Peer* spreader(ShardId shard) const;

  bool has_storage() const { return ports_.reserve_table(table_.next_growth()); }
  const LentHolds& lent() const { return lent_; }
  YoungClients& young_clients() { return young_clients_; }
  Backends& backends() { return backends_; }
  DeliveredNames& delivered() { return delivered_; }
  EndedFlows& ended_flows() { return ended_flows_; }
  Receipts& receipts() { return receipts_; }
  FarSites& far_sites() { return far_sites_; }
  std::vector<size_t> holds_by_backend() const;

  // The holds are in the table, which outlives the process.
  void serialize(Archive& archive);

 private:
  struct Unanswered {  // It is looked at again at `due`, unless an answer has come.
    Time due;
    Hold* hold;
    HoldId id;
  };

  struct KeptReset {
    uint32_t seq = 0;
    bool is_probed_twice = false;
  };

  // With what the kernel has seen of it.
  Hold* refreshed(Hold* hold);
  Ballot floor() const { return node_.clocks.ballot() - kFloorLag; }
  // In the first site from our own on that has such a one.
  Peer* holder_of(ShardId shard, absl::FunctionRef<bool(const Peer&)> is_fit) const;
  bool is_too_old(const msg::Admit& admit, const Key& key) const;
  bool may_be_refused(const msg::Admit& admit, const Key& key);
  bool must_leave(const Hold& hold) const;
  // Null if the client has been refused.
  // With this part of the repeaters' share, from 0 to 1.
  bool has_place(const Flow& flow, double of_repeaters) const;
  Hold* begin_hold(const Key& key, uint32_t isn);
  void note_admitted(Hold& hold, const msg::Admit& admit, const Packet& packet);
  void pass(const Peer& from, Hold& hold, const Packet& packet, bool ends_handshake);
  bool spares_cookie(const Hold& hold, const Packet& packet, bool ends_handshake);
  void deliver(Hold& hold, const Packet& packet);
  void follow_server(Hold& hold, const Packet& packet);
  template <typename Message>
  void tell_homes(const Hold& hold, const Message& message);
  void announce(const Hold& hold);
  Time announce_unanswered();
  Time announce_quiet();
  void announce_resident(const Hold& hold);
  void notice_returns();
  bool has_new_home(const Hold& hold) const;
  void announce_close(const Hold& hold);
  size_t sweep(size_t stripe);
  void sweep_udp(Hold& hold, Seconds now);
  void end_on_removed_address(Hold& hold);
  void keep_alive(Hold& hold, Seconds now);
  std::optional<Duration> cut_off_for(const Hold& hold) const;
  void keep_through_split(Hold& hold, Seconds now) const;
  void tell_if_quiet(Hold& hold, Seconds now);
  bool may_be_given_away(const Flow& flow) const;
  void let_go(Hold& hold);
  // Its route is still in use, and the packets that come by it are no strays.
  void let_go_early(Hold& hold) {
    closed_[static_cast<uint32_t>(hold.id)] = hold.id;
    let_go(hold);
  }
  void release(const Key& key);
  void refuse(const Key& key, uint32_t isn, Counter why);
  void release_later(const Key& key);
  void release_refused();
  void end_dropped(bool host_is_in_order);
  void count_unsent_error(Hold& hold, Seconds now);
  void send_to_server(const Hold& hold, const Segment& segment);
  void ask_server(const Hold& hold);
  void ask_after_absence();
  void probe_client(const Hold& hold);
  bool answers_question(const Hold& hold, const Packet& packet) const;
  void probe_aborted_again();
  bool keeps_reset(Hold& hold, const Packet& packet, bool was_asked);
  void keep_reset(Hold& hold, uint32_t seq);
  void keep_reset_if_owed(Hold& hold);
  void send_kept_reset(Hold& hold);
  void reset_server(const Hold& hold);
  void reset_both_ends(Hold& hold, Counter why);
  bool is_repeated_syn(const msg::Admit& admit, const Hold& hold, const Packet& packet);
  bool list(SiteId asker, const msg::Copy& copy, msg::Page& whole);

  Node& node_;
  AgentPorts& ports_;
  HoldTable& table_;
  ComingPackets coming_{node_.hasher, table_};
  const Deposits& deposits_;
  Backends backends_;
  LentHolds lent_;
  std::vector<uint8_t> mended_;
  Brake brake_{node_};
  Bars bars_{node_};
  Yields yields_{node_, table_.header()};
  UnansweredSyns unanswered_syns_{node_, table_};
  DeafServers deaf_servers_{node_, table_, lent_};
  ClosedPorts closed_ports_;
  EndedFlows ended_flows_{node_, table_, lent_};
  Receipts receipts_{node_.clocks};
  RemovedAddresses removed_{node_.settings};
  YoungClients young_clients_{node_, ports_, lent_};
  PageServer pages_;
  Sweeper sweeper_;
  std::deque<std::pair<Hold*, HoldId>> gone_quiet_;  // UDP flows whose homes have yet to be told.
  TokenBucket quiet_notices_{50'000, 500};
  TokenBucket lag_questions_{10'000, 1000};   // After a crash, every hold may have one.
  std::deque<std::pair<Time, Key>> refused_;  // With the time to release each.
  std::deque<Unanswered> unanswered_;         // New TCP tuples, whose routes wait for their servers' answers.
  std::deque<Unanswered> probed_;             // The unused connections that get a second probe.
  std::deque<Unanswered> aborted_;            // So do those whose clients may ignore a RST.
  absl::flat_hash_map<HoldId, KeptReset> kept_resets_;
  Time answers_due_by_{};  // To the questions after an absence.
  DeliveredNames delivered_{node_};
  RecentNames<bool> admitted_syns_;              // Hashes of recent Admits.
  ZeroedArray<HoldId, size_t{1} << 16> closed_;  // Recent holds that ended while their routes were in use.
  FarSites far_sites_{node_};
  bool has_fresh_view_ = true;
  bool quorum_in_sight_ = false;
  Time quorum_seen_at_ = node_.clocks.awake();
  Revision told_seats_ = Revision::kNone;
  uint32_t tell_until_lap_ = 0;
  uint64_t changes_seen_ = 0;
  std::vector<NodeId> missed_forwarders_;
  size_t unasked_ = table_.records().size();  // The records below this may have missed their servers' RSTs.
  bool asks_again_ = false;
  Time overloaded_at_{};  // On the awake clock.
  KeptVotes kept_votes_{table_.header()};
  Time ticked_at_{};
  Time sweep_from_{};
};

}  // namespace ff
