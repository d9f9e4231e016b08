#include "lab/sim/outages.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kShortestRun = 100ms;  // An agent that runs for less may not have been heard.
constexpr Duration kResetFollowsWithin = 2s;

}  // namespace

void Outages::note_roll(const SiteRecord& record) {
  rolls_[record.roll.sites.bits()] = timeline_.now();
  if (!record.is_in_force()) rolls_[record.former_roll.bits()] = timeline_.now();
  std::erase_if(rolls_,
                [&](const auto& roll) { return roll.second + kResetFollowsWithin < timeline_.now(); });
}

std::vector<SiteSet> Outages::rolls() const {
  std::vector<SiteSet> rolls;
  rolls.reserve(rolls_.size());
  for (const auto& [bits, at] : rolls_) rolls.push_back(SiteSet::of_bits(bits));
  return rolls;
}

void Outages::sample(const std::vector<bool>& staffed, const std::vector<HostState>& hosts) {
  const bool majority_is_silent = std::ranges::any_of(rolls(), [&](SiteSet roll) {
    return roll.count([&](SiteId site) { return !staffed[site]; }) > roll.size() / 2;
  });
  hosts_.resize(hosts.size());
  for (SiteId from = 0; from < staffed.size(); ++from) {
    for (SiteId to = 0; to < from; ++to) {
      if (!network_.joined(from, to)) note_other_fault();
    }
  }
  for (size_t index = 0; index < hosts.size(); ++index) {
    const HostState& host = hosts[index];
    Reach& reach = hosts_[index];
    reach.without_path.resize(staffed.size());
    follow_stall(host, reach);
    follow_exits(host, staffed, reach);
    bool out = !staffed[host.site];
    for (SiteId from = 0; from < staffed.size(); ++from) {
      if (!is_stranger(from, host, staffed, reach) && host.running && has_way(from, host.site, staffed))
        continue;
      extend(reach.without_path[from]);

      out |= staffed[from];
    }

    if ((out || majority_is_silent) && !host.is_spoken_for) extend(reach.out_of_touch);
  }
}

// A host hears no site that it does not know. It learns of a new one from etcd, or from a forwarder of an
// older one, so the path is out only until either could have told it.
bool Outages::is_stranger(SiteId site, const HostState& host, const std::vector<bool>& staffed,
                          Reach& reach) const {
  if (site < host.sites_read || !staffed[site]) return false;
  for (SiteId known = 0; known < host.sites_read; ++known) {
    if (staffed[known] && has_way(known, host.site, staffed)) reach.told_of.add(site);
  }
  return !reach.told_of.has(site);
}

void Outages::follow_exits(const HostState& host, const std::vector<bool>& staffed, Reach& reach) const {
  if (!host.has_exits) return;
  const Time now = timeline_.now();
  bool has_exit = false;
  for (SiteId site = 0; site < staffed.size(); ++site) {
    const Duration lag = network_.lag(host.site, site, Channel::kTunnel);
    if (lag > std::exchange(reach.lags[site], lag)) reach.replies_held_up[site] = {now, now + lag};
    has_exit |= !network_.checks_sources_at(site) && staffed[site] && has_way(site, host.site, staffed) &&
                (lag == Duration{} || now >= reach.replies_held_up[site].to);
  }
  if (!has_exit) extend(reach.without_exit);
}

Duration Outages::time_without_exit(size_t host, Span span) const {
  Duration total{};
  for (const Span& one : without_exit(host))
    total += std::max(std::min(one.to, span.to) - std::max(one.from, span.from), Duration{});
  return total;
}

bool Outages::some_host_lacked_exits(Span span) const {
  for (size_t host = 0; host < hosts_.size(); ++host) {
    if (time_without_exit(host, span) > Duration{}) return true;
  }
  return false;
}

void Outages::follow_stall(const HostState& host, Reach& reach) const {
  const Time now = timeline_.now();
  if (!host.kernel_answers) reach.kernel_silent_at = now;
  if (host.running) return;
  if (!reach.stall || now - reach.stall->to > kShortestRun) {
    reach.stall = {now, now};
    reach.began_with_kernel = host.kernel_answers;
  }
  reach.stall->to = now + kSamplePeriod;
}

bool Outages::has_only_stalled(size_t host) const {
  const Reach& reach = hosts_.at(host);
  return reach.stall && reach.stall->length() <= kLongestBorneStall &&
         timeline_.now() <= reach.stall->to + kResetFollowsWithin &&
         std::max(other_fault_at_, reach.kernel_silent_at) + kResetFollowsWithin < reach.stall->from;
}

void Outages::extend(Spans& spans) const {
  const Time now = timeline_.now();
  if (spans.empty() || spans.back().to < now) spans.push_back({now, now});
  spans.back().to = now + kSamplePeriod;
}

// A cut link is no outage while a third site joins its two ends.
bool Outages::has_way(SiteId from, SiteId to, const std::vector<bool>& staffed) const {
  if (network_.joined(from, to)) return true;
  for (SiteId via = 0; via < staffed.size(); ++via) {
    if (staffed[via] && network_.joined(from, via) && network_.joined(via, to)) return true;
  }
  return false;
}

Duration Outages::recent(const Spans& spans, Duration window) const {
  const Time since = timeline_.now() - window;
  Duration total{};
  for (const Span& span : spans) {
    if (span.to > since) total += span.to - std::max(span.from, since);
  }
  return total;
}

}  // namespace ff::lab::sim
