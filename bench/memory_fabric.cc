#include "bench/memory_fabric.h"

#include "bench/measure.h"
#include "control/config/key_file.h"
#include "fabric/base/timing.h"

namespace ff::bench {
namespace {

constexpr SiteId kSites = 3;

template <typename T>
std::shared_ptr<const T> share(T value) {
  return std::make_shared<const T>(std::move(value));
}

}  // namespace

MemoryFabric::MemoryFabric(uint32_t hosts, const Population& population)
    : settings_{.sites = kSites,
                .services = {game_service()},
                .keys = generate_keys(),
                .max_flows = population.flows()},
      beats_(kBeat) {
  start_forwarders();
  wait_until(
      [](const ForwarderStatus& status) { return std::ranges::all_of(status.sites, &SiteStatus::settled); });
  add_hosts(hosts, population);
  wait_until([&](const ForwarderStatus& status) { return status.hosts_accepting == hosts; });
}

// A node's port is its id.
NodeInfo MemoryFabric::register_node(SiteId site) {
  const auto id = static_cast<uint16_t>(static_cast<uint32_t>(membership_.revision) + 1);
  membership_.revision = Revision{id};
  const Endpoint address{IpAddress::v4(0x7f000001), id};
  return {NodeId{id}, site, address, address};
}

std::shared_ptr<const Membership> MemoryFabric::snapshot() {
  build_steering(membership_, nullptr);
  return share(membership_);
}

void MemoryFabric::start_forwarders() {
  for (SiteId site = 0; site < kSites; ++site) {
    const std::vector<ForwarderRecord> seated{{forwarder_nodes_.emplace_back(register_node(site))}};
    membership_.sites.push_back({share(seated), share(std::vector<HostRecord>()),
                                 share(reseat({}, seated, settings_.shards, membership_.revision))});
  }
  ForwarderPorts& ports = *this;
  for (const NodeInfo& node : forwarder_nodes_) {
    forwarders_.push_back(std::make_unique<Forwarder>(settings_, node, snapshot(), ports, now_));
  }
}

void MemoryFabric::add_hosts(uint32_t count, const Population& population) {
  std::vector<NodeInfo> nodes;
  for (SiteId site = 1; site < kSites; ++site) {
    std::vector<HostRecord> records;
    while (nodes.size() < count * site / (kSites - 1)) {
      records.push_back(
          {nodes.emplace_back(register_node(site)), fmt::format("h{}", records.size()), {{"b0"}}});
    }
    membership_.sites[site].hosts = share(std::move(records));
  }
  hosts_.emplace(std::move(nodes), population, settings_.keys);
  for (const auto& forwarder : forwarders_) forwarder->on_membership(snapshot(), now_);
}

void MemoryFabric::wait_until(absl::FunctionRef<bool(const ForwarderStatus&)> ready) {
  for (const Time deadline = now_ + 30s; !ready(subject().status()); pass(5ms)) {
    require(now_ < deadline, "the fabric did not become ready");
  }
}

void MemoryFabric::send_datagram(const Endpoint& to, Bytes datagram) {
  queue_.datagrams.push_back({to.port, queue_.bytes.size(), datagram.size()});
  queue_.bytes.insert(queue_.bytes.end(), datagram.begin(), datagram.end());
}

void MemoryFabric::pass(Duration time) {
  const auto send = [this](const Endpoint& to, Bytes datagram) { send_datagram(to, datagram); };
  std::swap(queue_, delivering_);
  for (const Queued& queued : delivering_.datagrams) {
    if (queued.port <= kSites) {
      forwarders_[queued.port - 1]->on_datagram(delivering_.at(queued), now_);
    } else if (hosts_) {
      hosts_->check(delivering_.at(queued), tally_, send);
    }
  }
  delivering_.datagrams.clear();
  delivering_.bytes.clear();
  for (const auto& forwarder : forwarders_) forwarder->tick(now_);
  if (hosts_ && beats_.due(now_)) hosts_->beat(forwarder_nodes_, now_, send);
  now_ += time;
}

void MemoryFabric::give_routes(uint32_t first, uint32_t end) {
  hosts_.value().announce(forwarder_nodes_.front(), first, end, [this](const Endpoint& /*to*/, Bytes routes) {
    subject().on_datagram(routes, now_);
    subject().tick(now_);  // Or they would pile up in its inbox.
  });
  pass(0ms);  // Or its answers would count as the table's memory.
}

void MemoryFabric::authenticate_queued() {
  for (const Queued& queued : queue_.datagrams) {
    if (!hosts_.value().authentic(queue_.at(queued))) ++tally_.wrong;
  }
}

}  // namespace ff::bench
