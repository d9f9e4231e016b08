// The claims of any port, which the book gives out from the host's leases.
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "control/claim_book.h"
#include "control/port_rests.h"

namespace ff {
namespace {

// A host whose stock has run out gets more within this, if etcd has any.
constexpr Duration kLeaseTakes = 750ms;

// Hundreds of requests may wait beside tens of thousands of claims, and are looked at every few milliseconds.
// One pass over the claims shows which few of them are worth a search.
class Acquaintances {
 public:
  Acquaintances(const auto& all_waiting, const HeldClaims& claims) {
    if (all_waiting.empty()) return;
    for (const auto& waiting : all_waiting) {
      owners_[waiting.request.claimant.owner] = false;
      for (const Endpoint& target : waiting.request.targets) targets_[target] = false;
    }
    for (const auto& [port, held] : claims) {
      if (held.is_leased) note(owners_, held.claimant.owner);
      for (const Endpoint& target : held.targets) note(targets_, target);
    }
  }

  bool may_have_a_port(const ClaimRequest& request) const { return owners_.at(request.claimant.owner); }
  bool may_have_rivals(const ClaimRequest& request) const {
    return std::ranges::any_of(request.targets, [&](const Endpoint& target) { return targets_.at(target); });
  }

 private:
  static void note(auto& asked, const auto& name) {
    if (const auto found = asked.find(name); found != asked.end()) found->second = true;
  }

  absl::flat_hash_map<std::string, bool> owners_;
  absl::flat_hash_map<Endpoint, bool> targets_;
};

}  // namespace

// A release also ends its owner's lapsed claims, whose flows have gone on. It is not done before the
// port rests.
bool ClaimBook::find_leased_port(ClaimRequest& request) const {
  request.ports.clear();
  std::optional<ServicePort> lapsed;
  for (const auto& [port, held] : claims_) {
    if (!held.is_leased || !held.confirmed || held.claimant.owner != request.claimant.owner ||
        !request.is_for(held.claimant.backend))
      continue;
    if (held.is_live() || (request.release && (held.has_lapsed() || !held.rests_since)))
      request.ports.push_back(port);
    if (revives_lease(request, port)) lapsed = port;
  }
  if (request.ports.empty() && lapsed) request.ports = {*lapsed};
  return !request.ports.empty();
}

// A server that has missed its renewals gets its port back, for as long as that rests on this host.
bool ClaimBook::revives_lease(const ClaimRequest& request, ServicePort port) const {
  const auto found = claims_.find(port);
  if (request.release || found == claims_.end()) return false;
  const HeldClaim& held = found->second;
  if (!held.is_leased || !held.confirmed || held.claimant.owner != request.claimant.owner ||
      !request.is_for(held.claimant.backend) || !held.has_lapsed() || !leases_.holds(port))
    return false;
  ClaimRequest named = request;
  named.ports = {port};
  return !ClaimChange(std::move(named), claims_).revived.empty();
}

// All that wait share one write of the file and one change of the gate. They then go on as renewals.
void ClaimBook::give_out_ports() {
  is_asked_for_a_port_ = false;
  const std::vector<ServicePort> fresh = assign_spare_ports();
  std::string obstacle = "this host has no spare port: " + leases_.shortage();
  bool has_failed = false;
  try {
    if (!fresh.empty()) save();
    for (const ServicePort port : fresh) claims_[port].confirmed = true;
    if (!fresh.empty()) tell_gate();
    for (const ServicePort port : fresh) {
      if (is_closed(port) || is_drained(claims_[port].claimant)) end({port});
    }
  } catch (const std::exception& error) {
    obstacle = error.what();
    has_failed = true;
    std::erase_if(claims_, [](const auto& one) { return one.second.is_leased && !one.second.confirmed; });
  }
  const Acquaintances known(portless_, claims_);
  std::erase_if(portless_, [&](const Waiting& waiting) {
    const Clock::duration waited = Clock::now() - waiting.since;
    const bool may_be_refused = waited > kTargetsEndShowsWithin && known.may_have_rivals(waiting.request);
    if (ClaimRequest request = waiting.request; known.may_have_a_port(request) && find_leased_port(request)) {
      queue_.push_back({std::move(request), waiting.reply});
    } else if (request.release) {
      waiting.reply(success({{"claimed", false}}));
    } else if (is_drained(request.claimant)) {
      waiting.reply(failure(Draining()));
    } else if (const std::string refusal = may_be_refused ? rivals_of(request).refusal : "";
               !refusal.empty()) {
      waiting.reply(failure(Refused(refusal)));
    } else if (has_failed || waited > kWaitForQuorum) {
      waiting.reply({503, obstacle + '\n'});
    } else {
      return false;
    }
    return true;
  });
}

TargetRivals ClaimBook::rivals_of(const ClaimRequest& request) const {
  return ClaimChange(request, claims_).rivals_among(claims_, latest_->settings.services);
}

ClaimBook::RequestsByService ClaimBook::gather_requests_for_ports() {
  RequestsByService asking;
  std::set<std::pair<uint16_t, std::string>> owners;
  std::map<ServiceId, size_t> overdue;
  const Acquaintances known(portless_, claims_);
  for (Waiting& waiting : portless_) {
    ClaimRequest& request = waiting.request;
    if (request.release || is_drained(request.claimant)) continue;
    if (known.may_have_a_port(request) && find_leased_port(request)) continue;
    if (known.may_have_rivals(request) && !rivals_of(request).refusal.empty()) continue;
    if (!owners.emplace(request.claimant.backend, request.claimant.owner).second) continue;
    const ServiceId service = request.any_port_of.value();
    asking[service].push_back(&request);
    if (leases_.is_short() || Clock::now() - waiting.since > kLeaseTakes) ++overdue[service];
  }
  for (const auto& [service, count] : overdue) {
    const size_t spare = leases_.spare_ports(service).size();
    if (count > spare) cut_rests_short(claims_, service, count - spare, Clock::now());
  }
  return asking;
}

std::vector<ServicePort> ClaimBook::assign_spare_ports() {
  std::vector<ServicePort> fresh;
  for (const auto& [service, requests] : gather_requests_for_ports()) {
    for (auto request = requests.begin();
         const ServicePort port : leases_.find_spare(service, requests.size(), progress_.read)) {
      if (is_closed(port)) continue;
      const ClaimRequest& one = **request++;
      const TargetRivals rivals = rivals_of(one);  // One may have got its port just now.
      if (!rivals.refusal.empty()) continue;
      end(rivals.lapsed);
      claims_[port] = {.claimant = one.claimant,
                       .ttl_s = one.ttl_s,
                       .is_at_gate = false,
                       .targets = one.targets,
                       .is_shared = one.is_shared,
                       .targeted_at = Clock::now(),
                       .is_leased = true,
                       .server = name_server(one)};
      claims_[port].renew();
      fresh.push_back(port);
    }
  }
  return fresh;
}

// Only the server that was given a leased port may name it.
void ClaimBook::guard_leases(ClaimRequest& request) const {
  const auto is_guarded = [&](ServicePort port) {
    const auto held = claims_.find(port);
    return leases_.has(port) && !revives_lease(request, port) &&
           (held == claims_.end() || !held->second.confirmed || !(request.release || held->second.is_live()));
  };
  if (request.release) std::erase_if(request.ports, is_guarded);
  if (const auto port = std::ranges::find_if(request.ports, is_guarded); port != request.ports.end())
    throw Refused(fmt::format("port {} is leased to this host, for claims of any port", port->port));
}

// One that has only lapsed may still have players. So after its rest, its port goes to no other server of
// this host.
void ClaimBook::rest_leased_ports() {
  const Clock::time_point now = Clock::now();
  end_rests(claims_, latest_->settings.services, now);
  std::vector<ServicePort> ended;
  std::vector<ServicePort> lapsed;
  for (auto& [port, held] : claims_) {
    if (!held.is_leased || held.is_live() || held.rests_since) continue;
    if (!held.has_lapsed() || !held.is_dormant) {
      (held.has_lapsed() ? lapsed : ended).push_back(port);
    } else if (held.ends + kLeastPortRest < now) {
      leases_.give_up(port);
    }
  }
  if (ended.empty() && lapsed.empty()) return;
  tell_gate();
  save();
  for (const ServicePort port : ended) claims_[port].rests_since = now;
  for (const ServicePort port : lapsed) {
    if (HeldClaim& held = claims_[port]; held.has_lapsed()) held.is_dormant = true, held.ends = now;
  }
  forget_oldest_dormant();
}

}  // namespace ff
