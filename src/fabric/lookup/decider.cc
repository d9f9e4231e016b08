#include "fabric/lookup/decider.h"

#include "fabric/base/invariant.h"
#include "fabric/lookup/minders.h"
#include "fabric/placement/named_servers.h"

namespace ff {
namespace {

constexpr size_t kRechecksPerTick = 256;
constexpr size_t kRechecksAhead = 4;
constexpr Duration kEndingTakes = 8us;  // With its repeats, on a busy core.

// A quorum's answer shows that whatever held the last round up is over. But if the votes are split, each
// further round would only renew them.
bool may_win_round(const Case& open_case, const Attempt& attempt) {
  if (!attempt.failure) return true;
  if (attempt.failure == msg::Refusal::kConflict) return !attempt.looked_up;
  return attempt.failure == msg::Refusal::kTimeout && !open_case.rebuild_waits() &&
         open_case.named().size() <= 1;
}

// An older packet's round would most likely end in a refusal.
Duration oldest_for_round(const Seats& seats, const Case& open_case) {
  return kDeadline - patience_for(seats.panel_round_trip(open_case.key.shard));
}

// A new flow's answer is due before it could be looked up, and then be opened or looked up again with a bar.
bool is_short_of_time(const Node& node, const Case& open_case) {
  if (!open_case.attempt || open_case.has_route()) return false;
  return node.now() - open_case.attempt->since + 3 * open_case.answers_take(node) >= kLatestEndingAfter;
}

// The datagrams may expire before the host is back. If the only one has left with a failed round, it may have
// named that round's host.
void note_own_host(const Node& node, Case& open_case) {
  if (!node.services.have_ids() || !open_case.attempt || open_case.own_host != NodeId::kNone) return;
  const std::optional<ServiceId> service = node.services.find(open_case.key.flow);
  if (!open_case.backlog.empty()) {
    open_case.own_host = named_host(node, open_case.backlog.front().bytes);
  } else if (open_case.attempt->failure && service && node.settings.services[*service].id_place.length != 0) {
    open_case.own_host = open_case.likeliest().host;
  }
}

// Only its tuple is new. A refusal would tell it that its server is gone.
bool has_moved(const Node& node, const Case& open_case) {
  return open_case.own_host != NodeId::kNone && !open_case.has_route() &&
         node.peers.alive(open_case.own_host);
}

// Its time may have run out while its host was away. A host that has long been back is silent on purpose.
bool has_waited_for_its_host(const Node& node, const Case& open_case) {
  if (!has_moved(node, open_case)) return false;
  const Peer* host = node.peers.find(open_case.own_host);
  return host != nullptr && host->troubled_since != Time{} &&
         node.clocks.awake() - host->troubled_since < kStalledResetDue;
}

// A new flow's homes have failed it, and its refusal is due. The verdict that it lacks may come any time.
bool is_nearly_refused(const Node& node, const Case& open_case) {
  return open_case.attempt && !open_case.has_route() &&
         node.now() - open_case.attempt->since >= kRefuseFlowAfter && open_case.has_searched();
}

// A client is taken to be no farther away than the farthest site, silent or not.
Duration client_answers_within(const Node& node) {
  const SiteId farthest = node.peers.sites_nearest_first().back();
  return std::max(kProbeAgainAfter, node.peers.site(farthest).round_trip) + 2 * kBeat;
}

// A round that another ingress began a second ago was for this client's last try, and its 2 s run from then.
void count_earlier_try(Case& open_case) {
  const std::optional<Time> tried_at = open_case.proposed_at();
  if (!tried_at || !open_case.attempt || open_case.has_route()) return;
  Time& since = open_case.attempt->since;
  if (since - *tried_at < kRefuseFlowAfter || since - *tried_at > kClientRetriesWithin) return;
  since = *tried_at;
}

// But if that try's host was heard for long afterwards, it has most likely answered, and only its route has
// been lost in the split. An early error could end the flow there.
Time owed_since(const Case& open_case, const Facts& facts, Time now) {
  const Time since = open_case.attempt->since;
  if (facts.sites_lost < 2 || !facts.silence || since != open_case.proposed_at()) return since;
  const bool had_time = now - since - facts.silence->outage() > 3 * facts.longest_trip + kSuspectAfter;
  return had_time ? std::max(since, open_case.opened_at) : since;
}

// A home whose rebuild waits for a dead host knows only the others' tuples, and that host may be in its
// grace.
bool may_be_a_spared_hosts(const Node& node, const Case& open_case) {
  if (!open_case.rebuild_waits() || node.services.grace_of(open_case.key.flow) == Duration{}) return false;
  const Candidates candidates = open_case.candidates(node);
  return candidates == Candidates::kNone || candidates == Candidates::kDead;
}

}  // namespace

void Decider::pursue(Case& open_case) {
  if (!open_case.is_wide()) cases_.go_wide(open_case);
  advance(open_case);
}

void Decider::advance(Case& open_case) {
  // This process has slept through the case's end, and its verdicts and answers are as old.
  if (node_.now() - open_case.opened_at >= kCaseLasts + kDeadline && !prolong_if_owed(open_case))
    return cases_.close(open_case, Counter::kDropNoRoute);
  note_own_host(node_, open_case);
  const bool moved = has_moved(node_, open_case);
  if (open_case.observe(node_, seats_) && (moved || is_short_of_time(node_, open_case))) {
    // A new flow that has waited out a split can have no answer in time, and is better opened than refused.
    const bool begins_anew = moved || node_.now() - open_case.attempt->since >= kAnswerDue;
    if (begins_anew) {
      open_case.backlog.drop_expired(node_, kRefuseFlowAfter);
      if (open_case.backlog.empty()) return cases_.close(open_case, Counter::kDropNoRoute);
      open_case.attempt = {moved ? node_.now() : open_case.backlog.front().received};
    }
    cases_.go_wide(open_case, /*bars=*/!begins_anew);
  }
  if (passing_.follow_cached_route(open_case) || drop_unanswerable(open_case)) return;
  if (!open_case.has_evidence()) return wait(open_case, Duration::max());
  count_earlier_try(open_case);
  if (!passing_.follow_hint(open_case) && needs_hosts(open_case)) do_without_homes(open_case);

  const Decision decision = decide(facts_of(open_case));
  switch (decision.action) {
    case Action::kOpen:
      return open(open_case, /*looked_up=*/true);
    case Action::kEnd:
      if (const Duration left = open_case.spared_for(node_.now());
          left > Duration{} && decision.proof != Proof::kCut && open_case.silence(node_))
        return wait(open_case, left);
      return end(open_case, decision.proof);
    case Action::kForget:
      return cases_.close(open_case, Counter::kDropNoRoute);
    case Action::kBar:
    case Action::kAskAgain:
      cases_.go_wide(open_case, /*bars=*/decision.action == Action::kBar);
      if (needs_hosts(open_case)) do_without_homes(open_case);
      break;
    case Action::kProbe:
      open_case.probed_at = node_.now();
      open_case.stay.note_unsettled_router(cases_.router_settles_at());
      open_case.stay.note_probe(node_.now(), client_answers_within(node_));
      node_.notifier.probe(open_case.key.flow, open_case.isns(), Counter::kProbeStranded);
      break;
    case Action::kWait:
      break;
  }
  wait(open_case, decision.again_in);
}

Facts Decider::facts_of(const Case& open_case) const {
  const Time now = node_.now();
  Facts facts = open_case.facts(node_);
  if (const std::optional<Attempt>& attempt = open_case.attempt;
      attempt && !(facts.routed && facts.candidates != Candidates::kDead)) {
    const bool has_packet = std::ranges::any_of(open_case.backlog.packets(), [&](const Backlog::Kept& kept) {
      return now - kept.received < oldest_for_round(seats_, open_case);
    });
    facts.new_flow = {now - owed_since(open_case, facts, now), attempt->failure.has_value(),
                      may_win_round(open_case, *attempt), has_packet};
  }
  // A starved process's awake clock is slow, but routers and deadlines go by real time.
  const Duration watched = node_.clocks.awake() - open_case.opened_awake_at;
  if (!facts.tcp && facts.candidates == Candidates::kDead && facts.silence &&
      std::min(facts.silence->length, facts.since_own_pause) >= watched)
    facts.silence->length += std::max(facts.since_asked - watched, Duration{});
  if (open_case.stay.begun()) facts.presence = open_case.stay.presence(now);
  const Peer* host = node_.peers.find(open_case.likeliest().host);
  facts.doubted = host != nullptr && node_.peers.doubted(*host);
  facts.backlog = kEndingTakes * static_cast<int64_t>(cases_.size());
  if (open_case.probed_at) facts.since_probe = now - *open_case.probed_at;
  if (node_.services.graces().size() > 1) facts.spared_for = spared_for(open_case, facts);
  return facts;
}

// A new flow's refusal does not wait for the grace, unless a silent site's host may have answered it as the
// silence began, with the route lost in a cut. Where the homes cannot say who has a tuple, any host may.
Duration Decider::spared_for(const Case& open_case, const Facts& facts) const {
  const Flow& flow = open_case.key.flow;
  Duration longest{};
  for (const Lookup::Named& named : open_case.named()) {
    if (!named.absent) longest = std::max(longest, ff::spared_for(node_, flow, named.route.host));
  }
  // Once that host is back, it has to be asked.
  if (may_be_a_spared_hosts(node_, open_case))
    return std::max(longest, facts.hosts_answered ? spared_for_unknown_host(open_case) : kSuspectAfter);
  if (facts.candidates == Candidates::kNone)
    return facts.homes_answered ? Duration{} : spared_for_unknown_host(open_case);
  if (facts.new_flow && !facts.routed) {
    const Time tried_at = facts.new_flow->tried ? open_case.attempt->since : Time{};
    const Duration age = node_.now() - open_case.proposed_at().value_or(tried_at);
    if (facts.sites_lost == 0 || age < facts.silence->outage()) return {};
  }
  return longest;
}

// A host that has denied the tuple cannot have it, or other hosts' outages would prolong the wait for good.
Duration Decider::spared_for_unknown_host(const Case& open_case) const {
  const std::span<const NodeId> silent = dates_.latest_first();
  const auto host = std::ranges::find_if_not(silent, std::bind_front(&Case::has_ever_denied, &open_case));
  return host != silent.end() ? ff::spared_for(node_, open_case.key.flow, *host) : Duration{};
}

// The homes leave a client alone once they have been briefed, and a process ends nothing just after a pause.
// And a new case would not know who has denied the tuple in a grace.
bool Decider::prolong_if_owed(Case& open_case) {
  const Candidates candidates = open_case.candidates(node_);
  const bool has_lost_time = open_case.briefed && (!open_case.attempt || open_case.has_route()) &&
                             (candidates == Candidates::kDead || candidates == Candidates::kSilent) &&
                             node_.clocks.since_pause() < kCaseLasts;
  const bool has_client =
      open_case.stay.begun() &&
      (open_case.key.flow.is_tcp() || open_case.stay.presence(node_.now()).since_packet < kCaseLasts);
  if (!has_lost_time && !(has_client && may_be_a_spared_hosts(node_, open_case) &&
                          spared_for_unknown_host(open_case) > Duration{}))
    return false;
  cases_.prolong(open_case);
  return true;
}

void Decider::wait(Case& open_case, Duration at_most) {
  invariant(at_most > Duration{}, "a case that waits lets time pass");
  brief_homes(open_case);
  open_case.ask_hosts(node_);
  if (!std::exchange(open_case.waiting, true)) waiting_.push_back(open_case.id);
  const Time due = node_.now() + std::min(at_most, open_case.rest(node_));
  const bool may_rest =
      open_case.quorum_answered(node_) && open_case.candidates(node_) == Candidates::kSilent;
  if (due < open_case.due || may_rest) cases_.schedule(open_case, due);
}

// They stop probing, and take over if this ingress fails before the verdict.
void Decider::brief_homes(Case& open_case) {
  if (open_case.briefed || !open_case.evidence || open_case.spared_for(node_.now()) > Duration{}) return;
  if (open_case.key.flow.is_tcp() && !open_case.stay.begun())
    return;  // It may have to be seen at its ingress.
  for (const Lookup::Named& named : open_case.named()) {
    if (named.absent || node_.peers.alive(named.route.host) ||
        is_in_grace(node_, open_case.key.flow, named.route.host))
      continue;
    open_case.briefed = true;
    // It may have used up its life in the grace.
    if (node_.services.grace_of(open_case.key.flow) > Duration{}) open_case.opened_at = node_.now();
    seats_.send_to_panel(open_case.key.shard,
                         msg::Brief{open_case.key.flow, named.route, open_case.evidence->ack},
                         sites_spared(node_));
  }
}

// A lone RST is most likely a closed client's answer to a probe, and nothing can be sent in answer to it.
bool Decider::drop_unanswerable(Case& open_case) {
  if (open_case.has_evidence() || open_case.stay.begun()) return false;
  const Candidates candidates = open_case.candidates(node_);
  if (candidates == Candidates::kAlive) return false;
  if (candidates == Candidates::kNone && !open_case.quorum_answered(node_)) return false;
  for (const Backlog::Kept& kept : open_case.backlog.packets()) {
    if (candidates == Candidates::kNone) break;
    const Packet packet = parse_packet(kept.bytes, Direction::kToServer);
    pass_reset_to_silent_host(node_, open_case.agreed_route().value_or(Route{}), packet);
    passing_.report_closed(open_case.key, packet);
  }
  cases_.close(open_case, Counter::kDropNoRoute);
  return true;
}

// A new flow may have no time to learn that the homes lag.
bool Decider::needs_hosts(const Case& open_case) const {
  if (may_be_a_spared_hosts(node_, open_case)) return true;
  const ShardId shard = open_case.key.shard;
  if (limits_.has_backlog() && !open_case.attempt && node_.peers.has_quorum() &&
      seats_.live_voters(shard).size() >= seats_.panel(shard).majority())
    return open_case.checks_homes(node_);
  return open_case.homes_fail(node_, seats_) || open_case.checks_homes(node_) ||
         open_case.lacks_a_live_hosts_denial(node_) ||
         (node_.peers.has_quorum() && !open_case.quorum_answered(node_) &&
          is_short_of_time(node_, open_case));
}

void Decider::do_without_homes(Case& open_case) {
  if (open_case.key.flow.is_tcp() || open_case.has_route()) passing_.pass_to_every_site(open_case);
  open_case.search(node_, limits_.searches());
}

void Decider::end(Case& open_case, Proof proof) {
  invariant(open_case.has_evidence() && open_case.candidates(node_) != Candidates::kAlive,
            "no client is reset while a host that may have it can be asked");
  if (proof == Proof::kCut) return end_cut(open_case);
  const Flow& flow = open_case.key.flow;
  const NodeId host = open_case.likeliest().host;
  if (open_case.attempt && !open_case.has_route()) {
    const msg::Refusal why = open_case.attempt->failure.value_or(msg::Refusal::kTimeout);
    if (why != msg::Refusal::kTimeout || !has_waited_for_its_host(node_, open_case))
      node_.notifier.refuse(flow, 0, why);
  } else if (open_case.evidence || !flow.is_tcp()) {
    const uint32_t seq = open_case.evidence.value_or(Evidence{}).ack;
    const bool is_dead = proof == Proof::kDead || open_case.candidates(node_) == Candidates::kDead;
    if (!is_dead) {
      node_.notifier.reset(flow, seq, proof, host);
    } else if (node_.notifier.reset_uncounted(flow, seq, proof, host)) {
      const ShardId shard = open_case.key.shard;
      const SiteSet counter = Minders(node_.peers, seats_, shard).first(1);
      node_.transport.send(counter.empty() ? node_.self.id : seats_.holder(shard, counter.lowest()),
                           msg::Told{flow, host});
    }
  }
  if (!flow.is_tcp() || !open_case.later_evidence) return cases_.close(open_case, Counter::kDropNoRoute);
  cases_.go_wide(open_case);
  wait(open_case, Duration::max());
}

// The server's bytes may overtake a RST, so the case stays to answer the next packet at once.
void Decider::end_cut(Case& open_case) {
  invariant(open_case.key.flow.is_tcp(), "no UDP flow is ended for being cut off");
  node_.notifier.reset(open_case.key.flow, open_case.latest_evidence().ack, Proof::kCut,
                       open_case.likeliest().host);
  open_case.evidence = open_case.later_evidence = std::nullopt;
  open_case.backlog.drop(node_, Counter::kDropNoRoute);
  wait(open_case, Duration::max());
}

void Decider::open(Case& open_case, bool looked_up) {
  invariant(open_case.attempt.has_value(), "only a UDP flow opens from a lookup");
  const Key key = open_case.key;
  const Time since = open_case.attempt->since;
  if (looked_up) open_case.backlog.drop_expired(node_, oldest_for_round(seats_, open_case));
  open_case.backlog.drop_errors(node_);
  Backlog backlog = std::move(open_case.backlog);
  cases_.erase(open_case);
  openings_.open_udp(key, std::move(backlog), looked_up, since);
}

void Decider::retry(Case& open_case) {
  invariant(open_case.is_wide(), "only a wide case has homes to read again");
  const bool is_outdated = open_case.is_outdated(node_, seats_);
  if (!open_case.quorum_answered(node_) || (is_outdated && open_case.awaits_epoch_check(node_))) {
    // To begin again forgets the hosts' answers. With a bar, the new ones are enough for a refusal.
    const bool bars = is_short_of_time(node_, open_case) || is_nearly_refused(node_, open_case);
    is_outdated ? cases_.go_wide(open_case, bars) : open_case.read_again(node_, seats_);
  }
  advance(open_case);
}

void Decider::recheck_waiting() {
  recheck_.insert(recheck_.end(), waiting_.begin(), waiting_.end());
  waiting_.clear();
}

void Decider::recheck_some() {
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
}

Time Decider::next_recheck() const {
  return recheck_.empty() ? Time::max() : std::max(node_.now(), rechecks_.opens_at());
}

}  // namespace ff
