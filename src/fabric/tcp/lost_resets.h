// A server's RST is lost if it comes while no agent runs or finds its queue full, and TCP never sends one
// again. So the servers are asked after such a time. A RST that answers a question may lack the number that
// the client needs, so the client is probed as well.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fabric/knowledge.h"
#include "fabric/tables/hold_table.h"
#include "fabric/tcp/tcp_ends.h"
#include "table/pacing.h"

namespace ff {

class LostResets {
 public:
  LostResets(const Knowledge& node, HoldTable& table, const LentHolds& lent, const TcpEnds& ends)
      : node_(node), table_(table), lent_(lent), ends_(ends) {}

  // Finds the connections whose servers have closed them unseen.
  void ask_all_again() { asks_again_ = true; }
  // The kernel has passed packets that no agent knows of, so only the server has the true numbers.
  void ask_if_lagging(Hold& hold) {
    if (hold.open() && hold.lagging && !hold.is_unused() && lag_questions_.take(node_.now()))
      ends_.ask_server(hold);
  }

  // Before the hold follows the packet.
  void on_client_packet(Hold& hold) {
    if (hold.state == Hold::State::kAborted) send_kept_reset(hold);
  }
  // For a server's packet: before the hold follows it, after that, and after it has left.
  bool answers_question(const Hold& hold, const Packet& packet) const;
  bool keeps_reset(Hold& hold, const Packet& packet, bool was_asked);
  void probe_if_ignored(const Hold& hold, const Packet& packet);

  // Silence proves nothing unless the host `is_in_order`.
  void tick(bool is_in_order);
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

  void ask_after_absence();
  void probe_aborted_again();
  void keep_reset(Hold& hold, uint32_t seq);
  void keep_reset_if_owed(Hold& hold);
  void send_kept_reset(Hold& hold);

  const Knowledge& node_;
  HoldTable& table_;
  const LentHolds& lent_;
  const TcpEnds& ends_;
  TokenBucket lag_questions_{10'000, 1000};  // After a crash, every hold may have one.
  std::deque<Unanswered> probed_;            // The unused connections that get a second probe.
  std::deque<Unanswered> aborted_;           // So do those whose clients may ignore a RST.
  absl::flat_hash_map<HoldId, KeptReset> kept_resets_;
  Time answers_due_by_{};                     // To the questions after an absence.
  size_t unasked_ = table_.records().size();  // The records below this may have missed their servers' RSTs.
  bool asks_again_ = false;
};

}  // namespace ff
