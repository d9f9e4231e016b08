#include "fabric/ingress/lookups.h"

#include "fabric/ingress/deputy.h"
#include "fabric/ingress/young.h"

namespace ff {
namespace {

constexpr size_t kMaxCases = size_t{1} << 20;
constexpr Duration kLocalHomePatience = 30ms;
constexpr Duration kCaseLifetime = 3500ms;
constexpr Duration kLikelyCutAfter = 400ms;  // A packet that is kept from then on outlasts a mere stall.
constexpr size_t kRechecksPerTick = 256;
constexpr size_t kRechecksAhead = 4;

std::optional<Evidence> evidence_in(const Packet& packet) {
  if (packet.kind == PacketKind::kUdp) return Evidence{};
  if (packet.kind != PacketKind::kTcp || packet.has(tcp::kRst) || !packet.has(tcp::kAck)) return std::nullopt;
  return Evidence{packet.seq, packet.ack};
}

}  // namespace

Lookups::Lookups(const IngressParts& parts, Openings& openings)
    : node_(parts.node),
      seats_(parts.seats),
      cache_(parts.cache),
      openings_(openings),
      budget_(parts.budget) {}

Case* Lookups::find_or_open(const Key& key) {
  if (Case* known = cases_.find(key.flow)) return known;
  if (cases_.size() >= kMaxCases) {
    node_.counters.add(Counter::kDropLookupsFull);
    return nullptr;
  }
  Case& opened = cases_.add(key);
  opened.opened_at = node_.now();
  return &opened;
}

void Lookups::note(Case& open_case, Evidence evidence) {
  if (open_case.stranded.was_just_told(node_.now())) return;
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

void Lookups::take(Case& open_case, const Packet& packet, Time received) {
  open_case.backlog.keep(node_, budget_, packet.bytes, received);
  if (packet.kind == PacketKind::kTcp) open_case.note_seq(packet.seq);
  const std::optional<Evidence> evidence = evidence_in(packet);
  if (!evidence) return;
  const bool bare_ack = packet.kind == PacketKind::kTcp && packet.payload.empty();
  bare_ack ? open_case.client.see_ack(node_.now()) : open_case.client.see_data(node_.now());
  note(open_case, *evidence);
}

void Lookups::on_miss(const Key& key, const Packet& packet, Time received) {
  Case* open_case = find_or_open(key);
  if (open_case == nullptr) return;
  take(*open_case, packet, received);
  if (open_case->young) pass_ahead(node_, seats_, key, *open_case->young, packet.bytes);
  if (open_case->packets_scattered > 0 || scatter_.home_is_silent(key.shard)) scatter_.send(*open_case);
  // A forwarder that has just started is given the packets that have waited with caretakers.
  if (packet.kind == PacketKind::kUdp && !open_case->attempt)
    open_case->attempt.emplace(node_.peers.has_view() ? node_.now() : received);
  if (open_case->is_wide()) return advance(*open_case);
  if (open_case->unvouched.challenged && evidence_in(packet)) {
    open_case->unvouched.seen_twice = true;
    return pursue_unvouched(*open_case);
  }
  if (open_case->due != Time::max()) return;
  if (seats_.hinter(key.shard) == NodeId::kNone) return retry(*open_case);
  node_.counters.add(Counter::kLookupLocal);
  open_case->ask_local_home(node_, seats_);
  cases_.schedule(*open_case, node_.now() + kLocalHomePatience);
}

void Lookups::on_doubtful_route(const Key& key, const Packet& packet, Time received, Route route) {
  if (packet.has(tcp::kRst) && !node_.peers.alive(route.host) && !has_case(key.flow)) {
    node_.counters.add(Counter::kDropNoRoute);
    return report_closed(key, packet);
  }
  if (!evidence_in(packet) && node_.peers.health(route.host) == Health::kDead)
    return node_.counters.add(Counter::kDropNoRoute);
  Case* open_case = find_or_open(key);
  if (open_case == nullptr) return;
  take(*open_case, packet, received);
  open_case->name(route);
  pursue(*open_case);
}

// Half of the tuples that are probed belong to connections that have closed. There is nobody to reset, and so
// nothing to look up.
void Lookups::report_closed(const Key& key, const Packet& packet) {
  if (packet.has(tcp::kRst))
    node_.post.send(seats_.holder(key.shard, node_.self.site), msg::Closed{key.flow, packet.seq, true});
}

void Lookups::on_silent_client(const Key& key, Route route, Evidence evidence) {
  Case* open_case = find_or_open(key);
  if (open_case == nullptr || open_case->is_wide() || open_case->evidence) return;
  open_case->evidence = evidence;
  open_case->name(route);
  pursue(*open_case);
}

void Lookups::on_failed_opening(const Key& key, Backlog backlog, const Openings::Failure& failure) {
  Case* open_case = find_or_open(key);
  if (open_case == nullptr) return;
  open_case->backlog = std::move(backlog);
  open_case->evidence = Evidence{};
  open_case->attempt.emplace(node_, failure);
  open_case->client.see_data(failure.began);
  for (const Backlog::Kept& kept : open_case->backlog.packets()) open_case->client.see_data(kept.received);
  for (const NodeId host : {failure.offered_to, failure.admitted_to}) {
    if (host != NodeId::kNone) open_case->name({host});
  }
  go_wide(*open_case);
  advance(*open_case);
}

void Lookups::on_not_mine(const Key& key, NodeId host, const msg::NotMine& not_mine) {
  cache_.erase(key, {host, not_mine.hold});
  Case* open_case = find_or_open(key);
  if (open_case == nullptr) return;
  open_case->distrust_hints();
  open_case->name({host});
  if (not_mine.has_ack) {
    open_case->client.see_ack(node_.now());
    note(*open_case, {.ack = not_mine.ack});
  }
  pursue(*open_case);
}

void Lookups::on_votes(Peer& from, const msg::Votes& votes) {
  from.owes_hint_since = Time::max();
  Case* open_case = cases_.find(QuestionId(votes.id).lookup());
  if (open_case == nullptr) return;
  const bool news = open_case->hear(node_, from, votes);
  if (!open_case->is_wide()) return on_hint(*open_case, votes);
  if (votes.sure && open_case->named().empty()) limits_.on_vain(*open_case);
  if (news || open_case->may_be_new()) advance(*open_case);
}

void Lookups::on_young(const msg::Young& young) {
  Case* open_case = cases_.find(young.flow);
  if (open_case == nullptr || open_case->young) return;
  open_case->young = young;
  open_case->backlog.drop_expired(node_);
  for (const Backlog::Kept& kept : open_case->backlog.packets())
    pass_ahead(node_, seats_, open_case->key, young, kept.bytes);
}

void Lookups::on_found(const msg::Found& found) {
  Case* open_case = cases_.find(found.flow);
  if (open_case == nullptr) return;
  open_case->name(found.route);
  follow_hint(*open_case);
}

void Lookups::on_hint(Case& open_case, const msg::Votes& hint) {
  if (follow_hint(open_case)) return;
  const Key key = open_case.key;
  if (open_case.attempt) open_case.attempt->on_hint(hint);
  if (hint.votes.empty()) {
    if (hint.sure && open_case.attempt && node_.peers.has_quorum())
      return open(open_case, /*looked_up=*/false);
    if (!hint.sure || open_case.attempt) return pursue_unvouched(open_case);
    if (!limits_.allow_unknown(key)) return close(open_case, Counter::kDropUnknownTuple);
  } else if (!open_case.evidence && std::ranges::all_of(hint.votes, [&](const Route& vote) {
               const Health health = node_.peers.health(vote.host);
               return health == Health::kDead || (health == Health::kSuspect && vote.hold != HoldId::kNone);
             })) {
    for (const Backlog::Kept& kept : open_case.backlog.packets())
      report_closed(key, parse_packet(kept.bytes, Direction::kToServer));
    return close(open_case, Counter::kDropNoRoute);
  }
  go_wide(open_case);
  advance(open_case);
}

void Lookups::pursue(Case& open_case) {
  if (!open_case.is_wide()) go_wide(open_case);
  advance(open_case);
}

void Lookups::pursue_unvouched(Case& open_case) {
  const Time until = limits_.hold_unvouched(open_case);
  if (until <= node_.now()) return close(open_case, Counter::kDropUnknownTuple);
  if (until != Time::max()) return cases_.schedule(open_case, until);
  scatter_.send(open_case);
  pursue(open_case);
}

void Lookups::go_wide(Case& open_case, bool bars) {
  cases_.renew(open_case);
  if (open_case.later_evidence) open_case.evidence = std::exchange(open_case.later_evidence, std::nullopt);
  open_case.waiting = false;
  open_case.go_wide(node_, seats_, bars);
}

void Lookups::on_absent(Peer& from, const msg::Absent& absent) {
  const QuestionId question(absent.id);
  const bool searched = question.lookup() == 0;
  Case* open_case = searched ? cases_.find(absent.flow) : cases_.find(question.lookup());
  if (open_case == nullptr || (searched && !open_case->is_barred(node_.now()))) return;
  if (searched) {
    open_case->hear_denial(from.info.id, question);
  } else {
    open_case->name({from.info.id}).absent = true;
    seats_.send(open_case->key.shard, msg::Release{absent.flow, from.info.id, absent.floor, false});
  }
  advance(*open_case);
}

void Lookups::on_mine(const Key& key, Route route) {
  if (!key.flow.is_tcp()) openings_.on_open_already(key, route);
  if (Case* open_case = cases_.find(key.flow)) resolve(*open_case, route);
}

void Lookups::advance(Case& open_case) {
  // This process has slept through the case's end, and its verdicts and answers are as old.
  if (node_.now() - open_case.opened_at >= kCaseLifetime + kDeadline)
    return close(open_case, Counter::kDropNoRoute);
  open_case.observe(node_, seats_);
  open_case.stranded.observe(node_, open_case, cache_);
  if (open_case.attempt) open_case.attempt->observe(node_, open_case);
  if (follow_hint(open_case) || conclude(open_case)) return;
  const std::optional<Time> wake =
      open_case.may_be_new() ? answer_attempt(open_case) : reset_if_stranded(open_case);
  if (!wake) return;
  brief_deputy(node_, seats_, open_case);
  open_case.ask_hosts(node_);
  if (!std::exchange(open_case.waiting, true)) waiting_.push_back(open_case.id);

  const Time due = std::min(*wake, node_.now() + open_case.rest(node_));
  const bool may_rest = open_case.quorum_answered(node_) && due - node_.now() > open_case.patience();
  if (due < open_case.due || may_rest) cases_.schedule(open_case, due);
}

void Lookups::retry(Case& open_case) {
  if (node_.now() - open_case.opened_at >= kCaseLifetime) return close(open_case, Counter::kDropNoRoute);
  open_case.backlog.drop_expired(node_);
  if (!open_case.is_wide()) return pursue_unvouched(open_case);
  if (!open_case.quorum_answered(node_)) {
    if (open_case.is_outdated(seats_)) {
      go_wide(open_case);
    } else if (open_case.read_again(node_, seats_) && open_case.has_evidence() &&
               open_case.needs_search(node_)) {
      open_case.search(node_, limits_.searches());
    }
  }
  advance(open_case);
}

// A home's route is good enough to send packets by, since the gate checks it. A suspect host gets them too.
bool Lookups::follow_hint(Case& open_case) {
  const std::optional<Route> route = open_case.trusted_route();
  const Peer* host = route ? node_.peers.find(route->host) : nullptr;
  if (host == nullptr) return false;
  const Health health = node_.peers.health(*host);
  if (!open_case.has_evidence()) {
    // A lone RST is most likely a closed client's answer to a probe, so it waits for the host's own word.
    if (health != Health::kAlive) open_case.backlog.drop(node_, Counter::kDropNoRoute);
    return false;
  }
  // Nobody resends a UDP packet, so a sparse flow's is better kept for the end of a cut than sent into it.
  const bool keep = !open_case.key.flow.is_tcp() && !open_case.client.is_steady() &&
                    node_.peers.trouble(*host) >= kLikelyCutAfter;
  if (health == Health::kSuspect && open_case.key.flow.is_tcp()) {
    open_case.backlog.try_tunnel(node_, *route);
  } else if (health == Health::kSuspect && !keep) {
    open_case.backlog.tunnel(node_, *route);
  }
  if (health == Health::kAlive) resolve(open_case, *route);
  return health == Health::kAlive;
}

bool Lookups::conclude(Case& open_case) {
  const bool may_open = open_case.attempt && open_case.attempt->wants_round(open_case);
  const Holder holder =
      open_case.holder(node_, open_case.has_evidence() || !open_case.backlog.empty(), may_open);
  if (holder == Holder::kUndecided) return false;
  const bool dead_holder = holder == Holder::kDead;
  // An attempt takes care over its refusal, unless no ingress can open the flow.
  if (open_case.may_be_new() && !open_case.is_tied(node_))
    return may_open && !dead_holder && open_after_lookup(open_case);
  if (!open_case.key.flow.is_tcp() && !may_end_udp(open_case, dead_holder)) return false;
  const Proof why = dead_holder ? Proof::kDead : Proof::kGone;
  if (!open_case.later_evidence) {
    reset(open_case, why);
    return true;
  }
  if (open_case.evidence)
    node_.notifier.reset(open_case.key.flow, open_case.evidence->ack, why, NodeId::kNone);
  go_wide(open_case);
  return false;
}

// An ICMP error would also end a flow that has opened since the answers, unless votes or a bar prevent that.
bool Lookups::may_end_udp(Case& open_case, bool dead_holder) {
  // A silent flow has ended by itself, or never opened, unless a route or its votes tie it to a dead host.
  const bool orphaned = dead_holder && (open_case.has_route() || open_case.is_tied(node_));
  if (!orphaned && !open_case.client.any()) open_case.evidence.reset();
  if (!open_case.evidence || open_case.is_tied(node_) || open_case.is_barred(node_.now())) return true;
  go_wide(open_case, /*bars=*/true);
  return false;
}

bool Lookups::open_after_lookup(Case& open_case) {
  open_case.backlog.drop_expired(node_, open_case.attempt->oldest_packet(node_, open_case.client));
  if (open_case.backlog.empty() || open_case.is_barred(node_.now())) return false;
  open(open_case, /*looked_up=*/true);
  return true;
}

std::optional<Time> Lookups::answer_attempt(Case& open_case) {
  const Attempt& attempt = *open_case.attempt;
  const auto local_home_consents = [&] {
    return open_case.local_home_consents(node_, seats_,
                                         attempt.home_may_object(node_, open_case, open_case.client));
  };
  const Attempt::Step step = attempt.next(node_, open_case, open_case.client);
  if (step.action == Attempt::Action::kBar) {
    if (!local_home_consents()) return Time::max();
    const bool homes_answer = open_case.is_witnessed(node_);
    go_wide(open_case, /*bars=*/true);
    if (!homes_answer) open_case.search(node_, limits_.searches());
    return open_case.barred_until();
  }
  if (step.action == Attempt::Action::kWait) return step.until;
  if (step.action == Attempt::Action::kRefuseIfHomeConsents && !local_home_consents()) return Time::max();
  node_.notifier.refuse(open_case.key.flow, 0, attempt.refusal());
  close(open_case, Counter::kDropNoRoute);
  return std::nullopt;
}

Time Lookups::reset_if_stranded(Case& open_case) {
  const Flow& flow = open_case.key.flow;
  const std::optional<Evidence> evidence =
      open_case.later_evidence ? open_case.later_evidence : open_case.evidence;
  // A UDP flow with no route becomes an attempt at its next packet.
  if (!evidence || !(flow.is_tcp() || open_case.has_route())) return Time::max();
  const Stranded::Action action = open_case.stranded.next(node_, open_case, open_case.client);
  if (action == Stranded::Action::kProbe)
    node_.notifier.probe_sender(flow, evidence->seq, evidence->ack, Counter::kProbeStranded);
  if (action == Stranded::Action::kReset) {
    // Its host may live, and take the tuple's next flow through another site, so an ICMP error goes once.
    node_.notifier.reset(flow, evidence->ack, Proof::kCut, NodeId::kNone);
    // The server's bytes may overtake a RST. The case stays, so that the next packet is answered at once.
    open_case.evidence = open_case.later_evidence = std::nullopt;
    open_case.backlog.drop(node_, Counter::kDropNoRoute);
  }
  return open_case.stranded.wake_at(node_, open_case);
}

void Lookups::open(Case& open_case, bool looked_up) {
  const Key key = open_case.key;
  Backlog backlog = std::move(open_case.backlog);
  const Time since = open_case.attempt->since();
  cases_.erase(open_case);
  openings_.open_udp(key, std::move(backlog), looked_up, since);
}

void Lookups::resolve(Case& open_case, Route route) {
  scatter_.on_resolved(open_case);
  cache_.put(open_case.key, route);
  open_case.backlog.tunnel(node_, route);
  cases_.erase(open_case);
}

void Lookups::reset(Case& open_case, Proof why) {
  if (!open_case.evidence) return close(open_case, Counter::kDropNoRoute);
  if (open_case.attempt && open_case.attempt->has_failed()) {
    node_.notifier.refuse(open_case.key.flow, 0, open_case.attempt->refusal());
  } else {
    const bool only_once = !open_case.key.flow.is_tcp() && !open_case.is_tied(node_);
    node_.notifier.reset(open_case.key.flow, open_case.evidence->ack, only_once ? Proof::kGone : why,
                         NodeId::kNone);
  }
  close(open_case, Counter::kDropNoRoute);
}

void Lookups::close(Case& open_case, Counter backlog_cause) {
  open_case.backlog.drop(node_, backlog_cause);
  cases_.erase(open_case);
}

void Lookups::recheck_waiting() {
  recheck_.insert(recheck_.end(), waiting_.begin(), waiting_.end());
  waiting_.clear();
}

Time Lookups::tick() {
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
  const Time next = cases_.run(node_.now(), [this](Case& open_case) { retry(open_case); });
  return recheck_.empty() ? next : std::min(next, std::max(node_.now(), rechecks_.opens_at()));
}

}  // namespace ff
