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
  // A redirect takes the first of the device's gateways, whatever its state. So while one is silent, the
  // agent names another. The family is AF_INET, AF_INET6, or 0 for none.
  struct Gateway {
    uint32_t family = 0;
    std::array<uint8_t, 16> address{};
  } gateway{};
};

struct HostDevices {
  uint32_t tun = 0;
  Uplink v4;
  Uplink v6;
  Endpoint fabric;            // The agent's, to which tunnels lead.
  uint16_t is_dismissed = 0;  // Another agent has come, with maps of its own.
  uint32_t generation = 0;    // The mark of the packets by which ours dismisses others.
};

// Where the agent's packets to its own programs are sent: see host/hook_tests.h.
constexpr uint16_t kDismissalPort = 0;
constexpr uint16_t test_port(uint32_t generation) {
  return static_cast<uint16_t>(1 + generation % UINT16_MAX);
}

// Those of one family that connect() may bind a wildcard socket to, the likeliest first.
struct OwnAddresses {
  static constexpr uint32_t kMost = 16;

  uint32_t count = 0;
  std::array<IpAddress, kMost> addresses{};
};

// A client and the other end of its flow: what the client has asked, or the server that has got it.
struct alignas(4) FlowKey {
  Endpoint client;
  Endpoint end;
  uint16_t is_tcp = 0;
  uint16_t unused = 0;
};

struct alignas(4) PortKey {
  Endpoint end;
  uint16_t is_tcp = 0;
};

// One of the host's own UDP sockets may send from any of its addresses, so its port alone names it.
inline PortKey server_key(Endpoint server, bool is_tcp, bool is_local) {
  if (is_local && !is_tcp) server.address = {};
  return {server, is_tcp};
}

// Who has named a target. With kNone there is no target, and the packets keep their destination.
enum class Origin : uint8_t { kNone, kLearnt, kSetting, kClaim };

// Where a service's port leads.
struct Target {
  bool operator==(const Target&) const = default;
  // The host's NAT also gives the player another address or port, so only that NAT can lead the flow.
  bool hides_player() const { return origin == Origin::kLearnt && !is_local && device == 0; }
  bool is_redirect() const { return origin == Origin::kLearnt && is_local; }

  uint32_t device = 0;  // That leads to a learnt one which is not local.
  Endpoint server;
  Origin origin = Origin::kNone;
  bool is_local = false;  // The address is one of the host's own.
};

// A copy of what a flow's hold says of its server.
struct FlowTarget {
  Target target;
  uint32_t noted_at_ms = 0;
  bool is_mapped = false;     // Or the host's own NAT still leads the client's packets there.
  bool is_settled = false;    // It has been answered.
  bool is_doubted = false;    // It has no target yet, and its port's last one is not there.
  bool is_displaced = false;  // The host's NAT has led its last packet to another server.
  uint32_t since_ms = 0;      // Of either of those two.
  uint32_t told_at_ms = 0;    // When the agent was last told that it is displaced.
  uint32_t station = 0;       // The end of a container's hardware address, once a packet has shown it.
  // A redirect gives a client another port if its own already leads to that server: see
  // host/redirected_flows.h.
  uint32_t seen_port = 0;
};

// The client as its server sees it.
inline Endpoint as_seen(const Endpoint& client, uint32_t seen_port) {
  return {client.address, seen_port != 0 ? static_cast<uint16_t>(seen_port) : client.port};
}

// The sources of one family that a container has used since its address stopped answering.
struct LinkSources {
  static uint32_t key_of(uint32_t link, bool v4) { return 2 * link + (v4 ? 1 : 0); }

  IpAddress doubted;
  bool has_that = false;
  bool has_another = false;
};

// Where the host's NAT has led a flow's packet.
struct FlowNews {
  FlowKey flow;
  Target target;
  uint16_t is_displaced = 0;  // Or that is the flow's server from now on.
  uint16_t seen_port = 0;
};

// The way that the host's own routing has chosen, by whatever rules and marks.
struct Exit {
  bool operator==(const Exit& other) const {
    return device == other.device && addresses[0] == other.addresses[0] &&
           addresses[1] == other.addresses[1] && addresses[2] == other.addresses[2];
  }

  uint32_t device = 0;
  uint32_t is_ethernet = 0;
  std::array<uint32_t, 3> addresses{};
};

// What a client has last asked, and so where its server's replies must come from.
struct Question {
  uint32_t asked_at_ms = 0;
  uint32_t used_at_s = 0;
  uint32_t shown_at_s = 0;  // When netfilter last saw a copy of a reply.
  uint32_t mark = 0;        // That it gave the copy, if a routing rule goes by it.
  Exit exit;                // Of a copy with such a mark.
  // The source of the server's replies, if they get the host's own instead. The client's datagrams go there.
  IpAddress turns_to;
  Endpoint asked;
  Endpoint owed;  // An earlier question to another address that is still unanswered, if it has a port.
  bool is_unanswered = false;
  bool is_translated = false;  // The server has not seen what was asked.
  bool asks_several = false;
  bool is_open = false;               // A TCP connection has the server's tuple.
  bool is_new = false;                // None of its packets has been watched.
  bool is_marked_if_tracked = false;  // No untracked copy has had a mark.
  bool is_untroubled = false;         // No note of a drop or of a closed port stands against its flow.
  bool is_players = false;            // It has come through the fabric, to a local server.
  uint16_t was_answered = 0;          // By a local server, at any time.
  uint16_t is_guessed =
      0;  // Its datagram was seen only after the host's NAT, so it may have asked another port.
  uint32_t own_port = 0;  // The client's, if the server sees another.
};

constexpr uint32_t kNoSocketsNumber = 1;

// Both the agent and the kernel read and write this in place.
struct HostState {
  uint32_t has_targets = 0;
  uint32_t news = 0;            // How many FlowNews there have been.
  uint32_t sockets_met = 0;     // The number of the newest: see own_sockets.h.
  uint32_t agent_at_s = 0;      // When the agent last looked at the network.
  uint32_t marks_of_rules = 0;  // The bits of a mark that the host's routing rules look for.
  uint32_t routed_marks = 0;    // The same, if the host forwards.
};

// The TTL of a datagram whose source the agent's routing rule has chosen.
constexpr uint8_t kRuleTtl = 71;
// The TTL of a packet that goes to the agent because the kernel does not know its client. No other has it.
constexpr uint8_t kUnsureTtl = 0;
// The mark of a packet that netfilter must not track.
constexpr uint32_t kUntrackedMark = 0x7000'0001;
// The priority of a reply's copy: see shown_replies.h.
constexpr uint32_t kShownPriority = 0x7000'0002;

// The type and code of an ICMP error for a packet that must not be split.
constexpr uint16_t kTooBig = 0x0304;
constexpr uint16_t kTooBigV6 = 0x0200;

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

constexpr uint32_t kMostDroppedFlows = 1 << 13;
constexpr uint32_t kMostNewNarrowPaths = 1 << 10;
constexpr uint32_t kMostTargets = 1 << 18;

// Each packet renews its flow's entries, so a full map loses those at rest. The agent then finds them again
// among its holds. Each larger map has four times the room: see growing_map.h.
constexpr uint32_t kFirstKnownFlows = 1 << 17;
constexpr uint32_t kMostLargerMaps = 2;

}  // namespace ff::bpf
