#include "lab/traffic/world.h"

#include <cmath>
#include <numeric>

#include "lab/traffic/plain_packets.h"

namespace ff::lab {
namespace {

constexpr double kLeastOpeningPerS = 8000;
constexpr double kOpeningSeconds = 30;

// The address of rank r belongs to worker r % workers.
Plan::Group plan_group(const TrafficGroup& traffic, size_t workers) {
  const auto whole = [](double bytes) { return std::lrint(std::clamp<double>(bytes, 1, kMostPayloadBytes)); };
  Plan::Group group{{traffic.payload_bytes, whole}, RemainingLife(traffic.lifetime_ms)};
  std::vector<double> weights(workers, traffic.client_addresses == 0 ? 1 : 0);
  group.address_weights.resize(workers);
  for (uint64_t rank = 0; rank < traffic.client_addresses; ++rank) {
    double& weight = weights[rank % workers];
    weight += std::pow(static_cast<double>(rank + 1), -traffic.address_zipf);
    group.address_weights[rank % workers].push_back(weight);
  }
  std::partial_sum(weights.begin(), weights.end(), weights.begin());
  group.share_before.push_back(0);
  for (const double weight : weights) group.share_before.push_back(weight / weights.back());
  return group;
}

}  // namespace

Plan::Plan(Scenario whole, int workers)
    : scenario(std::move(whole)),
      client_workers(workers),
      client_rtt_us(scenario.topology.client_rtt_ms,
                    [](double ms) { return std::min<int64_t>(from_ms(ms).count(), UINT32_MAX); }) {
  double new_per_s = 0;
  for (const TrafficGroup& traffic : scenario.traffic) {
    groups.push_back(plan_group(traffic, workers));
    if (traffic.start_ms == 0) new_per_s += traffic.new_per_s;
  }
  opening_per_s = std::max({kLeastOpeningPerS, new_per_s, static_cast<double>(standing()) / kOpeningSeconds});
}

uint64_t Plan::standing() const {
  uint64_t sum = 0;
  for (const TrafficGroup& traffic : scenario.traffic) sum += traffic.connections;
  return sum;
}

uint64_t Plan::standing_of(size_t group, size_t worker) const {
  const auto before = [&](size_t position) {
    return std::llround(groups[group].share_before[position] *
                        static_cast<double>(scenario.traffic[group].connections));
  };
  return before(worker + 1) - before(worker);
}

uint64_t Plan::expected_connections() const {
  double sum = 0;
  for (const TrafficGroup& traffic : scenario.traffic) {
    const double life_s = std::min(traffic.lifetime_ms.mean(), scenario.duration_ms) / 1000;
    const double left_behind_s = 1 + (traffic.vanish * scenario.duration_ms / 1000);
    sum += std::max(static_cast<double>(traffic.connections), traffic.new_per_s * life_s) +
           (traffic.new_per_s * left_behind_s);
  }
  return static_cast<uint64_t>(sum);
}

void Outlet::send_plain(const Addressee& to, const Message& message, Direction direction) {
  std::vector<uint8_t> packet(plain_size(message));
  encode_plain(message, direction, packet.data());
  send(*to.endpoint, to.channel, packet);
}

void World::add_forwarder(int site, int number, const Endpoint& players) {
  routes.add_forwarder(site, number, players);
  site_of[players] = site;
}

int World::add_host(int site, int first_backend, int backends, const Endpoint& players,
                    const Endpoint& servers) {
  site_of[players] = site;
  agents.push_back(servers);
  return host_of[servers] = record.add_host(site, first_backend, backends);
}

void World::open(Time now) {
  routes.settle();
  opening = now;
}

size_t World::begin(const Event& event, Time now) {
  const size_t happening = record.begin(event, now);
  routes.begin(record.happenings()[happening]);
  return happening;
}

void World::end(size_t happening, Time now) {
  record.end(happening, now);
  routes.end(record.happenings()[happening]);
}

}  // namespace ff::lab
