#include "fabric/lookup/lookups.h"

#include "fabric/base/numbers.h"
#include "fabric/connection/moved_packets.h"

namespace ff {
namespace {

constexpr size_t kMaxCases = size_t{1} << 20;
constexpr size_t kRechecksPerTick = 256;
constexpr size_t kRechecksAhead = 4;

std::optional<Evidence> evidence_in(const Packet& packet) {
  if (packet.kind == PacketKind::kUdp) return Evidence{};
  if (!numbers_of(packet).known) return std::nullopt;
  return Evidence{packet.seq, packet.ack};
}

// `received` is only a bound: a packet that ends the process's sleep is dated from the sleep's start. That
// would hide that it came after a verdict.
Time seen_at(Time received, Time now) { return now - received <= kBeat ? now : received; }

}  // namespace

Lookups::Lookups(const IngressParts& parts, Openings& openings, const Votes& votes)
    : node_(parts.node),
      seats_(parts.seats),
      cache_(parts.cache),
      openings_(openings),
      votes_(votes),
      budget_(parts.budget) {}

Case* Lookups::find_or_open(const Key& key) {
  if (Case* known = cases_.find(key.flow)) return known;
  if (cases_.size() >= kMaxCases) {
    node_.counters.add(Counter::kDropLookupsFull);
    return nullptr;
  }
  Case& opened = cases_.add(key);
  opened.count_by_panel(seats_);
  opened.opened_at = node_.now();
  return &opened;
}

void Lookups::note(Case& open_case, Evidence evidence) {
  if (!open_case.is_wide()) {
    open_case.evidence = evidence;
  } else if (!open_case.evidence || open_case.evidence->ack != evidence.ack) {
    open_case.later_evidence = evidence;
    // The answers so far say nothing of a later packet, whose connection may have opened since.
    if (std::ranges::any_of(open_case.named(), &Lookup::Named::absent)) {
      go_wide(open_case);
    } else if (!open_case.has_route()) {
      open_case.ask_local_home(node_, seats_);
    }
  }
}

void Lookups::take(Case& open_case, const Packet& packet, Time received, DatagramName name) {
  // A client's ICMP error that waited out a cut could end the tuple's next flow at the server.
  if (packet.kind == PacketKind::kIcmpError && !packet.flow.is_tcp() && !node_.peers.has_quorum())
    return node_.counters.add(Counter::kDropNoRoute);
  // A host across the cut draws this from a young client that may be idle, and would go on afterwards.
  if (!node_.peers.has_quorum() && packet.payload.empty() && reports_old_byte(packet))
    return node_.counters.add(Counter::kDropNoRoute);
  open_case.backlog.keep(node_, budget_, packet.bytes, received, name);
  open_case.quiet = false;
  const std::optional<Evidence> evidence = evidence_in(packet);
  if (!evidence) return;
  if (!node_.peers.has_quorum()) open_case.opened_at = node_.now();  // A stay must not end with its case.
  if (packet.kind == PacketKind::kUdp) {
    open_case.stay.see_datagram(seen_at(received, node_.now()));
    return note(open_case, *evidence);
  }
  if (!open_case.stay.begun()) recall_last_use(open_case);
  open_case.stay.note_unsettled_router(router_settles_at_);
  const bool other_connection = open_case.stay.see_segment(received, packet, id_of(packet));
  note(open_case, *evidence);
  if (other_connection && open_case.later_evidence) go_wide(open_case);
}

// Most misses are of connections that have moved, and need no case. But a UDP packet may open a flow, and
// nobody resends it if the home has just failed, so it is kept here while the home is asked. And if
// the tuple is still being opened here, its host may have been cut off.
void Lookups::on_miss(const Key& key, const Packet& packet, Time received, DatagramName name) {
  const bool udp = packet.kind == PacketKind::kUdp;
  if (!udp && !openings_.has(key.flow) && pass_to_home(key, packet, received)) {
    if (evidence_in(packet)) passed_.keep(key, packet.bytes, received);
    return;
  }
  Case* open_case = find_or_open(key);
  if (open_case == nullptr) return;
  take(*open_case, packet, received, name);
  if (udp && !open_case->attempt) open_case->attempt = {received};
  if (open_case->is_wide()) return advance(*open_case);
  if (open_case->unvouched.challenged && evidence_in(packet)) {
    open_case->unvouched.seen_twice = true;
    return pursue_unvouched(*open_case);
  }
  if (follow_hint(*open_case) || open_case->due != Time::max()) return;
  if (seats_.hinter(key.shard) == NodeId::kNone) return pursue_unvouched(*open_case);
  node_.counters.add(Counter::kLookupLocal);
  open_case->ask_local_home(node_, seats_);
  cases_.schedule(*open_case, node_.now() + patience_for(2 * hint_takes_));
}

void Lookups::on_returned(Peer& from, const Key& key, const Packet& packet, Time received,
                          const msg::Returned& returned) {
  passed_.on_answer(key, returned.received);
  Case* open_case = find_or_open(key);
  if (open_case == nullptr) return;
  std::ranges::for_each(returned.hint.votes, [&](const Route& vote) { open_case->name(vote); });
  // The case may have kept it.
  if (!open_case->backlog.take_back(packet.bytes, returned.name))
    take(*open_case, packet, received, returned.name);
  if (packet.kind == PacketKind::kUdp && !open_case->attempt) open_case->attempt = {received};
  if (returned.host != NodeId::kNone) {
    open_case->follows_hints = false;
    open_case->name({returned.host});
    return pursue_disowned(*open_case);
  }
  if (open_case->is_wide()) return advance(*open_case);
  open_case->hear(node_, from, returned.hint);
  if (open_case->evidence && returned.hint.votes.size() == 1 &&
      !node_.peers.alive(returned.hint.votes[0].host)) {
    go_wide(*open_case);
    open_case->count_wait_from(received);  // The local home may have waited for the others already.
    return advance(*open_case);
  }
  on_hint(*open_case, returned.hint);
}

void Lookups::on_doubtful_route(const Key& key, const Packet& packet, Time received, Route route,
                                DatagramName name) {
  if (!evidence_in(packet) && !node_.peers.alive(route.host)) {
    node_.counters.add(Counter::kDropNoRoute);
    return report_closed(key, packet);
  }
  if (packet.kind == PacketKind::kTcp && node_.peers.has_quorum() && !node_.peers.alive(route.host) &&
      pass_to_home(key, packet, received)) {
    if (node_.peers.health(route.host) == Health::kDead) return;
    node_.counters.add(Counter::kTunnelled);
    return node_.transport.send(route.host, msg::Data{route.hold, packet.bytes});
  }
  Case* open_case = find_or_open(key);
  if (open_case == nullptr) return;
  take(*open_case, packet, received, name);
  open_case->name(route);
  pursue(*open_case);
}

// Packets were tunnelled until the host was suspect, and the cache has the time of the last.
void Lookups::recall_last_use(Case& open_case) {
  const CachedRoute* cached = cache_.find(open_case.key);
  const Peer* host = cached != nullptr ? node_.peers.find(cached->host) : nullptr;
  if (host == nullptr) return;
  const Silence silence{node_.peers.trouble(*host) + kSuspectAfter, node_.peers.round_trip(*host) / 2};
  // Once the host may have had its verdict, the packet may be of a new connection that opened elsewhere.
  const bool may_be_dead = node_.peers.health(*host) == Health::kDead || node_.peers.isolated();
  if (may_be_dead && silence.length >= kDeadAfter) return;
  // What was tunnelled just after our own pause may have waited through it.
  const Duration idle = cache_.idle(*cached);
  const bool lost = idle <= std::min(silence.outage(), node_.clocks.since_pause() - kSuspectAfter);
  if (cached->mark != 0)
    open_case.stay.recall_bytes(cached->mark, lost ? std::optional(node_.now() - idle) : std::nullopt);
  // It may have been here without a packet for long.
  if (idle <= silence.outage() || silence.outage() <= kClientRetriesWithin) open_case.stay.note_residence();
}

// There is nobody to reset, and so nothing to look up.
void Lookups::report_closed(const Key& key, const Packet& packet) {
  if (packet.has(tcp::kRst))
    node_.transport.send(seats_.holder(key.shard, node_.self.site), msg::Closed{key.flow, packet.seq});
}

void Lookups::on_silent_client(const Key& key, Route route, Evidence evidence) {
  Case* open_case = find_or_open(key);
  if (open_case == nullptr || open_case->is_wide() || open_case->evidence) return;
  open_case->evidence = evidence;
  const Vote* vote = key.flow.is_tcp() || open_case->stay.begun() ? nullptr : votes_.find(key, route.host);
  open_case->quiet = vote != nullptr && vote->finished;
  open_case->name(route);
  pursue(*open_case);
}

void Lookups::on_failed_opening(const Key& key, Backlog backlog, const Openings::Failure& failure) {
  if (failure.why == msg::Refusal::kBusy) return refusals_.join({key, std::move(backlog), failure});
  look_up_failed(key, std::move(backlog), failure);
}

Time Lookups::refuse_some() {
  const auto has_case = [this](const Flow& flow) { return cases_.find(flow) != nullptr; };
  return refusals_.run(has_case, [&](RefusalLine::Waiting& next) {
    // A later packet may have had its turn meanwhile.
    if (has_case(next.key.flow) || openings_.has(next.key.flow))
      return next.backlog.drop(node_, Counter::kDropNoRoom);
    look_up_failed(next.key, std::move(next.backlog), next.failure);
  });
}

void Lookups::look_up_failed(const Key& key, Backlog backlog, const Openings::Failure& failure) {
  Case* open_case = find_or_open(key);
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
      failure.why == msg::Refusal::kBusy || node_.now() - failure.since >= kLastRoundAfter;
  go_wide(*open_case, /*bars=*/gets_no_round);
  if (failure.why == msg::Refusal::kTimeout) open_case->count_wait_from(failure.began);
  advance(*open_case);
}

void Lookups::on_not_mine(const Key& key, NodeId host, const msg::NotMine& not_mine) {
  cache_.erase(key, {host, not_mine.hold});
  Case* open_case = find_or_open(key);
  if (open_case == nullptr) return;
  open_case->follows_hints = false;
  open_case->name({host});
  if (not_mine.numbers.known) note(*open_case, {not_mine.numbers.seq, not_mine.numbers.ack});
  pursue_disowned(*open_case);
}

// Anybody can make a tuple that a host holds, with one SYN, and then send it numbers that the host disowns.
void Lookups::pursue_disowned(Case& open_case) {
  if (open_case.key.flow.is_tcp() && !open_case.is_wide() && !limits_.allow_unknown(open_case.key))
    return close(open_case, Counter::kDropUnknownTuple);
  pursue(open_case);
}

void Lookups::on_votes(Peer& from, const msg::Votes& votes) {
  if (const Time since = std::exchange(from.owes_hint_since, Time::max()); since != Time::max())
    hint_takes_ = std::max(std::min(node_.clocks.awake() - since, kSuspectAfter / 2), hint_takes_ * 15 / 16);
  Case* open_case = cases_.find(votes.id);
  if (open_case == nullptr) return;
  const bool news = open_case->hear(node_, from, votes);
  if (!open_case->is_wide()) return on_hint(*open_case, votes);
  if (votes.sure && open_case->named().empty()) limits_.on_vain(*open_case);
  if (news) advance(*open_case);
}

void Lookups::on_found(const msg::Found& found) {
  Case* open_case = cases_.find(found.flow);
  if (open_case == nullptr) return;
  open_case->name(found.route);
  pursue(*open_case);
}

void Lookups::on_hint(Case& open_case, const msg::Votes& hint) {
  if (drop_unanswerable(open_case)) return;
  if (follow_hint(open_case))
    return cases_.schedule(open_case, node_.now() + patience_for(node_.peers.longest_round_trip()));
  if (hint.votes.empty()) {
    // A home that is only refreshing has nearly every vote, and the round finds any that it lacks.
    if ((hint.sure || !hint.behind) && open_case.attempt && node_.peers.has_quorum())
      return open(open_case, /*looked_up=*/false);
    if (!hint.sure || open_case.attempt) return pursue_unvouched(open_case);
    if (!limits_.allow_unknown(open_case.key)) return close(open_case, Counter::kDropUnknownTuple);
  }
  pursue(open_case);
}

void Lookups::pursue(Case& open_case) {
  if (!open_case.is_wide()) go_wide(open_case);
  advance(open_case);
}

void Lookups::pursue_unvouched(Case& open_case) {
  const Time until = limits_.hold_unvouched(open_case);
  if (until <= node_.now()) return close(open_case, Counter::kDropUnknownTuple);
  if (until != Time::max()) return cases_.schedule(open_case, until);
  if (open_case.key.flow.is_tcp() && open_case.named().empty() && open_case.has_evidence()) {
    pass_to_every_site(open_case);
    go_wide(open_case);
    if (limits_.searches().open(node_.now()))
      open_case.search_site(node_, node_.self.site, limits_.searches());
  }
  pursue(open_case);
}

void Lookups::go_wide(Case& open_case, bool bars) {
  cases_.renew(open_case);
  if (!open_case.is_wide() || open_case.later_evidence ||
      node_.now() - open_case.first_asked_at >= kDeadline) {
    open_case.first_id = open_case.id;
    open_case.first_asked_at = node_.now();
  }
  if (open_case.later_evidence) open_case.evidence = std::exchange(open_case.later_evidence, std::nullopt);
  open_case.waiting = false;
  const Evidence asked = open_case.evidence.value_or(Evidence{});
  open_case.go_wide(node_, seats_, bars,
                    {open_case.evidence && open_case.key.flow.is_tcp(), asked.seq, asked.ack});
}

void Lookups::on_absent(Peer& from, const msg::Absent& absent) {
  Case* open_case = cases_.find(absent.id);
  if (open_case == nullptr || !open_case->is_wide()) return;
  open_case->hear_denial(from.info.id);
  if (absent.asker == msg::Asker::kLookup)
    seats_.send(open_case->key.shard, msg::Release{absent.flow, from.info.id, absent.floor, false});
  // Of a search's thousands of answers, only the last is news.
  if (open_case->search_goes_on(node_, from.info.id)) return;
  advance(*open_case);
}

// The id shows that the answer is recent, and so that the hold will outlast the cached route.
void Lookups::on_mine(const Peer& from, const msg::Mine& mine) {
  Case* open_case = cases_.find(mine.flow);
  if (open_case == nullptr || mine.id < open_case->first_id || mine.id > open_case->id) return;
  if (node_.now() - open_case->first_asked_at >= kMovedPacketLasts) {
    go_wide(*open_case);
    return advance(*open_case);
  }
  cache_.put(open_case->key, {from.info.id, mine.hold});
  cache_.lent().lend(mine.flow, {from.info.id, mine.hold});
  resolve(*open_case, {from.info.id, mine.hold});
}

void Lookups::on_verified(Peer& from, const msg::Verified& verified) {
  if (is_too_old(node_, verified.received)) return;
  node_.ask_about(verified.route.host, from);
  const Key key = node_.hasher.key(verified.flow);
  passed_.on_answer(key, verified.received);
  const CachedRoute* cached = cache_.find(key);
  if (cached == nullptr || cached->route() != verified.route) cache_.put(key, verified.route);
  cache_.lent().lend(verified.flow, verified.route);
  on_opened(verified.flow);
}

void Lookups::on_opened(const Flow& flow) {
  if (Case* open_case = cases_.find(flow)) follow_cached_route(*open_case);
}

void Lookups::recheck_waiting() {
  recheck_.insert(recheck_.end(), waiting_.begin(), waiting_.end());
  waiting_.clear();
}

Time Lookups::run_timers() {
  const Time due = cases_.run(node_.now(), [this](Case& open_case) {
    open_case.quiet ? yielding_.push_back(open_case.id) : retry(open_case);
  });
  if (due <= node_.now() || yielding_.empty()) return due;
  for (size_t done = 0; !yielding_.empty() && done < kRechecksPerTick; ++done, yielding_.pop_front()) {
    if (Case* open_case = cases_.find(yielding_.front())) retry(*open_case);
  }
  return node_.now();  // Those may have set timers.
}

Time Lookups::tick() {
  if (!std::exchange(route_lowered_, node_.last_resort()) && route_lowered_)
    router_settles_at_ = node_.now() + kRouterTakes + 2 * kBeat;
  const Time passed_due = take_back_unanswered();
  const Time refusals_due = refuse_some();
  if (std::exchange(changes_seen_, node_.peers.changes()) != node_.peers.changes()) recheck_waiting();
  if (waiting_.size() > 2 * cases_.size() + kRechecksPerTick) {
    std::erase_if(waiting_, [&](uint64_t id) { return cases_.find(id) == nullptr; });
  }
  for (size_t done = 0; !recheck_.empty() && done < kRechecksPerTick && rechecks_.take(node_.now()); ++done) {
    if (recheck_.size() > kRechecksAhead) cases_.prefetch(recheck_[kRechecksAhead]);
    Case* open_case = cases_.find(recheck_.front());
    recheck_.pop_front();
    if (open_case == nullptr) continue;
    open_case->waiting = false;
    advance(*open_case);
  }
  const Time next = std::min({passed_due, refusals_due, run_timers()});
  node_.load.note_lookups(cases_.size());
  return recheck_.empty() ? next : std::min(next, std::max(node_.now(), rechecks_.opens_at()));
}

}  // namespace ff
