#include "lab/net/network.h"

#include <algorithm>

namespace ff::lab {
namespace {

bool joins(const Event& fault, int from, int to) {
  return (fault.site == from && fault.peer == to) ||
         (!fault.one_way && fault.site == to && fault.peer == from);
}

void worsen(LinkConditions& link, int from, int to, const Event& fault) {
  switch (fault.action) {
    case Action::kSiteIsolate:
      link.cut |= fault.site == from || fault.site == to;
      break;
    case Action::kPartition:
      link.cut |= std::ranges::count(fault.sites, from) != std::ranges::count(fault.sites, to);
      break;
    case Action::kLinkCut:
      link.cut |= joins(fault, from, to);
      break;
    case Action::kLinkDegrade:
      if (!joins(fault, from, to)) break;
      link.loss = 1 - ((1 - link.loss) * (1 - fault.loss));
      link.delay += from_ms(fault.delay_ms);
      break;
    default:
      break;
  }
}

}  // namespace

bool BrokenPath::loses(const Endpoint& sender, uint16_t sent_from, const Endpoint& receiver) const {
  if (sender != from || receiver != to) return false;
  uint16_t port = 0;
  return !cause.one_tuple || source_port->compare_exchange_strong(port, sent_from) || port == sent_from;
}

Network::Network(Topology topology) : topology_(std::move(topology)) { publish(); }

void Network::begin(const Event& event) {
  const std::scoped_lock lock(mutex_);
  switch (event.action) {
    case Action::kSiteDown:
      power_.at(event.site).down = true;
      ++power_.at(event.site).outages;
      break;
    case Action::kSiteUp:
      power_.at(event.site).down = false;
      break;
    case Action::kSiteIsolate:
    case Action::kPartition:
    case Action::kLinkCut:
    case Action::kLinkDegrade:
    case Action::kReplicationLag:
    case Action::kMembershipLag:
      faults_.push_back(event);
      break;
    default:
      return;
  }
  publish();
}

void Network::end(const Event& event) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(broken_paths_, [&](const BrokenPath& path) { return path.cause == event; });
  if (const auto fault = std::ranges::find(faults_, event); fault != faults_.end()) faults_.erase(fault);
  publish();
}

void Network::break_path(const Event& event, const Endpoint& node, const Endpoint& peer) {
  const std::scoped_lock lock(mutex_);
  if (event.way != Way::kOut) broken_paths_.push_back({event, peer, node});
  if (event.way != Way::kIn) broken_paths_.push_back({event, node, peer});
  publish();
}

void Network::answer_at(const Endpoint& address, NodeId host) {
  const std::scoped_lock lock(mutex_);
  const size_t ended = std::erase_if(kernels_, [&](const auto& kernel) { return kernel.second == address; });
  if (host != NodeId::kNone) kernels_[host] = address;
  if (host != NodeId::kNone || ended > 0) publish();
}

std::shared_ptr<const Conditions> Network::conditions() const {
  const std::scoped_lock lock(mutex_);
  return conditions_;
}

void Network::publish() {
  Conditions next{.broken_paths = broken_paths_, .sites = power_, .kernels = kernels_};
  for (const Event& fault : faults_) {
    if (fault.action == Action::kReplicationLag)
      next.sites.at(fault.site).replication_lag += from_ms(fault.delay_ms);
    if (fault.action == Action::kMembershipLag)
      next.sites.at(fault.site).membership_lag += from_ms(fault.delay_ms);
  }
  for (int from = 0; from < topology_.sites; ++from) {
    for (int to = 0; to < topology_.sites; ++to) {
      LinkConditions& link = next.links.at(from).at(to);
      link.cut = next.sites.at(from).down || next.sites.at(to).down;
      if (from == to) continue;
      link.delay = from_ms(topology_.site_rtt_ms[from][to] / 2);
      link.jitter = from_ms(topology_.jitter_ms);
      link.loss = topology_.loss;
      link.duplicate = topology_.duplicate;
      for (const Event& fault : faults_) worsen(link, from, to, fault);
    }
  }
  conditions_ = std::make_shared<const Conditions>(next);
}

}  // namespace ff::lab
