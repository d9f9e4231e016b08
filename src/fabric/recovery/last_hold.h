// A monitor that has restarted knows of no heartbeat, and so cannot expose an older copy of a host's table.
// But a host numbers its holds in order, and tells the homes in other sites of each. So an agent that takes
// up a table asks every forwarder for the last of those numbers. One that the table never gave exposes it.
//
// If every forwarder has restarted too, the table stays in use. Their ledgers may still have votes with such
// numbers, and those clients are probed, so that they speak and are reset.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/knowledge.h"
#include "fabric/tables/hold_table.h"
#include "fabric/transport/transport.h"

namespace ff {

// The forwarder's end.
class LastHolds {
 public:
  LastHolds(const Knowledge& node, Transport& transport) : node_(node), transport_(transport) {}

  void note(Route route);
  void on_question(Peer& from, const msg::LastHold& kept);
  bool may_know_lost_holds() const { return !kept_.empty(); }
  bool has_news() const { return node_.now() < news_until_; }
  // Its host has taken up a table from before that hold.
  bool is_lost(Route route) const;
  void forget_old();
  void tick();
  void serialize(Archive& archive) { archive(last_, kept_, since_); }

 private:
  struct Last {
    HoldId hold;
    Time heard_at;
  };

  bool is_recent(const Last& last) const;

  const Knowledge& node_;
  Transport& transport_;
  absl::flat_hash_map<NodeId, Last> last_;
  absl::flat_hash_map<NodeId, HoldId> kept_;  // By tables that may be older than this forwarder.
  Time since_ = node_.now();
  Time news_until_{};
};

// The agent's end.
class LastHoldCheck {
 public:
  LastHoldCheck(const Knowledge& node, Transport& transport, HoldTable::Header& header)
      : node_(node), transport_(transport), header_(header) {}

  // Before the agent makes a hold.
  void begin();
  // Called once a beat. Nothing waits for the answers, since a forwarder may be dead.
  void ask();
  bool exposes_table(const Peer& from, const msg::LastHold& last);
  void serialize(Archive& archive) { archive(kept_, asks_until_, answered_); }

 private:
  const Knowledge& node_;
  Transport& transport_;
  HoldTable::Header& header_;
  uint32_t kept_ = 0;  // The last number that the table had given when it was taken up.
  Time asks_until_{};
  absl::flat_hash_map<NodeId, bool> answered_;
  std::vector<NodeId> unasked_;  // In this lap.
  Time next_lap_at_{};
};

}  // namespace ff
