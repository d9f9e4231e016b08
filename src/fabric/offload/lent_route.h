// A route as the kernel has it, and what the kernel does with it: it tunnels an ordinary packet to a host
// that lives and hears its tunnels, and leaves any other to the ingress. This file compiles for both.
#pragma once

#include "fabric/base/timing.h"
#include "packet/parse.h"
#include "table/shared_slots.h"
#include "wire/tunnel.h"

namespace ff {

struct alignas(64) LentHost {
  static constexpr uint32_t kPlaces = 1 << 15;
  static uint32_t place_of(uint32_t tag) { return tag % kPlaces; }

  bool counts(uint16_t port, uint16_t in_round) {
    const uint64_t word = load_once(sent[in_round % 2].word_for(port));
    return (word >> PortCounts::shift_for(port) & UINT8_MAX) < PortCounts::kSample;
  }
  void note_port(const TunnelHeader& header) {
    if (!header.is_counted) return;
    __sync_fetch_and_add(&sent[header.round % 2].word_for(header.port),
                         uint64_t{1} << PortCounts::shift_for(header.port));
  }

  Endpoint endpoint;
  uint16_t round;
  uint32_t tag;  // Its place and how often that has been given out, or 0 while its packets are the ingress's.
  PortSet heard_ports;             // A flow whose port is not among them takes number 0, if that is.
  bool skips_card;                 // Its packets are left to the program at the TUN device.
  std::array<PortCounts, 2> sent;  // For even and for odd rounds.
};

struct LentRoute {
  // No host has this tag. Joined segments are the ingress's, and the packets that follow must not overtake
  // them.
  static constexpr uint32_t kGivenBack = LentHost::kPlaces;

  bool is_younger_than(Duration age, uint32_t now) const {
    return static_cast<int32_t>(now - load_once(head.heard_at)) < SlotTime::ticks_in(age);
  }
  // A host keeps a tuple for longer than this after its last packet.
  bool has_expired(uint32_t now) const { return !is_younger_than(kLinger, now); }

  SlotHead head;
  uint64_t token;
  HoldId hold;
  uint32_t host_tag;
};
static_assert(sizeof(LentRoute) == 64);

// What all of a forwarder's tunnels share.
struct alignas(64) TunnelSource {
  IpAddress address;
  SiteId site;
  NodeId id;
  uint32_t largest_packet;
  std::array<uint16_t, kTunnelPorts> ports;
};

// A tunnel with no packet, which tries the way of one port.
struct TunnelProbe {
  TunnelHeader header;
  Endpoint to;
  uint32_t device;  // It is routed as if it had come by this one.
  uint32_t thread;
  uint32_t padding;
};

struct Tunnel {
  alignas(8) Endpoint to;
  TunnelHeader header;
  LentRoute* route;
  LentHost* host;
  uint32_t host_tag;

  // Only once the packet is sure to go, and so to keep the host's hold too.
  void note_use(uint64_t now_ns) const {
    if (const uint32_t now = SlotTime::of_ns(now_ns); load_once(route->head.heard_at) != now)
      store_once(route->head.heard_at, now);
    route->head.key.left_at.clear();
    host->note_port(header);
  }
};

// For a TCP or UDP packet whose slot was found with that `version`. It fills in all but the header's sender.
// `now_ns` may be a jiffy old.
template <typename HostAt, typename Clock>
bool find_tunnel(const SlotsControl& control, LentRoute& route, uint32_t version, HostAt host_at,
                 uint8_t tcp_flags, uint64_t now_ns, Clock exact_ns, Tunnel& tunnel) {
  constexpr uint64_t kLongestJiffyNs = 10'000'000;
  const uint64_t latest_ns = now_ns + kLongestJiffyNs;
  if ((tcp_flags & (tcp::kSyn | tcp::kRst)) != 0 || !control.is_leased(latest_ns)) return false;
  const LeftAt& left_at = route.head.key.left_at;
  const bool follows_sealed = left_at.is_set();
  if (route.has_expired(SlotTime::of_ns(latest_ns)) ||
      (follows_sealed && left_at.is_pending(control.handling, exact_ns())))
    return false;
  const uint32_t tag = load_once(route.host_tag);
  LentHost* host = host_at(LentHost::place_of(tag));
  if (host == nullptr || load_once(host->tag) != tag) return false;
  order_loads();
  const HoldId hold = load_once(route.hold);
  const PortSet heard = load_once(host->heard_ports);
  const uint16_t own = static_cast<uint32_t>(hold) % kTunnelPorts;
  const uint16_t port = (heard >> own & 1) != 0 ? own : 0;
  if ((heard >> port & 1) == 0) return false;
  const uint16_t round = load_once(host->round);
  tunnel = {host->endpoint,
            {.hold = hold,
             .token = load_once(route.token),
             .round = round,
             .port = port,
             .follows_sealed = follows_sealed,
             .is_counted = host->counts(port, round)},
            &route,
            host,
            tag};
  return route.head.is_still(version) && load_once(host->tag) == tag;
}

}  // namespace ff
