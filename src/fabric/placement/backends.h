// Chooses among one host's game servers, by weight. The hold records the choice, so it need not be stable.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "fabric/base/settings.h"
#include "fabric/base/timing.h"
#include "membership/claims.h"
#include "wire/archive.h"

namespace ff {

class Backends {
 public:
  void set(const std::vector<LocalBackend>& backends, Time now) {
    note_spells(backends, now);
    claimed_.clear();
    ranks_.clear();
    by_service_ = {};
    for (const LocalBackend& backend : backends) {
      if (!backend.is_former) by_service_[backend.service].push_back(static_cast<uint16_t>(ranks_.size()));
      ranks_.push_back(backend.is_former ? 0 : by_service_[backend.service].size() - 1);
    }
    note_targets(backends);
    services_.clear();
    std::ranges::transform(backends, std::back_inserter(services_), &LocalBackend::service);
    for (size_t position = 0; position < backends.size(); ++position) {
      for (const uint16_t port : backends[position].claimed_ports)
        claimed_[{backends[position].service, port}] = static_cast<uint16_t>(position);
    }
    note_who_is_alone(backends);
    closed_ = 0;
    served_ = taking_claims_ = 0;
    for (ServiceId service = 0; service < kMaxServices; ++service) note_shares(service, backends);
  }

  const std::map<ServicePort, uint16_t>& claimed() const { return claimed_; }
  // Whether the port's datagrams would go to another target if it became that service's.
  bool redirects(ServicePort port, ServiceId next) const {
    return targeted_.contains(port) || targets_[port.service] != targets_[next];
  }
  bool is_claimed(ServicePort port) const { return claimed_.contains(port); }
  std::optional<uint16_t> pick(ServiceId service, uint16_t port, uint64_t hash) const {
    if (const auto claim = claimed_.find({service, port}); claim != claimed_.end()) return claim->second;
    const std::vector<Share>& shares = shares_[service];
    if (shares.empty()) return std::nullopt;
    return std::ranges::upper_bound(shares, hash % shares.back().end, {}, &Share::end)->backend;
  }

  // Whether a new TCP connection may still go to the backend that has its tuple. A client that keeps
  // reconnecting from one port would otherwise never leave it.
  bool keeps_tuple(uint16_t backend, ServicePort port, Time now) const {
    constexpr Duration kDrainDeadline = 5min;
    if (backend >= count()) return true;
    const auto [closed_at, failed_at, weightless_at] = spells_[backend];
    if (closed_at < now - kDrainDeadline) return false;
    if (const auto claim = claimed_.find(port); claim != claimed_.end()) return claim->second == backend;
    if (weightless_at < now - kDrainDeadline) return false;
    return failed_at >= now - kAnswerDue;  // By then the forwarders choose it no more.
  }

  // A successor may have more backends, at the end.
  void serialize(Archive& archive) {
    const size_t count = archive.count(spells_.size());
    Archive::require(count <= kMaxBackendsPerHost);
    spells_.resize(std::max(count, spells_.size()));
    for (auto& spell : std::span(spells_).first(count)) archive(spell);
  }

  bool has(ServiceId service) const { return !shares_[service].empty(); }
  // No drain, weight or claim can have given a flow of this backend's service to another of the host's
  // servers.
  bool has_one_server(uint16_t backend) const { return is_alone_[backend]; }
  // Among the host's backends for its service.
  size_t rank_of(size_t backend) const { return ranks_[backend]; }
  size_t rank_meant(ServiceId service, size_t in_id) const {
    return in_id >= kFirstMatchTag && by_service_[service].size() <= 1 ? 0 : in_id;
  }
  std::optional<uint16_t> of_rank(ServiceId service, size_t rank) const {
    rank = rank_meant(service, rank);
    return rank < by_service_[service].size() ? std::optional(by_service_[service][rank]) : std::nullopt;
  }
  ServiceId service_of(size_t backend) const { return services_[backend]; }
  size_t count() const { return spells_.size(); }
  // A bit for each service whose backends here all take no new connections.
  uint64_t closed() const { return closed_; }
  // Likewise for each that has a backend here.
  uint64_t served() const { return served_; }
  // Likewise for each with a backend that is well, and has the weight 0.
  uint64_t taking_claims() const { return taking_claims_; }

 private:
  struct Share {
    uint64_t end;
    uint16_t backend;
  };
  struct Spell {
    Time closed_at = Time::max();
    Time failed_at = Time::max();
    Time weightless_at = Time::max();

    Time open_until() const { return std::min(closed_at, weightless_at); }
  };

  void note_shares(ServiceId service, const std::vector<LocalBackend>& backends) {
    std::vector<Share>& shares = shares_[service];
    shares.clear();
    std::optional<uint16_t> last_open;
    bool has_any = false;
    for (size_t position = 0; position < backends.size(); ++position) {
      const LocalBackend& backend = backends[position];
      if (backend.service != service) continue;
      has_any = true;
      served_ |= uint64_t{1} << service;
      if (backend.is_former) continue;
      const auto index = static_cast<uint16_t>(position);
      if (!last_open || spells_[index].open_until() >= spells_[*last_open].open_until()) last_open = index;
      if (backend.accepting && backend.weight == 0) taking_claims_ |= uint64_t{1} << service;
      if (!backend.accepting || backend.weight == 0) continue;
      shares.push_back({(shares.empty() ? 0 : shares.back().end) + backend.weight, index});
    }
    // Until the forwarders hear that the service is closed here, what they have voted for is still served.
    if (!shares.empty() || !has_any) return;
    closed_ |= uint64_t{1} << service;
    if (last_open) shares.push_back({1, *last_open});
  }

  void note_targets(const std::vector<LocalBackend>& backends) {
    targets_ = {};
    targeted_.clear();
    for (const LocalBackend& backend : backends) {
      if (!backend.is_former) targets_[backend.service] = backend.targets;
      for (const uint16_t port : backend.targeted_ports) targeted_.insert({backend.service, port});
    }
  }

  void note_who_is_alone(const std::vector<LocalBackend>& backends) {
    std::array<size_t, kMaxServices> servers{};
    for (const LocalBackend& backend : backends) ++servers[backend.service];
    is_alone_.clear();
    for (const LocalBackend& backend : backends)
      is_alone_.push_back(servers[backend.service] == 1 && backend.claimed_ports.empty());
  }

  void note_spells(const std::vector<LocalBackend>& backends, Time now) {
    spells_.resize(backends.size());
    for (size_t position = 0; position < backends.size(); ++position) {
      auto& [closed_at, failed_at, weightless_at] = spells_[position];
      closed_at = backends[position].accepting ? Time::max()
                                               : std::min({closed_at, now, backends[position].drained_at});
      failed_at = backends[position].failing ? std::min(failed_at, now) : Time::max();
      if (backends[position].has_only_failed) failed_at = std::min(failed_at, now - 2 * kAnswerDue);
      weightless_at = backends[position].weight == 0
                          ? std::min({weightless_at, now, backends[position].weightless_at})
                          : Time::max();
    }
  }

  std::array<std::vector<Share>, kMaxServices> shares_;
  std::vector<Spell> spells_;  // By backend.
  std::vector<ServiceId> services_;
  std::vector<size_t> ranks_;
  std::array<std::vector<uint16_t>, kMaxServices> by_service_;
  std::vector<bool> is_alone_;
  std::map<ServicePort, uint16_t> claimed_;
  std::array<std::vector<Endpoint>, kMaxServices> targets_;
  std::set<ServicePort> targeted_;
  uint64_t closed_ = 0;
  uint64_t served_ = 0;
  uint64_t taking_claims_ = 0;
};

}  // namespace ff
