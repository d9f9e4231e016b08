// Resets an open TCP connection whose server no longer hears its client, as when the host's firewall drops
// it. Each end's resends raise the suspicion, and the server's socket clears it with any bare ACK.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "fabric/knowledge.h"
#include "fabric/offload/lent_holds.h"
#include "fabric/tables/hold_table.h"
#include "fabric/tables/window.h"
#include "fabric/tcp/tcp_ends.h"

namespace ff {

class DeafServers {
 public:
  // The kernel must not have a hold during its wait, or the server's answer would pass unseen.
  DeafServers(const Knowledge& node, Notifier& notifier, const HoldTable& table, LentHolds& lent,
              const TcpEnds& ends)
      : node_(node), notifier_(notifier), table_(table), lent_(lent), ends_(ends) {
    lent.withhold_if([this](HoldId id) { return waits_.contains(id); });
  }

  // Both before the hold follows the packet.
  void on_client_packet(const Hold& hold, const Packet& packet) {
    if (!window::client_resends(hold, packet)) return;
    suspect(hold);
    keep_if_first(hold, packet);
  }
  void on_server_packet(const Hold& hold, const Packet& packet) {
    if (!waits_.empty() && is_bare_ack(packet)) waits_.erase(hold.id);
    if (window::server_resends_acked(hold, packet)) suspect(hold);
  }

  // Resets the server, and gives up the hold.
  using Abort = absl::FunctionRef<void(Hold&)>;
  // The host has dropped the client's resends, or our questions, for a second. That counts as a resend, and
  // settles it for a server that must not be asked.
  void on_dropped(Hold& hold, Abort abort);
  // Silence proves nothing unless the host `is_in_order`.
  void tick(bool is_in_order, Abort abort);
  // An answer may have been missed. The next resend raises the suspicion anew.
  void forget_all() {
    waits_.clear();
    first_segments_.clear();
  }

 private:
  struct Wait {
    Flow flow;
    uint32_t client_acked;
    uint32_t server_next;
    Time since;  // Both are on the awake clock.
    Time still_since;
    uint32_t questions = 0;
    bool has_resent = false;     // After the first question.
    bool resend_failed = false;  // And a whole look has passed since.
  };

  // A server that must not be asked is given its client's resend again, so that the host's verdict on it does
  // not wait for the client's back-off.
  struct FirstSegment {
    Flow flow;
    std::vector<uint8_t> bytes;
    Time since;
  };

  void keep_if_first(const Hold& hold, const Packet& resend);
  bool repeats(HoldId id, const FirstSegment& segment);
  Hold* find(HoldId id, const Flow& flow) const;
  void suspect(const Hold& hold);
  void reset(Hold& hold, Abort abort);
  bool goes_on(HoldId id, Wait& wait, Abort abort);

  const Knowledge& node_;
  Notifier& notifier_;
  const HoldTable& table_;
  const LentHolds& lent_;
  const TcpEnds& ends_;
  absl::btree_map<HoldId, Wait> waits_;
  absl::btree_map<HoldId, FirstSegment> first_segments_;
  Time looked_at_{};
};

}  // namespace ff
