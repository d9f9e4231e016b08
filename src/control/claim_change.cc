#include "control/claim_change.h"

#include <fmt/format.h>
#include <sodium.h>

namespace ff {
namespace {

void add_processes(const ClaimRequest& request, Claimant& holder) {
  if (request.claimant.processes.empty()) return;
  ServerProcesses others = request.others_of(holder);
  holder.are_visible = request.claimant.are_visible && (others.empty() || holder.are_visible);
  holder.processes = request.claimant.processes;
  holder.processes.merge(others);
}

// Than that of a lapsed claim. One with neither an owner nor a process could be anybody's.
bool is_another_server(const ClaimRequest& request, const HeldClaim& held) {
  const Claimant& holder = held.claimant;
  if (!is_same_claimant(request, held)) return true;
  if (holder.processes.empty()) return holder.owner.empty();
  return !request.claimant.processes.empty() && holder.are_all_unseen() &&
         request.others_of(holder) == holder.processes;
}

// A target's TCP port and its UDP port are different sockets.
bool share_a_protocol(const std::vector<Service>& services, ServiceId a, ServiceId b) {
  if (std::max(a, b) >= services.size()) return true;
  return std::ranges::find_first_of(services[a].protocols, services[b].protocols) !=
         services[a].protocols.end();
}

}  // namespace

// Linux gives the next container a dead one's namespace number, and its server the same process id. With no
// owner, only the target tells them apart.
bool is_same_claimant(const ClaimRequest& request, const HeldClaim& held) {
  if (!request.speaks_for(held.claimant)) return false;
  const Claimant& holder = held.claimant;
  if (!holder.owner.empty() || holder.processes.empty() || !holder.are_all_unseen()) return true;
  return request.targets.empty() || held.targets.empty() ||
         std::ranges::find_first_of(request.targets, held.targets, {}, &Endpoint::address,
                                    &Endpoint::address) != request.targets.end();
}

uint64_t name_server(const ClaimRequest& request) {
  const Claimant& claimant = request.claimant;
  std::string words = claimant.owner;
  if (words.empty() && !claimant.processes.empty())
    words = fmt::format("{} {} {}", claimant.processes.begin()->id, claimant.processes.begin()->id_space,
                        request.targets.empty() ? "" : request.targets.front().address.to_string());
  uint64_t name = hash_of_text(words);
  if (words.empty()) randombytes_buf(&name, sizeof(name));
  return std::max(name, HeldClaim::kUnknownServer + 1);
}

uint32_t ttl_after(const ClaimRequest& request, const HeldClaim& held) {
  if (request.others_of(held.claimant).empty()) return request.ttl_s;
  return request.ttl_s == 0 || held.ttl_s == 0 ? 0 : std::max(request.ttl_s, held.ttl_s);
}

void renew_processes(const ClaimRequest& request, HeldClaim& held) {
  for (const ServerProcess& process : request.claimant.processes)
    held.terms[process] = HeldClaim::term_of(request.ttl_s);
  std::erase_if(held.terms, [&](const auto& term) { return !held.claimant.processes.contains(term.first); });
}

ClaimChange::ClaimChange(ClaimRequest asked, const HeldClaims& claims) : request(std::move(asked)) {
  for (const ServicePort port : request.ports) {
    const auto found = claims.find(port);
    HeldClaim held = found != claims.end() ? found->second : HeldClaim{};
    if (held.is_live()) {
      live.push_back(port);
    } else if (held.has_lapsed() && !is_another_server(request, held)) {
      revived.push_back(port);
    } else if (std::exchange(held, {}).has_lapsed()) {
      displaced.push_back(port);
    }
    if (!held.is_in_force() && !held.is_leased) unwritten.push_back(port);
    note_new_targets(port, held);
  }
  if (!request.ports.empty()) return;
  for (const Endpoint& target : request.targets) new_targets_[target] = request.is_shared;  // For any port.
}

void ClaimChange::note_new_targets(ServicePort port, const HeldClaim& own) {
  for (const Endpoint& target : request.targets.empty() ? own.targets : request.targets_of(port)) {
    if (!own.is_live() || std::ranges::count(own.targets, target) == 0)
      new_targets_[target] = request.is_shared || own.is_shared;
  }
}

TargetRivals ClaimChange::rivals_among(const HeldClaims& claims, const std::vector<Service>& services) const {
  TargetRivals rivals;
  if (new_targets_.empty()) return rivals;
  ClaimRequest asker = request;
  const ServiceId service = request.any_port_of ? *request.any_port_of : request.ports.front().service;
  for (const auto& [port, held] : claims) {
    const auto target = std::ranges::find_if(held.targets, [&](const Endpoint& one) {
      const auto wanted = new_targets_.find(one);
      return wanted != new_targets_.end() && !(wanted->second && held.is_shared);
    });
    if (target == held.targets.end() || held.ends == HeldClaim::kEnded ||
        std::ranges::binary_search(request.ports, port) || !share_a_protocol(services, service, port.service))
      continue;
    asker.claimant.backend = held.claimant.backend;  // One server may serve several services.
    if (!held.is_live() || held.claimant.has_ended()) {
      if (is_another_server(asker, held)) rivals.lapsed.push_back(port);
    } else if (!is_same_claimant(asker, held) || held.claimant.is_nameless()) {
      rivals.refusal = fmt::format(
          "target {} belongs to another server of this host, which has claimed port {} for it; release that "
          "claim or let it lapse, or, if one server has both ports, give all its claims one owner (--owner) "
          "or shared=true (--shared)",
          target->to_string(), port.port);
    }
  }
  return rivals;
}

bool ClaimChange::was_released(const HeldClaims& claims) const {
  const auto has_ended = [&](ServicePort port) { return claims.at(port).ends == HeldClaim::kEnded; };
  return std::ranges::any_of(live, has_ended) || std::ranges::any_of(revived, has_ended);
}

void ClaimChange::apply(HeldClaims& claims) const {
  for (const ServicePort port : request.ports) {
    HeldClaim& held = claims[port];
    if (std::ranges::binary_search(revived, port)) {
      Claimant same = request.claimant;
      same.backend = held.claimant.backend;  // Its flows have that one.
      held = {.claimant = same,
              .targets = held.targets,
              .is_shared = held.is_shared,
              .targeted_at = held.targeted_at,
              .is_leased = held.is_leased,
              .server = held.server};
    } else if (!std::ranges::binary_search(live, port)) {
      held = {.claimant = request.claimant, .server = server_};
    }
    if (std::ranges::binary_search(unwritten, port)) held.unread = written, held.checked = true;
    if (!request.targets.empty())
      held.targets = request.targets_of(port), held.targeted_at = HeldClaim::Clock::now();
    held.is_shared |= request.is_shared;
    held.confirmed = true;
    held.is_doubted = held.has_intent = held.is_at_gate = false;
    held.ttl_s = ttl_after(request, held);
    add_processes(request, held.claimant);
    renew_processes(request, held);
    held.renew();
  }
}

}  // namespace ff
