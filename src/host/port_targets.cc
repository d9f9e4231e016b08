#include "host/port_targets.h"

#include "packet/fragment.h"

namespace ff {

using bpf::Origin;

PortTargets::PortTargets(const Config& config, const BpfObject& programs, bpf::HostState& state)
    : services_{config.settings.services},
      anycast_(addresses_of(services_.in_force)),
      state_(state),
      port_targets_(programs.map<bpf::PortKey, bpf::PortTarget>("port_targets_map")),
      flow_targets_(programs.map<bpf::FlowKey, bpf::FlowTarget>("flow_targets_map")),
      questions_(programs.map<bpf::FlowKey, bpf::Question>("questions_map")),
      servers_(programs.map<bpf::PortKey, bool>("servers_map")),
      learnt_(programs.map<bpf::PortKey, bool>("learnt_map")),
      file_(config.agent.state_dir / "port-targets") {}

void PortTargets::load() {
  if (std::exchange(is_loaded_, true)) return;
  for (const auto& [port, target] : file_.read()) {
    index(port, target);
    ports_[port] = {target, records_++};
  }
  changes_ = 1;
}

void PortTargets::resume(std::span<const Flow> udp_flows, std::span<const KeptFlow> kept) {
  load();
  for (const auto& [port, entry] : ports_) give_kernel(port, entry.target);
  absl::flat_hash_set<Flow> others;
  for (const KeptFlow& one : kept) {
    others.insert(flow_of(one.flow));
    if (one.target.origin != Origin::kNone)
      servers_.put(server_of(one.target, one.flow.is_tcp != 0), one.target.is_local);
  }
  std::vector<KeptFlow> flows(kept.begin(), kept.end());
  for (const Flow& flow : udp_flows) {
    if (!others.contains(flow)) flows.push_back({bpf::key_of(flow), target_of(flow)});
  }
  remind_kernel(flows);
}

bpf::Target PortTargets::target_of(const Flow& flow) const {
  const auto found = ports_.find(bpf::port_of(flow));
  return found != ports_.end() ? found->second.target : bpf::Target{};
}

// Whether the host's NAT still knows a flow is not known, so it is mapped. A container's UDP flow is the
// exception, since NAT sees none of its replies and so cannot have mistaken one.
void PortTargets::remind_kernel(std::span<const KeptFlow> flows) {
  const uint32_t now = bpf::coarse_s();
  BpfBatch<bpf::FlowKey, bpf::Question> questions;
  BpfBatch<bpf::FlowKey, bpf::FlowTarget> targets;
  for (const auto& [flow, target] : flows) {
    const bool is_tcp = flow.is_tcp != 0;
    const bool has_target = target.origin != Origin::kNone;
    const bpf::PortKey server =
        has_target ? server_of(target, is_tcp) : bpf::server_key(flow.end, is_tcp, true);
    questions.add({flow.client, server.end, is_tcp},
                  {.used_at_s = now, .asked = flow.end, .is_translated = has_target, .is_open = is_tcp});
    if (has_target || is_tcp)
      targets.add(flow, {target, now, is_tcp || target.is_local || target.origin != Origin::kLearnt});
  }
  questions_.put_all(questions);
  flow_targets_.put_all(targets);
}

void PortTargets::recognise(Bytes reply, IsHeld is_held) {
  load();
  const Packet first = parse_packet(reply, Direction::kToClient);
  const Packet packet = datagram_begun_by(first, Direction::kToClient).value_or(first);
  if (packet.kind != PacketKind::kTcp && packet.kind != PacketKind::kUdp) return;
  const Flow& sent = packet.flow;
  const bool is_local = servers_.find(bpf::port_of(sent)).value_or(true);
  const auto remind_if_held = [&](const Endpoint& service, const bpf::Target& target) {
    const Flow flow{sent.client, service, sent.protocol};
    if (!is_held(flow)) return false;
    // A flow keeps its target, but a UDP one follows a server that has a new address.
    const std::optional<bpf::FlowTarget> known = flow_targets_.find(bpf::key_of(flow));
    const bool follows =
        !flow.is_tcp() && target.origin > Origin::kLearnt && known && known->target.origin == target.origin;
    remind_kernel(std::array{KeptFlow{bpf::key_of(flow), known && !follows ? known->target : target}});
    return true;
  };
  const auto leading = ports_by_server_.find(bpf::server_key(sent.service, sent.is_tcp(), is_local));
  if (leading != ports_by_server_.end()) {
    for (const bpf::PortKey& port : leading->second) {
      if (remind_if_held(port.end, ports_.at(port).target)) return;
    }
  }
  for (const IpAddress& address : anycast_) {
    const Flow plain{sent.client, {address, sent.service.port}, sent.protocol};
    const bool may_be_own = is_local && (!sent.is_tcp() || address == sent.service.address);
    if (may_be_own && target_of(plain).origin == Origin::kNone && remind_if_held(plain.service, {})) return;
  }
}

void PortTargets::set_services(MachineServices services) {
  if (services.in_force == services_.in_force && services.proposed == services_.proposed) return;
  {
    const std::scoped_lock lock(mutex_);
    services_ = std::move(services);
    anycast_ = addresses_of(services_.both());
  }
  if (!is_named_) return;
  for (const auto& [port, entry] : ports_) {
    // The connections on a removed port have yet to be reset at their server.
    if (service_of(port)) apply_name(port, false);
  }
}

std::optional<ServiceId> PortTargets::service_of(const bpf::PortKey& port) const {
  const Flow flow = bpf::flow_of({{}, port.end, port.is_tcp});
  const std::optional<ServiceId> service = find_service(services_.in_force, flow);
  return service ? service : find_service(services_.proposed, flow);
}

void PortTargets::name(const NamedTargets& named) {
  const bool is_first = !std::exchange(is_named_, true);
  save_learnt();
  NamedTargets before = named;
  {
    const std::scoped_lock lock(mutex_);
    std::swap(before, named_);
  }
  if (is_first || before.of_backends != named.of_backends) {
    for (const auto& [port, entry] : ports_) apply_name(port, false);
    return;
  }
  std::vector<ClaimedTargets::value_type> changed;
  const auto precedes = [](const auto& a, const auto& b) { return a.first < b.first; };
  std::ranges::set_difference(before.of_claims, named.of_claims, std::back_inserter(changed), precedes);
  std::ranges::copy_if(named.of_claims, std::back_inserter(changed), [&](const auto& claim) {
    const auto earlier = before.of_claims.find(claim.first);
    return earlier == before.of_claims.end() || earlier->second != claim.second;
  });
  for (const auto& [claimed, targets] : changed) {
    if (claimed.service >= services_.in_force.size()) continue;
    for (const IpAddress& address : services_.in_force[claimed.service].addresses) {
      for (const bool is_tcp : {false, true}) apply_name({{address, claimed.port}, is_tcp}, false);
    }
  }
}

// A service may have millions of addresses and ports, so the kernel gets only those that players use.
void PortTargets::prepare(Bytes packet) {
  if (named_.of_backends.empty() && named_.of_claims.empty()) return;
  const Packet parsed = parse_packet(packet, Direction::kToServer);
  if (parsed.is_syn() || parsed.kind == PacketKind::kUdp) apply_name(bpf::port_of(parsed.flow), true);
}

std::optional<bpf::Target> PortTargets::named_for(const bpf::PortKey& port) const {
  const std::scoped_lock lock(mutex_);
  const std::optional<ServiceId> service = service_of(port);
  if (!service) return std::nullopt;
  const auto find = [&](const auto& names, const auto& key, Origin origin) -> std::optional<bpf::Target> {
    const auto found = names.find(key);
    if (found == names.end()) return std::nullopt;
    for (const Endpoint& server : found->second) {
      if (server.address.is_v4() != port.end.address.is_v4()) continue;
      return bpf::Target{0, server, origin, own_addresses_.contains(server.address)};
    }
    return std::nullopt;
  };
  const auto claimed = find(named_.of_claims, ServicePort{*service, port.end.port}, Origin::kClaim);
  return claimed ? claimed : find(named_.of_backends, *service, Origin::kSetting);
}

void PortTargets::apply_name(const bpf::PortKey& port, bool is_in_use) {
  const auto known = ports_.find(port);
  if (known == ports_.end() && !is_in_use) return;
  const bpf::Target before = known != ports_.end() ? known->second.target : bpf::Target{};
  const bpf::Target next =
      named_for(port).value_or(before.origin == Origin::kLearnt ? before : bpf::Target{});
  if (next == before) return;
  save(port, next);
  give_kernel(port, next);
}

void PortTargets::give_kernel(const bpf::PortKey& port, const bpf::Target& target) {
  if (target.origin != Origin::kNone) servers_.try_put(server_of(target, port.is_tcp != 0), target.is_local);
  store_once(state_.has_targets, 1U);
  port_targets_.try_put(port, {target});
}

void PortTargets::save_learnt() {
  const uint32_t learnt = load_once(state_.learnt);
  if (std::exchange(learnt_seen_, learnt) == learnt) return;
  load();
  for (const auto& [port, unused] : learnt_.entries(bpf::kMostTargets)) {
    learnt_.erase(port);
    if (const std::optional<bpf::PortTarget> known = port_targets_.find(port)) save(port, known->target);
  }
}

void PortTargets::index(const bpf::PortKey& port, const bpf::Target& target) {
  if (target.origin != Origin::kNone) ports_by_server_[server_of(target, port.is_tcp != 0)].insert(port);
}

void PortTargets::save(const bpf::PortKey& port, const bpf::Target& target) {
  const auto [entry, is_new] = ports_.try_emplace(port, Entry{{}, records_});
  records_ += is_new ? 1 : 0;
  const bpf::Target before = std::exchange(entry->second.target, target);
  if (const auto old = ports_by_server_.find(server_of(before, port.is_tcp != 0));
      old != ports_by_server_.end()) {
    old->second.erase(port);
    if (old->second.empty()) ports_by_server_.erase(old);
  }
  index(port, target);
  file_.put(entry->second.position, {port, target});
  ++changes_;
}

void PortTargets::set_devices(const std::map<unsigned, Device>& devices) {
  absl::flat_hash_set<IpAddress> addresses;
  for (const auto& [index, device] : devices)
    addresses.insert(device.addresses.begin(), device.addresses.end());
  const std::scoped_lock lock(mutex_);
  addresses.insert(anycast_.begin(), anycast_.end());
  own_addresses_.swap(addresses);
}

}  // namespace ff
