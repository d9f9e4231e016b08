#include "fabric/connection/rounds.h"

#include "fabric/base/invariant.h"
#include "fabric/cluster/affinity.h"
#include "fabric/placement/claims_read.h"
#include "fabric/placement/host_choice.h"

namespace ff {
namespace {

constexpr size_t kMaxRounds = 262144;

// A vote with the SYN's number shows that it is a resend, and since when its client has waited at least.
const Vote* vote_for_syn(const Votes& votes, const Key& key, uint32_t isn) {
  if (!key.flow.is_tcp()) return nullptr;
  return votes.table().find(key, [&](const Vote& vote) { return vote.has_isn && vote.isn == isn; });
}

// Null if the host has admitted the tuple, as it has if its vote is a tombstone.
const Vote* unrouted_vote(const Votes& votes, const Key& key, NodeId host) {
  const Vote* vote = votes.find(key, host);
  return vote != nullptr && vote->hold == HoldId::kNone ? vote : nullptr;
}

msg::Refusal why_no_host(const Node& node, const Flow& flow) {
  const std::optional<ServiceId> service = node.services.find(flow);
  const bool needs_claim = service && node.settings.services[*service].placement == Placement::kClaimed;
  return needs_claim && claimant_of(node, flow) == NodeId::kNone ? msg::Refusal::kUnclaimed
                                                                 : msg::Refusal::kNoBackend;
}

// Nothing is gained by hurrying for one that is late already.
Duration time_for_resend(const Node& node, const Vote& earlier) {
  const Duration left = time_between(node.clocks.ballot(), earlier.ballot() + kSynAnsweredWithin);
  return left > Duration{} ? std::min(left, kDeadline) : kDeadline;
}

// For a tuple that moves. A SYN may have to follow a vote that only the first shard has, and would then meet
// its own in the second. So unless its runner would know of that vote, it takes its shards in turn.
template <typename Round>
Round* add_twin(Pending<Round, false>& rounds, Round& round, const Seats& seats) {
  const Key& key = round.key;
  if (round.other_shard == key.shard || (key.flow.is_tcp() && !seats.votes(key.shard))) return nullptr;
  Round& twin = rounds.add(key);
  const uint64_t id = twin.id;
  twin = round;
  twin.id = id;
  std::swap(twin.key.shard, twin.other_shard);
  twin.twin = &round;
  return round.twin = &twin;
}

}  // namespace

void Rounds::on_open(Peer& from, const msg::Open& open) {
  Peer* home = residents_.home_for(open.flow);
  // A flow that has a vote follows it, so it need not wait for its address's host to be chosen.
  const NodeId voted = home != nullptr ? voted_host(node_.hasher.key(open.flow)) : NodeId::kNone;
  home != nullptr&& voted == NodeId::kNone ? node_.transport.send(*home, msg::Place{open, from.info.id})
                                           : on_placed({open, from.info.id, voted});
}

void Rounds::on_placed(const msg::Placed& placed) {
  if (waiting_.empty() && node_.load.has_time_for_opening(node_.now()))
    return start(placed.ingress, placed.open, placed.host);
  if (waiting_.size() == kMaxRounds)
    return node_.transport.send(placed.ingress, msg::Refused{placed.open.id, msg::Refusal::kBusy});
  waiting_.push_back({placed, node_.now()});
}

Time Rounds::start_waiting() {
  for (size_t started = 0; !waiting_.empty(); waiting_.pop_front()) {
    const auto& [request, since] = waiting_.front();
    if (node_.now() - since >= kClientRetriesAfter) {
      node_.transport.send(request.ingress, msg::Refused{request.open.id, msg::Refusal::kBusy});
      continue;
    }
    if (!node_.load.has_time_for_opening(since)) return node_.now() + 1ms;
    if (started++ == kStartsPerTick) return node_.now();
    start(request.ingress, request.open, request.host);
  }
  return Time::max();
}

void Rounds::start(NodeId ingress, const msg::Open& open, NodeId known) {
  const Key key = node_.hasher.key(open.flow);
  const auto refuse_now = [&](msg::Refusal why) {
    node_.transport.send(ingress, msg::Refused{open.id, why});
  };
  if (rounds_.size() >= kMaxRounds) return refuse_now(msg::Refusal::kBusy);
  const NodeId voted = voted_host(key);
  if (voted == NodeId::kNone && home_.limits().is_full_everywhere(key.flow.protocol))
    return refuse_now(msg::Refusal::kTableFull);
  if (node_.rules.blocks(key.flow)) return refuse_now(msg::Refusal::kBlocked);
  if (voted == NodeId::kNone && home_.limits().refuses(key.flow)) return refuse_now(msg::Refusal::kLimited);
  const NodeId host = voted != NodeId::kNone ? voted : choose_host(key, open, ingress, known);
  if (host == NodeId::kNone) {
    if (!leave_to_better_informed(key, {open, ingress, known})) refuse_now(why_no_host(node_, key.flow));
    return;
  }

  const Vote* earlier = voted != NodeId::kNone ? vote_for_syn(home_.votes(), key, open.isn) : nullptr;
  const bool follows_another_syn = voted != NodeId::kNone && key.flow.is_tcp() && earlier == nullptr;
  if (follows_another_syn && should_lapse(key, voted)) return refuse_now(msg::Refusal::kNoBackend);

  node_.counters.add(Counter::kRoundStarted);
  Round& round = rounds_.add(key);
  round.ingress = ingress;
  round.request = open;
  round.step = node_.hasher.mapping().step;
  round.other_shard = node_.hasher.second_shard(key);
  round.deadline = node_.now() + (earlier != nullptr ? time_for_resend(node_, *earlier) : kDeadline);
  round.may_be_prolonged = key.flow.is_tcp() && earlier == nullptr;
  if (earlier != nullptr) node_.transport.send(ingress, msg::Proposed{.id = open.id, .resent = true});
  if (follows_another_syn && unrouted_vote(home_.votes(), key, voted) == nullptr)
    node_.transport.send(ingress, msg::Reused{open.id});
  const EtcdRevision claims = voted != NodeId::kNone ? EtcdRevision::kNone : own_claims();
  if (Round* twin = add_twin(rounds_, round, home_.seats()))
    begin(*twin, host, voted != NodeId::kNone ? kEveryEtcdRevision : claims);
  begin(round, host, claims);
}

// The port may have a confirmed claim, or the datagram name a host, that this forwarder has yet to read of,
// or cannot for lack of etcd.
bool Rounds::leave_to_better_informed(const Key& key, const msg::Placed& request) {
  const EtcdRevision confirmed = claims_read(node_).by_quorum;
  const Revision named = registered_at(request.open.named);
  if (own_claims() >= confirmed && named <= node_.peers.membership()->revision) return false;
  const auto sites = node_.peers.sites_nearest_first();
  const auto* informed = std::ranges::find_if(sites, [&](SiteId site) {
    const msg::SiteView& view = node_.peers.site(site).view;
    return site != node_.self.site && view.claims >= confirmed && view.known >= named &&
           home_.seats().alive(key.shard, site);
  });
  if (informed == sites.end()) return false;
  node_.transport.send(home_.seats().holder(key.shard, *informed), request);
  return true;
}

// A round would renew the tuple's vote, and keep a client with a fixed port at a host that is no use to it. A
// closed host that has given no route for the last SYN gets the time to release it.
bool Rounds::should_lapse(const Key& key, NodeId host) const {
  const std::optional<ServiceId> service = node_.services.find(key.flow);
  if (!service) return false;
  const NodeId owner = claimant_of(node_, key.flow);
  if (owner != NodeId::kNone) return owner != host;
  if (!node_.peers.alive(host) || node_.peers.accepts(host, *service)) return false;
  const Vote* vote = unrouted_vote(home_.votes(), key, host);
  return vote != nullptr && node_.clocks.ballot() < vote->ballot() + kFloorLag + kDeadline;
}

// Of those that are not dead, the one with the route, or a tombstone, or else one that is not
// superseded.
NodeId Rounds::voted_host(const Key& key) const {
  const auto rank = [](const Vote& vote) { return std::pair(vote.hold != HoldId::kNone, !vote.superseded); };
  const Vote* best = nullptr;
  home_.votes().table().each(key, [&](const Vote& vote) {
    if (node_.peers.health(vote.host) != Health::kDead && (best == nullptr || rank(vote) > rank(*best)))
      best = &vote;
  });
  NodeId voted = best != nullptr ? NodeId{best->host} : NodeId::kNone;
  home_.votes().each_buried(key, [&](NodeId host) {
    if ((best == nullptr || best->hold == HoldId::kNone) && node_.peers.health(host) != Health::kDead)
      voted = host;
  });
  return voted;
}

NodeId Rounds::choose_host(const Key& key, const msg::Open& request, NodeId ingress, NodeId known) const {
  const Peers& peers = node_.peers;
  if (request.named != NodeId::kNone) {  // Rule 13.
    const NodeId owner = claimant_of(node_, key.flow);
    if (owner != NodeId::kNone && owner != request.named) return NodeId::kNone;
    const Peer* host = peers.find(request.named);
    return host != nullptr && host->is_host && peers.health(*host) != Health::kDead ? request.named
                                                                                    : NodeId::kNone;
  }
  // Only this runner knows what is overdue here, and an address's flows must agree.
  const bool avoids_overdue =
      node_.settings.takes(Shortcut::kOverdueSites) && key.flow.is_tcp() && !address_key(node_, key.flow);
  return ff::choose_host(node_, key, ingress, known, [&](NodeId host) {
    const SiteId site = peers.find(host)->info.site;
    // Until its first view, a forwarder knows of a dark site only that it has not heard it.
    const bool is_unheard = !peers.has_view() && site != node_.self.site && !peers.hears_site(site);
    return peers.may_be_retired(host) || (avoids_overdue && (is_unheard || overdue_sites_.missing(site)));
  });
}

void Rounds::begin(Round& round, NodeId host, EtcdRevision claims) {
  if (round.host != NodeId::kNone) rounds_.renew(round);
  round.host = host;
  round.claims = claims;
  round.ballot = node_.clocks.ballot();
  round.epoch = home_.seats().epoch(round.key.shard);
  round.current_to = std::max(round.epoch, node_.peers.membership()->revision);
  round.panel = home_.seats().panel(round.key.shard);
  overdue_sites_.on_proposed(round.panel.voters);
  round.granted = round.denied = round.full = round.objected = {};
  round.rival = NodeId::kNone;
  round.overrides = round.may_be_old = round.host_was_silent = false;
  round.patience = patience_for(home_.seats().panel_round_trip(round.key.shard));
  name_collector(round);
  propose(round);
}

// For a host in our own site, the grants already travel toward it.
void Rounds::name_collector(Round& round) {
  round.collectors = {};
  if (round.other_shard != round.key.shard) return;
  const Peer* host = node_.peers.find(round.host);
  if (host == nullptr || host->info.site == node_.self.site || !node_.settings.takes(Shortcut::kOffers))
    return;
  const Peer* home = node_.peers.find(home_.seats().holder(round.key.shard, host->info.site));
  if (home == nullptr || !node_.peers.alive(*home)) return;
  // Stamps come with grants, so a home outside the panel has to be asked for one.
  if (!round.panel.voters.has(host->info.site) && node_.now() - home->stamp_heard_at > kBetweenStamps &&
      stamp_requests_.take(node_.now()))
    node_.transport.send(home->info.id, proposal_of(round));
  if (node_.now() - home->stamp_heard_at > kOfferLasts - 2 * kDeadline) return;
  round.collectors = SiteSet::only(host->info.site);
  node_.transport.send(round.ingress,
                       msg::Proposed{round.request.id, round.id, round.host, round.ballot, round.current_to,
                                     round.panel, home->info.id, home->stamp, false, round.step});
}

void Rounds::on_stamp(Peer& from, const msg::Stamp& stamp) const {
  // An offer that quoted a straggler would lapse, and the round lose the time for an Admit of its own.
  if (stamp.sent <= from.stamp || stamp.ballot + kDeadline < node_.clocks.ballot()) return;
  from.stamp = stamp.sent;
  from.stamp_heard_at = node_.now();
}

msg::Propose Rounds::proposal_of(const Round& round) const {
  return {round.id,    round.key.flow,   round.host,      round.ballot, round.request.isn,
          round.epoch, round.collectors, round.overrides, round.claims, node_.hasher.shift_of(round.key)};
}

void Rounds::propose(Round& round) {
  invariant(!round.overrides || round.granted.size() >= round.panel.witnesses(),
            "the witnesses allow an override");
  home_.seats().send(round.key.shard, proposal_of(round), round.granted | ~round.panel.voters);
  round.host_was_silent |= !node_.peers.alive(round.host);
  round.sent_blind = node_.peers.voters_in_sight(round.panel) < round.panel.majority();
  await_grants(round);
}

void Rounds::await_grants(Round& round) {
  rounds_.schedule(round, std::min(node_.now() + round.patience, round.deadline));
}

Duration Rounds::lateness(const Round& round) const {
  return time_between(round.ballot, node_.clocks.ballot()) - home_.seats().panel_round_trip(round.key.shard);
}

void Rounds::on_grant(Peer& from, const msg::Grant& grant) {
  overdue_sites_.on_answer(from.info.site);
  msg::each_round(grant.id, grant.more, [&](uint64_t id) {
    Round* round = rounds_.find(id);
    if (round != nullptr && round->panel.voters.has(from.info.site))
      count(*round, from.info.site, grant.may_be_old);
  });
}

// An id stands for one host, ballot and epoch, so every grant that finds its round is for just those.
void Rounds::count(Round& round, SiteId site, bool may_be_old) {
  invariant(round.granted.size() < round.panel.majority(), "a round ends with its quorum");
  round.granted.add(site);
  round.may_be_old |= may_be_old;
  round.denied.remove(site);
  if (round.granted.size() < round.panel.majority()) return reconsider(round);
  invariant(round.host != NodeId::kNone && (round.granted & ~round.panel.voters).empty(),
            "only voters choose a host");
  node_.load.note_answer(lateness(round));
  on_won(round);
}

// The first shard has weighed the claims. The second may not know yet that the tuple is older than those.
void Rounds::on_won(Round& round) {
  Win win{round.host, round.ballot, round.current_to, round.may_be_old};
  if (round.twin != nullptr) {
    round.twin->won_in_other = win;
    round.twin->twin = nullptr;
    return rounds_.erase(round);
  }
  if (round.other_shard != round.key.shard) {
    const Win other = std::exchange(round.won_in_other, win);
    if (other.host != win.host) {
      std::swap(round.key.shard, round.other_shard);
      return begin(round, win.host, kEveryEtcdRevision);
    }
    win = {win.host, std::min(win.ballot, other.ballot), std::min(win.current_to, other.current_to),
           win.may_be_old || other.may_be_old};
  }
  node_.transport.send(round.ingress, msg::Chosen{round.request.id, win.host, win.ballot, win.current_to,
                                                  win.may_be_old, round.step});
  rounds_.erase(round);
}

void Rounds::on_deny(Peer& from, const msg::Deny& deny) {
  overdue_sites_.on_answer(from.info.site);
  Round* round = rounds_.find(deny.id);
  if (round == nullptr || round->granted.has(from.info.site)) return;
  round->denied.add(from.info.site);
  // The flow is a new one. Beside a dead seat a tie may need a yield, for which a lookup would leave no time.
  round->request.persist |= deny.is_racing && seats_that_may_grant(*round, {}) < round->panel.size;
  if (deny.rival == NodeId::kNone) {
    round->full.add(from.info.site);
  } else if (!round->request.persist) {
    if (deny.of_override || round->granted.size() < round->panel.witnesses())
      return refuse(*round, msg::Refusal::kConflict);
    // With the witnesses' grants the flow is a new one, and an override is quicker than a lookup.
    node_.transport.send(round->ingress, msg::Proposed{.id = round->request.id});
    if (!std::exchange(round->overrides, true)) propose(*round);
    return;
  } else {
    node_.ask_about(deny.rival, from);
    // A proposal of no host tells the ingress that the round is contested.
    if (round->rival == NodeId::kNone)
      node_.transport.send(round->ingress, msg::Proposed{.id = round->request.id});
    if (round->rival == NodeId::kNone || node_.peers.health(round->rival) == Health::kDead)
      round->rival = deny.rival;
    if (round->rival == deny.rival) round->rival_races = deny.is_racing && !round->key.flow.is_tcp();
  }
  reconsider(*round);
}

// The round goes on for as long as it can win, since its host may have the tuple from before the claim.
void Rounds::on_claimed(Peer& from, const msg::Claimed& claimed) {
  overdue_sites_.on_answer(from.info.site);
  Round* round = rounds_.find(claimed.id);
  if (round == nullptr || round->granted.has(from.info.site)) return;
  round->objected.add(from.info.site);
  if (live_seats_outside(*round, round->objected) >= round->panel.majority()) return;
  if (node_.peers.health(claimed.owner) == Health::kDead) return refuse(*round, msg::Refusal::kNoBackend);
  node_.ask_about(claimed.owner, from);
  node_.counters.add(Counter::kRoundSwitched);
  round->request.persist = true;  // The homes that are behind have just voted for the wrong host.
  begin(*round, claimed.owner, claimed.claims);
}

size_t Rounds::live_seats_outside(const Round& round, SiteSet excluded) const {
  return round.panel.voters.count([&](SiteId site) {
    const bool live = round.granted.has(site) || home_.seats().alive(round.key.shard, site);
    return live && !excluded.has(site);
  });
}

// A suspect seat may yet answer.
size_t Rounds::seats_that_may_grant(const Round& round, SiteSet excluded) const {
  return round.panel.voters.count([&](SiteId site) {
    const bool dead =
        !round.granted.has(site) && home_.seats().health(round.key.shard, site) == Health::kDead;
    return !dead && !excluded.has(site);
  });
}

// After a split the round goes on asking, since the homes are auditing the votes in its way. It switches only
// once a quorum has denied it: every other home may have voted for its host by now, and a round for the rival
// would then renew the very votes that were about to be released.
void Rounds::reconsider(Round& round) {
  const size_t quorum = round.panel.majority();
  if (!round.full.empty() && seats_that_may_grant(round, round.full) < quorum)
    return refuse(round, msg::Refusal::kTableFull);
  if (round.rival == NodeId::kNone || live_seats_outside(round, round.denied) >= quorum) return;
  const size_t witnesses = round.panel.witnesses();
  // If the witnesses grant the round, the rival has won no quorum: its votes are stale, or the two are tied.
  if (round.granted.size() >= witnesses) {
    if (!std::exchange(round.overrides, true)) propose(round);
  } else if (node_.peers.health(round.rival) == Health::kDead) {
    if (seats_that_may_grant(round, round.denied) < witnesses) refuse(round, msg::Refusal::kDeadHost);
  } else if (round.denied.size() >= (round.rival_races ? witnesses : quorum)) {
    // Our own home answers in no time, and may have votes for both hosts. The next retry comes back here.
    if (round.denied == SiteSet::only(node_.self.site) && round.ballot == node_.clocks.ballot()) return;
    // A running round that has the witnesses' votes is about to override ours, and a yield would undo that.
    node_.counters.add(Counter::kRoundSwitched);
    begin(round, round.rival, EtcdRevision::kNone);
  } else if (live_seats_outside(round, round.denied) == round.granted.size()) {
    break_tie(round);
  }
}

// A dark home may have made a quorum with either round, and only the hosts know. Both runners ask the lower.
// A SYN has one ingress, and needs none of this.
void Rounds::break_tie(const Round& round) {
  if (!round.key.flow.is_tcp())
    node_.transport.send(std::min(round.host, round.rival), msg::Yield{round.id, round.key.flow});
}

void Rounds::on_yielded(Peer& from, const msg::Yielded& yielded) {
  home_.on_release({yielded.flow, from.info.id, yielded.floor, true});
  Round* round = rounds_.find(yielded.id);
  if (round == nullptr) return;
  if (round->host != from.info.id) return propose(*round);
  // The rival's vote may only be stale, and its host no fit choice.
  const NodeId host = address_key(node_, round->key.flow)
                          ? round->host
                          : choose_host(round->key, round->request, round->ingress, round->rival);
  host != NodeId::kNone ? begin(*round, host, own_claims()) : refuse(*round, msg::Refusal::kNoBackend);
}

bool Rounds::sees_a_quorum(const Round& round) const {
  return live_seats_outside(round, {}) >= round.panel.majority();
}

// When a split ends, the rounds that waited through it win as late as they would behind long queues. That
// says nothing of a proposal that was sent into the split, or that the homes dropped while its host was
// silent.
bool Rounds::may_be_queued(const Round& round) const {
  if (round.host_was_silent && node_.peers.alive(round.host)) return false;
  return node_.load.may_be_queued(lateness(round)) && !(round.sent_blind && sees_a_quorum(round));
}

// Congested links may be why no quorum is in sight, and resends would keep them so. Once one is back, each
// round is proposed again.
bool Rounds::may_resend(Round& round) {
  if (may_be_queued(round)) return false;
  if (sees_a_quorum(round) || blind_resends_.take(node_.now())) return node_.load.may_resend();
  round.sent_blind = true;
  return false;
}

bool Rounds::meets_a_stall(const Round& round) const {
  return node_.load.lately_behind() || node_.clocks.since_pause() < kDeadline || !sees_a_quorum(round);
}

void Rounds::retry(Round& round) {
  if (meets_a_stall(round) && std::exchange(round.may_be_prolonged, false)) round.deadline += kDeadline;
  if (node_.now() >= round.deadline) {
    return refuse(round, round.rival != NodeId::kNone ? msg::Refusal::kConflict : msg::Refusal::kTimeout);
  }
  const size_t in_reach = std::min(node_.peers.voters_in_sight(home_.seats().panel(round.key.shard)),
                                   home_.seats().live_voters(round.key.shard).size());
  if (!round.request.persist && in_reach < round.panel.majority()) {
    return refuse(round, msg::Refusal::kTimeout);
  }
  if (node_.peers.health(round.host) == Health::kDead) {
    const NodeId other = choose_host(round.key, round.request, round.ingress);
    return other != NodeId::kNone ? begin(round, other, own_claims())
                                  : refuse(round, msg::Refusal::kDeadHost);
  }
  if (round.epoch != home_.seats().epoch(round.key.shard)) {
    node_.counters.add(Counter::kRoundReconfigured);
    return begin(round, round.host, round.claims);
  }
  table_delay_.on_slow_round(round.key.shard);
  home_.seats().ask_for_news(round.key.shard);
  round.patience += round.patience / 4;
  may_resend(round) ? propose(round) : await_grants(round);
  reconsider(round);
}

void Rounds::refuse(Round& round, msg::Refusal why) {
  node_.transport.send(round.ingress, msg::Refused{round.request.id, why});
  if (round.twin != nullptr) rounds_.erase(*round.twin);
  rounds_.erase(round);
}

// The other homes learn of a new epoch at about the same time. Proposals that had reached them by then may
// still win, but the younger ones will only be turned away. One that has met a rival waits for the other
// denials, so as to begin again for the right host.
void Rounds::hurry_outdated() {
  seat_changes_seen_ = home_.seats().changes();
  rounds_.each([&](Round& round) {
    const bool young = round.due - node_.now() > round.patience / 2;
    const bool outdated = round.epoch != home_.seats().epoch(round.key.shard);
    if (young && outdated && round.rival == NodeId::kNone) rounds_.schedule(round, node_.now());
  });
}

Time Rounds::tick() {
  if (seat_changes_seen_ != home_.seats().changes() && outdated_timer_.due(node_.now())) hurry_outdated();
  const Time starts_due = start_waiting();
  const Time due = rounds_.run(node_.now(), [this](Round& round) { retry(round); });
  return std::min({starts_due, due, table_delay_.tick()});
}

void Rounds::serialize(Archive& archive) {
  archive(waiting_);
  rounds_.serialize(archive, [&](Round& round) {
    archive(round.ingress, round.request, round.deadline, round.patience, round.host, round.ballot,
            round.epoch, round.panel, round.granted, round.denied, round.full, round.rival, round.collectors,
            round.overrides, round.rival_races, round.objected, round.claims, round.may_be_old,
            round.may_be_prolonged, round.current_to, round.step, round.other_shard, round.won_in_other);
  });
}

}  // namespace ff
