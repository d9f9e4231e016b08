// What the agent shares with its programs in the kernel. A successor inherits the maps, so a change to these
// layouts needs a new version of the handover.
#pragma once

#include "packet/address.h"

namespace ff::bpf {

// The device of the default route.
struct Uplink {
  uint32_t device = 0;
  IpAddress source;  // What the host sends from, unless a socket chooses.
  std::array<uint8_t, 8> hardware_address{};
};

struct HostDevices {
  uint32_t tun = 0;
  Uplink v4;
  Uplink v6;
  Endpoint fabric;  // The agent's, to which tunnels lead.
  uint16_t unused = 0;
};

// Those of one family that connect() may bind a wildcard socket to, the likeliest first.
struct OwnAddresses {
  static constexpr uint32_t kMost = 16;

  uint32_t count = 0;
  std::array<IpAddress, kMost> addresses{};
};

// A UDP flow as its server's socket sees it.
struct UdpPeer {
  Endpoint player;
  uint16_t server_port = 0;
};

// Whether the host's NAT leads a flow to another address. Only an agent that has restarted can fail to know.
enum class AddressNat : uint8_t { kNone, kSome, kUnknown };

struct UdpFlow {
  uint32_t used_at_s = 0;
  uint32_t asked_at_ms = 0;
  uint32_t watched_at_ms = 0;  // When it was last checked that a datagram reaches a socket.
  Endpoint service;            // What the player addressed.
  AddressNat nat = AddressNat::kNone;
  bool asks_host_too = false;  // The player has sent to this port of one of the host's own addresses.
  bool is_new = true;          // No datagram has been checked.
  bool is_unanswered = false;
  bool is_guess = false;  // `service` may be another that the player has just asked.
  // NAT had forgotten it, and has since given its container's datagram the host's own address.
  bool is_masqueraded = false;
};

// A player's datagrams in a row that have not been seen to reach a socket.
struct Unreached {
  uint32_t first_at_ms = 0;
  uint32_t last_at_ms = 0;
  uint32_t count = 0;
  Endpoint service;
  bool is_new = false;  // The first began its flow.
  uint8_t unused = 0;
};

constexpr uint32_t kMostUnreached = 1 << 13;

// Each of a player's datagrams renews its entry, so a host with more flows loses only those at rest.
constexpr uint32_t kMostUdpFlows = 1 << 17;

constexpr uint32_t kMostMappedPorts = 1 << 14;

// The connections that find no slot stay in user space.
constexpr uint32_t kHoldSlots = 1 << 17;

}  // namespace ff::bpf
