#include "fabric/ingress.h"

#include "packet/fragment.h"

namespace ff {
namespace {

constexpr int64_t kAnswersPerSecond = 10'000;
constexpr int64_t kLargerAnswersPerSecond = 100;

bool has_tuple(const Packet& packet) { return packet.kind <= PacketKind::kIcmpError; }

}  // namespace

Ingress::Ingress(Node& node, Home& home, const OwnRoute& own_route)
    : node_(node),
      home_(home),
      cache_(node),
      openings_({node, home.seats(), cache_, budget_, own_route}, home,
                [this](const Key& key, Backlog backlog, const Openings::Failure& failure) {
                  lookups_.on_failed_opening(key, std::move(backlog), failure);
                }),
      lookups_({node, home.seats(), cache_, budget_, own_route}, openings_, home.votes()),
      joiner_(node, home.seats()),
      answers_(kAnswersPerSecond, kAnswersPerSecond / 10),
      larger_answers_(kLargerAnswersPerSecond, kLargerAnswersPerSecond) {
  node.notifier.budget().trust([this](const Flow& flow) { return admission().guard().is_familiar(flow); });
}

// Packets go a group at a time, and each step has a short loop of its own, so that the processor overlaps
// their waits for memory. What one step has begun to load arrives while other groups take theirs.
void Ingress::on_packets(std::span<const Bytes> packets, Time received) {
  node_.counters.add(Counter::kPlayerPackets, packets.size());
  if (node_.now() - received >= kDeadline) return node_.counters.add(Counter::kDropTooOld, packets.size());
  admission().guard().note_wait(node_.now() - received);
  Group staged;
  Group routed;
  for (size_t turn = 0; !packets.empty() || !staged.empty() || !routed.empty(); ++turn) {
    for (const Staged& next : routed) {
      if (next.is_stranded) lookups_.resets().prefetch_client(next.key);
    }
    const Group next = stage(packets, groups_[turn % groups_.size()]);
    packets = packets.subspan(next.size());
    find_routes(staged);
    steer_group(std::exchange(routed, std::exchange(staged, next)), received);
  }
}

// Takes as many packets as there is room for.
Ingress::Group Ingress::stage(std::span<const Bytes> packets, Group room) {
  const Group group = room.first(std::min(packets.size(), room.size()));
  // Built in place, which spares a copy.
  for (size_t index = 0; index < group.size(); ++index) {
    new (&group[index].packet) Packet(parse_packet(packets[index], Direction::kToServer));
  }
  // A routed packet needs no map, so the bucket stands for its shard. find_routes() corrects the others'.
  for (Staged& next : group) {
    const uint64_t hash = node_.hasher.hash(next.packet.flow);
    new (&next.key) Key{next.packet.flow, bucket_of(hash, node_.settings.shards), hash};
  }
  for (const Staged& next : group) cache_.prefetch(next.key);
  for (const Staged& next : group) {
    if (next.packet.is_syn()) openings_.prefetch(next.key);
  }
  return group;
}

void Ingress::find_routes(Group group) {
  for (Staged& next : group) next.cached = next.packet.is_syn() ? nullptr : cache_.find(next.key);
  for (Staged& next : group) {
    next.host = next.cached != nullptr ? node_.peers.find(next.cached->host) : nullptr;
    next.found_at = cache_.changes();
    next.is_stranded = next.host != nullptr ? next.host->verdict != Health::kAlive : !next.packet.is_syn();
    if (next.host != nullptr && !next.is_stranded) continue;
    if (node_.hasher.networks() != nullptr) next.key = node_.hasher.key(next.packet.flow);
    home_.seats().prefetch(next.key.shard);
    if (!next.is_stranded) continue;
    lookups_.prefetch(next.key);
    if (next.cached != nullptr) continue;
    openings_.prefetch(next.key);
    admission().guard().prefetch(next.key.flow);
  }
}

void Ingress::steer_group(Group group, Time received) {
  for (Staged& next : group) {
    if (cache_.changes() != next.found_at) find_routes({&next, 1});
    steer(next, received);
  }
}

[[gnu::always_inline]] inline void Ingress::steer(const Staged& staged, Time received, DatagramName name) {
  const auto& [packet, key, cached, host, found_at, is_stranded] = staged;
  if (!has_tuple(packet)) return handle_other(packet, received);
  if (node_.rules.judges_packets() && is_policed(packet)) return;
  if (cached == nullptr) return steer_unrouted(packet, key, received, name);
  if (packet.kind == PacketKind::kUdp && cached->mark != 0) [[unlikely]] {
    cached->mark = 0;
    lookups_.on_opened(key.flow);  // What its case has kept goes first.
  }
  if (!tunnel(packet, key, received, cached->route(), host, name) || packet.has(tcp::kRst)) return;
  cache_.renew(*cached);
  if (has_mark(packet)) cached->mark = mark_of(packet);
  if (SecondCopies& copies = openings_.second_copies(); copies.in_use())
    copies.on_tunnelled(key, packet, cached->route(), received);
  if (cache_.lent().in_use()) cache_.lent().lend(packet.flow, *host, cached->hold, packet.payload.size());
}

[[gnu::always_inline]] inline bool Ingress::tunnel(const Packet& packet, const Key& key, Time received,
                                                   Route route, Peer* host, DatagramName name) {
  if (host == nullptr || !node_.peers.alive(*host)) {
    if (!pass_on(packet, received, name))
      lookups_.on_doubtful_route(node_.hasher.key(key.flow), packet, received, route, name);
    return false;
  }
  name ? node_.tunnel(route, packet.bytes, name)
       : node_.transport.send(*host, msg::Data{route.hold, packet.bytes});
  node_.counters.add(Counter::kTunnelled);
  return true;
}

bool Ingress::is_policed(const Packet& packet) {
  const Policed verdict = node_.rules.judge(packet, node_.now());
  if (verdict == Policed::kNo) return false;
  node_.counters.add(verdict == Policed::kBlocked ? Counter::kDropBlocked : Counter::kDropLimited);
  if (verdict == Policed::kLimited) node_.notifier.note_limited(packet.flow);
  return true;
}

void Ingress::steer_unrouted(const Packet& packet, const Key& key, Time received, DatagramName name) {
  // On a known route, the server checks.
  if (!node_.is_genuine(packet)) return node_.counters.add(Counter::kDropMalformed);
  if (!node_.services.find(key.flow) && !node_.services.may_be_served_elsewhere(key.flow))
    return refuse_unserved(packet);
  if (pass_on(packet, received, name)) return;
  if (packet.is_syn()) return openings_.on_syn(key, packet, received);
  if (packet.has(tcp::kRst) && admission().take_proof(key, packet)) return;
  if (packet.kind == PacketKind::kUdp && openings_.keep(key, packet.bytes, received, name)) return;
  if (packet.kind == PacketKind::kTcp && openings_.keep_after_syn(key, packet, received)) return;
  if (!admission().guard().sheds_packet(packet)) lookups_.on_miss(key, packet, received, name);
}

bool Ingress::pass_on(const Packet& packet, Time received, DatagramName name) {
  Peer* stand_in = left_behind_.stand_in();
  if (stand_in == nullptr) return false;
  node_.transport.send(*stand_in, msg::Passed{on_fabrics_clock(node_, received), packet.bytes, name});
  return true;
}

void Ingress::on_passed(const msg::Passed& passed) {
  node_.counters.add(Counter::kPlayerPackets);
  const Duration age = time_between(passed.received, node_.clocks.ballot());
  if (age >= kDeadline) return node_.counters.add(Counter::kDropTooOld);
  const Group one = stage({&passed.packet, 1}, groups_[0]);
  find_routes(one);
  steer(one.front(), node_.now() - age, passed.name);
}

void Ingress::on_returned(Peer& from, const msg::Returned& returned) {
  const Packet packet = parse_packet(returned.packet, Direction::kToServer);
  if (!has_tuple(packet) || packet.is_syn()) return node_.counters.add(Counter::kDropMalformed);
  const Duration age = time_between(returned.received, node_.clocks.ballot());
  if (age >= kDeadline) return node_.counters.add(Counter::kDropTooOld);
  const Key key = node_.hasher.key(packet.flow);
  if (packet.kind == PacketKind::kUdp && openings_.keep(key, packet.bytes, node_.now() - age, returned.name))
    return;
  lookups_.on_returned(from, key, packet, node_.now() - age, returned);
}

void Ingress::refuse_unserved(const Packet& packet) {
  node_.counters.add(Counter::kDropNoService);
  const bool answerable =
      packet.kind == PacketKind::kUdp || (packet.kind == PacketKind::kTcp && !packet.has(tcp::kRst));
  if (!answerable || !node_.services.has_address(packet.flow.service.address)) return;
  // An ICMP error is twice as long as the headers that it quotes.
  const bool amplifies = packet.kind == PacketKind::kUdp && 2 * packet.payload.size() < packet.bytes.size();
  if (!(amplifies ? larger_answers_ : answers_).take(node_.now())) return;
  node_.notifier.turn_away(packet);
}

void Ingress::handle_other(const Packet& packet, Time received) {
  if (packet.kind == PacketKind::kTruncated) return node_.counters.add(Counter::kDropTruncated);
  if (packet.kind == PacketKind::kMalformed) return node_.counters.add(Counter::kDropMalformed);
  if (packet.kind == PacketKind::kUnsupported) return node_.counters.add(Counter::kDropUnsupported);
  if (!node_.services.has_address(packet.flow.service.address)) {
    return node_.counters.add(Counter::kDropNoService);
  }
  if (packet.kind == PacketKind::kFragment) return steer_joined(joiner_.take(packet, received), received);
  if (!answers_.take(node_.now()) || !checksums_hold(packet)) return;
  echo_.resize(packet.bytes.size() + kMaxHeaderBytes);
  const auto id = static_cast<uint32_t>(node_.now().time_since_epoch().count());
  for_each_fragment(build_echo_reply(echo_, packet), id,
                    [&](Bytes piece) { node_.ports.send_to_player(packet.flow.client.address, piece); });
}

void Ingress::on_fragment(const msg::Fragment& fragment) {
  steer_joined(joiner_.join(fragment), node_.now());
}

void Ingress::steer_joined(std::optional<Bytes> whole, Time received) {
  if (!whole) return;
  const Packet packet = parse_packet(*whole, Direction::kToServer);
  if (packet.kind == PacketKind::kFragment) return node_.counters.add(Counter::kDropMalformed);
  Staged staged{packet, node_.hasher.key(packet.flow)};
  steer_group({&staged, 1}, received);
}

Time Ingress::tick() {
  node_.rules.follow(node_.peers.membership()->blocks, node_.now());
  moved_.tick();
  const Time openings_due = openings_.tick();
  const Time witnesses_due = witnesses_.tick();
  const Time lookups_due = lookups_.tick();
  const Time notices_due =
      node_.notifier.tick([this](NodeId host) { return node_.peers.health(host) == Health::kDead; });
  return std::min({openings_due, witnesses_due, lookups_due, notices_due, cache_.tick(), joiner_.tick()});
}

}  // namespace ff
