#include "host/host_servers.h"

#include "control/claim_request.h"
#include "fabric/tables/hold_table.h"
#include "host/host_network.h"
#include "host/older_targets.h"
#include "packet/fragment.h"

namespace ff {
namespace {

constexpr Duration kBetweenMendings = 500ms;
constexpr Duration kBetweenTidyings = 1min;
constexpr Duration kVerdictIsFreshFor = 200ms;
// A firewall's reload may take a port's rule away for a moment.
constexpr Duration kFirewallReloadsWithin = kOutageAllowed;
// The host's NAT may be about to lead a new flow's datagram to the port's next server.
constexpr Duration kLedWithin = 100ms;

bool is_settled(const Hold& hold) {
  return hold.flow.is_tcp() ? !hold.unconfirmed() : hold.attempt != Hold::Attempt::kSent;
}

bool has_udp(const MachineServices& services, ServicePort port) {
  return port.service >= services.in_force.size() ||
         std::ranges::count(services.in_force[port.service].protocols, Protocol::kUdp) > 0;
}

size_t estimate_udp_flows(std::span<const Hold> holds) {
  const size_t step = holds.size() / 512 + 1;
  size_t flows = 0;
  for (size_t at = 0; at < holds.size(); at += step)
    flows += holds[at].id != HoldId::kNone && !holds[at].flow.is_tcp() ? step : 0;
  return flows;
}

}  // namespace

using bpf::Origin;

HostServers::HostServers(const Config& config, BpfObject& programs, Inheritance& inheritance,
                         bpf::HostState& state)
    : state_dir_(config.agent.state_dir),
      services_{config.settings.services},
      notes_(programs, inheritance, state),
      listeners_(state),
      watch_(state_dir_, programs),
      anycast_(addresses_of(services_.in_force)) {}

void HostServers::load() {
  if (std::exchange(is_loaded_, true)) return;
  records_.load();
  marks_.load();
  redirected_.load();
}

void HostServers::resume(const Config& config, std::span<Hold> holds) {
  load();
  // A reboot leaves the files, and a blank table.
  if (holds.empty()) {
    records_.erase_if([](const ServerRecord&) { return true; });
    marks_.forget_ended([](const Flow&) { return nullptr; });
    redirected_.forget_ended([](const Flow&) { return nullptr; });
  }
  listeners_.resume(holds);
  convert_older_targets(config, holds, records_);
  // The number of a record that the file has lost must not come to mean another server.
  for (const Hold& hold : holds) {
    if (hold.id != HoldId::kNone && hold.server_number > ServerRecord::kClaimedAsAsked)
      records_.keep_number(bpf::port_of(hold.flow), hold.server_number);
  }
  if (!holds.empty() && (forwards(true) || forwards(false))) bind_masqueraded(holds);
  records_.for_each([&](const ServerRecord& record) { notes_.add_port(record.port, record.target); });
  std::vector<FlowNotes::Led> flows;
  for (const Hold* hold : latest_udp_holds(holds, bpf::kFirstKnownFlows)) {
    if (const std::optional<bpf::Target> target = target_of(*hold)) flows.push_back(way_of(*hold, *target));
  }
  notes_.remind(flows);
}

// Such a flow's server is not noted if its only datagram waited for ARP, or by version 0.5.0.
void HostServers::bind_masqueraded(std::span<Hold> holds) {
  std::vector<IpAddress> asked;
  for (const Hold& hold : holds) {
    const IpAddress& address = hold.flow.service.address;
    if (hold.id != HoldId::kNone && std::ranges::count(asked, address) == 0 &&
        target_of(hold) == bpf::Target{})
      asked.push_back(address);
  }
  absl::flat_hash_map<Flow, TrackedFlow> all;
  tracked_.for_each_masqueraded(asked, [&](const TrackedFlow& one) { all[one.flow] = one; });
  if (all.empty()) return;
  for (Hold& hold : holds) {
    const auto found = hold.id != HoldId::kNone ? all.find(hold.flow) : all.end();
    if (found != all.end() && target_of(hold) == bpf::Target{}) bind_if_masqueraded(hold, found->second);
  }
}

// An entry that has not seen the flow's answers is of a rule that came after the host's own server.
void HostServers::bind_if_masqueraded(Hold& hold, const TrackedFlow& tracked) {
  if (tracked.is_masqueraded() && (tracked.was_answered || !is_settled(hold)))
    bind(hold, {0, tracked.at_server.service, Origin::kLearnt, false});
}

void HostServers::set_services(MachineServices services) {
  services_ = std::move(services);
  const std::scoped_lock lock(mutex_);
  anycast_ = addresses_of(services_.both());
}

void HostServers::look(const std::map<unsigned, Device>& devices) {
  absl::flat_hash_set<IpAddress> addresses;
  for (const auto& [index, device] : devices)
    addresses.insert(device.addresses.begin(), device.addresses.end());
  const std::scoped_lock lock(mutex_);
  addresses.insert(anycast_.begin(), anycast_.end());
  own_addresses_.swap(addresses);
}

bool HostServers::is_own(const IpAddress& address) const {
  const std::scoped_lock lock(mutex_);
  return own_addresses_.contains(address);
}

void HostServers::name(const NamedTargets& named) {
  load();
  const NamedTargets before = std::exchange(named_, named);
  list_watched();
  const bool is_first = !std::exchange(is_named_, true);
  if (is_first) {
    notes_.take_over();
    remove_older_targets(state_dir_);
    // This process's claim book may have heard their successors already.
    went_unseen_ = watch_.start(watched_);
  }
  take_news();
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
    if (!has_udp(services_, port) || (last != nullptr && last->server == claim.server)) continue;
    const std::vector<bpf::PortKey> ports =
        records_.ports_of(bpf::server_key(target, false, is_own(target.address)));
    if (!ports.empty()) new_claimants_[target] = claim;
    note_changed(ports);
  }
}

// The claim book ends the flows of a target's last claimant, but forgets a claim that lapsed long ago. Nor
// can it tell apart servers that give no name, so a flow that has found its target closed ends too.
bool HostServers::has_successor_at_target(const Hold& hold) const {
  if (new_claimants_.empty()) return false;
  const ServerRecord* own = records_.find(bpf::port_of(hold.flow), hold.server_number);
  if (own == nullptr || own->target.origin != Origin::kClaim) return false;
  if (claim_on(own->port) != nullptr && !hold.is_at_closed_port()) return false;
  const auto next = new_claimants_.find(own->target.server);
  return next != new_claimants_.end() && next->second.server != own->claim &&
         (own->has_target_alone || !next->second.is_shared);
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
    const bpf::Target target =
        target_among(claim->targets, record.port, Origin::kClaim).value_or(record.target);
    if (std::exchange(record.target, target) != target) record.targeted_at = claim->targeted_at;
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

std::optional<ServerNumber> HostServers::choose(const Flow& flow, FindHold find_hold) {
  const std::optional<ServerRecord> record = server_for_newcomers(bpf::port_of(flow));
  if (!record) return std::nullopt;
  const ServerRecord* likely = record->is_named() ? &*record : records_.last_learnt(record->port);
  if (likely != nullptr && has_open_twin(flow, likely->target, find_hold)) return std::nullopt;
  // Both may remember the tuple's last connection for minutes.
  if (notes_.are_in_use()) notes_.forget(flow);
  if (likely != nullptr && !likely->is_named()) tracked_.forget(flow);
  if (!flow.is_tcp() && !record->is_named()) show_nat_twins(flow, find_hold);
  return record->is_named() || record->claim != 0 ? number_of(*record) : kServerAsAsked;
}

// The host's NAT keeps a new flow apart only from those that it remembers.
void HostServers::show_nat_twins(const Flow& flow, FindHold find_hold) {
  take_learnt(find_hold);
  for (const Flow& twin : redirected_.seen_as(flow.client)) {
    const Hold* hold = twin != flow ? find_hold(twin) : nullptr;
    const std::optional<bpf::Target> target = hold != nullptr ? target_of(*hold) : std::nullopt;
    if (!target || !target->is_redirect()) continue;
    if (!tracked_.find(twin)) restore_nat(*hold, *target);
    tracked_.forget(flow);  // It may pass for the answer to a wildcard socket's reply to that one.
  }
}

void HostServers::restore_nat(const Hold& hold, const bpf::Target& target) {
  tracked_.restore(hold.flow, {redirected_.client_of(hold), target.server, hold.flow.protocol});
}

std::optional<ServerNumber> HostServers::number_of(const ServerRecord& record) {
  if (!notes_.add_port(record.port, record.target)) return std::nullopt;
  const size_t before = records_.count(record.port);
  const std::optional<ServerNumber> number = records_.find_or_add(record);
  if (before >= kServerNumbers / 2 && records_.count(record.port) > before) note_changed({&record.port, 1});
  if (record.is_away() && watched_.insert(record.target.server.address).second) watch_.watch(watched_);
  return number;
}

bool HostServers::has_open_twin(const Flow& flow, const bpf::Target& target, FindHold find_hold) const {
  const std::optional<Flow> twin =
      flow.is_tcp() && target.origin != Origin::kNone ? notes_.find_twin(flow, target) : std::nullopt;
  if (!twin) return false;
  const Hold* hold = find_hold(*twin);
  if (hold != nullptr && (hold->open() || hold->connecting())) return true;
  notes_.forget_twin(flow, target);
  return false;
}

bool HostServers::takes_next_connection(const Hold& hold, FindHold find_hold) const {
  const std::optional<ServerRecord> next = server_for_newcomers(bpf::port_of(hold.flow));
  const std::optional<bpf::Target> own = target_of(hold);
  if (!next || !own || has_open_twin(hold.flow, *own, find_hold)) return false;
  if (next->is_named()) return next->target.server == own->server;
  return own->origin <= Origin::kLearnt && !(notes_.are_in_use() && notes_.displaced_for(hold.flow));
}

bool HostServers::is_there(const ServerRecord& record) const {
  if (record.is_gone) return false;
  if (!record.is_away() || !silent_.contains(record.target.server.address)) return true;
  const auto vouched = vouched_.find(record.target.server.address);
  return vouched != vouched_.end() && record.targeted_at >= vouched->second;
}

// A server that has long been silent may just have come back. So a UDP client is first told when it has been
// asked again, and until then prepare() drops its datagrams.
bool HostServers::reaches(const Hold& hold) {
  if (is_there(hold)) return true;
  note_absence(hold);  // It may have been in its handshake when its server went.
  const ServerRecord* record = records_.find(bpf::port_of(hold.flow), hold.server_number);
  if (hold.flow.is_tcp() || record == nullptr || record->is_gone) return false;
  const Time now = clock_now();
  const auto silence = silent_.find(record->target.server.address);
  const bool is_known =
      hold.is_at_closed_port() || silence == silent_.end() || now - silence->second < kVerdictIsFreshFor;
  return !is_known && waiting_.try_emplace(hold.id, Loss{hold.flow, now}).first->second.due >= asked_since_;
}

void HostServers::tell_waiting(FindHold find_hold, Time asked_since) {
  const Time before = std::exchange(asked_since_, asked_since);
  if (before == asked_since) return;
  absl::erase_if(waiting_, [&](const auto& one) {
    const auto& [flow, since] = one.second;
    const Hold* hold = find_hold(flow);
    if (hold == nullptr || hold->id != one.first || hold->is_at_closed_port() || is_there(*hold)) return true;
    if (since >= before && since < asked_since) unreached_.push_back(flow);
    return false;
  });
}

// Nothing if its server is not there.
std::optional<bpf::Target> HostServers::target_of(const Hold& hold) const {
  if (hold.has_lost_server()) return std::nullopt;
  if (hold.server_number == kServerAsAsked) return bpf::Target{};
  const ServerRecord* record = records_.find(bpf::port_of(hold.flow), hold.server_number);
  if (record == nullptr && hold.server_number == ServerRecord::kClaimedAsAsked) return bpf::Target{};
  return record != nullptr && is_there(*record) ? std::optional(record->target) : std::nullopt;
}

bool HostServers::follow(const Flow& flow, FindHold find_hold) {
  if (flow.is_tcp() && !notes_.are_in_use()) return true;
  take_learnt(find_hold);
  Hold* hold = find_hold(flow);
  if (hold == nullptr) return !notes_.are_in_use();
  if (notes_.are_in_use() && is_settled(*hold) && target_of(*hold) == bpf::Target{} &&
      notes_.is_unsettled(flow)) {
    // The kernel cannot tell whose a masqueraded packet is once it has waited for ARP.
    if (const std::optional<TrackedFlow> tracked = tracked_.find(flow)) bind_if_masqueraded(*hold, *tracked);
  }
  if (!flow.is_tcp()) check_listener(*hold);
  const std::optional<bpf::Target> target = target_of(*hold);
  if (!target) return false;
  if (!notes_.are_in_use()) return true;
  if (target->origin != Origin::kNone) return lead(*hold, *target);
  if (!flow.is_tcp() && first_target_of(*hold))
    return true;  // With no note, its next datagram comes here too.
  // Linux tells nobody in time if its NAT leads a datagram to an address that it cannot find.
  const ServerRecord* last =
      is_settled(*hold) || flow.is_tcp() ? nullptr : records_.last_learnt(bpf::port_of(flow));
  if (notes_.leave_as_asked(flow, is_settled(*hold), last != nullptr && !is_there(*last)) >= kLedWithin)
    unreached_.push_back(flow);
  return true;
}

bool HostServers::lead(const Hold& hold, const bpf::Target& target) {
  const Flow& flow = hold.flow;
  if (!notes_.lead(flow, target, redirected_.seen_port(hold))) return false;
  if (target.is_redirect()) {
    if (is_settled(hold) && notes_.unmap_if_dropped(flow)) restore_nat(hold, target);
  } else if (target.device != 0 && flow.is_tcp() && !hold.connecting() && (hold.client_fin || !hold.open())) {
    tracked_.forget(flow);  // Netfilter does not see its end.
  } else if (target.origin == Origin::kLearnt && flow.is_tcp() && hold.open() && notes_.routes_by_marks()) {
    const std::optional<bpf::Question> question = notes_.find_question(flow, target);
    if (question && question->is_marked_if_tracked) {
      if (question->mark != 0 || marks_.find(hold) != nullptr)
        marks_.note(hold, {question->mark, question->exit});
    } else if (marks_.find(hold) != nullptr && (!question || question->mark == 0)) {
      notes_.remind(std::array{way_of(hold, target)});
    }
  }
  return true;
}

FlowNotes::Led HostServers::way_of(const Hold& hold, const bpf::Target& target) const {
  const FlowMark* kept = marks_.find(hold);
  if (kept == nullptr) return {.flow = hold.flow, .target = target, .seen_port = redirected_.seen_port(hold)};
  return {hold.flow, target, kept->mark, kept->exit};
}

// Ends a UDP flow whose datagram would reach the socket of its server's successor.
void HostServers::check_listener(Hold& hold) {
  UdpHold& udp = hold.udp;
  if (udp.socket == UdpHold::kNoSocketYet && is_settled(hold)) udp.socket = UdpHold::kUnknownSocket;
  const bool knows_socket = udp.socket != UdpHold::kNoSocketYet && udp.socket != UdpHold::kUnknownSocket;
  if (!knows_socket && target_of(hold) == bpf::Target{}) choose_again(hold);
  const std::optional<bpf::Target> target = target_of(hold);
  if (!target || (target->origin != Origin::kNone && !target->is_local)) return;
  const Endpoint& server = target->is_local ? target->server : hold.flow.service;
  const auto [sockets_met, listener] = listeners_.find(server);
  if (listener && hold.server_number == kServerAsAsked) listeners_.meet_group(server, *listener);
  if ((!listener || (knows_socket && listener->cookie != udp.socket)) && first_target_of(hold) &&
      !listeners_.has_socket_of(hold, redirected_.client_of(hold), server.port) && follow_first_target(hold))
    return;
  if (listener && listener->cookie != udp.socket) {
    if (!knows_socket || may_be_restart(hold, *listener) ||
        listeners_.are_one_group(server, udp.socket, listener->cookie)) {
      udp.sockets_user = listener->user;
      udp.socket = listener->cookie;
    } else if (!listeners_.has_socket_of(hold, redirected_.client_of(hold), server.port)) {
      return hold.lose_server();
    }
  }
  if (listener && listener->cookie == udp.socket) note_claimants_socket(hold);
  // Until then its datagrams keep coming to the agent.
  if (udp.socket != UdpHold::kNoSocketYet) udp.sockets_met = sockets_met;
}

// The one that a UDP flow's own claim or backend has named since the flow began with none.
std::optional<ServerRecord> HostServers::first_target_of(const Hold& hold) const {
  const bpf::PortKey port = bpf::port_of(hold.flow);
  const ServerRecord* own = records_.find(port, hold.server_number);
  if (own != nullptr && own->is_named()) return std::nullopt;
  const std::optional<ServerRecord> next = server_for_newcomers(port);
  const bool is_own = next && next->is_named() && next->claim == (own != nullptr ? own->claim : 0);
  return is_own && is_there(hold) ? next : std::nullopt;
}

// For a flow whose first way has gone.
bool HostServers::follow_first_target(Hold& hold) {
  const std::optional<ServerRecord> next = first_target_of(hold);
  const std::optional<ServerNumber> number = next ? number_of(*next) : std::nullopt;
  if (!number) return false;
  hold.name_server(*number);
  on_moved(hold);
  return true;
}

// Its datagrams come to the agent from now on, so that none meets a closed port.
void HostServers::await_first_target(const Hold& hold) {
  const std::optional<ServerRecord> next = first_target_of(hold);
  if (!next || target_of(hold) != bpf::Target{}) return;
  notes_.add_port(next->port, next->target);
  notes_.forget(hold.flow);
}

// A socket that hears a claim's player is the claimant's. A claim alone does not show that, since a successor
// may claim the port before it listens.
void HostServers::note_claimants_socket(const Hold& hold) {
  const ServerRecord* own = records_.find(bpf::port_of(hold.flow), hold.server_number);
  if (own == nullptr || own->claim == 0 || own->target.origin == Origin::kClaim) return;
  const ClaimantsSocket socket{own->claim, hold.udp.socket};
  if (std::exchange(claimants_sockets_[own->port], socket) != socket) note_changed({&own->port, 1});
}

// So are its players who have come before the claim, or while that had lapsed.
void HostServers::give_to_claimant(const Hold& hold, FindHold find_hold) {
  const bpf::PortKey port = bpf::port_of(hold.flow);
  const ServerRecord* own = records_.find(port, hold.server_number);
  if (own != nullptr ? own->claim != 0 : hold.server_number != kServerAsAsked) return;
  const ClaimedTarget* claim = claim_on(port);
  const auto has_heard_claims_player = [&](const IpAddress& address) {
    const auto found = claimants_sockets_.find(bpf::PortKey{{address, port.end.port}});
    return found != claimants_sockets_.end() &&
           found->second == ClaimantsSocket{claim->server, hold.udp.socket};
  };
  if (claim == nullptr || std::ranges::none_of(anycast_, has_heard_claims_player)) return;
  ServerRecord record = own != nullptr ? *own : ServerRecord{port};
  record.claim = claim->server;
  Hold* same = find_hold(hold.flow);
  if (const std::optional<ServerNumber> number = number_of(record); number && same == &hold)
    same->name_server(*number);
}

// A client that nobody has heard is still a newcomer. Any other can only be tied to its port's claim.
void HostServers::choose_again(Hold& hold) {
  const std::optional<ServerRecord> next = server_for_newcomers(bpf::port_of(hold.flow));
  if (!next || (next->is_named() ? hold.udp.socket != UdpHold::kNoSocketYet
                                 : next->claim == 0 || hold.server_number != kServerAsAsked))
    return;
  if (const std::optional<ServerNumber> number = number_of(*next)) hold.name_server(*number);
}

// Whether a new socket may be the flow's own server's. The claim book hears of a process's end too late.
bool HostServers::may_be_restart(const Hold& hold, const UdpListener& listener) const {
  if (listener.user != hold.udp.sockets_user) return false;
  const bpf::PortKey port = bpf::port_of(hold.flow);
  const ClaimedTarget* claim = claim_on(port);
  const ServerRecord* record = records_.find(port, hold.server_number);
  const uint64_t server = record != nullptr ? record->claim : 0;
  const bpf::Target own = target_of(hold).value_or(bpf::Target{});
  const auto names_target = [&](const auto& other) {
    const ClaimedTarget& next = other.second;
    return next.server != server && std::ranges::count(next.targets, own.server) > 0 && !next.is_shared &&
           has_udp(services_, other.first);
  };
  if (claim == nullptr)
    return own.origin != Origin::kClaim || std::ranges::none_of(named_.of_claims, names_target);
  if (server == claim->server)
    return claim->processes.empty() || std::ranges::any_of(claim->processes, is_running);
  // The claim came after the flow, so the socket is the claimant's unless that listens elsewhere.
  const std::optional<bpf::Target> named = target_among(claim->targets, port, Origin::kClaim);
  return named && !(named->is_local && named->server.port == (own.is_local ? own.server : port.end).port);
}

bool HostServers::take_learnt(FindHold find_hold) {
  const std::vector<bpf::FlowNews> all = notes_.take_news();
  for (const bpf::FlowNews& news : all) {
    Hold* hold = find_hold(flow_of(news.flow));
    if (hold == nullptr || !is_there(*hold)) continue;
    if (news.is_displaced == 0 && news.target.is_redirect()) redirected_.add(*hold, news.seen_port);
    news.is_displaced != 0 ? on_displaced(*hold, news) : bind(*hold, news.target);
  }
  return !all.empty();
}

// The host's own server needs no NAT, so its flows can go round that. A stray SYN ends nothing.
void HostServers::on_displaced(Hold& hold, const bpf::FlowNews& news) {
  const Flow& flow = hold.flow;
  if (target_of(hold) == bpf::Target{} && (!flow.is_tcp() || news.target.server == flow.service)) {
    bind(hold, {0, flow.service, Origin::kLearnt, true});
    notes_.forget(flow);
    tracked_.forget(flow);
  } else if (!flow.is_tcp()) {
    const std::optional<Duration> length = notes_.displaced_for(flow);
    const bpf::Target own = target_of(hold).value_or(bpf::Target{});
    const bool is_still_published = news.target.server != flow.service;
    if (own.origin == Origin::kLearnt && !own.hides_player() && is_still_published && tracked_.is_able())
      return void(displaced_.try_emplace(hold.id, Loss{flow, own.is_local ? Time{} : clock_now()}));
    if (!is_still_published && follow_first_target(hold)) return;
    // The rule may come back. An entry from before it went is the only record of a masqueraded port.
    const std::optional<TrackedFlow> tracked = is_still_published ? std::nullopt : tracked_.find(flow);
    if (!tracked || !tracked->is_masqueraded()) tracked_.forget(flow);
    if (!length || (*length < kFirewallReloadsWithin && !is_still_published)) return;
    unreached_.push_back(flow);
    hold.count_error(to_seconds(clock_now()));
  }
}

// The host's NAT may spread a port over several servers, and choose afresh for a flow that it has forgotten.
// The flow goes back to its own once that has been asked again, since its address may be another's by now.
void HostServers::lead_back(FindHold find_hold, Time asked_since) {
  if (displaced_.empty()) return;
  absl::erase_if(displaced_, [&](const auto& one) {
    const auto& [flow, since] = one.second;
    if (since >= asked_since && since != Time{}) return false;
    const Hold* hold = find_hold(flow);
    if (hold == nullptr || hold->id != one.first) return true;
    const std::optional<bpf::Target> target = target_of(*hold);
    target ? restore_nat(*hold, *target) : unreached_.push_back(flow);
    return true;
  });
}

void HostServers::bind(Hold& hold, const bpf::Target& target) {
  const bpf::PortKey port = bpf::port_of(hold.flow);
  const ServerRecord* known = records_.find(port, hold.server_number);
  if (known != nullptr && known->is_named()) return;  // The news was of the tuple's last flow.
  const std::optional<ServerNumber> number =
      number_of({.port = port, .target = target, .claim = known != nullptr ? known->claim : 0});
  number ? hold.name_server(*number) : void(losses_[hold.id] = {hold.flow, {}});
}

void HostServers::recognise(Bytes reply, FindHold find_hold) {
  const Packet first = parse_packet(reply, Direction::kToClient);
  const Packet packet = datagram_begun_by(first, Direction::kToClient).value_or(first);
  if (packet.kind != PacketKind::kTcp && packet.kind != PacketKind::kUdp) return;
  const Flow& sent = packet.flow;
  const bool is_local = notes_.is_local(bpf::port_of(sent));
  const bpf::PortKey sender = bpf::server_key(sent.service, sent.is_tcp(), is_local);
  const auto remind_if_its_own = [&](const Flow& flow) {
    const Hold* hold = find_hold(flow);
    const std::optional<bpf::Target> target = hold != nullptr ? target_of(*hold) : std::nullopt;
    if (!target || redirected_.client_of(*hold) != sent.client ||
        sender != (target->origin != Origin::kNone ? server_of(*target, sent.is_tcp())
                                                   : bpf::server_key(flow.service, sent.is_tcp(), true)))
      return false;
    notes_.remind(std::array{way_of(*hold, *target)});
    return true;
  };
  for (const bpf::PortKey& port : records_.ports_of(sender)) {
    if (remind_if_its_own({sent.client, port.end, sent.protocol})) return;
  }
  for (const IpAddress& address : anycast_) {
    if (remind_if_its_own({sent.client, {address, sent.service.port}, sent.protocol})) return;
  }
  for (const Flow& flow : redirected_.seen_as(sent.client)) {
    if (remind_if_its_own(flow)) return;
  }
}

std::vector<Flow> HostServers::review(std::span<const Hold> holds, FindHold find_hold, Time now) {
  take_learnt(find_hold);
  const Time asked_since = watch_.asked_since();
  take_news();
  tell_waiting(find_hold, asked_since);
  lead_back(find_hold, asked_since);
  if (now - mended_at_ >= kBetweenMendings) {
    mended_at_ = now;
    udp_flows_ = estimate_udp_flows(holds);
    records_.mend_file();
    marks_.mend_file();
    redirected_.mend_file();
  }
  notes_.grow_for(udp_flows_, holds.size(), now);
  if (now - tidied_at_ >= kBetweenTidyings && !records_.empty()) {
    tidied_at_ = now;
    marks_.forget_ended(find_hold);
    redirected_.forget_ended(find_hold);
    changed_ports_.set();
    has_changes_ = true;
  }
  if (std::exchange(has_changes_, false)) visit_changed(holds, find_hold);
  // Only now has no note of a container's players been left for its successor.
  if (const auto links = std::exchange(new_links_, std::nullopt)) notes_.set_links(*links);
  if (!gone_.empty()) watch_.forget_neighbours(std::exchange(gone_, {}));
  std::vector<Flow> lost;
  if (losses_.empty()) return lost;
  absl::erase_if(losses_, [&](const auto& one) {
    const auto& [flow, due] = one.second;
    if (now < due) return false;
    const Hold* hold = find_hold(flow);
    if (hold != nullptr && hold->id == one.first && (due == Time{} || !is_there(*hold))) lost.push_back(flow);
    return true;
  });
  return lost;
}

void HostServers::take_news() {
  const std::vector<TargetNews> all = watch_.take_news();
  for (const TargetNews& news : all) {
    new_links().erase(news.address);
    if (news.kind != TargetNews::Kind::kGone && news.link != 0 && watched_.contains(news.address))
      new_links()[news.address] = news.link;
    if (news.kind == TargetNews::Kind::kOnlyLink) continue;
    silent_.erase(news.address);
    vouched_.erase(news.address);
    if (news.kind == TargetNews::Kind::kGone) {
      end_servers_at({news.address, news.last_seen});
      gone_.push_back(news);
    }
    if (news.kind != TargetNews::Kind::kSilent || !watched_.contains(news.address)) continue;
    silent_[news.address] = clock_now();
    records_.for_each([&](const ServerRecord& record) {
      if (record.target.server.address == news.address) note_changed({&record.port, 1});
    });
  }
  if (!all.empty()) forget_ended_containers();
}

// A backend's next container is the same server, restarted. A later claim may be the next container's.
void HostServers::end_servers_at(const ReplacedTarget& target) {
  note_changed(records_.change_each([&](ServerRecord& record) {
    const bool outlives_it = record.target.origin == Origin::kSetting && record.port.is_tcp == 0;
    record.is_gone |= record.is_away() && record.target.server.address == target.address &&
                      record.targeted_at < target.last_seen && !outlives_it;
  }));
  ended_[target.address] = went_unseen_.erase(target.address) > 0 ? began_at_ : target.last_seen;
  ends_due_ = {};
}

// The claims may not have been loaded yet.
std::vector<ReplacedTarget> HostServers::take_replaced(Time now) {
  constexpr Duration kAgainAfter = 50ms;
  std::vector<ReplacedTarget> replaced;
  if (ended_.empty() || now < ends_due_) return replaced;
  ends_due_ = now + kAgainAfter;
  for (const auto& [address, last_seen] : ended_) replaced.push_back({address, last_seen});
  return replaced;
}

bool HostServers::is_outdated(const ClaimedTarget& claim) const {
  return std::ranges::any_of(claim.targets, [&](const Endpoint& target) {
    const auto ended = ended_.find(target.address);
    return ended != ended_.end() && claim.targeted_at < ended->second;
  });
}

void HostServers::forget_ended_containers() {
  if (!ended_.empty() &&
      std::ranges::any_of(named_.of_claims, [&](const auto& one) { return is_outdated(one.second); }))
    return;
  ended_.clear();
  watch_.note_ends_taken();
}

void HostServers::list_watched() {
  TargetWatch::Addresses addresses;
  records_.for_each([&](const ServerRecord& record) {
    if (record.is_away() && !record.is_gone) addresses.insert(record.target.server.address);
  });
  const auto add = [&](const Targets& targets) {
    for (const Endpoint& target : targets) addresses.insert(target.address);
  };
  for (const auto& [service, targets] : named_.of_backends) add(targets);
  for (const auto& [port, claim] : named_.of_claims) add(claim.targets);
  if (addresses == watched_) return;
  absl::erase_if(silent_, [&](const auto& one) { return !addresses.contains(one.first); });
  absl::erase_if(new_links(), [&](const auto& one) { return !addresses.contains(one.first); });
  watched_ = addresses;
  watch_.watch(std::move(addresses));
}

void HostServers::note_changed(std::span<const bpf::PortKey> ports) {
  for (const bpf::PortKey& port : ports) changed_ports_.set(port.end.port);
  has_changes_ |= !ports.empty();
}

// It also frees the records that no hold names. A published port's last one stays, to show that it is not
// there.
void HostServers::visit_changed(std::span<const Hold> holds, FindHold find_hold) {
  absl::flat_hash_map<bpf::PortKey, std::bitset<kServerNumbers>> used;
  for (const Hold& hold : holds) {
    if (hold.id == HoldId::kNone || !changed_ports_[hold.flow.service.port] || hold.has_lost_server())
      continue;
    if (!hold.flow.is_tcp()) review_claim_of(hold, find_hold);
    if (hold.server_number == kServerAsAsked) continue;
    const std::optional<bpf::Target> target = target_of(hold);
    if (!target) note_absence(hold);
    if (target && target->is_redirect()) redirected_.meet(hold);
    if (Hold* moved = moved_ports_.contains(bpf::port_of(hold.flow)) ? find_hold(hold.flow) : nullptr)
      on_moved(*moved);
    if (hold.flow.is_tcp() || !losses_.contains(hold.id))
      used[bpf::port_of(hold.flow)].set(hold.server_number);
  }
  records_.for_each([&](const ServerRecord& record) {
    if (&record == records_.last_learnt(record.port)) used[record.port].set(record.number);
  });
  const auto is_unused = [&](const ServerRecord& record) {
    return changed_ports_[record.port.end.port] && !used[record.port][record.number];
  };
  for (const bpf::PortKey& port : records_.erase_if(is_unused)) notes_.remove_port(port);
  changed_ports_.reset();
  moved_ports_.clear();
  has_first_targets_ = false;
  new_claimants_.clear();
  list_watched();
}

void HostServers::review_claim_of(const Hold& hold, FindHold find_hold) {
  if (!claimants_sockets_.empty()) give_to_claimant(hold, find_hold);
  if (has_first_targets_) await_first_target(hold);
  if (has_successor_at_target(hold)) losses_[hold.id] = {hold.flow, {}};
}

// Whoever listens at its new target is its server.
void HostServers::on_moved(Hold& hold) {
  notes_.forget(hold.flow);
  const ServerRecord* record = records_.find(bpf::port_of(hold.flow), hold.server_number);
  if (!hold.flow.is_tcp() && record != nullptr && record->is_named())
    hold.udp.socket = UdpHold::kUnknownSocket;
}

// A silent server may come back, so its UDP flows wait. A reset may make a client discard its server's last
// words.
void HostServers::note_absence(const Hold& hold) {
  const ServerRecord* record = records_.find(bpf::port_of(hold.flow), hold.server_number);
  // One that has answered a SYN since its verdict is about to answer the watch too.
  if (hold.flow.is_tcp() && hold.open() && record != nullptr && !record->is_gone) {
    const auto silence = silent_.find(record->target.server.address);
    if (silence != silent_.end() && Time{hold.last_syn_at()} > silence->second)
      return void(losses_.try_emplace(hold.id, Loss{hold.flow, clock_now() + kOutageAllowed}));
  }
  notes_.forget(hold.flow);
  if (!hold.flow.is_tcp() && record != nullptr && !record->is_gone) return;
  // Its entry would make NAT change the port of this client's flow to the address's next container.
  if (record != nullptr && record->target.origin == Origin::kLearnt) tracked_.forget(hold.flow);
  const bool has_closed = hold.flow.is_tcp() && hold.server_fin;
  losses_.try_emplace(hold.id, Loss{hold.flow, has_closed ? clock_now() + kOutageAllowed : Time{}});
}

}  // namespace ff
