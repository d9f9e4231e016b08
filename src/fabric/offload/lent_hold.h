// A hold as the kernel has it, and what the kernel does with it. It passes a packet that changes only
// sequence numbers and times. It also passes the handshake's last ACK, the FINs and a server's RST, and then
// gives the agent the news. It leaves any other to the gate. This file compiles for both.
#pragma once

#include "fabric/tables/window.h"
#include "membership/ids.h"
#include "membership/server_id.h"
#include "table/shared_slots.h"
#include "wire/tunnel.h"

namespace ff {

struct LentHold {
  static constexpr uint32_t kNever = 0;

  static constexpr uint32_t kIsOpen = 1;
  static constexpr uint32_t kClientFin = 2;
  static constexpr uint32_t kServerFin = 4;
  static constexpr uint32_t kBothFins = kClientFin | kServerFin;
  static constexpr uint32_t kIsAborted = 8;
  static constexpr uint32_t kOneLending = 16;

  struct Numbers {
    // Those flags, and above them a count that differs with each lending. So a core that is late cannot set a
    // flag for the slot's next hold.
    uint32_t marks;
    uint32_t client_next;
    uint32_t client_acked;
    uint32_t server_next;
    uint32_t server_acked;
  };

  // The marks are read first and moved last, so that a FIN is never seen without its number.
  Numbers read_numbers() const {
    const uint32_t marks = load_once(numbers.marks);
    order_loads();
    return {marks, load_once(numbers.client_next), load_once(numbers.client_acked),
            load_once(numbers.server_next), load_once(numbers.server_acked)};
  }

  // Any core may do this at any time. False if another has been quicker with one of the same numbers.
  bool move_numbers(const Numbers& from, const Numbers& to) {
    const auto move = [](uint32_t& number, uint32_t before, uint32_t after) {
      return before == after || __sync_val_compare_and_swap(&number, before, after) == before;
    };
    return move(numbers.server_next, from.server_next, to.server_next) &&
           move(numbers.client_next, from.client_next, to.client_next) &&
           move(numbers.server_acked, from.server_acked, to.server_acked) &&
           move(numbers.client_acked, from.client_acked, to.client_acked) &&
           move(numbers.marks, from.marks, to.marks);
  }

  // A UDP flow has this in place of its numbers.
  uint32_t sockets_met() const { return load_once(numbers.client_next); }

  LeftAt& left_at(Direction direction) {
    return direction == Direction::kToServer ? head.key.left_at : reply_left_at;
  }

  SlotHead head;
  uint64_t token;       // That of the forwarder which sent the client's last packet.
  uint32_t replied_at;  // The server's last packet, in SlotTime, or kNever if it has only answered the SYN.
  uint8_t takes_replies : 1;
  uint8_t service : 7;
  uint8_t acks;  // Of new bytes, by the server, since the agent last looked. A race may lose one.
  LeftAt reply_left_at;
  Numbers numbers;
  uint32_t client_stored;  // The two `next` numbers in the agent's table.
  uint32_t server_stored;
  uint32_t opened_at_us;
};

static_assert(kMaxServices <= 1 << 7, "a LentHold names its service");

// A hold has opened, or has come nearer to its close.
struct HoldNews {
  Flow flow;
  Direction direction;
};

enum class Passage : uint8_t { kLeftToGate, kQuiet, kWithNews };

// The table grows while packets pass. So there is room for two, and the agent moves the holds over one by
// one.
struct LentTables {
  std::array<uint32_t, 2> slots;  // A power of two, or 0 if there is no such table.
  std::array<uint32_t, 2> used;
  uint32_t newer;
  std::array<OwnId, kMaxServices> ids;
};

inline void count_lent_ack(LentHold& hold) {
  if (const uint8_t acks = load_once(hold.acks); acks < UINT8_MAX)
    store_once(hold.acks, static_cast<uint8_t>(acks + 1));
}

template <Direction kDirection>
bool follow_lent_packet(const LentHold& hold, LentHold::Numbers& numbers, const Packet& packet) {
  const bool is_open = (numbers.marks & LentHold::kIsOpen) != 0;
  if ((numbers.marks & LentHold::kIsAborted) != 0) return false;
  if (packet.has(tcp::kRst)) {
    // Only a socket's own. One that answers a question of the gate has no ACK.
    numbers.marks |= LentHold::kIsAborted;
    return kDirection == Direction::kToClient && is_open && packet.seq == numbers.server_next;
  }
  if (packet.window_is_shut) return false;  // The nudger must know of it.
  if constexpr (kDirection == Direction::kToServer) {
    if (!window::is_current(numbers, packet) || window::client_resends(numbers, packet)) return false;
    // A server with SYN cookies may have no socket yet, and then resets the client for any later segment.
    if (packet.seq != numbers.client_acked && load_once(hold.replied_at) == LentHold::kNever) return false;
    // So the handshake ends only by a bare ACK with both numbers exact.
    if (!is_open && packet.end_seq() != numbers.client_acked) return false;
    window::follow_client(numbers, packet);
    numbers.marks |= LentHold::kIsOpen | (packet.has(tcp::kFin) ? LentHold::kClientFin : 0);
  } else {
    if (!is_open || !window::fits_server(numbers, packet) || window::server_resends_acked(numbers, packet))
      return false;
    window::follow_server(numbers, packet);
    numbers.marks |= packet.has(tcp::kFin) ? LentHold::kServerFin : 0;
  }
  return numbers.client_next - load_once(hold.client_stored) <= window::kMostLag &&
         numbers.server_next - load_once(hold.server_stored) <= window::kMostLag;
}

template <Direction kDirection>
Passage follow_lent_numbers(LentHold& hold, uint32_t version, const Packet& packet, uint64_t now_ns) {
  constexpr int kTries = 3;
  if ((packet.flags & (tcp::kSyn | tcp::kAck)) != tcp::kAck) return Passage::kLeftToGate;
  for (int tries = 0; tries < kTries; ++tries) {
    const LentHold::Numbers before = hold.read_numbers();
    LentHold::Numbers after = before;
    if (!follow_lent_packet<kDirection>(hold, after, packet) || !hold.head.is_still(version)) break;
    if (kDirection == Direction::kToServer && (before.marks & LentHold::kIsOpen) == 0)
      store_once(hold.opened_at_us, static_cast<uint32_t>(now_ns / 1000));
    if (!hold.move_numbers(before, after)) continue;
    if (after.client_acked != before.client_acked) count_lent_ack(hold);
    const bool may_have_closed = (load_once(hold.numbers.marks) & LentHold::kBothFins) == LentHold::kBothFins;
    return after.marks != before.marks || may_have_closed ? Passage::kWithNews : Passage::kQuiet;
  }
  return Passage::kLeftToGate;
}

// Whether a TCP or UDP packet may pass without the agent. `tunnel` is a client's packet's.
template <Direction kDirection, typename Find>
Passage pass_lent_hold(SlotsControl& control, Find find, const Packet& packet, const TunnelHeader& tunnel,
                       uint64_t now_ns) {
  using enum Passage;
  constexpr bool kFromClient = kDirection == Direction::kToServer;
  uint32_t version = 0;
  LentHold* hold = find(SlotKey::of(packet.flow), version);
  if (hold == nullptr) return kLeftToGate;
  if (kFromClient ? load_once(hold->token) != tunnel.token : hold->takes_replies == 0) return kLeftToGate;
  Passage passage = kQuiet;
  if (packet.flow.is_tcp()) {
    if (!control.is_leased(now_ns)) return kLeftToGate;
    passage = follow_lent_numbers<kDirection>(*hold, version, packet, now_ns);
    if (passage == kLeftToGate) return passage;
  } else {
    LeftAt& left_at = hold->left_at(kDirection);
    if (!control.is_leased(now_ns) || left_at.is_pending(control.handling, now_ns) ||
        (tunnel.follows_sealed && control.handling.keeps_order())) {
      left_at.set(control.handling, now_ns);
      return kLeftToGate;
    }
    left_at.clear();
  }

  uint32_t& seen_at = kFromClient ? hold->head.heard_at : hold->replied_at;
  const uint32_t before = load_once(seen_at);
  if (const uint32_t now = SlotTime::of_ns(now_ns); before != now && hold->head.is_still(version))
    __sync_val_compare_and_swap(&seen_at, before, now);
  // An agent that takes the hold back before this gets the packet, and one that does so later gets the
  // writes.
  return hold->head.is_still(version) ? passage : kLeftToGate;
}

}  // namespace ff
