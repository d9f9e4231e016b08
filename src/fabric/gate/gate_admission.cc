#include "fabric/gate/gate_admission.h"

#include "fabric/base/invariant.h"
#include "fabric/base/shares.h"
#include "fabric/cluster/affinity.h"
#include "fabric/placement/named_servers.h"
#include "hashing/mix.h"

namespace ff {
namespace {

Duration silence_of(const Node& node, NodeId id) {
  const Peer* peer = node.peers.find(id);
  return peer == nullptr || node.peers.alive(*peer) ? Duration{} : node.peers.trouble(*peer) + kSuspectAfter;
}

uint64_t name_of(const msg::Admit& admit, const Hold& hold) {
  return remix(remix(admit.id) + (uint64_t{static_cast<uint32_t>(admit.ingress)} << 32) +
               static_cast<uint32_t>(hold.id));
}

// A server that has answered a SYN with a cookie may give its copy a socket with another ISN, which resets
// the client.
bool has_answered(const Hold& hold, const Packet& syn) {
  return hold.has_seen_syn(syn.seq) &&
         (hold.attempt == Hold::Attempt::kAnswered || (hold.open() && hold.attempt == Hold::Attempt::kNone));
}

// With Fast Open, a server that has closed the connection would read the SYN's data again.
bool repeats_request(const Hold& hold, const Packet& packet, bool is_copy) {
  if (!packet.is_syn() || packet.payload.empty()) return false;
  return is_copy || (hold.state != Hold::State::kNone && hold.isn - packet.seq <= packet.payload.size());
}

bool is_buried(const msg::Admit& admit, const Hold& hold, const Packet& packet, const Clocks& clocks) {
  return hold.is_sealed() && packet.seq == hold.isn && admit.ballot <= seal_of(hold, clocks).ballot;
}

bool may_open(const Packet& packet) { return packet.is_syn() || packet.kind == PacketKind::kUdp; }

bool is_spent(const msg::Admit& admit, const Hold& hold, const Packet& packet, bool is_copy,
              const Clocks& clocks) {
  return is_buried(admit, hold, packet, clocks) || repeats_request(hold, packet, is_copy);
}

}  // namespace

GateAdmission::GateAdmission(const GateParts& parts, const HostView& view, GateListing& listing,
                             GateDelivery& delivery)
    : node_(parts.node),
      ports_(parts.ports),
      table_(parts.table),
      lent_(parts.lent),
      homes_(parts.homes),
      tcp_(parts.tcp),
      view_(view),
      listing_(listing),
      delivery_(delivery),
      backends_(parts.backends) {}

void GateAdmission::on_admit(const msg::Admit& admit, const Packet& packet) {
  if (!may_open(packet)) return node_.counters.add(Counter::kDropMalformed);
  if (!table_.header().minimums_read) return node_.counters.add(Counter::kDropGateShut);
  const Key key = node_.hasher.key(packet.flow);
  if (listing_.is_too_old(admit, key)) {
    node_.counters.add(Counter::kDropRejectedAdmit);
    return node_.transport.send(admit.ingress, msg::Rejected{key.flow, ballot_floor(node_.clocks)});
  }
  Hold* hold = table_.find(key);
  if (turns_away(admit, key, packet, hold)) return;
  if (hold != nullptr) lent_.take_back(*hold);
  const bool is_new = hold == nullptr;
  const bool is_copy = !is_new && key.flow.is_tcp() && has_come_before(admit, *hold);
  if (!is_new && is_spent(admit, *hold, packet, is_copy, node_.clocks)) {
    hold->on_lookup(to_seconds(node_.now()));
    return node_.transport.send(admit.ingress, msg::Admitted{admit.id, key.flow, hold->id});
  }
  if (is_new) {
    hold = finds_place(admit, key) ? begin_hold(admit, key, packet) : nullptr;
    if (hold == nullptr) return;
    first_admits_[static_cast<uint32_t>(hold->id)] = static_cast<uint32_t>(name_of(admit, *hold));
    if (admit.may_be_old && listing_.doubted_for() > 0s && !backends_.has_one_server(hold->backend)) {
      hold->lose_server();
      hold->keep_until = to_seconds(node_.now()) + listing_.doubted_for();
    }
  } else if (!hold->has_seen_syn(packet.seq) && must_leave(*hold)) {
    return refuse(admit, key, msg::Refusal::kNoBackend);
  }
  const bool is_needless = key.flow.is_tcp()
                               ? is_copy && has_answered(*hold, packet)
                               : !delivery_.delivered().add(key, admit.name, /*is_first_of_hold=*/is_new);
  note_admitted(*hold, admit, packet);
  if (!is_needless) delivery_.deliver(*hold, packet);
  node_.transport.send(admit.ingress, msg::Admitted{admit.id, key.flow, hold->id});
  if (!key.flow.is_tcp()) return announce_udp_flow(admit, *hold);
  if (!is_new) return homes_.announce(*hold);
  homes_.announce_unless_answered(*hold);
}

// It may go only one way, and so never be confirmed.
void GateAdmission::announce_udp_flow(const msg::Admit& admit, const Hold& hold) {
  homes_.announce_resident(hold);
  if (hold.has_lost_server() && !hold.unconfirmed())
    node_.transport.send(admit.ingress, msg::Confirmed{hold.flow});
  homes_.announce(hold);
}

bool GateAdmission::turns_away(const msg::Admit& admit, const Key& key, const Packet& packet,
                               const Hold* hold) {
  const bool is_blocked = node_.rules.blocks(key.flow);
  if (!is_blocked && !limits_.refuses(packet, hold))
    return hold != nullptr && delivery_.turns_away_stranger(*hold, packet);
  refuse(admit, key, is_blocked ? msg::Refusal::kBlocked : msg::Refusal::kLimited);
  return true;
}

bool GateAdmission::finds_place(const msg::Admit& admit, const Key& key) {
  constexpr double kWithProof = 1 + kProvenShare / kRepeatersShare;
  if (may_be_refused(admit, key)) {
    node_.counters.add(Counter::kDropRejectedAdmit);
  } else if (!has_place(key.flow, key.flow.is_tcp() ? kWithProof : 1)) {
    refuse(admit, key, msg::Refusal::kTableFull);
  } else if (!admit.proven && !has_place(key.flow, static_cast<double>(admit.repeated))) {
    homes_.release_later(key);
    node_.transport.send(admit.ingress,
                         msg::NoPlace{admit.id, has_place(key.flow, 0.5), !has_place(key.flow, 1)});
  } else {
    return true;
  }
  return false;
}

// That may soon happen if its Admit has lain in the socket through a pause, or its ingress is silent.
bool GateAdmission::may_be_refused(const msg::Admit& admit, const Key& key) {
  return node_.clocks.may_have_waited(node_.clocks.awake()) ||
         silence_of(node_, admit.ingress) >= kBypassedWithin || listing_.is_barred(key.flow);
}

void GateAdmission::note_admitted(Hold& hold, const msg::Admit& admit, const Packet& packet) {
  invariant(table_.header().minimums_read && admit.ballot > ballot_floor(node_.clocks),
            "rule 4: an open gate admits only a recent round");
  invariant(node_.now() < table_.header().fenced_at, "rule 10: a host that may be retired admits nothing");
  if (hold.flow.is_tcp() && !hold.has_seen_syn(packet.seq))
    tcp_.handshakes.on_admitted(hold, admit, stack_of(packet));
  hold.on_admit(packet, to_seconds(node_.now()));
  tcp_.unanswered_syns.on_admitted(hold);
  limits_.on_admitted(hold);
  if (const Peer* ingress = node_.peers.find(admit.ingress); ingress != nullptr && !hold.open())
    hold.came_through(ingress->info, packet.seq);
}

// An ingress asks again if our answer is late.
bool GateAdmission::has_come_before(const msg::Admit& admit, const Hold& hold) {
  const uint64_t name = name_of(admit, hold);
  return first_admits_[static_cast<uint32_t>(hold.id)] == static_cast<uint32_t>(name) ||
         std::exchange(later_admits_[name], true);
}

// The ingress tells the client and counts it, since this gate may admit the tuple's next packet while an
// error is on its way.
void GateAdmission::refuse(const msg::Admit& admit, const Key& key, msg::Refusal why) {
  node_.transport.send(admit.ingress, msg::Refused{admit.id, why});
  homes_.release_later(key);
  // Each further datagram would follow the votes and renew them, so the common floor might never pass them.
  if (const Ballot floor = key.flow.is_tcp() ? Ballot::kNone : listing_.yield(key); floor != Ballot::kNone)
    homes_.release(key, floor);
}

// The tuple cannot change servers while it is held, so its new connections are refused until the hold has
// ended.
bool GateAdmission::must_leave(const Hold& hold) const {
  const std::optional<ServiceId> service = node_.services.find(hold.flow);
  if (!hold.flow.is_tcp() || !service) return false;
  const ServicePort port{*service, hold.flow.service.port};
  return !backends_.keeps_tuple(hold.backend, port, node_.now()) || !ports_.has_current_server(hold);
}

// The ingresses' shares assume that this table is as large as theirs, and gets its even part of the flows.
bool GateAdmission::has_place(const Flow& flow, double of_repeaters) {
  if (!flow.is_tcp() && limits_.use_by(Protocol::kUdp).free() == 0) return false;
  const auto is_within_share = [&](size_t unconfirmed) {
    const auto room = static_cast<double>(node_.settings.max_flows - table_.size() + unconfirmed);
    const double share = kCommonShare + of_repeaters * kRepeatersShare;
    return static_cast<double>(unconfirmed) < std::max(room * share, kFewestPlaces * (1 + of_repeaters));
  };
  const size_t unconfirmed = table_.unconfirmed(flow);
  return is_within_share(unconfirmed) || is_within_share(unconfirmed - limits_.unconfirmed_of_noisy(flow));
}

// A drain does not keep a player from the server that has the session.
std::optional<uint16_t> GateAdmission::choose_backend(const Key& key, ServiceId service,
                                                      const Packet& packet) const {
  const std::optional<uint16_t> usual =
      backends_.pick(service, key.flow.service.port, address_key(node_, key.flow).value_or(key).position());
  const std::optional<NamedServer> named = named_server(node_, packet);
  if (!named) return usual;
  const auto asked = named->host == node_.self.id ? backends_.of_rank(service, named->rank) : std::nullopt;
  return asked == usual || !backends_.is_claimed({service, key.flow.service.port}) ? asked : std::nullopt;
}

Hold* GateAdmission::begin_hold(const msg::Admit& admit, const Key& key, const Packet& packet) {
  const std::optional<ServiceId> service = node_.services.admitting(key.flow);
  std::optional<uint16_t> backend = service ? choose_backend(key, *service, packet) : std::nullopt;
  if (backend && key.flow.is_tcp() &&
      !backends_.keeps_tuple(*backend, {*service, key.flow.service.port}, node_.now()))
    backend.reset();
  // The port may be leased to this host, and have no server yet.
  const bool is_unclaimed = service && node_.settings.services[*service].placement == Placement::kClaimed &&
                            !backends_.is_claimed({*service, key.flow.service.port});
  if (is_unclaimed) backend.reset();
  const std::optional<ServerNumber> server = backend ? ports_.choose_server(key.flow) : std::nullopt;
  if (!server) backend.reset();
  Hold* hold = backend && server && has_storage()
                   ? table_.add(key, *backend, to_seconds(node_.now() + kLinger + kMargin), *server)
                   : nullptr;
  if (hold == nullptr) {
    // The votes may still have an ended hold's route. Without it, the homes let them lapse.
    if (Peer* home = backend ? nullptr : view_.spreader(key.shard))
      node_.transport.send(*home, msg::Routed{key.flow, {node_.self.id, HoldId::kNone}, true});
    refuse(admit, key,
           backend        ? msg::Refusal::kTableFull
           : is_unclaimed ? msg::Refusal::kUnclaimed
                          : msg::Refusal::kNoBackend);
    return nullptr;
  }
  if (!key.flow.is_tcp()) node_.counters.add(Counter::kOpened);
  return hold;
}

}  // namespace ff
