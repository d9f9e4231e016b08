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
// It may have had no time to ask netfilter, or have had no answer.
enum class AddressNat : uint8_t { kNone, kSome, kUnknown, kUnasked };

struct UdpFlow {
  uint32_t used_at_s = 0;
  uint32_t asked_at_ms = 0;
  bool is_reported = false;  // The agent has been told to ask netfilter where it leads.
  bool asked_host_last = false;
  bool is_doubted = false;  // A container's datagram has gone to the agent, and may be for either address.
  uint8_t unused = 0;
  Endpoint service;  // What the player addressed.
  AddressNat nat = AddressNat::kNone;
  bool asks_host_too = false;  // The player has sent to this port of one of the host's own addresses.
  bool is_new = true;          // No datagram has been watched.
  bool is_unanswered = false;
  bool is_guess = false;  // `service` may be another that the player has just asked.
  // NAT had forgotten it, and has since given its container's datagram the host's own address.
  bool is_masqueraded = false;
};

// A UDP flow that NAT leads to another address.
struct LedFlow {
  Endpoint service;
  Endpoint server;
};

struct NatPlayer {
  uint32_t used_at_s = 0;
  std::array<LedFlow, 4> flows{};  // The newest first.
};

// A datagram to such a player that has left with no anycast source.
struct Stray {
  Endpoint service;  // Its right source, if the agent has found it to be of one of those flows.
  Endpoint usual;    // Otherwise this is, if it has a port.
  bool is_unrelated = false;
  bool is_masqueraded = false;  // What its flow is, if netfilter's entry stays.
  bool was_in_vain = false;     // Netfilter had no entry for the last one.
  uint8_t unused = 0;
};

struct WatchedFlow {
  Endpoint player;
  Endpoint service;
  uint16_t is_tcp = 0;
};

// A flow's packets in a row that the host has dropped.
struct Drops {
  uint32_t first_at_ms = 0;
  uint32_t last_at_ms = 0;
  uint32_t count = 0;
  bool began_flow = false;
  bool has_later_packet = false;  // It has passed, or is on its way.
  uint16_t unused = 0;
};

struct DropReasons {
  uint32_t firewall = 0;
  uint32_t reverse_path = 0;
  uint32_t no_socket = 0;
};

// The last segment that a server behind NAT has sent to a player.
struct NatConnection {
  uint32_t seq = 0;
  uint32_t ack = 0;
  Endpoint service;
  bool is_left_alone = false;  // The agent has found nothing to put right, twice in a row.
  bool was_in_vain = false;    // Its last look found nothing.
};

// A TCP connection whose server's segment has left from `source`, since NAT no longer knew it.
struct ForgottenConnection {
  Endpoint service;
  Endpoint source;
  bool is_forwarded = false;
  bool has_reset = false;  // That segment was a RST, which TCP never resends.
};

constexpr uint32_t kMostDroppedFlows = 1 << 13;
constexpr uint32_t kMostNatConnections = 1 << 16;
constexpr uint32_t kMostForgotten = 1 << 14;
constexpr uint32_t kMostNatPlayers = 1 << 15;
constexpr uint32_t kMostNewFlows = 1 << 13;

// Each of a player's datagrams renews its entry, so a host with more flows loses only those at rest.
constexpr uint32_t kMostUdpFlows = 1 << 17;

constexpr uint32_t kMostMappedPorts = 1 << 14;

// The connections that find no slot stay in user space.
constexpr uint32_t kHoldSlots = 1 << 17;

}  // namespace ff::bpf
