#include "fabric/lookup/lookups.h"

#include "fabric/connection/moved_packets.h"

namespace ff {
namespace {

constexpr size_t kQuietCasesPerTick = 256;

// A process that keeps pausing may never end a new flow's case, so its later tries go to another site.
NodeId stand_in_for(const Node& node, const Seats& seats, const Case& open_case, Time received) {
  if (!open_case.attempt || received - open_case.attempt->since < kRefuseFlowAfter ||
      node.clocks.since_pause() >= kSuspectAfter)
    return NodeId::kNone;
  const ShardId shard = open_case.key.shard;
  for (const SiteId site : node.peers.sites_nearest_first()) {
    if (site != node.self.site && seats.alive(shard, site)) return seats.holder(shard, site);
  }
  return NodeId::kNone;
}

// Of the host, or of the way to most sites.
bool may_be_hitch(const Peers& peers, const PendingResets& resets, NodeId id) {
  const Peer* host = peers.find(id);
  if (host == nullptr || peers.has_quorum() || !resets.may_expect_quorum()) return peers.may_be_hitch(id);
  return peers.since_quorum_lost() < kHitchAwaitedFor && peers.trouble(*host) < kHitchAwaitedFor;
}

}  // namespace

Lookups::Lookups(const IngressParts& parts, Openings& openings, const Votes& votes)
    : node_(parts.node),
      seats_(parts.seats),
      cache_(parts.cache),
      openings_(openings),
      votes_(votes),
      cases_(parts),
      passing_(parts, cases_, passed_, resets_) {}

// In a long cut the clients take turns: TCP tries again, and the cases that have begun can then end in time.
bool Lookups::has_no_time_for_case(const Key& key) const {
  return key.flow.is_tcp() && !node_.peers.has_quorum() && cases_.size() > node_.settings.crowd &&
         node_.load.lately_behind() && cases_.find(key) == nullptr;
}

// Most misses are of connections that have moved, and need no case. But a UDP packet may open a flow, and
// nobody resends it if the home has just failed, so it is kept here while the home is asked. And if
// the tuple is still being opened here, its host may have been cut off.
void Lookups::on_miss(const Key& key, const Packet& packet, Time received, DatagramName name) {
  const bool udp = packet.kind == PacketKind::kUdp;
  const bool may_pass = seats_.site_votes(key.shard) || !limits_.requires_probes();
  const bool is_opening = !udp && openings_.has(key);
  if (!udp && !is_opening && !passing_.has_case(key)) {
    if (evidence_in(packet) && passing_.hold_with_earlier(key, packet, received)) return;
    if (may_pass && seats_.alive(key.shard, node_.self.site))
      return passing_.pass_to_home(key, packet, received);
  }
  Case* open_case = cases_.find_or_open(key);
  if (open_case == nullptr) return;
  if (const NodeId other = stand_in_for(node_, seats_, *open_case, received); other != NodeId::kNone) {
    node_.counters.add(Counter::kPassedOverdue);
    return node_.transport.send(other, msg::Passed{on_fabrics_clock(node_, received), packet.bytes, name});
  }
  if (is_opening && evidence_in(packet) && !open_case->shook_hands_at) open_case->shook_hands_at = received;
  cases_.take(*open_case, packet, received, name);
  if (udp && !open_case->attempt) open_case->attempt = {received};
  if (open_case->is_wide()) return decider_.advance(*open_case);
  if (open_case->unvouched.challenged && evidence_in(packet)) {
    open_case->unvouched.seen_twice = true;
    return pursue_unvouched(*open_case);
  }
  if (udp && limits_.may_pass_datagrams() && passing_.pass_to_region(*open_case)) return;
  if (passing_.follow_hint(*open_case) || open_case->due != Time::max()) return;
  if (seats_.hinter(key.shard) == NodeId::kNone) return pursue_unvouched(*open_case);
  node_.counters.add(Counter::kLookupLocal);
  open_case->ask_local_home(node_, seats_);
  cases_.schedule(*open_case, node_.now() + patience_for(2 * hint_takes_));
}

void Lookups::on_returned(Peer& from, const Key& key, const Packet& packet, Time received,
                          const msg::Returned& returned) {
  passed_.settle(returned.id);
  if (has_no_time_for_case(key)) return node_.counters.add(Counter::kDropLookupsFull);
  if (from.info.site != node_.self.site && returned.hint.sure && returned.hint.votes.empty())
    key.flow.is_tcp() ? limits_.note_waste() : limits_.note_vain_datagram();
  Case* open_case = cases_.find_or_open(key);
  if (open_case == nullptr) return;
  std::ranges::for_each(returned.hint.votes, [&](const Route& vote) { open_case->name(vote); });
  // The case may have kept it.
  if (!open_case->backlog.take_back(packet.bytes, returned.name))
    cases_.take(*open_case, packet, received, returned.name);
  if (packet.kind == PacketKind::kUdp && !open_case->attempt) open_case->attempt = {received};
  if (returned.host != NodeId::kNone) {
    open_case->follows_hints = false;
    open_case->name({returned.host});
    return pursue_disowned(*open_case);
  }
  if (open_case->is_wide()) return decider_.advance(*open_case);
  open_case->hear(node_, from, returned.hint);
  if (open_case->evidence && returned.hint.votes.size() == 1 &&
      !node_.peers.alive(returned.hint.votes[0].host)) {
    cases_.go_wide(*open_case);
    open_case->count_wait_from(received);  // The local home may have waited for the others already.
    return decider_.advance(*open_case);
  }
  on_hint(*open_case, returned.hint);
}

void Lookups::on_doubtful_route(const Key& key, const Packet& packet, Time received, Route route,
                                DatagramName name) {
  if (is_in_grace(node_, key.flow, route.host)) {
    node_.counters.add(Counter::kTunnelled);
    return node_.tunnel(route, packet.bytes, name);
  }
  if (!evidence_in(packet) && !node_.peers.alive(route.host)) {
    if (!pass_reset_to_silent_host(node_, route, packet)) node_.counters.add(Counter::kDropNoRoute);
    return passing_.report_closed(key, packet);
  }
  const bool is_tcp = packet.kind == PacketKind::kTcp;
  const bool is_opening = is_tcp && openings_.has(key);
  if (is_tcp && !is_opening && resets_.may_expect_quorum() && !node_.peers.alive(route.host) &&
      !passing_.has_case(key) && passing_.hold(key, packet, received, route.host)) {
    if (node_.peers.health(route.host) == Health::kDead) return;
    node_.counters.add(Counter::kTunnelled);
    return node_.transport.send(route.host, msg::Data{route.hold, packet.bytes});
  }
  if (has_no_time_for_case(key) ||
      (packet.kind == PacketKind::kUdp && may_be_hitch(node_.peers, resets_, route.host) &&
       cases_.find(key.flow) == nullptr)) {
    node_.counters.add(Counter::kTunnelled);
    return node_.tunnel(route, packet.bytes, name);
  }
  Case* open_case = cases_.find_or_open(key);
  if (open_case == nullptr) return;
  if (is_opening && !open_case->shook_hands_at) open_case->shook_hands_at = received;
  cases_.take(*open_case, packet, received, name);
  open_case->name(route);
  decider_.pursue(*open_case);
}

void Lookups::on_silent_client(const Key& key, Route route, Evidence evidence) {
  Case* open_case = cases_.find_or_open(key);
  if (open_case == nullptr || open_case->is_wide() || open_case->evidence) return;
  open_case->evidence = evidence;
  const Vote* vote = key.flow.is_tcp() || open_case->stay.begun() ? nullptr : votes_.find(key, route.host);
  open_case->quiet = vote != nullptr && vote->finished;
  open_case->name(route);
  decider_.pursue(*open_case);
}

void Lookups::on_failed_opening(const Key& key, Backlog backlog, const Openings::Failure& failure) {
  if (is_for_want_of_a_turn(failure.why)) return refusals_.join({key, std::move(backlog), failure});
  look_up_failed(key, std::move(backlog), failure);
}

Time Lookups::refuse_some() {
  const auto has_case = [this](const Flow& flow) { return cases_.find(flow) != nullptr; };
  return refusals_.run(has_case, [&](RefusalLine::Waiting& next) {
    // A later packet may have had its turn meanwhile.
    if (has_case(next.key.flow) || openings_.has(next.key))
      return next.backlog.drop(node_, Counter::kDropNoRoom);
    look_up_failed(next.key, std::move(next.backlog), next.failure);
  });
}

void Lookups::look_up_failed(const Key& key, Backlog backlog, const Openings::Failure& failure) {
  Case* open_case = cases_.find_or_open(key);
  if (open_case == nullptr) return;
  open_case->backlog.drop(node_, Counter::kDropNoRoute);
  open_case->backlog = std::move(backlog);
  open_case->evidence = Evidence{};
  open_case->attempt = {failure.since, failure.why, failure.looked_up};
  open_case->stay.see_datagram(failure.began);
  for (const Backlog::Kept& kept : open_case->backlog.packets()) open_case->stay.see_datagram(kept.received);
  for (const NodeId host : {failure.offered_to, failure.admitted_to}) {
    if (host != NodeId::kNone) open_case->name({host});
  }
  // With no time for another round, a bar holds up nothing, and spares the refusal a round trip.
  const bool gets_no_round =
      is_for_want_of_a_turn(failure.why) || node_.now() - failure.since >= kLastRoundAfter;
  cases_.go_wide(*open_case, /*bars=*/gets_no_round);
  if (failure.why == msg::Refusal::kTimeout) open_case->count_wait_from(failure.began);
  decider_.advance(*open_case);
}

void Lookups::on_not_mine(const Key& key, NodeId host, const msg::NotMine& not_mine) {
  cache_.erase(key, {host, not_mine.hold});
  Case* open_case = cases_.find_or_open(key);
  if (open_case == nullptr) return;
  open_case->follows_hints = false;
  open_case->name({host});
  if (not_mine.numbers.known) cases_.note(*open_case, {not_mine.numbers.seq, not_mine.numbers.ack});
  pursue_disowned(*open_case);
}

// Anybody can make a tuple that a host holds, with one SYN, and then send it numbers that the host disowns.
void Lookups::pursue_disowned(Case& open_case) {
  if (open_case.key.flow.is_tcp() && !open_case.is_wide() && !limits_.allow_unknown(open_case.key))
    return cases_.close(open_case, Counter::kDropUnknownTuple);
  decider_.pursue(open_case);
}

void Lookups::on_votes(Peer& from, const msg::Votes& votes) {
  if (const Time since = std::exchange(from.owes_hint_since, Time::max()); since != Time::max())
    hint_takes_ = std::max(std::min(node_.clocks.awake() - since, kSuspectAfter / 2), hint_takes_ * 15 / 16);
  Case* open_case = cases_.find(votes.id);
  if (open_case == nullptr) return;
  const bool news = open_case->hear(node_, from, votes);
  if (!open_case->is_wide()) return on_hint(*open_case, votes);
  if (votes.sure && open_case->named().empty()) limits_.on_vain(*open_case);
  if (news) decider_.advance(*open_case);
}

void Lookups::on_found(const msg::Found& found) {
  Case* open_case = cases_.find(found.flow);
  if (open_case == nullptr) return;
  open_case->name(found.route);
  decider_.pursue(*open_case);
}

void Lookups::on_hint(Case& open_case, const msg::Votes& hint) {
  if (decider_.drop_unanswerable(open_case)) return;
  if (passing_.follow_hint(open_case))
    return cases_.schedule(open_case, node_.now() + patience_for(node_.peers.longest_round_trip()));
  if (hint.votes.empty()) {
    // A home that is only refreshing has nearly every vote, and the round finds any that it lacks.
    if ((hint.sure || !hint.behind) && open_case.attempt && node_.peers.has_quorum())
      return decider_.open(open_case, /*looked_up=*/false);
    if (!hint.sure || open_case.attempt) return pursue_unvouched(open_case);
    if (!limits_.allow_unknown(open_case.key)) return cases_.close(open_case, Counter::kDropUnknownTuple);
  }
  decider_.pursue(open_case);
}

void Lookups::pursue_unvouched(Case& open_case) {
  const Time until = limits_.hold_unvouched(open_case);
  if (until <= node_.now()) return cases_.close(open_case, Counter::kDropUnknownTuple);
  if (until != Time::max()) return cases_.schedule(open_case, until);
  if (open_case.key.flow.is_tcp() && open_case.named().empty() && open_case.has_evidence()) {
    passing_.pass_to_every_site(open_case);
    cases_.go_wide(open_case);
    if (limits_.may_search_own_site()) open_case.search_site(node_, node_.self.site, limits_.searches());
  }
  decider_.pursue(open_case);
}

void Lookups::on_absent(Peer& from, const msg::Absent& absent) {
  Case* open_case = cases_.find(absent.id);
  if (open_case == nullptr || !open_case->is_wide()) return;
  if (absent.asker == msg::Asker::kEpochCheck) {  // It has raised no bar, so it is no denial.
    open_case->hear_that_epoch_stands();
    return decider_.advance(*open_case);
  }
  open_case->hear_denial(from.info.id);
  if (absent.asker == msg::Asker::kLookup)
    seats_.send(open_case->key.shard, msg::Release{absent.flow, from.info.id, absent.floor, false});
  // Of a search's thousands of answers, only the last is news.
  if (open_case->search_goes_on(node_, from.info.id)) return;
  decider_.advance(*open_case);
}

// The id shows that the answer is recent, and so that the hold will outlast the cached route.
void Lookups::on_mine(const Peer& from, const msg::Mine& mine) {
  Case* open_case = cases_.find(mine.flow);
  if (open_case == nullptr || mine.id < open_case->first_id || mine.id > open_case->id) return;
  if (node_.now() - open_case->first_asked_at >= kMovedPacketLasts) {
    cases_.go_wide(*open_case);
    return decider_.advance(*open_case);
  }
  if (!mine.quiet || !mine.flow.is_tcp()) {
    cache_.put(open_case->key, {from.info.id, mine.hold});
    cache_.lent().lend(mine.flow, {from.info.id, mine.hold});
  }
  passing_.resolve(*open_case, {from.info.id, mine.hold});
}

void Lookups::on_verified(Peer& from, const msg::Verified& verified) {
  const Duration age = time_between(verified.received, node_.clocks.ballot());
  if (age > node_.peers.longest_round_trip() + kSuspectAfter) limits_.note_backlog();
  if (age >= kLinger) return;
  node_.ask_about(verified.route.host, from);
  const Key key = node_.hasher.key(verified.flow);
  passed_.settle(verified.id);
  if (verified.route.hold == HoldId::kNone) return;  // It is sealed.
  const CachedRoute* cached = cache_.find(key);
  // A late answer still spares the next packets their question. The hold is that much nearer to its end.
  if (is_too_old(node_, verified.received)) {
    if (cached == nullptr) cache_.put(key, verified.route, age);
    return;
  }
  if (cached == nullptr || cached->route() != verified.route) cache_.put(key, verified.route);
  cache_.lent().lend(verified.flow, verified.route);
  on_opened(verified.flow);
}

void Lookups::on_opened(const Flow& flow) {
  if (Case* open_case = cases_.find(flow)) passing_.follow_cached_route(*open_case);
}

Time Lookups::run_timers() {
  const Time due = cases_.run(node_.now(), [this](Case& open_case) {
    open_case.quiet ? yielding_.push_back(open_case.id) : retry(open_case);
  });
  if (due <= node_.now() || yielding_.empty()) return due;
  for (size_t done = 0; !yielding_.empty() && done < kQuietCasesPerTick; ++done, yielding_.pop_front()) {
    if (Case* open_case = cases_.find(yielding_.front())) retry(*open_case);
  }
  return node_.now();  // Those may have set timers.
}

void Lookups::retry(Case& open_case) {
  if (node_.now() - open_case.opened_at >= kCaseLasts && !decider_.prolong_if_owed(open_case))
    return cases_.close(open_case, Counter::kDropNoRoute);
  open_case.backlog.drop_expired(node_);
  if (open_case.is_wide()) return decider_.retry(open_case);
  // The route would be here by now, so a forwarder on the packets' way may have gone.
  open_case.backlog.take_all_back();
  if (!open_case.has_route()) return pursue_unvouched(open_case);
  open_case.follows_hints = false;
  decider_.pursue(open_case);
}

// The answer would be here by then, so a forwarder on the way may have failed. The client's next try may be
// too late for the promise.
void Lookups::rescue(const PassedPackets::Passed& passed) {
  if (node_.now() - passed.received >= kDeadline) return;  // This process has been paused.
  // A fabric that is only busy must make few lookups.
  if (rescues_.take(node_.now()) || (!limits_.has_backlog() && node_.load.may_resend())) look_up(passed);
}

void Lookups::look_up(const PassedPackets::Passed& passed) {
  if (node_.now() - passed.received >= kDeadline) return node_.counters.add(Counter::kDropTooOld);
  const Packet packet = parse_packet(passed.packet, Direction::kToServer);
  const Key key = node_.hasher.key(packet.flow);
  if (has_no_time_for_case(key)) return node_.counters.add(Counter::kDropLookupsFull);
  Case* open_case = cases_.find_or_open(key);
  if (open_case == nullptr) return;
  cases_.take(*open_case, packet, passed.received);
  if (passing_.follow_cached_route(*open_case)) return;
  if (passed.host == NodeId::kNone && !open_case->is_wide()) return pursue_unvouched(*open_case);
  if (const CachedRoute* cached = cache_.find(key)) open_case->name(cached->route());
  decider_.pursue(*open_case);
}

// Most packets with no bytes are answers to probes, and the server can do without any.
void Lookups::release(const PassedPackets::Passed& passed) {
  if (!node_.peers.alive(passed.host)) return look_up(passed);
  const Packet packet = parse_packet(passed.packet, Direction::kToServer);
  if (packet.end_seq() == packet.seq) return;
  const bool is_old = node_.now() - passed.received >= kDeadline;
  // It would take several messages, and its client has sent it again by now.
  if (is_old && node_.load.lately_behind()) return node_.counters.add(Counter::kDropTooOld);
  const CachedRoute* cached = cache_.find(node_.hasher.key(packet.flow));
  if (cached == nullptr || cached->host != passed.host || is_old) return pass_again(passed);
  node_.tunnel(cached->route(), passed.packet, {});
  node_.counters.add(Counter::kTunnelled);
}

void Lookups::pass_again(const PassedPackets::Passed& passed) {
  const Packet packet = parse_packet(passed.packet, Direction::kToServer);
  const Key key = node_.hasher.key(packet.flow);
  const bool may_pass =
      seats_.alive(key.shard, node_.self.site) && node_.now() - passed.received < kMovedPacketLasts;
  may_pass ? passing_.pass_to_home(key, packet, passed.received) : look_up(passed);
}

void Lookups::on_kept(const msg::Kept& kept) {
  const PassedPackets::Passed* passed = passed_.hold(kept.id, kept.host);
  if (passed == nullptr) return;
  const Packet packet = parse_packet(passed->packet, Direction::kToServer);
  resets_.add_kept(node_.hasher.key(packet.flow),
                   {packet.flow, packet.ack, kept.host, passed->received, kept.id});
}

// Only a packet can begin a stay, but a number is enough to reset a dead host's client.
void Lookups::look_up_client(const PendingResets::Sighting& client) {
  const Key key = node_.hasher.key(client.flow);
  Case* open_case = cases_.find_or_open(key);
  if (open_case == nullptr) return;
  const CachedRoute* cached = cache_.find(key);
  open_case->name(cached != nullptr ? cached->route() : Route{client.host});
  const PassedPackets::Passed* passed = passed_.settle(client.packet);
  if (passed != nullptr && node_.now() - passed->received < kDeadline) {
    cases_.take(*open_case, parse_packet(passed->packet, Direction::kToServer), passed->received);
  } else if (!open_case->has_evidence()) {
    cases_.note(*open_case, {.ack = client.ack});
  }
  if (!open_case->is_wide()) {
    cases_.go_wide(*open_case);
    open_case->count_wait_from(client.seen_at);
  }
  decider_.advance(*open_case);
}

Time Lookups::tick() {
  cases_.watch_routes();
  dates_.ask();
  const Time resets_due = resets_.tick();
  const Time passed_due =
      passed_.tick(patience_for(node_.peers.longest_round_trip() + 2 * hint_takes_),
                   std::bind_front(&Lookups::rescue, this), std::bind_front(&Lookups::release, this));
  const Time refusals_due = refuse_some();
  decider_.recheck_some();
  const Time next = std::min({resets_due, passed_due, refusals_due, run_timers()});
  node_.load.note_lookups(cases_.size());
  return std::min(next, decider_.next_recheck());
}

}  // namespace ff
