// The part of HostServers that follows the targets which backends and claims name.
#include "fabric/base/server_ids.h"
#include "host/host_servers.h"
#include "host/older_targets.h"

namespace ff {

using bpf::Origin;

void HostServers::name(const NamedTargets& named) {
  load();
  const NamedTargets before = std::exchange(named_, named);
  list_watched();
  index_claimed_sockets();
  match_tags_.follow(named_, MatchTags::Clock::now());
  const bool is_first = !std::exchange(is_named_, true);
  if (is_first) {
    notes_.take_over();
    remove_older_targets(state_dir_);
    // This process's claim book may have heard their successors already.
    went_unseen_ = watch_.start(watched_);
  }
  take_news();
  end_flows_of_claims(before.of_ended_claims);
  note_changed(records_.change_each([this](ServerRecord& record) {
    const bpf::Target earlier = record.target;
    follow_names(record);
    if (record.target == earlier) return;
    notes_.add_port(record.port, record.target);
    moved_ports_.insert(record.port);
  }));
  if (named_.of_backends != before.of_backends) {
    changed_ports_.set();
    has_changes_ = has_first_targets_ = true;
  }
  for (const auto& [port, claim] : named_.of_claims) {
    const auto earlier = before.of_claims.find(port);
    const ClaimedTarget* last = earlier != before.of_claims.end() ? &earlier->second : nullptr;
    if (last == nullptr || *last != claim) on_claim(port, claim, last);
  }
  if (is_first) new_claimants_.clear();
  forget_ended_containers();
}

void HostServers::end_flows_of_claims(const ClaimedTargets& before) {
  for (const auto& [port, claim] : named_.of_ended_claims) {
    const auto known = before.find(port);
    if (claim.targets.empty() || (known != before.end() && known->second == claim)) continue;
    ended_claims_[port] = claim;
    note_changed(std::array{bpf::PortKey{{.port = port.port}}});
  }
  if (ended_claims_.empty()) return;
  records_.change_each([this](ServerRecord& record) { record.is_gone |= is_of_ended_claim(record); });
}

// A port may also have players of the backend's own server, who came before the claim or after its lapse.
bool HostServers::is_of_ended_claim(const ServerRecord& record) const {
  if (ended_claims_.empty() || record.port.is_tcp != 0) return false;
  const uint16_t port = record.port.end.port;
  const std::vector<Service>& services = services_.in_force;
  const Endpoint& server = record.target.origin != Origin::kNone ? record.target.server : record.port.end;
  const auto is_its_socket = [&](const Endpoint& target) {
    return record.is_away() ? target == server : target.port == server.port && is_own(target.address);
  };
  for (ServiceId service = 0; service < kMaxServices; ++service) {
    const auto ended = ended_claims_.find({service, port});
    if (ended == ended_claims_.end()) continue;
    // The claim may have ended because its port has left the service.
    if (service < services.size() && has_port(services[service], port) && service_of(record.port) != service)
      continue;
    if (record.claim == ended->second.server || std::ranges::any_of(ended->second.targets, is_its_socket))
      return true;
  }
  return false;
}

// For one that is new or has changed.
void HostServers::on_claim(ServicePort port, const ClaimedTarget& claim, const ClaimedTarget* last) {
  const bool is_first_target = last != nullptr && last->targets.empty() && !claim.targets.empty();
  const auto knows_socket = [&](const IpAddress& address) {
    const auto known = claimants_sockets_.find(bpf::PortKey{{address, port.port}});
    return known != claimants_sockets_.end() && known->second.claim == claim.server;
  };
  has_first_targets_ |= is_first_target;
  if (is_first_target || std::ranges::any_of(anycast_, knows_socket))
    note_changed(std::array{bpf::PortKey{{.port = port.port}}});
  for (const Endpoint& target : claim.targets) {
    if (silent_.contains(target.address)) vouched_.try_emplace(target.address, claim.targeted_at);
    watch_.expect(target.address);
    if (!has_udp(port) || (last != nullptr && last->server == claim.server)) continue;
    const std::vector<bpf::PortKey> ports =
        records_.ports_of(bpf::server_key(target, false, is_own(target.address)));
    if (!ports.empty()) new_claimants_[target] = claim;
    note_changed(ports);
  }
}

// The claim book ends the flows of a target's last claimant, but forgets a claim that lapsed long ago.
bool HostServers::has_successor_at_target(const Hold& hold) const {
  if (new_claimants_.empty()) return false;
  const ServerRecord* own = records_.find(bpf::port_of(hold.flow), hold.server_number);
  if (own == nullptr || own->target.origin != Origin::kClaim) return false;
  if (claim_on(own->port) != nullptr && !hold.is_at_closed_port()) return false;
  const auto next = new_claimants_.find(own->target.server);
  return next != new_claimants_.end() && next->second.server != own->claim &&
         (own->has_target_alone || !next->second.is_shared);
}

bool HostServers::names_earlier_match(const Packet& packet) const {
  if (!match_tags_.refuses_any() || packet.kind != PacketKind::kUdp) return false;
  const std::optional<ServiceId> service = find_service(services_.in_force, packet.flow);
  if (!service) return false;
  const IdPlace place = services_.in_force[*service].id_place;
  const std::optional<NamedServer> server = seemingly_named(place, packet);
  return server && match_tags_.refuses({*service, packet.flow.service.port}, server->rank) &&
         named_server(settings_, place, packet);
}

bool HostServers::has_udp(ServicePort port) const {
  return port.service >= services_.in_force.size() ||
         std::ranges::count(services_.in_force[port.service].protocols, Protocol::kUdp) > 0;
}

std::optional<ServiceId> HostServers::service_of(const bpf::PortKey& port) const {
  const Flow flow = bpf::flow_of({{}, port.end, port.is_tcp});
  const std::optional<ServiceId> service = find_service(services_.in_force, flow);
  return service ? service : find_service(services_.proposed, flow);
}

const ClaimedTarget* HostServers::claim_on(const bpf::PortKey& port) const {
  const std::optional<ServiceId> service = named_.of_claims.empty() ? std::nullopt : service_of(port);
  const auto found = service ? named_.of_claims.find({*service, port.end.port}) : named_.of_claims.end();
  return found != named_.of_claims.end() ? &found->second : nullptr;
}

std::optional<bpf::Target> HostServers::target_among(const Targets& targets, const bpf::PortKey& port,
                                                     Origin origin) const {
  for (const Endpoint& server : targets) {
    if (server.address.is_v4() != port.end.address.is_v4()) continue;
    return bpf::Target{0, server, origin, is_own(server.address)};
  }
  return std::nullopt;
}

std::optional<bpf::Target> HostServers::target_of_backend(ServiceId service, const bpf::PortKey& port) const {
  const auto found = named_.of_backends.find(service);
  return found != named_.of_backends.end() ? target_among(found->second, port, Origin::kSetting)
                                           : std::nullopt;
}

// Nothing if they must be refused.
std::optional<ServerRecord> HostServers::server_for_newcomers(const bpf::PortKey& port) const {
  ServerRecord record{port};
  if (const ClaimedTarget* claim = claim_on(port)) {
    if (is_outdated(*claim)) return std::nullopt;
    if (port.is_tcp == 0) record.claim = claim->server;  // TCP outlives its claim.
    record.target = target_among(claim->targets, port, Origin::kClaim).value_or(bpf::Target{});
    if (!record.is_named() && !claim->targets.empty()) return std::nullopt;
    record.has_target_alone = port.is_tcp == 0 && record.is_named() && !claim->is_shared;
    if (record.is_named()) record.targeted_at = claim->targeted_at;
  }
  const std::optional<ServiceId> service =
      record.is_named() || named_.of_backends.empty() ? std::nullopt : service_of(port);
  if (const std::optional<bpf::Target> target = service ? target_of_backend(*service, port) : std::nullopt) {
    record.target = *target;
    record.service = service.value();
  }
  return is_there(record) ? std::optional(record) : std::nullopt;
}

// A UDP flow follows its own server to a new target, and ends when another server claims its port.
void HostServers::follow_names(ServerRecord& record) const {
  if (record.port.is_tcp != 0 || record.is_gone) return;
  const ClaimedTarget* claim = record.claim != 0 ? claim_on(record.port) : nullptr;
  if (claim != nullptr && claim->server != record.claim) {
    record.is_gone = true;
  } else if (record.target.origin == Origin::kSetting) {
    follow_backend(record);
  } else if (claim != nullptr && record.target.origin == Origin::kClaim) {
    record.has_target_alone = !claim->is_shared;
    const std::optional<bpf::Target> target = target_among(claim->targets, record.port, Origin::kClaim);
    // One that has moved to a target of the other family has left the old one to any claimant.
    record.is_gone = !target && !claim->targets.empty();
    if (target && std::exchange(record.target, *target) != *target) record.targeted_at = claim->targeted_at;
  }
}

// The port may have moved to another service, or the services may have other numbers. Only an equal target
// shows that the port's present backend has the flow's server.
void HostServers::follow_backend(ServerRecord& record) const {
  const std::optional<ServiceId> service = service_of(record.port);
  if (!service) return;
  const std::optional<bpf::Target> target = target_of_backend(*service, record.port);
  if (target == record.target) record.service = *service;
  if (target && record.service == *service) record.target = *target;
}

}  // namespace ff
