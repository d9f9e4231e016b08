// Keeps a far client's loss probe from putting off its first timeout.
//
// With two segments out, Linux's loss probe repeats the newer and starts the timer again, and the SACK for it
// counts for nothing if it is quicker than the shortest round trip so far. But no probe is sent beyond a shut
// window, and the timeout then resends the oldest segment. So in a gap a far client's window is shut for as
// long as that timeout may fire. If a probe has left first, its segment is kept from the server until Linux
// would believe the SACK. See docs/internals/tcp.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/tables/hold_table.h"
#include "fabric/tcp/handshakes.h"
#include "fabric/tcp/tcp_ends.h"
#include "table/pacing.h"

namespace ff {

class ShutWindows {
 public:
  ShutWindows(const Knowledge& node, HoldTable& table, const LentHolds& lent, const TcpEnds& ends, Ways& ways,
              Handshakes& handshakes)
      : node_(node), table_(table), lent_(lent), ends_(ends), ways_(ways), handshakes_(handshakes) {}

  void on_gap(Hold& hold, Time began);
  // Before the hold has seen it come through `from`. True if its number may hide that bytes are missing.
  bool on_client_packet(Hold& hold, const Packet& packet, const NodeInfo& from) {
    if (from.id != hold.via) on_move(hold, packet);
    return !guards_.empty() && follow_ack(hold, packet);
  }
  // After that. True if the server is to have it later.
  bool keeps_back(const Hold& hold, const Packet& packet) {
    return !guards_.empty() && packet.kind == PacketKind::kTcp && packet.end_seq() != packet.seq &&
           follow_segment(hold, packet);
  }
  // Before it leaves. This may shut its window.
  void on_server_packet(const Hold& hold, const Packet& packet, MutableBytes bytes) {
    if (!guards_.empty()) follow_server(hold, packet, bytes);
  }
  Time tick();

 private:
  // An overloaded fabric raises one alarm after another, and repairs must not add to its load for long.
  static constexpr int64_t kRepairsAtOnce = 131'072;
  static constexpr int64_t kRepairsPerSecond = 1000;

  struct Guard {
    enum class Step : uint8_t {
      kCut,     // No client of its site is back.
      kMoving,  // The router is a slow one, and has moved only the first.
      kBack,
      kShut,
      kOpened,  // Packets may be lost or overtake each other, so the window is opened twice.
    };

    Hold* hold = nullptr;
    ClientTimer timer{};
    Step step = Step::kCut;
    SiteId site = 0;              // Where its client was before the gap.
    bool is_gap_certain = false;  // A site that has only fallen silent may be idle, or have stalled.
    Time began;                   // The gap.
    Time due;                     // Of the next step.
    Time shut_at{};
    uint32_t kept_seq = 0;
    std::vector<uint8_t> kept;    // A segment beyond a hole.
    std::vector<uint8_t> answer;  // The server's last packet as a bare ACK, with its true window.
  };

  Time now() const { return node_.now(); }
  void on_move(Hold& hold, const Packet& packet);
  Time search_silent_sites();
  void guard(Hold& hold, Time began, TokenBucket& allowance);
  Duration longest_way(const Guard& guard) const { return ways_.longest(guard.timer, guard.site); }
  Duration detour(const Guard& guard) const { return longest_way(guard) - Duration{guard.timer.trip} / 2; }
  bool needs_guard(const Guard& guard) const;
  Guard* guard_of(const Hold& hold) {
    const auto found = guards_.find(hold.id);
    return found != guards_.end() ? &found->second : nullptr;
  }
  void stand_down(Guard& guard);
  bool follow_ack(Hold& hold, const Packet& packet);
  bool follow_segment(const Hold& hold, const Packet& packet);
  Time sack_counts_from(const Guard& guard) const;
  void follow_server(const Hold& hold, const Packet& packet, MutableBytes bytes);
  void open_inherited();
  bool is_pointless(const Guard& guard) const;
  bool waits_for_the_way(const Guard& guard) const;
  bool step(Guard& guard);
  void step_toward_shutting(Guard& guard);
  bool tell_window(const Guard& guard, bool is_shut) const;
  void shut(Guard& guard);
  void open(Guard& guard);

  const Knowledge& node_;
  HoldTable& table_;
  const LentHolds& lent_;
  const TcpEnds& ends_;
  Ways& ways_;
  Handshakes& handshakes_;
  absl::flat_hash_map<HoldId, Guard> guards_;
  Time given_up_until_{};
  TokenBucket for_gaps_{kRepairsPerSecond, kRepairsAtOnce};
  TokenBucket for_silences_{kRepairsPerSecond, kRepairsAtOnce};  // Some of those are false alarms.
  Time guards_due_{};
  SiteSet silent_;
  size_t unsearched_ = 0;                       // For the clients of those sites.
  size_t inherited_ = table_.records().size();  // Below this, the last agent may have left windows shut.
};

}  // namespace ff
