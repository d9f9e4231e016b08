#include "tests/fabric/wired_fabric.h"

#include "lab/sim/shortcuts.h"
#include "wire/archive.h"

namespace ff {
namespace {

NodeInfo node_in(const Shape& shape, uint32_t id) {
  NodeInfo info = fuzzing::node_info(id);
  info.site = static_cast<SiteId>((id - 1) % shape.sites());
  return info;
}

template <typename T>
std::shared_ptr<const T> share(T value) {
  return std::make_shared<const T>(std::move(value));
}

std::shared_ptr<const Membership> make_membership(const Shape& shape, uint32_t shards) {
  Membership membership{.revision = Revision{2 * shape.forwarders() + 1}};
  for (uint32_t site = 0; site < shape.sites(); ++site) {
    std::vector<ForwarderRecord> forwarders;
    std::vector<HostRecord> hosts;
    for (uint32_t id = site + 1; id <= shape.forwarders(); id += shape.sites()) {
      forwarders.push_back({node_in(shape, id), static_cast<uint16_t>(forwarders.size())});
      hosts.push_back(
          {node_in(shape, shape.forwarders() + id), "host" + std::string(hosts.size(), '+'), {{"game"}}});
    }
    membership.sites.push_back(
        {share(forwarders), share(hosts), share(reseat({}, forwarders, shards, membership.revision))});
  }
  build_steering(membership, nullptr);
  return share(std::move(membership));
}

}  // namespace

Flow flow_from(uint16_t client_port, Protocol protocol, bool v4) {
  return {{IpAddress::parse(v4 ? "192.0.2.9" : "2001:db8:1::9").value(), client_port},
          {fuzzing::small_settings().services.front().addresses.at(v4 ? 0 : 1), 7},
          protocol};
}

Owned tcp_packet(const Flow& flow, const Segment& segment) {
  Owned packet(kMaxHeaderBytes + segment.payload.size());
  packet.resize(build_tcp(packet, flow, Direction::kToServer, segment).size());
  return packet;
}

Owned udp_packet(const Flow& flow, size_t payload_bytes) {
  Owned packet(kMaxHeaderBytes + payload_bytes);
  packet.resize(build_udp(packet, flow, Direction::kToServer, Owned(payload_bytes)).size());
  return packet;
}

WiredFabric::WiredFabric(size_t max_flows, std::optional<size_t> max_holds, Shape shape)
    : shape_(std::move(shape)), max_holds_(max_holds.value_or(max_flows)) {
  settings.sites = static_cast<SiteId>(shape_.sites());
  settings.shards = 64;
  settings.forgone = lab::sim::forgone_by_environment();
  if (shape_.columns > 1) settings.small_fabric_nodes = 0;
  settings.max_flows = max_flows;
  membership_ = make_membership(shape_, settings.shards);
  for (uint32_t id = 1; id <= shape_.forwarders(); ++id) {
    forwarders_.push_back(make_forwarder(id));
    tables_.emplace_back(Agent::table_bytes(agent_settings()) / sizeof(fuzzing::TableMemory) + 1);
    brief(*agents_.emplace_back(make_agent(shape_.forwarders() + id)));
  }
  run_for(1s);
}

std::unique_ptr<Forwarder> WiredFabric::make_forwarder(uint32_t id) {
  const NodeInfo self =
      membership_->sites[node_in(shape_, id).site].forwarders->at((id - 1) / shape_.sites()).node;
  return std::make_unique<Forwarder>(settings, self, membership_, static_cast<Unplugged&>(*this), now);
}

Settings WiredFabric::agent_settings() const {
  Settings of_agent = settings;
  of_agent.max_flows = max_holds_;
  return of_agent;
}

MutableBytes WiredFabric::table(uint32_t id) {
  return {reinterpret_cast<uint8_t*>(tables_.at(id - 1 - shape_.forwarders()).data()),
          Agent::table_bytes(agent_settings())};
}

std::unique_ptr<Agent> WiredFabric::make_agent(uint32_t id, HoldPreview* preview) {
  return std::make_unique<Agent>(agent_settings(), node_in(shape_, id), table(id),
                                 static_cast<Unplugged&>(*this), now, preview);
}

void WiredFabric::crash_agent(uint32_t id) {
  agent(id) = make_agent(id);
  brief(*agent(id));
}

void WiredFabric::brief(Agent& agent) const {
  agent.on_membership(membership_, now);
  agent.set_backends({LocalBackend{}});
}

void WiredFabric::from_player(uint32_t id, Bytes packet) {
  ingress_ = id;
  forwarder(id).on_player_packets({&packet, 1}, now, now);
}

void WiredFabric::answer_as_server(const Packet& packet, uint32_t isn) {
  if (packet.flow.is_tcp() && !packet.is_syn()) return;
  std::array<uint8_t, kMaxHeaderBytes> room{};
  const Segment syn_ack{.seq = isn, .ack = packet.seq + 1, .flags = tcp::kSyn | tcp::kAck};
  const Bytes built = packet.is_syn() ? build_tcp(room, packet.flow, Direction::kToClient, syn_ack)
                                      : build_udp(room, packet.flow, Direction::kToClient, {});
  from_server(packet.flow, {built.begin(), built.end()});
}

void WiredFabric::from_server(const Flow& flow, Owned packet) {
  const MutableBytes bytes = packet;
  for (const auto& node : agents_) {
    if (node->backend_of(flow)) node->on_server_packets({&bytes, 1}, now);
  }
}

void WiredFabric::deliver(uint32_t id, Bytes datagram) {
  if (frozen.contains(id)) return;
  running_ = id;
  id <= shape_.forwarders() ? forwarder(id).on_datagram(datagram, now)
                            : agent(id)->on_datagram(datagram, now);
  running_ = 0;
}

void WiredFabric::run_for(Duration span) {
  for (const Time end = now + span; now < end; now += 1ms) {
    for (; sent_off_ < tapped.size(); ++sent_off_)
      arrivals_.emplace(tapped[sent_off_].at + tapped[sent_off_].takes, sent_off_);
    while (!arrivals_.empty() && arrivals_.begin()->first <= now) {
      Sent& next = tapped[arrivals_.extract(arrivals_.begin()).mapped()];
      Sent sent = packet_loop ? std::move(next) : next;
      const bool waits = paused.contains(sent.to) || (packet_loop && sent.to <= shape_.forwarders());
      waits || (sent.to <= unread_.size() && !unread_[sent.to - 1].empty())
          ? unread_.at(sent.to - 1).push_back(std::move(sent.bytes))
          : deliver(sent.to, sent.bytes);
    }
    for (uint32_t id = 1; id <= 2 * shape_.forwarders(); ++id) {
      if (!frozen.contains(id) && !paused.contains(id)) run_node(id);
    }
  }
}

void WiredFabric::run_node(uint32_t id) {
  std::deque<Owned>& unread = unread_.at(id - 1);
  const bool has_loop = packet_loop && id <= shape_.forwarders();
  for (; !has_loop && !unread.empty(); unread.pop_front()) deliver(id, unread.front());
  running_ = id;
  if (has_loop) {
    packet_loop(id, unread);
  } else {
    id <= shape_.forwarders() ? forwarder(id).tick(now) : agent(id)->tick(now);
  }
  running_ = 0;
}

void WiredFabric::set_keys(uint32_t id, const std::vector<ClusterKey>& keys) {
  id <= shape_.forwarders() ? forwarder(id).set_cluster_keys(keys) : agent(id)->set_cluster_keys(keys);
}

void WiredFabric::restart_forwarders(const std::vector<uint32_t>& ids, bool seated) {
  Membership next = *membership_;
  for (const uint32_t id : ids) {
    next.revision = Revision{static_cast<uint32_t>(next.revision) + 1};
    NodeInfo successor = node_in(shape_, id);
    successor.id = NodeId{static_cast<uint32_t>(next.revision)};
    SiteMembers& site = next.sites[successor.site];
    site.forwarders = share(std::vector<ForwarderRecord>{{successor, 0}});
    if (seated) site.seating = share(reseat(*site.seating, *site.forwarders, settings.shards, next.revision));
  }
  membership_ = share(std::move(next));
  for (const uint32_t id : ids) forwarders_.at(id - 1) = make_forwarder(id);
  for (const auto& node : forwarders_) node->on_membership(membership_, now);
  for (const auto& node : agents_) brief(*node);
}

NodeId WiredFabric::reboot_host(uint32_t id, uint32_t unaware_forwarder) {
  Membership next = *membership_;
  next.revision = Revision{static_cast<uint32_t>(next.revision) + 1};
  NodeInfo host = node_in(shape_, id);
  host.id = NodeId{static_cast<uint32_t>(next.revision)};
  next.sites[host.site].hosts = share(std::vector<HostRecord>{{host, "host", {{"game"}}}});
  build_steering(next, nullptr);
  membership_ = share(std::move(next));
  std::ranges::fill(table(id), 0);
  agent(id) = std::make_unique<Agent>(agent_settings(), host, table(id), static_cast<Unplugged&>(*this), now);
  for (uint32_t other = 1; other <= shape_.forwarders(); ++other) {
    if (other != unaware_forwarder) forwarder(other).on_membership(membership_, now);
  }
  for (const auto& node : agents_) brief(*node);
  return host.id;
}

void WiredFabric::lapse_host(uint32_t id) {
  Membership next = *membership_;
  next.revision = Revision{static_cast<uint32_t>(next.revision) + 1};
  next.sites[node_in(shape_, id).site].hosts = share(std::vector<HostRecord>{});
  next.retired.push_back({.host = NodeId{id}, .at = next.revision, .has_lapsed = true});
  build_steering(next, nullptr);
  membership_ = share(std::move(next));
  frozen.insert(id);
  for (const auto& node : forwarders_) node->on_membership(membership_, now);
  for (const auto& node : agents_) brief(*node);
}

void WiredFabric::restart_forwarder_apart(uint32_t id, std::shared_ptr<const Membership> its_own) {
  membership_.swap(its_own);
  forwarders_.at(id - 1) = make_forwarder(id);
  membership_.swap(its_own);
}

size_t WiredFabric::hand_over(uint32_t id, const std::function<void()>& between_slices) {
  if (id > shape_.forwarders()) {
    const std::shared_ptr<HoldPreview> preview = Agent::preview(agent_settings(), table(id));
    Archive saving;
    agent(id)->serialize(saving);
    agent(id) = make_agent(id, preview.get());
    Archive loading(saving.saved());
    agent(id)->serialize(loading);
    loading.expect_end();
    brief(*agent(id));
    return 1;
  }
  std::unique_ptr<Forwarder> successor = make_forwarder(id);
  for (size_t slices = 1;; ++slices) {
    Archive saving;
    forwarder(id).save_slice(saving, membership_->revision);
    Archive loading(saving.saved());
    const bool last = successor->load_slice(loading);
    loading.expect_end();
    if (last) {
      successor->on_membership(membership_, now);
      forwarders_.at(id - 1) = std::move(successor);
      return slices;
    }
    between_slices();
  }
}

uint64_t WiredFabric::count(Counter counter) const {
  uint64_t total = 0;
  for (const auto& node : forwarders_) total += node->status().counters[counter];
  for (const auto& node : agents_) total += node->status().counters[counter];
  return total;
}

uint64_t WiredFabric::count(std::string_view family) const {
  uint64_t total = 0;
  for (size_t index = 0; index < kCounterNames.size(); ++index) {
    if (kCounterNames[index].family == family) total += count(static_cast<Counter>(index));
  }
  return total;
}

void WiredFabric::send_datagram(const Endpoint& to, Bytes datagram) {
  if (cut_off.contains(running_ != 0 ? running_ : ingress_) != cut_off.contains(to.port)) return;
  const std::vector<int>& round_trips_ms = shape_.round_trips_ms[node_in(shape_, to.port).site];
  const Duration takes = round_trips_ms[node_in(shape_, running_ != 0 ? running_ : to.port).site] * 500us;
  tapped.push_back({to.port, {datagram.begin(), datagram.end()}, now, takes});
}

void WiredFabric::send_to_player(const IpAddress& /*player*/, Bytes packet) {
  if (way_out) return way_out(running_, packet);
  to_players.emplace_back(packet.begin(), packet.end());
}

void WiredFabric::send_to_server(uint16_t backend, Bytes packet) {
  to_servers.push_back({.to = backend, .bytes = {packet.begin(), packet.end()}, .at = now, .host = running_});
}

}  // namespace ff
