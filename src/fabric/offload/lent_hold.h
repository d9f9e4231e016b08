// A hold as the kernel has it, and what the kernel does with it: it passes a packet that changes only
// sequence numbers and times, and leaves any other to the gate. This file compiles for both.
#pragma once

#include "fabric/tables/window.h"
#include "membership/ids.h"
#include "membership/server_id.h"
#include "table/shared_slots.h"
#include "wire/tunnel.h"

namespace ff {

struct LentHold {
  static constexpr uint32_t kNever = 0;

  struct Numbers {
    uint32_t client_next;
    uint32_t client_acked;
    uint32_t server_next;
    uint32_t server_acked;
  };

  Numbers read_numbers() const {
    return {load_once(numbers.client_next), load_once(numbers.client_acked), load_once(numbers.server_next),
            load_once(numbers.server_acked)};
  }

  // Any core may do this at any time. False if another has been quicker with one of the same numbers.
  bool move_numbers(const Numbers& from, const Numbers& to) {
    const auto move = [](uint32_t& number, uint32_t before, uint32_t after) {
      return before == after || __sync_val_compare_and_swap(&number, before, after) == before;
    };
    return move(numbers.server_next, from.server_next, to.server_next) &&
           move(numbers.client_next, from.client_next, to.client_next) &&
           move(numbers.server_acked, from.server_acked, to.server_acked) &&
           move(numbers.client_acked, from.client_acked, to.client_acked);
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
};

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
bool follow_lent_numbers(LentHold& hold, uint32_t version, const Packet& packet) {
  constexpr int kTries = 3;
  if ((packet.flags & (tcp::kSyn | tcp::kFin | tcp::kRst | tcp::kAck)) != tcp::kAck) return false;
  if (packet.window_is_shut) return false;  // The nudger must know of it.
  for (int tries = 0; tries < kTries; ++tries) {
    const LentHold::Numbers before = hold.read_numbers();
    LentHold::Numbers after = before;
    if constexpr (kDirection == Direction::kToServer) {
      if (!window::is_current(before, packet) || window::client_resends(before, packet)) return false;
      // A server with SYN cookies may have no socket yet, and then resets the client for any later segment.
      if (packet.seq != before.client_acked && load_once(hold.replied_at) == LentHold::kNever) return false;
      window::follow_client(after, packet);
    } else {
      if (!window::fits_server(before, packet) || window::server_resends_acked(before, packet)) return false;
      window::follow_server(after, packet);
    }
    if (after.client_next - load_once(hold.client_stored) > window::kMostLag ||
        after.server_next - load_once(hold.server_stored) > window::kMostLag ||
        !hold.head.is_still(version)) {
      return false;
    }
    if (!hold.move_numbers(before, after)) continue;
    if (after.client_acked != before.client_acked) count_lent_ack(hold);
    return true;
  }
  return false;
}

// Whether a TCP or UDP packet may pass without the agent. `tunnel` is a client's packet's.
template <Direction kDirection, typename Find>
bool passes_lent_hold(SlotsControl& control, Find find, const Packet& packet, const TunnelHeader& tunnel,
                      uint64_t now_ns) {
  constexpr bool kFromClient = kDirection == Direction::kToServer;
  uint32_t version = 0;
  LentHold* hold = find(SlotKey::of(packet.flow), version);
  if (hold == nullptr) return false;
  if (kFromClient ? load_once(hold->token) != tunnel.token : hold->takes_replies == 0) return false;
  if (packet.flow.is_tcp()) {
    if (!control.is_leased(now_ns) || !follow_lent_numbers<kDirection>(*hold, version, packet)) return false;
  } else {
    LeftAt& left_at = hold->left_at(kDirection);
    if (!control.is_leased(now_ns) || left_at.is_pending(control.handling, now_ns) ||
        (tunnel.follows_sealed && control.handling.keeps_order())) {
      left_at.set(control.handling, now_ns);
      return false;
    }
    left_at.clear();
  }

  uint32_t& seen_at = kFromClient ? hold->head.heard_at : hold->replied_at;
  const uint32_t before = load_once(seen_at);
  if (const uint32_t now = SlotTime::of_ns(now_ns); before != now && hold->head.is_still(version))
    __sync_val_compare_and_swap(&seen_at, before, now);
  // An agent that takes the hold back before this gets the packet, and one that does so later gets the
  // writes.
  return hold->head.is_still(version);
}

}  // namespace ff
