#include "tests/twin/members.h"

#include "lab/scenario/timeline.h"

namespace ff::lab::twin {
namespace {

constexpr Duration kElection = 1500ms;

}  // namespace

Members::Members(sim::World& world, const Network& network, const Scenario& scenario)
    : world_(world),
      network_(network),
      sites_(etcd_sites(scenario)),
      holds_(sites_.size()),
      all_(0, static_cast<int>(sites_.size())) {
  // As in a drill, the first site to lose power has the leader.
  const std::vector<Event> timeline = make_timeline(scenario);
  const auto first_loss = std::ranges::find(timeline, Action::kSiteDown, &Event::action);
  for (const int member : all_) {
    if (first_loss != timeline.end() && sites_[member] == first_loss->site) leader_ = member;
  }
  for (int site = 0; site < scenario.topology.sites; ++site)
    world.etcd.add_lag(site, from_ms(scenario.topology.site_rtt_ms[sites_[leader_]][site]));
  world.etcd.serves = [this](SiteId site) { return serves(site); };
  world.timeline.every(10ms, [this] { elect(); });
}

void Members::hold(int member, int change) {
  holds_.at(member) += change;
  const bool any_runs = std::ranges::count(holds_, 0) > 0;
  if (any_runs != world_.etcd.readable()) any_runs ? world_.etcd.start() : world_.etcd.stop();
}

void Members::hold_site(int site, int change) {
  for (const int member : all_) {
    if (sites_[member] == site) hold(member, change);
  }
}

bool Members::are_joined(int site, int other) const {
  const std::shared_ptr<const Conditions> conditions = network_.conditions();
  return !conditions->links.at(site).at(other).cut && !conditions->links.at(other).at(site).cut;
}

bool Members::follows(int member, int leader) const {
  return holds_[member] == 0 && holds_[leader] == 0 && are_joined(sites_[member], sites_[leader]);
}

bool Members::has_quorum(int leader) const {
  return 2 * std::ranges::count_if(all_, [&](int member) { return follows(member, leader); }) >
         std::ssize(sites_);
}

bool Members::serves(int site) const {
  return has_quorum(leader_) && std::ranges::any_of(all_, [&](int member) {
           return follows(member, leader_) && are_joined(site, sites_[member]);
         });
}

void Members::elect() {
  if (has_quorum(leader_)) led_at_ = world_.now();
  if (world_.now() < led_at_ + kElection) return;
  const auto next = std::ranges::find_if(all_, [this](int member) { return has_quorum(member); });
  if (next != all_.end()) leader_ = *next;
}

}  // namespace ff::lab::twin
