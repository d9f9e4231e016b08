// Keeps a far client's loss probe from putting off its first timeout.
//
// Until Linux has timed a few round trips, its timeout is three handshakes. With two segments out, a loss
// probe repeats the newer and starts that timer again, and the SACK for it counts for nothing if it is
// quicker than the handshake was. But no probe is sent beyond a shut window, and the timeout then resends the
// lost segment. So once such a client's way is back, its window is kept shut until it shows that it has lost
// nothing, and opened for an instant at every beat to let its writes out. See docs/internals/tcp.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/tables/hold_table.h"
#include "fabric/tcp/tcp_ends.h"
#include "table/pacing.h"
#include "table/zeroed_array.h"

namespace ff {

class YoungClients {
 public:
  YoungClients(Node& node, HoldTable& table, const TcpEnds& ends);

  // For the first SYN of a connection.
  void on_admitted(const Hold& hold, const msg::Admit& admit);
  void on_handshake(Hold& hold, const Packet& last);
  // For a hold that is now `awaited`.
  void on_gap(Hold& hold, Time began);
  // Before the hold has seen it come through `from`. True if bytes are missing that its number does not show.
  bool on_client_packet(Hold& hold, const Packet& packet, NodeId from) {
    if (from != hold.via) on_move(hold, packet);
    return hold.awaited && !guards_.empty() && follow_client(hold, packet);
  }
  // After it has left.
  void on_server_packet(const Hold& hold, const Packet& packet) {
    if (packet.has(tcp::kSyn)) follow_syn_ack(hold, packet);
    if (hold.awaited && !guards_.empty()) follow_server(hold, packet);
  }
  Time tick();

 private:
  // What the timer will start from. The hold has no room for it yet.
  struct Handshake {
    HoldId hold;
    uint16_t admitted_ms;
    uint16_t window;
    ClientTimer::Span votes;
  };

  struct Guard {
    Hold* hold = nullptr;
    HoldId id = HoldId::kNone;
    Duration timeout{};
    Time began;       // The gap.
    Time probe_from;  // A window that is shut later misses a probe that is sent in place of the timeout.
    Time until;       // The window is open from then on.
    Time over;
    Time pulse_at{};
    Time ask_at{};
    Time answer_due{};    // Zero until the way is known to be back.
    uint16_t window = 0;  // The server's last. Nothing is sent while it is 0.
    SiteId site = 0;      // Where its client was before the gap.
    bool is_heard = false;
    bool is_nudged = true;  // Otherwise the guard has set `awaited`, and must clear it.
    bool is_shut = false;
    // Packets may overtake each other, so the last word is said twice.
    Time repeat_at = Time::max();
  };

  Handshake& handshake_of(const Hold& hold) { return handshakes_[static_cast<uint32_t>(hold.id)]; }
  void guard(Hold& hold, const ClientTimer& timer, Time began);
  Guard* guard_of(const Hold& hold);
  void add(const Guard& guard);
  void remove(uint32_t place);
  void on_move(Hold& hold, const Packet& packet);
  bool follow_client(const Hold& hold, const Packet& packet);
  void follow_syn_ack(const Hold& hold, const Packet& packet);
  void follow_server(const Hold& hold, const Packet& packet);
  void open_inherited();
  bool keep(Guard& guard);
  bool pulse(Guard& guard);
  bool needs_turn(Guard& guard) const;
  bool wants_it_shut(const Guard& guard) const;
  bool ask(Guard& guard);
  void shut(Guard& guard);
  void open(Guard& guard);
  void send(const Hold& hold, uint32_t seq, uint16_t window, Bytes payload = {});

  Node& node_;
  HoldTable& table_;
  const TcpEnds& ends_;
  ZeroedArray<Handshake, size_t{1} << 15> handshakes_;  // Ids are given in order, so this is a ring.
  std::array<Time, kMaxSites> moved_at_{};              // When a client of that site last came by a new way.
  std::vector<Guard> guards_;
  absl::flat_hash_map<HoldId, uint32_t> places_;  // In `guards_`, like the next.
  std::vector<uint32_t> due_;
  TokenBucket new_guards_;
  Time guards_due_{};
  size_t inherited_ = table_.records().size();  // Below this, the last agent may have left windows shut.
};

}  // namespace ff
