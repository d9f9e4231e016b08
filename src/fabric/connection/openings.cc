#include "fabric/connection/openings.h"

#include "fabric/base/invariant.h"
#include "fabric/connection/moved_packets.h"
#include "fabric/placement/named_servers.h"

namespace ff {
namespace {

constexpr size_t kMaxOpenings = 262144;
constexpr Duration kAddressWait = 2ms;
constexpr Duration kPauseForARound = 10ms;  // After a rejection, for each round that has been asked for.

// The way to this sibling leads through another site, and would take up the time that its round needs.
bool is_far(Node& node, NodeId sibling) {
  Peer* peer = sibling == node.self.id ? nullptr : node.peers.find(sibling);
  if (peer == nullptr || node.transport.paths().is_direct(*peer)) return false;
  const Peer& hop = node.transport.paths().next_hop(*peer, {});
  return hop.info.site != node.self.site && 2 * node.peers.round_trip(hop) > kLongestVoteDelay;
}

}  // namespace

Openings::Openings(const IngressParts& parts, Home& home, HandBack hand_back)
    : node_(parts.node),
      seats_(parts.seats),
      cache_(parts.cache),
      budget_(parts.budget),
      own_route_(parts.own_route),
      hand_back_(std::move(hand_back)),
      answers_(node_, node_.transport, home.route_fetch(), parts.own_route),
      admission_(node_, node_.transport, node_.counters, node_.notifier, parts.seats, home.votes(),
                 answers_) {}

bool Openings::has_room(const Key& key, const Answer& answer) {
  return openings_.size() < kMaxOpenings && admission_.has_room(key.flow, answer);
}

void Openings::on_syn(const Key& key, const Packet& syn, Time received) {
  if (Opening* earlier = openings_.find(key)) {
    if (!earlier->answer.patient) review_patience(*earlier);
    // The first copy has gone to its host, and may go no more. If the server turns it down, it needs this
    // one.
    const bool spent = node_.now() >= earlier->deadline() && node_.now() < earlier->answer.due;
    if (earlier->answer.isn == syn.seq && !spent) return on_copy(*earlier);
    if (earlier->answer.isn == syn.seq && earlier->answer.patient)
      return on_second_syn(*earlier, syn.bytes, received);
    end(*earlier);
  }
  const Answer answer = admission_.on_syn(key, syn.seq, received);
  Backlog backlog;
  if (has_room(key, answer) && backlog.keep(node_, budget_, syn.bytes, received)) {
    begin(key, std::move(backlog), answer, true);
  } else {
    admission_.turn_away_syn(key, answer, syn.bytes);
  }
}

// Once the first copy has gone, the server may have turned it away, and this is the client's answer.
void Openings::on_copy(Opening& opening) {
  if (node_.now() >= opening.deadline()) return;
  if (opening.is_queued()) return note_repeat(opening);
  if (opening.has_won()) return pursue(opening);
  opening.voting.copy_waits = opening.offered_to != NodeId::kNone;
}

void Openings::review_patience(Opening& opening) const {
  if (opening.key.flow.is_tcp()) answers_.review_patience(opening.answer, opening.resent);
}

// It takes the place of the first, and so of its turn and its round.
void Openings::on_second_syn(Opening& opening, Bytes syn, Time received) {
  Backlog backlog;
  if (!backlog.keep(node_, budget_, syn, received)) return;
  opening.backlog = std::move(backlog);
  note_repeat(opening);
  opening.answer.repeated = true;
  if (opening.has_won()) openings_.renew(opening);
  if (!opening.is_queued()) on_copy(opening);
}

Time Openings::challenge_some() {
  // A server that has had another copy must not find the NAT's mapping closed.
  return admission_.proofs().tick([this](const Key& key) { return cache_.find(key) != nullptr || has(key); },
                                  std::bind_front(&Openings::on_syn, this));
}

bool Openings::is_better_repeated(const Opening& opening) const {
  return opening.key.flow.is_tcp() && !opening.resent && answers_.is_better_repeated(opening.answer);
}

bool Openings::leave_for_repeat(Opening& opening) {
  // The repeat has gone to another forwarder, and a third SYN would be too late.
  if (node_.now() >= opening.answer.received + kClientRetriesAfter) return false;
  answers_.release(opening.key, opening.answer);
  if (!admission_.defer(opening.key, opening.answer)) return false;
  // The repeat may come to any site, and must not be left again. The round's votes may be what is held up.
  seats_.send(opening.key.shard, msg::Owed{opening.key.flow, opening.answer.isn, 0, false}, {},
              /*overdue=*/true);
  end(opening);
  return true;
}

void Openings::tell_if_left(Peer& ingress, const msg::Open& open) {
  if (left_.in_use(node_.now()) && left_.has(node_.hasher.key(open.flow), open.isn, node_.now()))
    node_.transport.send(ingress, msg::Proposed{.id = open.id, .resent = true});
}

void Openings::open_udp(const Key& key, Backlog backlog, bool looked_up, Time since) {
  if (openings_.find(key) != nullptr) return backlog.drop(node_, Counter::kDropNoRoute);
  backlog.drop_expired(node_);
  Failure failure{msg::Refusal::kTimeout, NodeId::kNone, looked_up, node_.now(), since};
  if (backlog.empty()) return hand_back_(key, {}, failure);
  if (admission_.guard().sheds_new_udp_flow(key.flow, backlog.packets().size())) return;
  const Time received = backlog.front().received;
  const bool repeated = backlog.packets().size() > 1 || admission_.was_turned_away(key);
  if (const Answer answer{0, received, received + kDeadline, repeated}; has_room(key, answer)) {
    begin(key, std::move(backlog), answer, looked_up).since = since;
  } else {
    failure.why = msg::Refusal::kBusy;
    turn_away_udp(key, std::move(backlog), failure);
  }
}

void Openings::turn_away_udp(const Key& key, Backlog backlog, const Failure& failure) {
  admission_.turn_away_udp(key);
  hand_back_(key, std::move(backlog), failure);
}

// The server answers the client directly, so in an overload the client's next packets overtake the host's
// word to us. Looking each of them up would add to the overload.
bool Openings::keep_after_syn(const Key& key, const Packet& packet, Time received) {
  constexpr uint32_t kFirstFlight = 1U << 16;
  Opening* opening = node_.load.behind() ? openings_.find(key) : nullptr;
  if (opening == nullptr || packet.seq - opening->answer.isn - 1 >= kFirstFlight) return false;
  const bool sent = opening->admitted_to != NodeId::kNone || opening->offered_to != NodeId::kNone;
  return sent && opening->backlog.keep(node_, budget_, packet.bytes, received);
}

bool Openings::keep(const Key& key, Bytes packet, Time received, DatagramName name) {
  Opening* opening = openings_.find(key);
  if (opening == nullptr) return false;
  opening->backlog.keep(node_, budget_, packet, received, name);
  note_repeat(*opening);
  return true;
}

Openings::Opening& Openings::begin(const Key& key, Backlog backlog, const Answer& answer, bool persist) {
  Opening& opening = openings_.add(key);
  opening.answer = answer;
  opening.backlog = std::move(backlog);
  opening.persist = persist;
  if (!admission_.has_line(key.flow, answer) && start(opening)) return opening;
  admission_.join_line(key.flow, answer, opening.id);
  openings_.schedule(opening, std::min(node_.now() + WaitingLine::kLongestWait, opening.deadline()));
  return opening;
}

void Openings::note_repeat(Opening& opening) {
  admission_.on_repeat(opening.key.flow, opening.answer,
                       opening.is_queued() ? std::optional(opening.id) : std::nullopt);
}

bool Openings::start(Opening& opening) {
  const Key& key = opening.key;
  opening.share = admission_.take_turn(key.flow, opening.answer);
  if (opening.share == Share::kNone) return false;
  opening.started = node_.now();
  // An older packet may have been passed to us.
  const bool fresh = node_.now() - opening.answer.received < kLongestVoteDelay;
  // A SYN goes at once or never, since TCP takes its timeout from its handshake's length.
  if (fresh && (!key.flow.is_tcp() || own_route_.last_resort()))
    opening.pass_at = node_.now() + seats_.voting_takes(opening.key) + kLongestVoteDelay;
  // A datagram waits if the others only have yet to say that they hear us, as after any pause.
  if (key.flow.is_tcp() ? own_route_.last_resort() : node_.peers.isolated() || own_route_.is_held_up())
    pass_to_another_site(opening);
  ask_for_round(opening, first_runner(key.shard));
  return true;
}

NodeId Openings::first_runner(ShardId shard) const {
  const bool home_runs = seats_.alive(shard, node_.self.site) || homes_have_stalled(shard);
  const NodeId home = seats_.holder(shard, node_.self.site);
  return home_runs && !is_far(node_, home) ? home : node_.self.id;
}

// The local home is silent with so many others that nobody could win a round before they return.
bool Openings::homes_have_stalled(ShardId shard) const {
  return seats_.health(shard, node_.self.site) == Health::kSuspect &&
         seats_.live_voters(shard).size() < seats_.panel(shard).majority();
}

Time Openings::start_some() {
  const auto waits = [this](uint64_t id) {
    const Opening* opening = openings_.find(id);
    return opening != nullptr && opening->is_queued() &&
           (opening->answer.patient || node_.now() < opening->deadline());
  };
  return admission_.serve_lines(waits, [this](uint64_t id) { return start(*openings_.find(id)); });
}

void Openings::ask_for_round(Opening& opening, NodeId runner) {
  invariant(opening.share != Share::kNone || !opening.is_queued(), "a round begins in its turn");
  opening.stage = Stage::kVoting;
  opening.voting.runner = runner;
  opening.voting.is_put_off = false;
  opening.voting.is_last = runner == node_.self.id;
  ++opening.rounds;
  if (opening.voting.is_last && !seats_.mine(opening.key.shard)) node_.counters.add(Counter::kRoundDirect);
  const NodeId named =
      opening.key.flow.is_tcp() ? NodeId::kNone : named_host(node_, opening.backlog.front().bytes);
  node_.transport.send(runner,
                       msg::Open{opening.id, opening.key.flow, opening.answer.isn, opening.persist, named});
  await_round(opening, opening.answer.due);
}

void Openings::await_round(Opening& opening, Time at_latest) {
  const Duration wait = patience_for(patience_for(seats_.voting_takes(opening.key)));
  openings_.schedule(opening, std::min({node_.now() + wait, at_latest, opening.pass_at}));
}

DatagramName Openings::name_first(Opening& opening) {
  return opening.key.flow.is_tcp() ? DatagramName{} : opening.backlog.name_front(node_);
}

void Openings::on_proposed(Peer& from, const msg::Proposed& proposed) {
  slow_runners_.on_answer(from.info.id, proposed.id);
  Opening* opening = openings_.find(proposed.id);
  if (opening == nullptr || !opening->is_voting()) return;
  // The vote may be that of this opening's own earlier round.
  opening->resent |= proposed.resent && opening->rounds == 1;
  if (proposed.resent) return;
  // A second round, knowing no vote, might renew the other side of a tie, and then neither would be released.
  if (proposed.host == NodeId::kNone) {
    opening->voting.is_last = true;
    return;
  }
  if (node_.now() + kOfferWaits >= opening->deadline() || is_better_repeated(*opening)) return;
  opening->offered_to = proposed.host;
  opening->offered_at = proposed.ballot;
  node_.transport.send(
      proposed.collector,
      msg::Offer{opening->id, from.info.id, proposed.round, proposed.host, proposed.ballot, proposed.epoch,
                 proposed.panel, proposed.stamp, opening->backlog.front().bytes, opening->answer.repeated,
                 opening->answer.proven, name_first(*opening), proposed.step});
}

// Its client has no SYN to spare. If this site turns out to be held up, the SYN goes to another, however
// late.
void Openings::on_reused(const msg::Reused& reused) {
  Opening* opening = openings_.find(reused.id);
  if (opening == nullptr) return;
  opening->reused = true;
  if (!own_route_.last_resort()) opening->pass_at = opening->answer.received + kAnswerDue;
}

void Openings::on_chosen(Peer& from, const msg::Chosen& chosen) {
  slow_runners_.on_answer(from.info.id, chosen.id);
  Opening* opening = openings_.find(chosen.id);
  if (opening == nullptr || !opening->is_voting()) return;
  const bool copy_waits = std::exchange(opening->voting, {}).copy_waits;
  opening->stage = Stage::kAdmitting;
  opening->chosen = chosen;
  admission_.on_round_won(opening->started);
  node_.load.note_answer(node_.now() - opening->started - seats_.voting_takes(opening->key));
  node_.ask_about(chosen.host, from);
  const Peer* host = node_.peers.find(chosen.host);
  // A round that began again may have won with no collector.
  const bool offered = opening->offered_to == chosen.host && opening->offered_at == chosen.ballot;
  const bool lapsed = node_.now() - opening->answer.received >= kOfferWaits || own_route_.last_resort();
  // To wait for an offer that was lost would treble the client's timeout.
  const bool may_be_lost = opening->key.flow.is_tcp() && node_.transport.links_are_lossy();
  if (host == nullptr || !offered || lapsed || copy_waits || may_be_lost) return retry(*opening);
  await_host(*opening, *host);  // The collector has most likely admitted it already.
}

void Openings::admit(Opening& opening) {
  invariant(opening.has_won() && node_.now() < opening.deadline(),
            "an Admit has a quorum, and leaves in time");
  const msg::Chosen& chosen = opening.chosen;
  Peer* host = node_.peers.find(chosen.host);
  if (host == nullptr) return openings_.schedule(opening, node_.now() + kAddressWait);
  if (is_better_repeated(opening)) {
    if (!node_.peers.alive(*host))
      return openings_.schedule(opening, std::min(node_.now() + kBeat, opening.answer.due));
    if (opening.answer.patient) return openings_.schedule(opening, opening.answer.due);
    if (!opening.reused && leave_for_repeat(opening)) return;
  }
  // The other sites would take a connection that opened behind a cut to be as old as the cut.
  if (node_.peers.isolated()) return openings_.schedule(opening, node_.now() + kBeat);
  // A SYN's refusal would cross the host's answer, and leave the server with a socket in the next SYN's way.
  if (opening.key.flow.is_tcp() && !answers_.make_time_for(*host, opening.key, opening.answer) &&
      opening.admitted_to == NodeId::kNone)
    return openings_.schedule(opening, opening.answer.due);
  node_.transport.send(
      *host,
      msg::Admit{node_.self.id, opening.id, chosen.ballot, chosen.epoch, opening.backlog.front().bytes,
                 opening.answer.repeated, opening.answer.proven, name_first(opening), chosen.may_be_old,
                 to_ms(time_between(chosen.ballot, node_.clocks.ballot())), chosen.step});
  await_host(opening, *host);
}

void Openings::await_host(Opening& opening, const Peer& host) {
  node_.counters.add(Counter::kTunnelled);
  opening.admitted_to = host.info.id;
  ++opening.admits;
  const Duration wait = patience_for(node_.peers.round_trip(host)) + kBeat;
  openings_.schedule(opening, std::min(node_.now() + wait, opening.answer.due));
}

void Openings::on_long_wait(Opening& opening) {
  const Time last_start = opening.answer.due - WaitingLine::kLongestWait;
  if (!opening.answer.patient || node_.now() >= last_start ||
      admission_.is_swamped(opening.key.flow, opening.answer))
    return fail(opening, msg::Refusal::kBusy);
  openings_.schedule(
      opening, std::min(last_start, node_.now() < opening.deadline() ? opening.deadline() : last_start));
}

// To ask again what is only queued would lengthen the queue.
void Openings::on_timer(Opening& opening) {
  review_patience(opening);
  if (opening.is_queued()) return on_long_wait(opening);
  if (opening.voting.is_put_off && node_.now() < opening.deadline())
    return ask_for_round(opening, opening.voting.runner);
  if (opening.is_voting()) slow_runners_.on_overdue(opening.voting.runner, opening.id);
  if (opening.place == Place::kIfSynsAreReal) return borrow_or_wait(opening, /*has_spare=*/false);
  if (own_route_.last_resort()) {
    pass_to_another_site(opening);
    if (opening.is_voting() && is_better_repeated(opening) && leave_for_repeat(opening)) return;
  }
  if (opening.key.flow.is_tcp() && opening.is_voting()) answers_.hurry_if_diverted(opening.answer);
  const Peer* host = opening.has_won() ? node_.peers.find(opening.chosen.host) : nullptr;
  const Duration usual =
      seats_.voting_takes(opening.key) + (host != nullptr ? node_.peers.round_trip(*host) : 0ms);
  const bool asked = opening.is_voting() || opening.admitted_to != NodeId::kNone;
  if (asked && node_.now() < opening.answer.due &&
      node_.load.may_be_queued(node_.now() - opening.started - usual))
    return openings_.schedule(opening, std::min(node_.now() + kBeat, opening.answer.due));
  pursue(opening);
}

void Openings::pursue(Opening& opening) {
  if (opening.key.flow.is_tcp() && node_.now() < opening.deadline()) {
    answers_.leave_with_backstop(opening.key, opening.answer, opening.admitted_to);
    if (opening.voting.is_last && node_.now() < opening.answer.due)
      return await_round(opening, opening.answer.due);
  }
  if (node_.now() >= opening.pass_at) pass_to_another_site(opening);
  retry(opening);
}

// The trouble may be this site's own. Another can then open the flow, or refuse it, even if this one fails.
void Openings::pass_to_another_site(Opening& opening) {
  if (std::exchange(opening.pass_at, Time::max()) == Time::max()) return;
  if (!node_.settings.takes(Shortcut::kPassedOpenings)) return;
  if (opening.has_won() || !node_.peers.has_quorum() || !node_.load.may_resend()) return;
  Peer* nearest = nullptr;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    if (site == node_.self.site || !seats_.alive(opening.key.shard, site)) continue;
    Peer* home = node_.peers.find(seats_.holder(opening.key.shard, site));
    if (home != nullptr &&
        (nearest == nullptr || node_.peers.round_trip(*home) < node_.peers.round_trip(*nearest)))
      nearest = home;
  }
  if (nearest == nullptr) return;
  node_.counters.add(Counter::kPassedOverdue);
  node_.transport.send(*nearest, msg::Passed{on_fabrics_clock(node_, opening.answer.received),
                                             opening.backlog.front().bytes, name_first(opening)});
}

void Openings::retry(Opening& opening) {
  review_patience(opening);
  if (node_.now() >= opening.answer.due) return fail(opening, msg::Refusal::kTimeout);
  if (node_.now() >= opening.deadline() && opening.answer.patient)
    return openings_.schedule(opening, std::min(node_.now() + kBeat, opening.answer.due));
  if (node_.now() >= opening.deadline() || opening.voting.is_last)
    return openings_.schedule(opening, std::min(opening.answer.due, opening.pass_at));
  if (opening.is_voting()) {
    const bool in_vain =
        slow_runners_.is_slow(opening.voting.runner) || homes_have_stalled(opening.key.shard);
    return in_vain ? await_round(opening, opening.answer.due) : ask_for_round(opening, node_.self.id);
  }
  if (node_.peers.health(opening.chosen.host) == Health::kDead) return fail(opening, msg::Refusal::kDeadHost);
  admit(opening);
}

void Openings::end(Opening& opening) {
  answers_.release(opening.key, opening.answer);
  if (!opening.is_queued()) admission_.on_ended(opening.key.flow, opening.share);
  openings_.erase(opening);
}

void Openings::on_refused(const Peer& from, const msg::Refused& refused) {
  Opening* opening = openings_.find(refused.id);
  if (opening != nullptr && (!opening->has_won() || opening->chosen.host == from.info.id))
    fail(*opening, refused.why);
}

// The host's clock was ahead, which is now put right, or else the round's runner had read too little of etcd.
// Either may last, so only the first round is repeated at once, and the others by the opening's timer.
void Openings::on_rejected(Peer& from, const msg::Rejected& rejected) {
  node_.clocks.adopt(rejected.floor + kFloorLag);
  Opening* opening = openings_.find(rejected.flow);
  if (opening == nullptr || !opening->has_won() || opening->chosen.host != from.info.id) return;
  opening->offered_to = NodeId::kNone;
  openings_.renew(*opening);
  opening->stage = Stage::kVoting;
  opening->voting = {.runner = opening->chosen.ballot <= rejected.floor ? node_.self.id : best_read(*opening),
                     .is_put_off = true};
  if (opening->rounds == 1) return ask_for_round(*opening, opening->voting.runner);
  openings_.schedule(*opening,
                     std::min(node_.now() + kPauseForARound * opening->rounds, opening->answer.due));
}

// A home in a site that has read more of etcd than this forwarder, or else itself.
NodeId Openings::best_read(const Opening& opening) const {
  for (const SiteId site : node_.peers.sites_nearest_first()) {
    if (site != node_.self.site && seats_.alive(opening.key.shard, site) &&
        node_.peers.site(site).view.covers > node_.peers.membership()->revision)
      return seats_.holder(opening.key.shard, site);
  }
  return node_.self.id;
}

void Openings::on_admitted(uint64_t id, Route route) {
  Opening* opening = openings_.find(id);
  if (opening == nullptr) return;
  const Key& key = opening->key;
  if (opening->voting.copy_waits) return cache_.put(key, route);
  node_.counters.add(Counter::kAdmitted);
  cache_.put(key, route);
  // The tuple needs one place, however often it is opened.
  if (CachedRoute* cached = cache_.find(key)) std::swap(cached->share, opening->share);
  if (key.flow.is_tcp() && opening->answer.repeated && node_.settings.takes(Shortcut::kLastTries))
    last_tries_.push_back(
        {key, opening->answer.isn, std::min(node_.now() + kFailureKnownWithin, opening->deadline())});
  if (key.flow.is_tcp() && opening->admits > 1) {
    second_copies_.begin(key, route);
  } else if (key.flow.is_tcp() && cache_.lent().in_use() && admission_.syns_look_real()) {
    cache_.lent().lend(key.flow, route);
  }
  opening->backlog.pop_front();
  opening->backlog.tunnel(node_, route);
  end(*opening);
}

Time Openings::check_last_tries() {
  for (; !last_tries_.empty(); last_tries_.pop_front()) {
    const auto& [key, isn, due] = last_tries_.front();
    if (due > node_.now()) return due;
    const CachedRoute* cached = cache_.find(key);
    if (cached != nullptr && cached->share != Share::kNone && !node_.peers.alive(cached->host))
      node_.notifier.refuse(key.flow, isn, msg::Refusal::kDeadHost);
  }
  return Time::max();
}

// A UDP flow is admitted again until its deadline, since its next packet may come by then.
void Openings::on_no_place(const msg::NoPlace& no_place) {
  Opening* opening = openings_.find(no_place.id);
  if (opening == nullptr) return;
  opening->place = std::max(opening->place, Place::kNone);
  admission_.guard().note_shortage();
  if (!opening->answer.repeated && admission_.may_borrow_at_gate(opening->key.flow, no_place))
    return borrow_or_wait(*opening, /*has_spare=*/true);
  if (!opening->key.flow.is_tcp()) return;
  if (no_place.needs_proof && opening->answer.repeated) admission_.proofs().note_shortage();
  if (no_place.needs_proof || answers_.may_defer(opening->answer)) return fail(*opening, msg::Refusal::kBusy);
  borrow_or_wait(*opening, no_place.has_spare);
}

// A SYN that cannot be deferred may be a repeat, for all we know. A burst of real ones looks like a flood
// until it is over, so it waits as long as it would have in a line.
void Openings::borrow_or_wait(Opening& opening, bool has_spare) {
  opening.place = has_spare || admission_.syns_look_real() ? Place::kAssumed : Place::kIfSynsAreReal;
  if (opening.place == Place::kIfSynsAreReal) {
    const Time until = std::min(opening.answer.received + WaitingLine::kLongestWait, opening.answer.due);
    if (node_.now() >= until) return fail(opening, msg::Refusal::kBusy);
    return openings_.schedule(opening, std::min(node_.now() + kBeat, until));
  }
  opening.answer.repeated = true;
  opening.offered_to = NodeId::kNone;
  opening.has_won() ? retry(opening) : await_round(opening, opening.answer.due);
}

void Openings::on_confirmed(const Key& key) {
  CachedRoute* cached = cache_.find(key);
  admission_.on_confirmed(key.flow,
                          cached != nullptr ? std::exchange(cached->share, Share::kNone) : Share::kNone);
}

void Openings::fail(Opening& opening, msg::Refusal why) {
  const bool got_no_turn = opening.is_queued() || opening.place != Place::kAssumed;
  // A round that began late, or among others that must wait, has run out of time for the same reason.
  const bool crowded = node_.load.lately_behind() || admission_.has_line(opening.key.flow, {}) ||
                       opening.started - opening.answer.received > kBeat;
  if (got_no_turn || (why == msg::Refusal::kTimeout && opening.key.flow.is_tcp() && crowded))
    why = msg::Refusal::kBusy;
  const Key key = opening.key;
  const Answer answer = opening.answer;
  const Failure failure{why,           opening.admitted_to, opening.persist, opening.answer.received,
                        opening.since, opening.offered_to};
  Backlog backlog = std::move(opening.backlog);
  end(opening);
  if (got_no_turn)
    return key.flow.is_tcp() ? admission_.turn_away_syn(key, answer, backlog.front().bytes)
                             : turn_away_udp(key, std::move(backlog), failure);
  if (key.flow.is_tcp()) return node_.notifier.refuse(key.flow, answer.isn, why);
  if (failure.admitted_to != NodeId::kNone) backlog.pop_front();  // A tunnelled packet is never steered anew.
  hand_back_(key, std::move(backlog), failure);
}

Time Openings::tick() {
  admission_.tick();
  answers_.tick();
  slow_runners_.tick();
  left_.tick(node_.now());
  const Time starts_due =
      std::min({challenge_some(), start_some(), check_last_tries(), second_copies_.tick()});
  return std::min(starts_due, openings_.run(node_.now(), [this](Opening& opening) { on_timer(opening); }));
}

void Openings::serialize(Archive& archive) {
  archive(admission_, answers_, second_copies_);
  openings_.serialize(archive, [&](Opening& opening) {
    opening.backlog.serialize(archive, budget_);
    archive(opening.stage, opening.place, opening.persist, opening.resent, opening.reused, opening.rounds,
            opening.admits, opening.voting, opening.admitted_to, opening.offered_to, opening.offered_at,
            opening.chosen, opening.answer, opening.since, opening.started, opening.pass_at);
  });
}

}  // namespace ff
