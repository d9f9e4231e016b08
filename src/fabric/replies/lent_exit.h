// What a host's kernel and an exit's kernel need to pass replies between them. Neither keeps anything for a
// flow: each works the token out from the packet, so a host can change its exits at once. This file compiles
// for the kernel too.
#pragma once

#include "fabric/base/timing.h"
#include "table/shared_slots.h"
#include "wire/reply_tunnel.h"

namespace ff {

// A pass is a reading of the exit's own clock, which the host repeats. So an exit sends on neither a recorded
// tunnel for long, nor a reset that has waited through its own pause, and might meet a later connection.
struct ExitPass {
  // A host's kernel goes on with its last one while the agent is paused.
  static constexpr Duration kLasts = kKernelLease + 2 * kLongestTrip + kSuspectAfter + kBeat;

  static uint32_t at(Time now) { return std::max(SlotTime::of(now), 1U); }
  static bool is_valid(uint32_t pass, uint32_t now) {
    return now + 1 - pass <= uint32_t{SlotTime::ticks_in(kLasts)};
  }
};

// A host's players are dealt into so many shares, and each share has an exit. Only the address counts, so
// that a datagram's fragments stay together.
constexpr uint32_t kReplyShares = 4;
inline uint32_t hash_of_player(const IpAddress& player) {
  return (player.low32() ^ load_be<uint32_t>(&player.bytes[4])) * 0x9e3779b1U;
}
inline uint32_t share_of(const IpAddress& player) { return (hash_of_player(player) >> 30) % kReplyShares; }

// A UDP reply that fits no tunnel goes sealed, and waits for the exit's process. Its host then also sends a
// warning: an empty tunnel that names the player's lane in place of a host. The exit's kernel leaves that
// lane's datagrams to the process until it has caught up, as table/left_at.h describes.
struct ReplyLanes {
  static constexpr uint32_t kCount = 4096;
  static constexpr uint32_t kMostExits = 64;  // In one process.

  static uint32_t of(const IpAddress& player) { return hash_of_player(player) / (UINT32_MAX / kCount + 1); }
  static NodeId name_of(uint32_t lane) { return NodeId{~lane}; }
  // kCount or more for a host's id.
  static uint32_t named(NodeId name) { return ~static_cast<uint32_t>(name); }

  Handling handling;
  std::array<LeftAt, kCount> left_at;
};

struct LentExit {
  uint8_t port_for(const IpAddress& player) const {
    const uint8_t own = (hash_of_player(player) >> 28) % kReplyPorts;
    return (sound_ports >> own & 1) != 0 ? own : 0;
  }

  ReplyWrapping wrapping;   // It lacks the token, the DSCP and the port.
  uint32_t device;          // The host's, which leads there.
  uint32_t largest_packet;  // 0 unless the exit hears tunnels.
  uint32_t sound_ports;     // A bit for each number.
};

// A host's.
struct ExitTable {
  static constexpr uint32_t kMost = 8;

  uint32_t is_on;    // Otherwise replies go straight to the players.
  uint32_t version;  // Odd while the agent changes more than the passes.
  SipKey key;
  std::array<uint32_t, kReplyShares> of_share;
  std::array<LentExit, kMost> exits;
};

// What the exits on one machine share.
struct ExitMachine {
  alignas(4) IpAddress address;
  uint32_t tun;
};

// An exit's. A key file has two keys while one replaces the other.
struct ExitKeys {
  bool operator==(const ExitKeys&) const = default;

  bool accepts(const ReplyHeader& header, const Flow& flow, uint32_t now) const {
    if (!ExitPass::is_valid(header.pass, now)) return false;
    return header.token_for(flow, first) == header.token || header.token_for(flow, last) == header.token;
  }

  SipKey first;
  SipKey last;
};

struct ExitEntry {
  ExitKeys keys;
  uint32_t lanes;  // Which of its process's ReplyLanes it has.
};

}  // namespace ff
