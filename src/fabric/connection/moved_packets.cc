#include "fabric/connection/moved_packets.h"

#include "fabric/base/numbers.h"
#include "fabric/placement/host_choice.h"
#include "hashing/mix.h"

namespace ff {
namespace {

Peer* listed_near(const Node& node, const Seats& seats, ShardId shard, const Peer& host) {
  if (Peer* beside = node.lanes.forwarder_beside(host, static_cast<uint32_t>(remix(shard)))) return beside;
  const SiteId site = host.info.site;
  if (site == node.self.site) return node.peers.find(node.self.id);
  Peer* home = node.peers.find(seats.holder(shard, site));
  if (!node.peers.site_alive(site)) return home;
  Peer* best = seats.alive(shard, site) ? home : nullptr;
  const std::vector<ForwarderRecord>& forwarders = *node.peers.membership()->sites[site].forwarders;
  for (size_t step = 0; step < forwarders.size() && (best == nullptr || best->draining()); ++step) {
    Peer* forwarder = node.peers.find(forwarders[(shard + step) % forwarders.size()].node.id);
    if (node.peers.alive(*forwarder) && (best == nullptr || !forwarder->draining())) best = forwarder;
  }
  return best;
}

}  // namespace

// Nothing comes back from a forwarder that is not there, and asking from here costs only a round trip.
Peer* forwarder_near(const Node& node, const Seats& seats, ShardId shard, const Peer& host) {
  Peer* near = listed_near(node, seats, shard, host);
  const bool may_be_gone = near != nullptr && node.peers.alive(*near) && !node.peers.is_watched(*near);
  return may_be_gone ? node.peers.find(node.self.id) : near;
}

void MovedPackets::on_moved(Peer& from, msg::Moved moved) {
  const Packet packet = parse_packet(moved.packet, Direction::kToServer);
  if (!packet.has_tuple()) return node_.counters.add(Counter::kDropMalformed);
  node_.ask_about(moved.ingress, from);
  // An ingress that has just started may have yet to hear the fabric's clock, so it has the last word on age.
  const bool fresh = !is_too_old(node_, moved.received);
  if (moved.host != NodeId::kNone || !fresh) {
    if (Peer* host = fresh ? node_.peers.find(moved.host) : nullptr) return ask(*host, moved, packet);
    if (!moved.is_copy)
      node_.transport.send(moved.ingress,
                           msg::Returned{moved.received, moved.host, {}, moved.packet, moved.name, moved.id});
    return;
  }

  const Key key = node_.hasher.key(packet.flow);
  const Vote* vote = home_.votes().best_vote(key);
  Peer* host = vote != nullptr ? node_.peers.find(vote->host) : nullptr;
  const bool host_lives = host != nullptr && node_.peers.alive(*host);
  if (moved.is_copy && !(host_lives && host->info.site == node_.self.site)) return;
  if (!host_lives && pass_to_voter(from, key, moved)) return;
  Peer* next = host_lives ? forwarder_near(node_, home_.seats(), key.shard, *host) : nullptr;
  if (next != nullptr &&
      (next->info.id == node_.self.id || (host->info.site == node_.self.site && !node_.peers.alive(*next))))
    return ask(*host, moved, packet);
  if (next == nullptr || !node_.peers.alive(*next)) {
    if (Peer* ingress = node_.peers.find(moved.ingress))
      node_.transport.send(*ingress, msg::Returned{moved.received, NodeId::kNone, home_.hint(key),
                                                   moved.packet, moved.name, moved.id});
    return;
  }
  moved.host = host->info.id;
  node_.counters.add(Counter::kPassedToHostsSite);
  node_.transport.send(*next, moved);
}

// The host is most likely at the anchor, so the packet makes no detour. It is passed on only once.
bool MovedPackets::pass_to_voter(const Peer& from, const Key& key, const msg::Moved& moved) {
  const Seats& seats = home_.seats();
  if (seats.site_votes(key.shard) || from.info.site != node_.self.site) return false;
  const std::optional<SiteId> anchor = node_.peers.membership()->panels->anchor(key.shard);
  const bool is_elsewhere = is_placed_nearby(node_, key.flow) && !is_mapped(node_, key.flow);
  const NodeId voter = seats.nearest_voter(key.shard, is_elsewhere ? std::nullopt : anchor);
  if (voter != NodeId::kNone) node_.transport.send(voter, moved);
  return voter != NodeId::kNone;
}

void MovedPackets::ask(Peer& host, const msg::Moved& moved, const Packet& packet) {
  if (waiting_.full()) return node_.counters.add(Counter::kDropBacklogFull);
  const Time expires = node_.now() + kMovedPacketLasts - time_between(moved.received, node_.clocks.ballot());
  const uint64_t id = waiting_.push(
      {moved.ingress, host.info.id, moved.received, expires, moved.name, moved.id}, moved.packet);
  node_.transport.send(
      host, msg::Query{id, packet.flow, msg::Asker::kMovedPacket, 0, Revision::kNone, numbers_of(packet)});
}

const MovedPackets::Waiting* MovedPackets::take(const Peer& host, uint64_t id) {
  Waiting* waiting = waiting_.find(id);
  if (waiting == nullptr || waiting->host != host.info.id || node_.now() >= waiting->expires) return nullptr;
  waiting->host = NodeId::kNone;
  return waiting;
}

void MovedPackets::on_mine(Peer& host, const msg::Mine& mine) {
  const Waiting* waiting = take(host, mine.id);
  if (waiting == nullptr) return;
  node_.tunnel({host.info.id, mine.hold}, waiting->packet, waiting->name, /*urgent=*/true);
  node_.counters.add(Counter::kTunnelled);
  const HoldId lasting = mine.quiet && mine.flow.is_tcp() ? HoldId::kNone : mine.hold;
  node_.transport.send(waiting->ingress,
                       msg::Verified{mine.flow, {host.info.id, lasting}, waiting->received, waiting->id});
}

void MovedPackets::on_absent(const Peer& host, const msg::Absent& absent) {
  if (const Waiting* waiting = take(host, absent.id))
    node_.transport.send(
        waiting->ingress,
        msg::Returned{waiting->received, host.info.id, {}, waiting->packet, waiting->name, waiting->id});
}

void MovedPackets::tick() {
  for (; !waiting_.empty(); waiting_.pop()) {
    if (waiting_.front().host == NodeId::kNone) continue;
    if (node_.now() < waiting_.front().expires) return;
    node_.counters.add(Counter::kDropTooOld);
  }
}

}  // namespace ff
