#include "lab/sim/host.h"

#include <algorithm>

#include "fabric/base/server_ids.h"
#include "fabric/tables/replay_marks.h"
#include "lab/sim/eavesdrop.h"
#include "wire/archive.h"
#include "wire/datagram.h"
#include "wire/kernel_echo.h"

namespace ff::lab::sim {
namespace {

// A table has a replay mark for each seat. A simulated fabric has so few that its restarts would use them up.
size_t table_bytes(const Settings& settings) {
  constexpr size_t kMoreMarks = 512;
  return Agent::table_bytes(settings) + kMoreMarks * sizeof(ReplayMarks::Record);
}

constexpr Duration kLocalDelay = 30us;
constexpr Duration kBetweenLeases = 1s;

}  // namespace

Host::Host(World& world, SiteId site, size_t index)
    : Process(world, site, fmt::format("s{}/h{}", site, index)), index_(index) {
  for (size_t backend = 0; backend < world.plan.backends_per_host; ++backend) {
    backends_.push_back({.name = fmt::format("b{}", backend)});
  }
}

void Host::set_backend(size_t backend, uint32_t weight, bool draining) {
  if (!world_.etcd.reachable(node_.site)) return;
  BackendRecord& record = backends_[backend];
  if (record.weight == weight && record.draining == draining) return;
  world_.timeline.trace("{}/b{} weighs {}{}", name(), backend, weight, draining ? " and drains" : "");
  record.weight = weight;
  record.draining = draining;
  world_.etcd.set_backends(node_, backends_);
}

void Host::hurry_servers() {
  for (GameServer* server : servers_) server->hurry();
}

void Host::abort_connections() {
  for (GameServer* server : servers_) server->abort_all();
}

void Host::receive_from_server(Buffer packet) {
  world_.timeline.after(kLocalDelay, [this, id = node_.id, sent = std::move(packet)]() mutable {
    if (node_.id != id) return;
    feed([this, bytes = std::move(sent)]() mutable { agent_->on_server_packet(bytes, local_now()); });
  });
}

const Settings& Host::settings() const {
  return world_.plan.host_settings ? *world_.plan.host_settings : world_.plan.settings;
}

void Host::boot() {
  if (node_.id == NodeId::kNone) {
    if (!world_.etcd.admits(node_.site)) return;
    node_.id = world_.etcd.register_host({node_, name(), backends_});
    table_.assign(table_bytes(settings()) / sizeof(CacheLine) + 1, {});
    if (!is_in_a_drill()) start_servers();
    new_table_ = true;
  }
  // As in the real process, a new host starts with a snapshot that holds its registration.
  const Snapshot& view = world_.etcd.view(node_.site);
  if (new_table_ && view->revision < registered_at(node_.id)) return;
  world_.timeline.trace("{} starts as #{}", name(), fmt::underlying(node_.id));
  if (is_rolled_back_) table_ = table_copy_;
  start_agent();
  if (!new_table_) is_rolled_back_ ? agent_->doubt_table() : agent_->check_table();
  is_rolled_back_ = false;
  tell_backends(backends_);
  if (std::exchange(new_table_, false)) take_membership(view);
}

void Host::start_agent() {
  const MutableBytes table(table_.front().bytes.data(), table_bytes(settings()));
  AgentPorts& ports = *this;
  sites_read_ = kMaxSites;
  Settings own = new_settings();
  if (kept_mapping_.step > own.mapping.step) own.mapping = kept_mapping_;
  agent_ = std::make_unique<Agent>(own, node_, table, ports, local_now());
}

void Host::hand_over() {
  feed([this] {
    Archive saving;
    agent_->serialize(saving);
    start_agent();
    Archive loading(saving.saved());
    agent_->serialize(loading);
    on_membership(world_.etcd.view(node_.site));
  });
}

void Host::lose_power() {
  for (GameServer* server : std::exchange(servers_, {})) server->die();
  node_.id = echoed_ = NodeId::kNone;
}

bool Host::takes_in_kernel(const Endpoint& from, MutableBytes datagram) {
  if (!KernelEcho::is(datagram)) return false;
  if (kernel_answers() && KernelEcho::read(datagram.data()).host == echoed_) {
    KernelEcho::make_answer(datagram.data());
    send(from, datagram);
  }
  return true;
}

void Host::on_datagram(Bytes datagram) {
  const auto strays = [this] { return agent_->status().counters[Counter::kDropStray]; };
  const bool is_tunnel = datagram[kChannelOffset] == static_cast<uint8_t>(Channel::kTunnel);
  const uint64_t before = is_tunnel ? strays() : 0;
  agent_->on_datagram(datagram, local_now());
  // What was meant for the machine's last host reaches no gate.
  if (is_tunnel && std::get<Opened>(read_unchecked(datagram)).header.to == node_.id)
    world_.safety.check_gate(index_, name(), tunnelled_packets(datagram), strays() > before);
}

void Host::on_membership(const Snapshot& snapshot) {
  // The copy is sometimes not written, as on a full disk.
  if (world_.plan.later_maps.empty() || !world_.plan.rough() || world_.random(Chance::kProcesses).chance(0.9))
    kept_mapping_ = snapshot->mapping;
  agent_->on_membership(snapshot, local_now());
  sites_read_ = snapshot->sites.size();
  const std::vector<HostRecord>& hosts = *snapshot->sites[node_.site].hosts;
  const auto record = std::ranges::find(hosts, node_, &HostRecord::node);
  if (record != hosts.end()) tell_backends(record->backends);
}

void Host::tend_lease() {
  if (world_.now() < lease_after_) return;
  lease_after_ = world_.now() + kBetweenLeases;
  const LeaseNeed need = agent_->lease_need();
  if (need == LeaseNeed::kNoChange || !world_.etcd.reachable(node_.site)) return;
  const bool held = need == LeaseNeed::kRenew;
  if (world_.etcd.set_lease(node_, held) && held) agent_->on_lease(local_now(), local_now());
}

void Host::dismiss() {
  dismissed_ = node_.id;
  world_.etcd.apply(RetireHost{node_.id});
}

Time Host::tick() {
  tend_lease();
  const Time again = agent_->tick(local_now());
  echoed_ = is_in_a_drill() ? NodeId::kNone : node_.id;
  muted_until_ = agent_->has_gone_deaf() ? local_now() + Agent::kMutedFor : Time{};
  if (agent_->finished()) {
    world_.timeline.trace("{} is finished", name());
    if (node_.id != dismissed_) world_.safety.check_fencing(index_, name());
    lose_power();
    exit();
  }
  return again;
}

void Host::send_to_player(const IpAddress& /*player*/, Bytes packet) {
  if (!has_route_to_players_) return;
  // A host that has exits is behind a source check.
  if (settings().exit_sites.empty() ||
      parse_packet(packet, Direction::kToClient).flow.service == node_.address)
    world_.send_to_player(node_.site, packet);
}

ReplyRoute Host::reply_route(const Flow& /*flow*/) {
  return has_route_to_players_ ? ReplyRoute::kFound : ReplyRoute::kNone;
}

void Host::set_route_to_players(bool has_route) {
  has_route_to_players_ = has_route;
  feed([=, this] { agent_->set_fault(has_route ? "" : "it has no route to players"); });
}

void Host::send_to_server(uint16_t backend, Bytes packet) {
  world_.timeline.absorb(packet);
  if (is_in_a_drill()) return world_.send_to_server(index_, backend, packet);
  world_.timeline.after(kLocalDelay,
                        [server = servers_.at(backend), bytes = copy_of(packet)] { server->receive(bytes); });
}

void Host::start_servers() {
  const auto to_agent = [this](Buffer packet) { receive_from_server(std::move(packet)); };
  for (const BackendRecord& backend : backends_) {
    ServerLife life{
        .name = fmt::format("{}#{}/{}", name(), fmt::underlying(node_.id), backend.name),
        .site = node_.site,
        .host = index_,
        .id = server_id(settings(), settings().services.front().id_place, node_.id, servers_.size())
                  .value_or(0)};
    servers_.push_back(&every_server_.emplace_back(world_, std::move(life), to_agent));
  }
}

void Host::tell_backends(const std::vector<BackendRecord>& records) {
  std::vector<LocalBackend> backends;
  backends.reserve(records.size());
  for (const BackendRecord& record : records)
    backends.push_back({record.service, record.weight, !record.draining});
  agent_->set_backends(std::move(backends));
}

}  // namespace ff::lab::sim
