// How claims end: by a release, with their process, container or service, or by lapsing.
#include <spdlog/spdlog.h>

#include "control/claim_book.h"

namespace ff {
namespace {

constexpr size_t kMostDormant = 1024;  // Each is written with every change.

// For when one of a claim's processes has left. Those in containers may have been killed. One that asks again
// gets its own time back.
void review_sharers(HeldClaim& held) {
  Claimant& holder = held.claimant;
  std::erase_if(holder.processes, [&](const ServerProcess& process) {
    const auto term = held.terms.find(process);
    return Claimant{.processes = {process}}.are_all_unseen() && term != held.terms.end() &&
           term->second < HeldClaim::Clock::now();
  });
  if (!held.is_live() || held.ttl_s != 0 || !holder.are_all_unseen()) return;
  held.ttl_s = kUsualTtlSeconds;
  held.renew();
}

}  // namespace

void ClaimBook::end_claims_at(const ReplacedTarget& target,
                              absl::FunctionRef<bool(const Claimant&)> is_bound_to_it) {
  const std::lock_guard lock(mutex_);
  for (auto& [port, held] : claims_) {
    if (std::ranges::count(held.targets, target.address, &Endpoint::address) == 0 ||
        held.targeted_at >= target.last_seen || !is_bound_to_it(held.claimant))
      continue;
    if (held.target_repeated_at >= target.last_seen) {
      held.targeted_at = held.target_repeated_at;
    } else {
      held.ends = HeldClaim::kEnded;
      held.vanished_after = target.last_seen;
    }
  }
  has_news_ = true;
  asked_.notify_one();
}

// Each is then asked at once, so a container is seen after its own last renewal.
void ClaimBook::note_repeated_targets(const ClaimRequest& request) {
  if (request.targets.empty()) return;
  const std::lock_guard lock(repeated_mutex_);
  for (const ServicePort port : request.ports) {
    const auto held = claims_.find(port);
    if (held == claims_.end() || !held->second.is_live() || held->second.targets != request.targets_of(port))
      continue;
    held->second.target_repeated_at = Clock::now();
    for (const Endpoint& target : request.targets) repeated_targets_.push_back(target.address);
  }
}

std::vector<IpAddress> ClaimBook::take_repeated_targets() {
  const std::lock_guard lock(repeated_mutex_);
  return std::exchange(repeated_targets_, {});
}

void ClaimBook::leave(const ClaimRequest& request) {
  for (const ServicePort port : request.ports) {
    const HeldClaim& held = claims_[port];
    const Claimant& holder = held.claimant;
    if (held.has_lapsed() && !is_same_claimant(request, held)) continue;
    keep_processes(port, request.claimant.processes.empty() ? ServerProcesses{} : request.others_of(holder));
  }
}

void ClaimBook::keep_processes(ServicePort port, const ServerProcesses& remaining) {
  HeldClaim& held = claims_[port];
  if (std::exchange(held.claimant.processes, remaining) != remaining) {
    is_saved_ = false;
    review_sharers(held);
  }
  if (held.claimant.processes.empty()) end({port});
}

// Also of a port that it does not know, since etcd may have a claim that the file has lost.
void ClaimBook::end(const std::vector<ServicePort>& ports) {
  for (const ServicePort port : ports)
    is_saved_ &= std::exchange(claims_[port].ends, HeldClaim::kEnded) == HeldClaim::kEnded;
}

// A node's file or its copy of the services may be out of date, so only etcd's word counts.
bool ClaimBook::has_lost_service(ServicePort port, const HeldClaim& held) const {
  const Settings& settings = latest_->settings;
  if (!settings.service_change.is_applied || settings.service_change.version == EtcdRevision::kNone ||
      port.service >= settings.services.size() || held.claimant.backend >= latest_->backends.size())
    return false;
  const Service& service = settings.services[port.service];
  return !has_port(service, port.port) || latest_->backends[held.claimant.backend].service != port.service ||
         (held.is_leased && service.placement != Placement::kClaimed);
}

void ClaimBook::notice_ends() {
  const Claimant* running = nullptr;  // The ports of a range have the same processes.
  for (auto& [port, held] : claims_) {
    if (held.is_live() && has_lost_service(port, held)) end({port});
    if (held.claimant.are_visible && held.claimant.processes.size() > 1)
      keep_processes(port, ClaimRequest{}.others_of(held.claimant));
    if (running == nullptr || !running->are_visible || running->processes != held.claimant.processes) {
      running = held.claimant.has_ended() ? nullptr : &held.claimant;
      if (running == nullptr) held.ends = HeldClaim::kEnded;
    }
  }
}

void ClaimBook::release_ended(Store& store) {
  try {
    rest_leased_ports();
  } catch (const std::system_error& error) {  // The others can end on a full disk.
    spdlog::debug("some leased ports cannot begin their rest: {}", error.what());
  }
  std::vector<ServicePort> ended;
  std::set<ServicePort> lapsed;
  for (const auto& [port, held] : claims_) {
    const bool is_settled = held.is_leased || (held.is_dormant && held.has_lapsed());
    if (held.is_live() || (is_settled && !held.has_intent)) continue;
    ended.push_back(port);
    if (held.is_leased || (held.confirmed && held.has_lapsed())) lapsed.insert(port);
  }
  save_ends();
  if (ended.empty()) return;
  tell_gate();
  unlocked(mutex_, [&] { store.release_ports(self_, ended); });
  for (const ServicePort port : ended) {
    claims_[port].is_dormant = true;
    claims_[port].has_intent = false;
    if (!lapsed.contains(port)) claims_.erase(port);
  }
  forget_oldest_dormant();
  save_or_doubt();
}

void ClaimBook::forget_oldest_dormant() {
  std::vector<std::pair<Clock::time_point, ServicePort>> dormant;
  for (const auto& [port, held] : claims_) {
    if (held.is_dormant && held.has_lapsed() && !held.has_intent && !leases_.has(port))
      dormant.emplace_back(held.ends, port);
  }
  std::ranges::sort(dormant, std::greater());
  for (; dormant.size() > kMostDormant; dormant.pop_back()) claims_.erase(dormant.back().second);
}

}  // namespace ff
