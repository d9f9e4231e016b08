#include "lab/kernel/internet.h"

#include <absl/hash/hash.h>

#include "io/clock.h"
#include "lab/traffic/traffic.h"
#include "lab/traffic/tuples.h"
#include "packet/parse.h"

namespace ff::lab {
namespace {

constexpr size_t kMostTravelling = 100'000;
constexpr Duration kLongestSleep = 50ms;
constexpr Duration kFloodSleep = 1ms;

TunDevice open_tun_in(const NetNamespace& space) {
  std::optional<TunDevice> tun;
  space.inside([&] { tun.emplace(kInternetDevice); });
  return std::move(tun).value();
}

}  // namespace

Internet::Internet(const Scenario& scenario, const Machines& machines, bool kernel_routes)
    : topology_(scenario.topology),
      kernel_routes_(kernel_routes),
      anycast_{IpAddress::parse(kServiceV4).value(), IpAddress::parse(kServiceV6).value()},
      players_(open_tun_in(machines.client())),
      sites_(kInternetDevice),
      dice_(scenario.seed),
      router_(scenario),
      thread_([this](const std::stop_token& stop) { run(stop); }) {
  machines.route_to_internet();
}

void Internet::with_router(const std::function<void(SimulatedRouter&)>& work) {
  const std::scoped_lock lock(mutex_);
  work(router_);
}

void Internet::run(const std::stop_token& stop) {
  Poller poller;
  for (const int fd : {players_.fd(), sites_.fd(), router_.gateway().fd(), router_.announcements().fd()}) {
    poller.watch(fd, 0);
  }
  while (!stop.stop_requested()) poller.wait_until(step());
}

Time Internet::step() {
  const std::scoped_lock lock(mutex_);
  const Time now = clock_now();
  for (const Bytes packet : players_.receive()) depart(packet, Direction::kToServer, now);
  for (const Bytes packet : sites_.receive()) depart(packet, Direction::kToClient, now);
  while (!travelling_.empty() && travelling_.begin()->first <= now) {
    arrive(travelling_.extract(travelling_.begin()).mapped(), now);
  }
  players_.flush();
  sites_.flush();
  router_.exchange(now, [&](Bytes packet) { depart(packet, Direction::kToClient, now); });

  const Time latest = now + (router_.is_flooding() ? kFloodSleep : kLongestSleep);
  return travelling_.empty() ? latest : std::min(latest, travelling_.begin()->first);
}

void Internet::depart(Bytes bytes, Direction direction, Time now) {
  const Packet packet = parse_packet(bytes, direction);
  const bool is_anycast = std::ranges::count(anycast_, packet.flow.service.address) > 0;
  if ((direction == Direction::kToServer && !is_anycast) || travelling_.size() >= kMostTravelling) return;
  const IpAddress& client = packet.flow.client.address;
  const bool is_flooder = client.is_v4() && client.low32() - kFirstFlooder < kFlooderAddresses;
  if (is_flooder || dice_.chance(topology_.loss)) return;

  // An ICMP error or a fragment takes another way than its connection, as it may in life.
  const uint64_t flow_hash =
      absl::HashOf(packet.flow, packet.kind, packet.kind == PacketKind::kFragment ? bytes.size() : 0);
  const double one_way_ms = topology_.client_rtt_ms.quantile(share_of(scramble(flow_hash))) / 2;
  for (int copies = dice_.chance(topology_.duplicate) ? 2 : 1; copies > 0; --copies) {
    const Time due = now + from_ms(one_way_ms + (dice_.share() * topology_.jitter_ms));
    travelling_.emplace(due, Travelling{direction, flow_hash, {bytes.begin(), bytes.end()}});
  }
}

void Internet::arrive(const Travelling& packet, Time now) {
  if (packet.direction == Direction::kToClient) {
    players_.send(packet.bytes);
  } else if (kernel_routes_) {
    sites_.send(packet.bytes);
  } else {
    router_.send(packet.flow_hash, packet.bytes, now);
  }
}

}  // namespace ff::lab
