#include "fabric/connection/gate.h"

#include "fabric/base/numbers.h"
#include "fabric/base/shares.h"
#include "fabric/cluster/affinity.h"
#include "fabric/peers/epochs.h"
#include "hashing/mix.h"
#include "packet/fragment.h"
#include "packet/offload.h"

namespace ff {
namespace {

constexpr Duration kSweepLap = 1s;
constexpr int64_t kScansPerSecond = 2'000'000;

constexpr Duration kServerAnswersWithin = 2ms;
constexpr size_t kMostRefused = 4096;  // The homes' audits find the rest.

constexpr Seconds kQuietAfterLeast{2};
constexpr Seconds kQuietAfterMost{20};

constexpr Seconds kKeepaliveIdle{120};
constexpr Seconds kKeepaliveInterval{15};
constexpr uint8_t kKeepalives = 12;
constexpr uint8_t kKeepalivesByProbe = 3;
constexpr uint8_t kKeepalivesAfterOverload = 4;

// The sender takes every host's denial to mean that nobody has the tuple, but its list may be out of date.
bool may_miss_hosts(const Node& node, Revision theirs) {
  if (theirs == Revision::kNone) return false;
  const Membership* ours = node.peers.membership();
  return (ours != nullptr && ours->revision > theirs) || node.settings.count_sites([&](SiteId site) {
    return node.peers.site(site).view.covers > theirs;
  }) > 0;
}

// A RST that answers our question has the number that we gave it, and the client may be further on.
bool may_be_ignored(const Hold& hold, const Packet& reset) {
  return reset.has(tcp::kRst) && !reset.has(tcp::kAck) && !hold.open() && !hold.connecting() &&
         (hold.lagging || reset.seq != hold.server_next);
}

// A connecting client answers a probe or a challenge with a RST, which may come after its handshake has
// ended.
bool may_have_closed(const Hold& hold, const Packet& packet, Seconds now) {
  if (!hold.is_near_reset(packet)) return false;
  return !hold.is_unused() || !hold.is_being_heard(now) || static_cast<int32_t>(packet.seq - hold.isn) > 0;
}

Duration silence_of(const Node& node, NodeId id) {
  const Peer* peer = node.peers.find(id);
  return peer == nullptr || node.peers.alive(*peer) ? Duration{} : node.peers.trouble(*peer) + kSuspectAfter;
}

}  // namespace

Gate::Gate(Node& node, AgentPorts& ports, HoldTable& table, const Deposits& deposits)
    : node_(node),
      ports_(ports),
      table_(table),
      deposits_(deposits),
      lent_(node, ports.kernel_holds()),
      pages_(node),
      sweeper_(node.settings.shards, kSweepLap, kScansPerSecond) {}

Hold* Gate::refreshed(Hold* hold) {
  if (hold != nullptr) lent_.refresh(*hold);
  return hold;
}

bool Gate::is_too_old(const msg::Admit& admit, const Key& key) const {
  return admit.ballot <= floor() || yields_.rejects(key.flow, admit.ballot) ||
         admit.epoch < table_.minimum(key.shard);
}

// That may soon happen if its Admit has lain in the socket through a pause, or its ingress is silent.
bool Gate::may_be_refused(const msg::Admit& admit, const Key& key) {
  return node_.clocks.may_have_waited(node_.clocks.awake()) ||
         silence_of(node_, admit.ingress) >= kBypassedWithin || bars_.has(key.flow);
}

void Gate::on_admit(const msg::Admit& admit) {
  const ComingPackets::Coming& coming = coming_.take(admit.packet, Direction::kToServer);
  const Packet& packet = coming.packet;
  if (!packet.is_syn() && packet.kind != PacketKind::kUdp) return node_.counters.add(Counter::kDropMalformed);
  if (!table_.header().minimums_read) return node_.counters.add(Counter::kDropGateShut);
  const Key& key = coming.key;
  if (is_too_old(admit, key)) {
    node_.counters.add(Counter::kDropRejectedAdmit);
    return node_.transport.send(admit.ingress, msg::Rejected{key.flow, floor()});
  }
  Hold* hold = table_.find(key);
  if (hold != nullptr) lent_.take_back(*hold);
  // The route of a new TCP tuple waits for the server's answer, so that one message has its ISN too.
  const bool is_new = hold == nullptr;
  const bool announces = !is_new || !key.flow.is_tcp();
  if (is_new) {
    if (may_be_refused(admit, key)) return node_.counters.add(Counter::kDropRejectedAdmit);
    constexpr double kWithProof = 1 + kProvenShare / kRepeatersShare;
    if (!has_place(key.flow, key.flow.is_tcp() ? kWithProof : 1))
      return refuse(key, packet.seq, Counter::kRefusedTableFull);
    if (!admit.proven && !has_place(key.flow, static_cast<double>(admit.repeated))) {
      release_later(key);
      return node_.transport.send(admit.ingress,
                                  msg::NoPlace{admit.id, has_place(key.flow, 0.5), !has_place(key.flow, 1)});
    }
    hold = begin_hold(key, packet.seq);
    if (hold == nullptr) return;
  } else if (!hold->has_seen_syn(packet.seq) && must_leave(*hold)) {
    return refuse(key, packet.seq, Counter::kRefusedNoBackend);
  }
  const bool is_needless = key.flow.is_tcp() ? is_repeated_syn(admit, *hold, packet)
                                             : !delivered_.add(key, admit.name, /*is_first_of_hold=*/is_new);
  note_admitted(*hold, admit, packet);
  if (!is_needless) deliver(*hold, packet);
  node_.transport.send(admit.ingress, msg::Admitted{admit.id, key.flow, hold->id});
  // A UDP flow may go only one way, and so never be confirmed.
  if (!key.flow.is_tcp()) announce_resident(*hold);
  if (announces) return announce(*hold);
  unanswered_.push_back({node_.now() + kServerAnswersWithin, hold, hold->id});
}

void Gate::note_admitted(Hold& hold, const msg::Admit& admit, const Packet& packet) {
  if (hold.flow.is_tcp() && !hold.has_seen_syn(packet.seq)) young_clients_.on_admitted(hold, admit);
  hold.on_admit(packet, to_seconds(node_.now()));
  unanswered_syns_.on_admitted(hold);
  if (const Peer* ingress = node_.peers.find(admit.ingress); ingress != nullptr && !hold.open())
    hold.came_through(ingress->info, packet.seq);
}

// An ingress asks again if our answer is late. A server that has answered a SYN with a cookie may give its
// copy a socket with another ISN, which resets the client.
bool Gate::is_repeated_syn(const msg::Admit& admit, const Hold& hold, const Packet& packet) {
  const uint64_t name = remix(remix(admit.id) + (uint64_t{static_cast<uint32_t>(admit.ingress)} << 32) +
                              static_cast<uint32_t>(hold.id));
  const bool is_copy = std::exchange(admitted_syns_[name], true);
  return is_copy && hold.has_seen_syn(packet.seq) &&
         (hold.attempt == Hold::Attempt::kAnswered || (hold.open() && hold.attempt == Hold::Attempt::kNone));
}

template <typename Message>
void Gate::tell_homes(const Hold& hold, const Message& message) {
  Peer* home = spreader(node_.hasher.key(hold.flow).shard);
  home != nullptr ? node_.transport.send(*home, message) : node_.transport.send(hold.via, message);
}

void Gate::announce(const Hold& hold) {
  tell_homes(hold, msg::Routed{hold.flow, {node_.self.id, hold.id}, true, hold.isns()});
}

Time Gate::announce_unanswered() {
  for (; !unanswered_.empty(); unanswered_.pop_front()) {
    const auto& [due, hold, id] = unanswered_.front();
    if (hold->id != id || hold->isns().known) continue;
    if (due > node_.now()) return due;
    announce(*hold);
  }
  return Time::max();
}

void Gate::announce_resident(const Hold& hold) {
  const std::optional<Key> address = address_key(node_, hold.flow);
  if (!address) return;
  const Peer* home = spreader(address->shard);
  node_.transport.send(home != nullptr ? home->info.id : hold.via,
                       msg::Resident{hold.flow, node_.self.id, true});
}

// The rest of this lap, and a whole one: the home may read of its seat later than we do.
void Gate::on_new_seats(Revision before) {
  if (sweeper_.laps() >= tell_until_lap_ || before < told_seats_) told_seats_ = before;
  tell_until_lap_ = sweeper_.laps() + 2;
}

// A home that was out of reach has missed the addresses that came meanwhile.
void Gate::notice_returns() {
  const Peers& peers = node_.peers;
  if (std::exchange(changes_seen_, peers.changes()) == peers.changes() || !has_affinity(node_.settings))
    return;
  if (std::ranges::any_of(missed_forwarders_, [&](NodeId id) { return peers.alive(id); }))
    on_new_seats(Revision::kNone);
  missed_forwarders_.clear();
  peers.each([&](const Peer& peer) {
    if (!peer.is_host && !peers.alive(peer)) missed_forwarders_.push_back(peer.info.id);
  });
}

bool Gate::has_new_home(const Hold& hold) const {
  if (sweeper_.laps() >= tell_until_lap_ || node_.peers.membership() == nullptr) return false;
  const std::optional<Key> address = address_key(node_, hold.flow);
  return address && epoch_of(seats_of(*node_.peers.membership(), address->shard)) > told_seats_;
}

void Gate::announce_close(const Hold& hold) {
  tell_homes(hold, msg::Finished{hold.flow, node_.self.id, hold.isn, true});
}

void Gate::refuse(const Key& key, uint32_t isn, Counter why) {
  node_.notifier.refuse(key.flow, isn, why);
  release_later(key);
}

// The refused packet's votes would lead the client's next try here too, and can be released once the floor
// has passed them.
void Gate::release_later(const Key& key) {
  if (refused_.size() < kMostRefused) refused_.emplace_back(node_.now() + kFloorLag + kBeat, key);
}

void Gate::release_refused() {
  for (; !refused_.empty() && refused_.front().first <= node_.now(); refused_.pop_front()) {
    const Key& key = refused_.front().second;
    if (table_.find(key) == nullptr) release(key);
  }
}

// The tuple cannot change servers while it is held, so its new connections are refused until the hold has
// ended.
bool Gate::must_leave(const Hold& hold) const {
  const std::optional<ServiceId> service = find_service(node_.settings.services, hold.flow);
  if (!hold.flow.is_tcp() || !service) return false;
  const ServicePort port{*service, hold.flow.service.port};
  return !backends_.keeps_tuple(hold.backend, port, node_.now());
}

// The ingresses' shares assume that this table is as large as theirs, and gets its even part of the flows.
bool Gate::has_place(const Flow& flow, double of_repeaters) const {
  // Ended UDP flows keep their holds, and must leave room for TCP.
  const size_t max_flows = node_.settings.max_flows;
  if (!flow.is_tcp() && table_.udp_size() >= max_flows - max_flows / 16) return false;
  const size_t unconfirmed = table_.unconfirmed(flow);
  const auto room = static_cast<double>(max_flows - table_.size() + unconfirmed);
  const double share = kCommonShare + of_repeaters * kRepeatersShare;
  return static_cast<double>(unconfirmed) < std::max(room * share, kFewestPlaces * (1 + of_repeaters));
}

Hold* Gate::begin_hold(const Key& key, uint32_t isn) {
  const std::optional<ServiceId> service = find_service(node_.settings.services, key.flow);
  std::optional<uint16_t> backend =
      service ? backends_.pick(*service, key.flow.service.port,
                               address_key(node_, key.flow).value_or(key).position())
              : std::nullopt;
  if (backend && key.flow.is_tcp() &&
      !backends_.keeps_tuple(*backend, {*service, key.flow.service.port}, node_.now()))
    backend.reset();
  Hold* hold = backend && has_storage()
                   ? table_.add(key, *backend, to_seconds(node_.now() + kLinger + kMargin))
                   : nullptr;
  if (hold == nullptr) {
    // The votes may still have an ended hold's route. Without it, the homes let them lapse.
    if (Peer* home = backend ? nullptr : spreader(key.shard))
      node_.transport.send(*home, msg::Routed{key.flow, {node_.self.id, HoldId::kNone}, true});
    refuse(key, isn, backend ? Counter::kRefusedTableFull : Counter::kRefusedNoBackend);
    return nullptr;
  }
  if (!key.flow.is_tcp()) node_.counters.add(Counter::kOpened);
  return hold;
}

void Gate::pass(const Peer& from, Hold& hold, const Packet& packet, bool ends_handshake) {
  if (packet.kind != PacketKind::kIcmpError) hold.came_through(from.info, packet.seq);
  brake_.on_client_packet(hold);
  lent_.settle(hold);
  spares_cookie(hold, packet, ends_handshake) ? node_.counters.add(Counter::kDelivered)
                                              : deliver(hold, packet);
}

// A server that has answered with a SYN cookie keeps no socket. It makes one for a segment that begins right
// after the SYN, and resets the client for any other. So the answer to a probe gets that number, and bytes
// that have overtaken the handshake's last ACK follow one. Returns whether the packet itself is done with.
bool Gate::spares_cookie(const Hold& hold, const Packet& packet, bool ends_handshake) {
  if (packet.kind != PacketKind::kTcp || !hold.open() || !hold.is_unused() || packet.has(tcp::kRst) ||
      packet.ack != hold.server_next || static_cast<int32_t>(packet.seq - hold.client_acked) <= 0)
    return false;
  if (!(is_bare_ack(packet) || ends_handshake) || !checksums_hold(packet)) return false;
  std::array<uint8_t, kMaxBareAckBytes> buffer;
  ports_.send_to_server(hold.backend, build_bare_ack(buffer, packet, hold.client_acked));
  return is_bare_ack(packet);
}

void Gate::on_data(Peer& from, const msg::Data& data) {
  const ComingPackets::Coming& coming = coming_.take(data.packet, Direction::kToServer);
  const Packet& packet = coming.packet;
  if (!packet.has_tuple() || packet.is_syn()) return node_.counters.add(Counter::kDropMalformed);
  Hold* hold = refreshed(coming_.hold_of(coming));
  const auto not_mine = [&] {
    node_.transport.send(from, msg::NotMine{packet.flow, data.hold, numbers_of(packet)});
  };
  if (hold == nullptr || hold->id != data.hold) {
    const bool was_ours =
        data.hold != HoldId::kNone && closed_[static_cast<uint32_t>(data.hold)] == data.hold;
    node_.counters.add(was_ours ? Counter::kDropNoRoute : Counter::kDropStray);
    return not_mine();
  }
  send_kept_reset(*hold);
  const bool was_open = hold->open();
  const bool was_connecting = hold->connecting();
  const bool was_unconfirmed = hold->unconfirmed();
  const uint32_t server_isn = hold->attempt_server_isn;
  if (hold->is_confirmed_by(packet)) {
    node_.transport.send(from, msg::Confirmed{packet.flow});
    announce_resident(*hold);
  }
  deaf_servers_.on_client_packet(*hold, packet);
  receipts_.on_client_packet(*hold, packet);
  const bool belongs = hold->on_client_packet(packet, to_seconds(node_.now()));
  if (was_unconfirmed && !hold->unconfirmed()) table_.note_confirmed(*hold);
  if (belongs) {
    const bool ends_handshake = was_connecting && hold->flow.is_tcp() && !hold->connecting();
    if (ends_handshake) {
      node_.counters.add(Counter::kOpened);
      young_clients_.on_handshake(*hold, packet);
    }
    young_clients_.on_client_packet(*hold, packet);
    if (hold->attempt_server_isn != server_isn) announce(*hold);
    if (was_open && !hold->open()) announce_close(*hold);
    pass(from, *hold, packet, ends_handshake);
  }
  // A socket that has taken the RST answers with its own. One that has not sends an ACK, which draws an exact
  // RST from a client that has closed (RFC 5961, 3.2).
  if (may_have_closed(*hold, packet, to_seconds(node_.now()))) ask_server(*hold);
  if (belongs) return;
  node_.counters.add(Counter::kDropOutOfWindow);
  // The route of a client that is being heard must not be lost to a straggler.
  if (!hold->is_being_heard(to_seconds(node_.now())) && hold->disowns(numbers_of(packet)) &&
      checksums_hold(packet))
    not_mine();
}

// A copy that has come by a stale route is not delivered, and so must not stand in the next copy's way.
void Gate::on_named_data(Peer& from, const msg::NamedData& data) {
  const Key key = node_.hasher.key(parse_packet(data.packet, Direction::kToServer).flow);
  const Hold* hold = table_.find(key);
  if (hold == nullptr || hold->id != data.hold || delivered_.add(key, data.name))
    on_data(from, {data.hold, data.packet});
}

// It may have been sent by anybody who has seen the flow, so it does not show that the forwarder lives.
void Gate::on_tunnelled(Bytes datagram) {
  const TunnelHeader header = TunnelHeader::read(datagram.data());
  const Packet packet = parse_packet(datagram.subspan(TunnelHeader::kBytes), Direction::kToServer);
  const bool only_tries_port = datagram.size() == TunnelHeader::kBytes;
  if ((packet.kind > PacketKind::kUdp && !only_tries_port) ||
      !node_.transport.tokens().accepts(header, packet.flow, node_.self.id))
    return node_.counters.add(Counter::kDatagramUnauthenticated);
  lent_.heard_ports(header.from, header.round).note(header);
  if (only_tries_port) return;
  Peer* from = node_.peers.find(header.from);
  if (from == nullptr) return node_.counters.add(Counter::kDatagramRetiredSender);
  on_data(*from, {header.hold, with_finished_checksum(packet, mended_)});
}

void Gate::on_ports_used(Peer& from, const msg::PortsUsed& used) {
  const NodeId id = from.info.id;
  node_.transport.send(from,
                       msg::PortsHeard{used.ports, lent_.heard_ports(id, used.round).of(id, used.round)});
}

void Gate::deliver(Hold& hold, const Packet& packet) {
  if (hold.has_lost_server()) return ended_flows_.turn_away(hold, packet);
  node_.counters.add(Counter::kDelivered);
  ports_.send_to_server(hold.backend, packet.bytes);
}

void Gate::on_query(Peer& from, const msg::Query& query) {
  coming_.take_tuple();
  if (Hold* hold = refreshed(table_.find(node_.hasher.key(query.flow)))) {
    if (hold->disowns(query.numbers)) {
      if (!may_miss_hosts(node_, query.relies_on))
        node_.transport.send(from, msg::Absent{query.id, query.flow, Ballot::kNone, query.asker});
      return;
    }
    if (query.asker != msg::Asker::kHome) hold->on_lookup(to_seconds(node_.now()));
    node_.transport.send(
        from, msg::Mine{query.id, query.flow, hold->id, query.asker, hold->isns(), hold->is_quiet_udp()});
  } else if (!may_miss_hosts(node_, query.relies_on) && bars_.heed(from, query.flow, query.bar_ms)) {
    // Until the gate opens, the votes for our id may be another host's.
    const Ballot releases =
        table_.header().minimums_read && kept_votes_.may_free(query.flow) ? floor() : Ballot::kNone;
    node_.transport.send(from, msg::Absent{query.id, query.flow, releases, query.asker});
  }
}

void Gate::on_yield(Peer& from, const msg::Yield& yield) {
  if (!kept_votes_.may_free(yield.flow)) return;
  if (!table_.header().minimums_read || table_.find(node_.hasher.key(yield.flow)) != nullptr) return;
  if (const Ballot raised = yields_.add(yield.flow); raised != Ballot::kNone)
    node_.transport.send(from, msg::Yielded{yield.id, yield.flow, raised});
}

// Rule 9.
void Gate::on_copy(Peer& from, const msg::Copy& copy) {
  if (copy.shard >= node_.settings.shards || !table_.header().minimums_read) return;
  Revision& minimum = table_.minimum(copy.shard);
  minimum = std::max(minimum, copy.epoch);
  if (table_.size(copy.shard) > 0 || deposits_.find(from.info.site, copy.shard) != nullptr)
    return pages_.request(from, copy);
  // Most of a small host's shards are empty, and cost less to answer than to queue.
  if (copy.epoch != Revision::kNone && copy.epoch >= minimum)
    node_.transport.send(
        from,
        msg::Page{copy.id, copy.shard, copy.first, copy.last, {}, {.is_doubted = kept_votes_.are_kept()}});
}

bool Gate::list(SiteId asker, const msg::Copy& copy, msg::Page& whole) {
  std::vector<msg::Listed>& entries = whole.entries;
  const bool hint = copy.epoch == Revision::kNone;
  if (!hint && copy.epoch < table_.minimum(copy.shard)) return false;
  if (const msg::Page* deposit = hint ? nullptr : deposits_.find(asker, copy.shard)) {
    entries = deposit->entries;
    whole.cover = deposit->cover;
  }
  whole.cover.is_doubted = kept_votes_.are_kept();
  const Ballot above_every_release = std::max(floor(), yields_.highest()) + 1ms;
  const Seconds now = to_seconds(node_.now());
  table_.scan(copy.shard, [&](Hold& hold) {
    // A startup forwarder tunnels by these routes. It asks again and again, and must keep no ended hold
    // alive.
    const bool gives_route = !hint || !hold.ended(now + kAfterLastPacket + Seconds{1});
    if (hint && gives_route) hold.on_lookup(now);
    const uint32_t isn = hold.latest_isn();
    const Isns isns = hold.isns();
    const Route route{node_.self.id, gives_route ? hold.id : HoldId::kNone};
    entries.push_back({hold.flow, route, above_every_release, true, isn, isns.known && isns.client == isn,
                       isns.server, (hold.finished() && hold.isn == isn) || hold.is_quiet_udp(),
                       hold.flow.is_tcp() && !hold.one_isn});
  });
  return !hint || !entries.empty();
}

void Gate::on_server_packet(MutableBytes bytes) {
  const ComingPackets::Coming& coming = coming_.take(bytes, Direction::kToClient);
  const Packet& packet = coming.packet;
  if (packet.kind >= PacketKind::kTruncated) return node_.counters.add(Counter::kDropMalformed);
  Hold* hold = packet.has_tuple() ? coming_.hold_of(coming) : nullptr;
  // A fragmented reply keeps its flow too.
  const std::optional<Packet> datagram = datagram_begun_by(packet, Direction::kToClient);
  if (datagram) hold = table_.find(node_.hasher.key(datagram->flow));
  const bool was_open = hold != nullptr && hold->open();
  const bool was_asked = was_open && answers_question(*hold, packet);
  if (hold != nullptr) {
    const Packet& reply = datagram ? *datagram : packet;
    // A datagram changes only times, and its slot knows of the replies that are still to come.
    reply.kind == PacketKind::kUdp ? lent_.refresh(*hold) : lent_.take_back(*hold);
    deaf_servers_.on_server_packet(*hold, reply);
    receipts_.on_server_packet(*hold, reply);
    if (brake_.holds_back(*hold, reply)) return node_.counters.add(Counter::kDropCutOff);
    follow_server(*hold, reply);
    if (keeps_reset(*hold, packet, was_asked)) return;
  }
  if (packet.has(tcp::kSyn)) {
    clamp_mss(bytes, node_.transport.largest_packet());
    if (hold != nullptr) decline_multipath(bytes);
  }
  node_.counters.add(Counter::kReplies);
  node_.ports.send_to_player(packet.flow.client.address, packet.bytes);
  if (hold != nullptr) young_clients_.on_server_packet(*hold, packet);
  if (hold != nullptr && hold->keepalives > 0 && is_bare_ack(packet)) {
    set_tcp_seq(bytes, hold->server_acked - 1);  // See keep_alive().
    node_.ports.send_to_player(packet.flow.client.address, packet.bytes);
  }
  if (was_open && may_be_ignored(*hold, packet)) probe_client(*hold);
  if (!packet.is_port_unreachable()) return;
  closed_ports_.on_error(packet.flow.service, node_.now());
  // At once, since the client's next datagram would renew the hold.
  if (hold != nullptr && hold->ended(to_seconds(node_.now()))) let_go_early(*hold);
}

// Linux sends an address only one error a second, however many flows it has.
void Gate::count_unsent_error(Hold& hold, Seconds now) {
  if (now > hold.heard_at + kBetweenErrors || !closed_ports_.has(hold.flow.service) ||
      !ports_.take_no_socket(hold.flow))
    return;
  lent_.take_back(hold);
  if (!hold.on_no_socket(now)) return;
  std::array<uint8_t, kMaxHeaderBytes> buffer;
  ports_.send_to_player(hold.flow.client.address,
                        build_unreachable(buffer, hold.flow, Direction::kToClient, Unreachable::kPort));
}

// An open client's answer has its true numbers, and draws an exact RST from a host that has no socket for it.
void Gate::probe_client(const Hold& hold) {
  node_.notifier.probe(hold.flow, hold.isns(), Counter::kProbeKeepalive);
}

bool Gate::answers_question(const Hold& hold, const Packet& packet) const {
  return packet.has(tcp::kRst) && node_.now() < answers_due_by_ && !hold.is_unused() &&
         packet.seq == hold.question_for_server().ack;
}

// The client ignores the first probe if it has just answered a home's, which no agent heard. Its server's RST
// waits for an answer: a probe, or the RST that it draws, would close the client's next connection at a NAT.
void Gate::probe_aborted_again() {
  for (; !aborted_.empty() && aborted_.front().due <= node_.now(); aborted_.pop_front()) {
    const auto [due, hold, id] = aborted_.front();
    const auto kept = kept_resets_.find(id);
    if (kept == kept_resets_.end()) continue;
    if (hold->id != id || hold->state != Hold::State::kAborted || hold->connecting()) {
      kept_resets_.erase(kept);
    } else if (std::exchange(kept->second.is_probed_twice, true)) {
      send_kept_reset(*hold);
    } else {
      probe_client(*hold);
      aborted_.push_back({node_.now() + kBetweenProbes, hold, id});
    }
  }
}

void Gate::keep_reset(Hold& hold, uint32_t seq) {
  hold.owes_reset = true;
  kept_resets_[hold.id] = {seq};
  aborted_.push_back({node_.now() + kBetweenProbes, &hold, hold.id});
  probe_client(hold);
}

// An earlier agent may have gone before it sent one.
void Gate::keep_reset_if_owed(Hold& hold) {
  if (hold.id != HoldId::kNone && hold.owes_reset && hold.state == Hold::State::kAborted &&
      !hold.connecting() && !kept_resets_.contains(hold.id))
    keep_reset(hold, hold.question_for_server().ack);
}

bool Gate::keeps_reset(Hold& hold, const Packet& packet, bool was_asked) {
  if (!packet.has(tcp::kRst)) return false;
  if (was_asked && may_be_ignored(hold, packet)) {
    keep_reset(hold, packet.seq);
    return true;
  }
  const auto kept = kept_resets_.find(hold.id);
  if (kept != kept_resets_.end() && kept->second.seq == packet.seq && !packet.has(tcp::kAck)) return true;
  kept_resets_.erase(hold.id);
  hold.owes_reset = false;
  return false;
}

void Gate::send_kept_reset(Hold& hold) {
  if (hold.state != Hold::State::kAborted) return;
  hold.owes_reset = false;
  const auto kept = kept_resets_.extract(hold.id);
  if (kept.empty() || hold.connecting()) return;
  std::array<uint8_t, kMaxHeaderBytes> buffer{};
  node_.counters.add(Counter::kReplies);
  node_.ports.send_to_player(
      hold.flow.client.address,
      build_tcp(buffer, hold.flow, Direction::kToClient, {.seq = kept.mapped().seq, .flags = tcp::kRst}));
}

// A server's RST is lost if it comes while no agent runs or finds its queue full, and TCP never sends one
// again.
void Gate::ask_after_absence() {
  constexpr size_t kRecordsAtOnce = 20'000;
  const std::span<Hold> records = table_.records();
  if (unasked_ == 0 && std::exchange(asks_again_, false)) unasked_ = records.size();
  for (size_t seen = 0; unasked_ > 0 && seen < kRecordsAtOnce && lag_questions_.open(node_.now()); ++seen) {
    Hold& hold = records[--unasked_];
    keep_reset_if_owed(hold);
    if (hold.id == HoldId::kNone || !hold.open() || hold.connecting()) continue;
    lent_.take_back(hold);  // The server's answer must come to us.
    // Its resends will find out, unless the server has acknowledged them in the kernel.
    if (hold.is_unused() && !hold.lagging && hold.client_next != hold.client_acked) continue;
    lag_questions_.spend(node_.now(), 1);
    // A server that defers its accept must not be asked: see keep_alive().
    hold.is_unused() ? probe_client(hold) : ask_server(hold);
    answers_due_by_ = node_.now() + kBetweenProbes;
    if (hold.is_unused()) probed_.push_back({node_.now() + kBetweenProbes, &hold, hold.id});
  }
  // The client ignores the first if it has just answered a home's probe, which no agent heard.
  for (; !probed_.empty() && probed_.front().due <= node_.now(); probed_.pop_front()) {
    const auto& [due, hold, id] = probed_.front();
    if (hold->id != id || !hold->open() || hold->connecting() || !hold->is_unused()) continue;
    lent_.take_back(*hold);
    if (hold->is_unused()) probe_client(*hold);
  }
}

void Gate::follow_server(Hold& hold, const Packet& packet) {
  const bool was_open = hold.open();
  const Isns before = hold.isns();
  unanswered_syns_.on_server_packet(hold);
  hold.on_server_packet(packet, to_seconds(node_.now()));
  if (hold.isns() != before) announce(hold);
  if (was_open && hold.finished()) announce_close(hold);
  lent_.settle(hold);
}

// A view that has grown old still has the dead monitor for alive.
Peer* Gate::spreader(ShardId shard) const {
  const Peers& peers = node_.peers;
  const auto is_heard = [&](const Peer& home) { return peers.alive(home) && peers.hears_directly(home); };
  const auto is_far = [&](const Peer& home) {
    return peers.alive(home) && far_sites_.answers(home.info.site);
  };
  Peer* home = has_fresh_view_ ? nullptr : holder_of(shard, is_heard);
  if (home == nullptr && !has_fresh_view_) home = holder_of(shard, is_far);
  return home != nullptr ? home : holder_of(shard, [&](const Peer& any) { return peers.alive(any); });
}

Peer* Gate::holder_of(ShardId shard, absl::FunctionRef<bool(const Peer&)> is_fit) const {
  const Membership* membership = node_.peers.membership();
  for (size_t step = 0; membership != nullptr && step < node_.settings.sites; ++step) {
    const std::vector<Seat>& seats =
        membership->sites[(node_.self.site + step) % node_.settings.sites].seating->seats;
    Peer* home = seats.empty() ? nullptr : node_.peers.find(seats[shard].holder);
    if (home != nullptr && is_fit(*home)) return home;
  }
  return nullptr;
}

Time Gate::tick(bool fresh_view, bool host_is_sound) {
  has_fresh_view_ = fresh_view;
  quorum_in_sight_ = fresh_view ? node_.peers.has_quorum() : far_sites_.are_a_quorum();
  if (quorum_in_sight_) quorum_seen_at_ = node_.clocks.awake();
  brake_.tick();
  kept_votes_.tick(node_.now(), quorum_in_sight_);
  notice_returns();
  const bool lends = host_is_sound && !brake_.is_on();
  lent_.tick(lends ? std::min(node_.now() + kKernelLease, table_.header().fenced_at) : Time{});
  bars_.tick();
  delivered_.tick();
  yields_.drop_up_to(floor());
  release_refused();
  unanswered_syns_.tick();
  end_dropped(lends && quorum_in_sight_);
  closed_ports_.tick(node_.now());
  if (lends && quorum_in_sight_) ask_after_absence();
  probe_aborted_again();
  // After an absence, packets are waiting that would have kept their holds.
  if (node_.now() - std::exchange(ticked_at_, node_.now()) > kSuspectAfter)
    sweep_from_ = node_.now() + kSweepLap;
  const Time announce_due = std::min(announce_unanswered(), announce_quiet());
  return std::min(
      {announce_due, pages_.run(std::bind_front(&Gate::list, this)),
       node_.now() < sweep_from_ ? sweep_from_ : sweeper_.run(node_.now(), [this](ShardId stripe) {
         return node_.load.weigh(sweep(stripe));
       })});
}

// A UDP flow keeps its hold, or a client that goes on sending would reach another server.
void Gate::end_dropped(bool host_is_in_order) {
  const auto refresh = [this](Hold& hold) { lent_.refresh(hold); };
  const auto ask = [this](Hold& hold) {
    lent_.take_back(hold);  // The server's answer must come to us.
    ask_server(hold);
  };
  const auto end = [this](Hold& hold) { abort(hold); };
  const DeafServers::Actions actions{.refresh = refresh, .ask = ask, .abort = end};
  for (const Flow& flow : ports_.take_unreached_flows()) {
    Hold* hold = host_is_in_order ? table_.find(node_.hasher.key(flow)) : nullptr;
    if (hold == nullptr) continue;
    flow.is_tcp() ? deaf_servers_.on_dropped(*hold, actions)
                  : node_.notifier.refuse(flow, 0, Counter::kRefusedUnanswered);
  }
  deaf_servers_.tick(host_is_in_order && !ports_.loses_packets_unseen(), actions);
}

void Gate::end_vanished(const Flow& flow) {
  Hold* hold = refreshed(table_.find(node_.hasher.key(flow)));
  if (hold == nullptr || !hold->open() || hold->connecting()) return;
  node_.notifier.reset_unheard(flow, hold->server_next);
  abort(*hold);
}

// The records are swept in the order in which they lie, a stripe at a time.
size_t Gate::sweep(size_t stripe) {
  const std::span<Hold> records = table_.records();
  const size_t first = records.size() * stripe / node_.settings.shards;
  const size_t end = records.size() * (stripe + 1) / node_.settings.shards;
  const Seconds now = to_seconds(node_.now());
  for (Hold& hold : records.subspan(first, end - first)) {
    if (hold.id == HoldId::kNone) continue;
    lent_.refresh(hold);
    if (removed_.is_due(hold, sweeper_.laps(), now)) end_on_removed_address(hold);
    if (hold.open()) keep_alive(hold, now);
    if (hold.open() && hold.lagging && !hold.is_unused() && lag_questions_.take(node_.now())) {
      lent_.take_back(hold);  // The server's answer must come to us.
      ask_server(hold);
    }
    if (!hold.flow.is_tcp()) sweep_udp(hold, now);
    const bool its_turn =
        (sweeper_.laps() + hold.flow.client.address.low32()) % kSweepsBetweenResidentNotices == 0;
    if ((its_turn || has_new_home(hold)) && !(hold.flow.is_tcp() && hold.connecting()))
      announce_resident(hold);
    if (hold.ended(now)) lent_.take_back(hold);  // A last packet may just have kept it.
    if (hold.lent) lent_.settle(hold);
    if (hold.ended(now)) hold.is_at_closed_port() ? let_go_early(hold) : let_go(hold);
  }
  return end - first;
}

void Gate::sweep_udp(Hold& hold, Seconds now) {
  ended_flows_.tell_if_owed(hold);
  tell_if_quiet(hold, now);
  count_unsent_error(hold, now);
  keep_through_split(hold, now);
}

void Gate::end_on_removed_address(Hold& hold) {
  if (!hold.flow.is_tcp()) return node_.notifier.reset(hold.flow, 0, Proof::kGone, node_.self.id);
  lent_.take_back(hold);
  reset_both_ends(hold, Counter::kResetGone);
}

void Gate::reset_both_ends(Hold& hold, Counter why) {
  node_.notifier.reset_unheard(hold.flow, hold.server_next, why);
  reset_server(hold);
  hold.state = Hold::State::kAborted;
}

// For how long its client may have been sending beyond a cut. A site that is cut off looks like a dark one,
// and keeps the clients that have no other route. Only the operator can say that it has none, or that they
// give up.
std::optional<Duration> Gate::cut_off_for(const Hold& hold) const {
  if (!quorum_in_sight_) return node_.clocks.awake() - quorum_seen_at_;
  if (hold.via_site >= node_.settings.sites) return std::nullopt;
  if (has_fresh_view_ ? node_.peers.site_alive(hold.via_site) : far_sites_.answers(hold.via_site))
    return std::nullopt;
  const Membership* membership = node_.peers.membership();
  const bool is_retired = membership != nullptr && membership->sites[hold.via_site].forwarders->empty();
  if (is_retired || udp_timeout_of(node_.settings.services, hold.flow)) return std::nullopt;
  return has_fresh_view_ ? node_.peers.site_trouble(hold.via_site) : far_sites_.silence(hold.via_site);
}

// A short split is no worse than a lost packet, and must not
// keep every ended flow for minutes.
void Gate::keep_through_split(Hold& hold, Seconds now) const {
  const std::optional<Duration> length = cut_off_for(hold);
  if (!length) return;
  const Seconds span = *length >= kLinger ? std::chrono::duration_cast<Seconds>(kUdpIdle) : kAfterLastPacket;
  hold.keep_until = std::max(hold.keep_until, now + span);
}

// A UDP flow that has been quiet for longer than it was active has most likely ended, and must not hold up
// the others' resets if this host dies.
void Gate::tell_if_quiet(Hold& hold, Seconds now) {
  if (hold.first_heard_at() == Seconds{}) hold.set_first_heard_at(hold.heard_at);
  const Seconds last_at = std::max(hold.heard_at, hold.replied_at());  // Its client may only listen.
  const Seconds active_for = last_at - hold.first_heard_at();
  const bool quiet = now > last_at + std::clamp(active_for, kQuietAfterLeast, kQuietAfterMost);
  if (quiet == hold.client_fin) return;
  hold.client_fin = quiet;
  if (!quiet) return announce(hold);
  gone_quiet_.emplace_back(&hold, hold.id);
}

// A second's flows lie together in the table, so the sweep finds them all at once. Told at that pace, their
// homes would fall behind until they suspected each other.
Time Gate::announce_quiet() {
  for (; !gone_quiet_.empty() && quiet_notices_.take(node_.now()); gone_quiet_.pop_front()) {
    const auto [hold, id] = gone_quiet_.front();
    if (hold->id == id && hold->is_quiet_udp()) announce_close(*hold);
  }
  return gone_quiet_.empty() ? Time::max() : quiet_notices_.opens_at() + 1ms;
}

// A keepalive needs the server's window, which BSD clients believe, and its timestamp, without which a client
// may ignore it (RFC 7323, 3.2). So the server is asked, and a copy of its ACK becomes the client's
// keepalive. A socket that has gone on either side draws a RST.
void Gate::keep_alive(Hold& hold, Seconds now) {
  if (now < hold.heard_at + kKeepaliveIdle + kKeepaliveInterval * hold.keepalives) return;
  if (!quorum_in_sight_) {
    hold.heard_at += kKeepaliveInterval;  // The answer might find no route, and prove nothing by its absence.
    return;
  }
  lent_.take_back(hold);  // The server's answer must come to us.
  // The last tries count only if the agent could hear their answers.
  if (hold.keepalives >= kKeepalives &&
      node_.clocks.awake() - overloaded_at_ < kKeepaliveInterval * kKeepalivesAfterOverload) {
    --hold.keepalives;
    hold.heard_at += kKeepaliveInterval;
  }
  if (hold.keepalives++ < kKeepalives) {
    // A server that defers its accept would answer with a timestamp that it refuses when the client echoes
    // it.
    if (hold.is_unused() && hold.keepalives <= kKeepalivesByProbe) return probe_client(hold);
    node_.counters.add(Counter::kProbeKeepalive);
    return ask_server(hold);
  }
  // It may be the server that has gone, and then the client has had no keepalive.
  reset_both_ends(hold, Counter::kResetVanishedClient);
}

void Gate::let_go(Hold& hold) {
  const Key key = node_.hasher.key(hold.flow);
  lent_.take_back(hold);
  table_.erase(key, hold);
  release(key);
}

void Gate::release(const Key& key) {
  if (!kept_votes_.may_free(key.flow)) return;
  if (Peer* home = spreader(key.shard))
    node_.transport.send(*home, msg::Release{key.flow, node_.self.id, floor(), true});
}

void Gate::send_to_server(const Hold& hold, const Segment& segment) {
  std::array<uint8_t, kMaxHeaderBytes> buffer;
  ports_.send_to_server(hold.backend, build_tcp(buffer, hold.flow, Direction::kToServer, segment));
}

void Gate::ask_server(const Hold& hold) { send_to_server(hold, hold.question_for_server()); }

void Gate::reset_server(const Hold& hold) {
  send_to_server(hold, {.seq = hold.client_acked, .flags = tcp::kRst});
}

// An ICMP error names only the tuple. This host may have been retired just after it was last in touch, and
// the homes give its tuples away some time after that.
bool Gate::may_be_given_away(const Flow& flow) const {
  const std::optional<Duration> timeout = udp_timeout_of(node_.settings.services, flow);
  const Time in_touch_at = table_.header().fenced_at - kFenceAfter;
  return node_.now() - in_touch_at >= std::min(timeout.value_or(kSpan), kSpan) + kLinger;
}

void Gate::abort_all() {
  lent_.tick(Time{});
  for (Hold& hold : table_.records()) {
    if (hold.id != HoldId::kNone) lent_.take_back(hold);
    if (hold.id == HoldId::kNone || (hold.flow.is_tcp() ? !hold.open() : may_be_given_away(hold.flow)))
      continue;
    node_.notifier.reset(hold.flow, hold.server_next, Proof::kRetired, node_.self.id);
    if (hold.flow.is_tcp()) reset_server(hold);
  }
}

void Gate::serialize(Archive& archive) {
  bool tells_new_homes = sweeper_.laps() < tell_until_lap_;
  if (!kept_resets_.empty()) unasked_ = table_.records().size();  // So the successor finds their holds.
  archive(bars_, backends_, brake_, unanswered_syns_, quorum_seen_at_, told_seats_, tells_new_homes, unasked_,
          delivered_);
  Archive::require(unasked_ <= table_.records().size());
  young_clients_.serialize(archive, table_.records());
  if (archive.loading() && tells_new_homes) on_new_seats(told_seats_);
}

std::vector<size_t> Gate::holds_by_backend() const {
  const std::span<const size_t> sizes = table_.sizes_by_backend().first(backends_.count());
  return {sizes.begin(), sizes.end()};
}

}  // namespace ff
