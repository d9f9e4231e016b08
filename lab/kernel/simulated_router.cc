#include "lab/kernel/simulated_router.h"

#include "control/announce.h"
#include "lab/kernel/machines.h"
#include "lab/traffic/traffic.h"
#include "lab/traffic/tuples.h"
#include "packet/build.h"

namespace ff::lab {
namespace {

// If the thread cannot offer a flood's rate, real packets must still get their turn.
constexpr int kMostFloodPacketsAtOnce = 256;

}  // namespace

SimulatedRouter::SimulatedRouter(const Scenario& scenario)
    : has_map_(scenario.topology.network_map),
      routes_(scenario.topology, scenario.seed),
      gateway_({kRouterAddress, 0}),
      announcements_({kRouterAddress, 0}),
      writer_(gateway_, scenario.topology.bundle ? kBundleBytes : 0),
      dice_(scenario.seed) {}

void SimulatedRouter::send(uint64_t flow_hash, Bytes packet, Time now) {
  // The players share one machine, so with a map they all stand for its first network.
  const auto drawn = static_cast<uint32_t>(flow_hash);
  const uint32_t address = has_map_ ? kFirstPlayer | drawn >> kMappedBits : drawn;
  if (const std::optional<RouteChoice> choice = routes_.choose(address, flow_hash, now)) {
    writer_.send(routes_.forwarder(choice->forwarder).players, 0, packet);
  }
}

void SimulatedRouter::exchange(Time now, const std::function<void(Bytes)>& to_player) {
  for (Flood& flood : floods_) pour(flood, now);
  writer_.flush();
  for (const Datagram& datagram : gateway_.receive()) {
    for_each_frame(datagram.bytes, [&](uint16_t /*channel*/, Bytes packet) { to_player(packet); });
  }
  for (const Datagram& datagram : announcements_.receive()) {
    if (const std::optional<AnnouncementLine> line = parse_announcement(datagram.bytes)) {
      routes_.announce(line->site, line->number, line->announcement, now);
    }
  }
}

void SimulatedRouter::pour(Flood& flood, Time now) {
  const Event& event = flood.happening.event;
  const double owed = event.per_s * in_seconds(now - flood.happening.at);
  const Endpoint service{IpAddress::parse(kServiceV4).value(), 80};
  for (int i = 0; i < kMostFloodPacketsAtOnce && static_cast<double>(flood.sent) < owed; ++i, ++flood.sent) {
    const uint64_t bits = dice_.bits();
    const uint32_t address = kFirstFlooder + static_cast<uint32_t>(bits % kFlooderAddresses);
    const Flow flow{{IpAddress::v4(address), static_cast<uint16_t>(bits >> 48 | 0x400)},
                    service,
                    event.kind == FloodKind::kUdp ? Protocol::kUdp : Protocol::kTcp};
    const Segment segment{.seq = static_cast<uint32_t>(bits >> 16),
                          .flags = event.kind == FloodKind::kSyn ? tcp::kSyn : tcp::kAck};
    std::array<uint8_t, kMaxHeaderBytes> buffer{};
    const Bytes packet = flow.is_tcp() ? build_tcp(buffer, flow, Direction::kToServer, segment)
                                       : build_udp(buffer, flow, Direction::kToServer, {});
    if (event.kind == FloodKind::kGarbage) store_be(&buffer.at(bits % packet.size()), dice_.bits());
    if (const std::optional<uint32_t> forwarder = routes_.choose_in(event.site, address, bits, now)) {
      const Endpoint& to = routes_.forwarder(*forwarder).players;
      writer_.send(to, 0, packet);
      if (event.twice) flood.repeats.push_back({now + 1s, to, {packet.begin(), packet.end()}});
    }
  }
  for (; !flood.repeats.empty() && flood.repeats.front().at <= now; flood.repeats.pop_front())
    writer_.send(flood.repeats.front().to, 0, flood.repeats.front().packet);
}

void SimulatedRouter::begin(const Happening& happening) {
  routes_.begin(happening);
  if (happening.event.action == Action::kFlood) floods_.push_back({happening});
}

void SimulatedRouter::end(const Happening& happening) {
  routes_.end(happening);
  std::erase_if(floods_, [&](const Flood& flood) { return flood.happening.at == happening.at; });
}

}  // namespace ff::lab
