#include "experiments/usual_designs/steerer.h"

namespace ff::usual {
namespace {

constexpr int64_t kScansPerSecond = 2'000'000;

}  // namespace

Steerer::Steerer(Node& node, Seats& seats)
    : node_(node),
      seats_(seats),
      table_(node.hasher),
      sweeper_(node.settings.shards, kMargin, kScansPerSecond) {}

template <typename Message>
void Steerer::copy_within_site(Message message) {
  if (!std::exchange(message.spread, false)) return;
  for (const ForwarderRecord& forwarder : *node_.peers.membership()->sites[node_.self.site].forwarders) {
    if (forwarder.node.id != node_.self.id) node_.transport.send(forwarder.node.id, message);
  }
}

// One copy crosses to each site, and is passed on there. So no forwarder has to ask another on a miss.
template <typename Message>
void Steerer::copy_everywhere(ShardId shard, Message message) {
  if (!kCopiesEntries) return;
  message.spread = true;
  SiteSet own;
  own.add(node_.self.site);
  seats_.send(shard, message, own);
  copy_within_site(message);
}

void Steerer::on_packet(Bytes bytes) {
  node_.counters.add(Counter::kPlayerPackets);
  const Packet packet = parse_packet(bytes, Direction::kToServer);
  if (packet.kind != PacketKind::kTcp) return node_.counters.add(Counter::kDropUnsupported);
  const Key key = node_.hasher.key(packet.flow);
  Entry* entry = table_.find(key);
  const Health health = entry != nullptr ? node_.peers.health(entry->host) : Health::kAlive;
  if (health == Health::kDead && !packet.is_syn()) {
    // Kinder than hashing again, which would reset the client by way of a wrong server.
    if (packet.has(tcp::kRst)) return;
    return node_.notifier.reset(key.flow, packet.ack, Proof::kDead, NodeId::kNone);
  }
  if (entry == nullptr || (health != Health::kAlive && packet.is_syn())) entry = choose_host(key, packet);
  if (entry == nullptr) return;

  const NodeId host = entry->host;
  node_.transport.send(host, msg::Data{HoldId::kNone, packet.bytes});
  node_.counters.add(Counter::kTunnelled);
  // An entry that was guessed in mid-connection is not copied, so it never spoils a right one.
  if (packet.is_syn()) {
    entry->expires_s = 0;
    copy_everywhere(key.shard, msg::Routed{key.flow, {host}});
  } else if (packet.has(tcp::kFin | tcp::kRst) && entry->expires_s == 0) {
    close(*entry);
    copy_everywhere(key.shard, msg::Release{key.flow, host});
  }
}

Steerer::Entry* Steerer::choose_host(const Key& key, const Packet& packet) {
  const std::optional<ServiceId> service = find_service(node_.settings.services, key.flow);
  const auto usable = [&](NodeId host) { return node_.peers.accepts(host, *service); };
  const NodeId host =
      service ? node_.peers.membership()->pick_host(*service, key.hash, usable) : NodeId::kNone;
  if (host != NodeId::kNone) return &put(key, host);
  node_.counters.add(Counter::kDropNoRoute);
  if (packet.is_syn()) node_.notifier.refuse(key.flow, packet.seq, Counter::kRefusedNoBackend);
  return nullptr;
}

Steerer::Entry& Steerer::put(const Key& key, NodeId host) {
  const Entry fresh{host, 0};
  Entry* entry = table_.find(key);
  return entry != nullptr ? *entry = fresh : table_.add(key, fresh);
}

void Steerer::close(Entry& entry) const {
  entry.expires_s = now_s() + static_cast<uint32_t>((kLinger + kMargin) / 1s);
}

void Steerer::on_copy(Peer& from, const msg::Routed& copy) {
  put(node_.hasher.key(copy.flow), copy.route.host);
  node_.ask_about(copy.route.host, from);
  copy_within_site(copy);
}

void Steerer::on_close(const msg::Release& release) {
  Entry* entry = table_.find(node_.hasher.key(release.flow));
  if (entry != nullptr && entry->host == release.host) close(*entry);
  copy_within_site(release);
}

void Steerer::on_new_neighbour(NodeId neighbour) {
  if (!kCopiesEntries) return;
  for (uint32_t shard = 0; shard < node_.settings.shards; ++shard) {
    table_.scan(static_cast<ShardId>(shard), [&](const auto& flow, const Entry& entry) {
      node_.transport.send(neighbour, msg::Routed{flow.unpack(), {entry.host}});
      if (entry.expires_s != 0) node_.transport.send(neighbour, msg::Release{flow.unpack(), entry.host});
    });
  }
}

Time Steerer::tick() {
  return sweeper_.run(node_.now(), [this](ShardId shard) {
    const size_t scanned = table_.size(shard);
    table_.sweep(shard, [this](const auto&, const Entry& entry) {
      return entry.expires_s == 0 || entry.expires_s > now_s();
    });
    return scanned;
  });
}

}  // namespace ff::usual
