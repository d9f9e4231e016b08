// Keeps a far client's loss probe from putting off its first timeout.
//
// With two segments out, Linux's loss probe repeats the newer and starts the timer again, and the SACK for it
// counts for nothing if it is quicker than the shortest round trip so far. But no probe is sent beyond a shut
// window, and the timeout then resends the oldest segment. So after a gap, a far client's window is shut for
// as long as that timeout may fire. If a probe has left first, its segment is kept from the server until
// Linux would believe the SACK. See docs/internals/tcp.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/tables/hold_table.h"
#include "fabric/tcp/far_clients.h"
#include "fabric/tcp/tcp_ends.h"
#include "table/pacing.h"
#include "table/zeroed_array.h"

namespace ff {

class ShutWindows {
 public:
  ShutWindows(Node& node, HoldTable& table, const TcpEnds& ends);

  // For the first SYN of a connection.
  void on_admitted(const Hold& hold, const msg::Admit& admit);
  void on_handshake(Hold& hold, const Packet& last);
  // For a hold that the kernel does not have.
  void on_gap(Hold& hold, Time began);
  // Before the hold has seen it come through `from`. True if its number may hide that bytes are missing.
  bool on_client_packet(Hold& hold, const Packet& packet, const NodeInfo& from) {
    if (from.id != hold.via) on_move(hold, packet);
    return !guards_.empty() && is_bare_ack(packet) && follow_ack(hold, packet);
  }
  // After that. True if the server is to have it later.
  bool keeps_back(const Hold& hold, const Packet& packet) {
    return !guards_.empty() && packet.kind == PacketKind::kTcp && packet.end_seq() != packet.seq &&
           follow_segment(hold, packet);
  }
  // Before it leaves. This may shut its window.
  void on_server_packet(const Hold& hold, const Packet& packet, MutableBytes bytes) {
    if (packet.has(tcp::kSyn)) follow_syn_ack(hold, packet);
    if (!guards_.empty()) follow_server(hold, packet, bytes);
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
    // Packets may be lost or overtake each other, so the window is opened twice.
    enum class Step : uint8_t { kWaiting, kShut, kOpened };

    Hold* hold = nullptr;
    ClientTimer timer{};
    uint16_t window = timer.window;  // The server's last.
    Step step = Step::kWaiting;
    SiteId site = 0;  // Where its client was before the gap.
    Time began;       // The gap.
    Time due;         // Of the next step.
    Time shut_at{};
    uint32_t kept_seq = 0;
    std::vector<uint8_t> kept;  // A segment beyond a hole.
  };

  Handshake& handshake_of(const Hold& hold) { return handshakes_[static_cast<uint32_t>(hold.id)]; }
  void on_move(Hold& hold, const Packet& packet);
  void guard(Hold& hold, const ClientTimer& timer, Time began);
  Guard* guard_of(const Hold& hold) {
    const auto found = guards_.find(hold.id);
    return found != guards_.end() ? &found->second : nullptr;
  }
  void stand_down(Guard& guard);
  bool follow_ack(const Hold& hold, const Packet& packet);
  bool follow_segment(const Hold& hold, const Packet& packet);
  Time sack_counts_from(const Guard& guard) const;
  void follow_syn_ack(const Hold& hold, const Packet& packet);
  void follow_server(const Hold& hold, const Packet& packet, MutableBytes bytes);
  void open_inherited();
  bool step(Guard& guard);
  void shut(Guard& guard);
  void open(Guard& guard);

  Node& node_;
  HoldTable& table_;
  const TcpEnds& ends_;
  ZeroedArray<Handshake, size_t{1} << 15> handshakes_;  // Ids are given in order, so this is a ring.
  // When a client of that site last came by a new way, or showed that it had lost bytes.
  std::array<Time, kMaxSites> back_at_{};
  absl::flat_hash_map<HoldId, Guard> guards_;
  TokenBucket new_guards_{kRepairsPerSecond, kRepairsAtOnce};
  Time guards_due_{};
  size_t inherited_ = table_.records().size();  // Below this, the last agent may have left windows shut.
};

}  // namespace ff
