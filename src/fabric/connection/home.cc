#include "fabric/connection/home.h"

#include "fabric/base/invariant.h"
#include "fabric/placement/host_choice.h"

namespace ff {
namespace {

constexpr size_t kMostReserved = 16384;
constexpr size_t kMostEarly = 4096;
constexpr Duration kLongestShortCut = kAnswerDue;
// A cut is noticed late, and a route follows its round's ballot.
constexpr Duration kRoundsMissedBeforeCut = kFailureKnownWithin + kDeadline;
// By then the lookups and resets that a short cut has caused are over.
constexpr Duration kWholeCopyPutOff = 5s;

}  // namespace

Home::Home(Node& node, LedgerMemory* ledger)
    : node_(node),
      seats_(node, [this](ShardId shard, Seat before) { on_seats_changed(shard, before); }),
      votes_(node.hasher, node.clocks, node.settings.max_flows, node.settings.max_udp_flows),
      bookmark_(ledger, node.settings.shards),
      vote_log_(node, seats_, votes_, ledger),
      transfers_(node, node.transport, node.counters, seats_, votes_, vote_log_),
      route_fetch_(node, node.transport, seats_, transfers_),
      pages_(node),
      auditor_(node, votes_, last_holds_) {}

// A home that has left the panel would never hear of the release of its other votes.
void Home::on_seats_changed(ShardId shard, Seat before) {
  transfers_.on_seats_changed(shard, before);
  if (!before.votes() || seats_.site_votes(shard)) return;
  votes_.sweep(shard, [&](const auto& flow, const Vote& vote) {
    return vote.hold != HoldId::kNone && sites_to_tell(shard, flow.unpack(), vote.host).has(node_.self.site);
  });
}

// The vote is kept even when it may not be counted, so that the home can probe this client later.
void Home::on_propose(Peer& from, const msg::Propose& propose) {
  const Key key = node_.hasher.key(propose.flow, propose.shift);
  const bool agreed = seats_.agree(from, key.shard, propose.epoch);
  if (!seats_.mine(key.shard)) return;
  if (!seats_.votes(key.shard)) return stamp(from, propose.ballot);
  auditor_.drop_if_ended(key);
  if (node_.peers.find(propose.host) == nullptr) {
    if (node_.peers.retired(propose.host)) return;
    node_.ask_about(propose.host, from);
  }
  if (objects_for_claim(from, key, propose)) return;
  const Votes::Outcome outcome =
      votes_.vote(key, propose, [this](NodeId rival) { return node_.peers.stopped(rival); });
  overflowed_ |= !outcome.granted && outcome.rival == NodeId::kNone;
  if (outcome.rival != NodeId::kNone) {
    // A rival is one at any epoch. If its release was lost, that comes again now, and the next try wins.
    const Vote* rival = votes_.find(key, outcome.rival);
    const bool is_racing = rival != nullptr && rival->hold == HoldId::kNone &&
                           node_.clocks.ballot() < rival->ballot() + kDeadline;
    node_.transport.send(from, msg::Deny{propose.id, outcome.rival, propose.overrides, is_racing});
    return auditor_.ask(outcome.rival, key.flow, key.shard);
  }
  if (!agreed && propose.epoch < seats_.epoch(key.shard)) return;
  if (!agreed || !transfers_.may_vote(key.shard, key.flow)) {
    if (early_.size() == kMostEarly) early_.pop_front();
    return early_.push_back({key.shard, from.info.id, propose});
  }
  if (!outcome.granted) return node_.transport.send(from, msg::Deny{propose.id, NodeId::kNone});
  if (!bars_.has(key.flow) && !depositor_.withholds(key.shard, propose.host) && may_grant(key.shard))
    grant(from, key.shard, propose, outcome.may_be_old);
}

// Rule 3. The proofs of a cut assume that an even split opens nothing, though a panel may lie on one side of
// it. And a claim may have been confirmed without this site, unless it has read in etcd that it votes.
bool Home::may_grant(ShardId shard) const {
  const Panels& read = *node_.peers.membership()->panels;
  if (!seats_.is_partial(shard) && read.in_all.has(node_.self.site)) return true;
  return node_.peers.has_quorum() && !read.table.empty() &&
         read.table[shard].panel.voters.has(node_.self.site);
}

// A claim is confirmed once a quorum of sites has read it, so a runner that has not must meet such a home.
bool Home::objects_for_claim(Peer& runner, const Key& key, const msg::Propose& propose) {
  const Membership* membership = node_.peers.membership();
  if (membership == nullptr || membership->claims.read_to() <= propose.claims) return false;
  const NodeId owner = claimant_of(node_, key.flow);
  if (owner == NodeId::kNone || owner == propose.host || votes_.find(key, propose.host) != nullptr)
    return false;
  node_.transport.send(runner, msg::Claimed{propose.id, owner, membership->claims.read_to()});
  return true;
}

// With no home to spare their rounds wait for this one, and their next try may be far off.
void Home::answer_early_proposals() {
  const uint64_t changes = transfers_.changes() + seats_.changes();
  if (std::exchange(changes_seen_, changes) == changes) return;
  std::erase_if(early_, [&](const Early& early) {
    if (early.propose.epoch > seats_.epoch(early.shard)) return false;
    Peer* runner = transfers_.caught_up(early.shard) ? node_.peers.find(early.runner) : nullptr;
    if (runner != nullptr && node_.clocks.ballot() < early.propose.ballot + kDeadline)
      on_propose(*runner, early.propose);
    return !transfers_.in_progress(early.shard) || runner != nullptr;
  });
  grants_.send();
}

void Home::grant(Peer& runner, ShardId shard, const msg::Propose& propose, bool may_be_old) {
  const bool may_vote = transfers_.may_vote(shard, propose.flow);
  invariant(seats_.votes(shard) && may_vote && propose.epoch == seats_.epoch(shard),
            "a grant is a well informed voter's, at its own epoch");
  invariant(unresumed_.empty() && !depositor_.withholds(shard, propose.host),
            "rule 14: a grant is bound by every vote and deposit of its id");
  depositor_.note_grant();
  const bool is_collected = !propose.collectors.empty() && propose.collectors.lowest() < node_.settings.sites;
  grants_.add(runner.info.id, propose.id, may_be_old,
              is_collected ? seats_.holder(shard, propose.collectors.lowest()) : NodeId::kNone);
  stamp(runner, propose.ballot);
}

void Home::stamp(Peer& forwarder, Ballot ballot) {
  if (node_.clocks.awake() - forwarder.stamped_at < kBetweenStamps) return;
  forwarder.stamped_at = node_.clocks.awake();
  node_.transport.send(forwarder, msg::Stamp{to_wire(node_.now()), ballot});
}

// Rule 7. A moved TCP packet needs no hint if the anchor lies on its way. Nor does one whose host was chosen
// in its client's own site, since it seldom outlives that site. A moved datagram would start a round in vain,
// unless it is mapped: few new flows then come in outside the panel, so the ingress can afford to ask first.
SiteSet Home::sites_to_tell(ShardId shard, const Flow& flow, NodeId host) const {
  const bool may_ask = seats_.is_partial(shard) && (flow.is_tcp() || is_mapped(node_, flow));
  const Peer* peer = may_ask ? node_.peers.find(host) : nullptr;
  if (peer == nullptr) return SiteSet::all();
  const bool needs_no_hint =
      node_.peers.membership()->panels->anchor(shard) == peer->info.site || is_placed_nearby(node_, flow);
  return needs_no_hint ? seats_.panel(shard).voters | SiteSet::only(peer->info.site) : SiteSet::all();
}

template <typename Message>
void Home::spread(ShardId shard, NodeId host, Message message) {
  if (!std::exchange(message.spread, false)) return;
  SiteSet done = ~sites_to_tell(shard, message.flow, host);
  if (seats_.mine(shard)) done.add(node_.self.site);
  seats_.send(shard, message, done);
}

void Home::on_routed(Peer& from, const msg::Routed& routed) {
  node_.hasher.each_key(routed.flow, [&](const Key& key) {
    spread(key.shard, routed.route.host, routed);
    if (!seats_.mine(key.shard)) return;
    overflowed_ |= !votes_.set_route(key, routed.route, routed.isns);
    node_.ask_about(routed.route.host, from);
  });
}

void Home::on_finished(const msg::Finished& finished) {
  node_.hasher.each_key(finished.flow, [&](const Key& key) {
    spread(key.shard, finished.host, finished);
    if (votes_.finish(key, finished.host, finished.isn, finished.seal))
      node_.counters.add(Counter::kVoteReleased);
  });
}

void Home::on_half_open(const msg::HalfOpen& news) {
  node_.hasher.each_key(news.flow, [&](const Key& key) {
    spread(key.shard, news.route.host, news);
    half_open_.set(key, news.route, news.is_so);
  });
}

// Pages come in the table's own order, so in a small table they would all crowd into its first slots. The
// first page's share of the range tells how many entries will follow.
void Home::make_room_for_shard(const msg::Page& page) {
  const auto vote = std::ranges::find(page.entries, 0, &msg::Listed::lasts_s);
  if (page.first != 0 || vote == page.entries.end()) return;
  const size_t votes = std::ranges::count(page.entries, 0, &msg::Listed::lasts_s);
  const size_t expected = std::min((votes << 32) / (size_t{page.last} + 1), kMostReserved);
  if (votes_.table().size(page.shard) < expected / 2)
    votes_.table().reserve(node_.hasher.key(vote->flow, page.shard), expected);
}

// A fetched page, or one for a transfer that has begun again, does not count, but its routes are wanted now.
void Home::on_page(Peer& from, const msg::Page& page) {
  if (!transfers_.in_progress(page.shard) && !route_fetch_.inherits(page.shard)) return;
  make_room_for_shard(page);
  const bool wants_only_routes = transfers_.only_refreshes(page.shard);
  for (const msg::Listed& listed : page.entries) {
    // It may be stale, and its host cannot release it. At enough homes it would block the tuple.
    const NodeId host = listed.route.host;
    const bool would_block = !listed.flow.is_tcp() || !node_.peers.stopped(host);
    if (wants_only_routes && would_block && node_.peers.health(host) == Health::kDead) continue;
    if (votes_.merge(key_of(node_.hasher, page.shard, listed), listed)) node_.ask_about(host, from);
  }
  transfers_.on_page(from, page);
}

// Rule 15. The answer counts like a grant, and has the same conditions.
void Home::on_record(Peer& host, const msg::Record& record) {
  const ShardId shard = record.shard;
  if (shard >= node_.settings.shards || !seats_.mine(shard)) return;
  for (const msg::Listed& listed : record.entries) {
    const Key key = key_of(node_.hasher, shard, listed);
    if (seats_.votes(shard)) {
      votes_.merge(key, listed);
    } else if (listed.lasts_s == 0 && sites_to_tell(shard, key.flow, host.info.id).has(node_.self.site)) {
      votes_.set_route(key, listed.route, {listed.has_server_isn, listed.isn, listed.server_isn});
    }
  }
  if (record.epoch != seats_.epoch(shard) || !transfers_.caught_up(shard) || !may_grant(shard) ||
      depositor_.withholds(shard, host.info.id))
    return;
  depositor_.note_grant();
  node_.transport.send(host, msg::Recorded{record.id});
}

void Home::on_membership(const Membership& membership) {
  limits_.on_membership(membership);
  auditor_.on_membership(membership);
  seats_.on_membership(membership);
  transfers_.on_membership();
  route_fetch_.on_membership(membership);
}

void Home::resume(const Resumption& resumption) {
  bookmark_.begin_life(resumption.life);
  unread_ = unresumed_ = resumption.shards;
  depositor_.resume();
}

// All are read first, since to write one anew may take another's room.
bool Home::resume_a_shard() {
  woke_at_ = node_.clocks.awake();
  if (!unread_.empty()) {
    const ShardId shard = unread_.back();
    unread_.pop_back();
    std::vector<msg::Listed> votes;
    if (!vote_log_.lend(shard, votes)) throw std::runtime_error("the ledger was damaged while it was read");
    for (const msg::Listed& vote : votes) votes_.merge(key_of(node_.hasher, shard, vote), vote);
  } else if (!unresumed_.empty()) {
    transfers_.resume(unresumed_.back());
    unresumed_.pop_back();
  }
  return !unresumed_.empty();
}

void Home::on_release(const msg::Release& release) {
  node_.hasher.each_key(release.flow, [&](const Key& key) {
    spread(key.shard, release.host, release);
    if (votes_.release(key, release.host, release.floor)) node_.counters.add(Counter::kVoteReleased);
  });
}

// Other homes may have missed the release too, and new ones would copy the vote back from them. A lookup
// tells them itself.
void Home::on_absent(const Peer& host, const msg::Absent& absent) {
  const auto release = [&](const Key& key) {
    if (!votes_.release(key, host.info.id, absent.floor)) return;
    node_.counters.add(Counter::kVoteReleased);
    if (absent.asker == msg::Asker::kHome)
      spread(key.shard, host.info.id, msg::Release{absent.flow, host.info.id, absent.floor, true});
  };
  if (absent.asker != msg::Asker::kFormerHome) return node_.hasher.each_key(absent.flow, release);
  if (absent.id < node_.settings.shards)
    release(node_.hasher.key(absent.flow, static_cast<ShardId>(absent.id)));
}

void Home::on_read(Peer& from, const msg::Read& read, Channel channel) {
  const bool wide = read.epoch != Revision::kNone;
  const Key key = wide ? node_.hasher.key(read.flow, read.shift) : node_.hasher.key(read.flow);
  if (!bars_.heed(from, key.flow, read.bar_ms)) return;
  if (wide && route_fetch_.inherits(key.shard)) return pass_on_fetched(from, key);
  msg::Votes answer = hint(key);
  answer.id = read.id;
  if (wide) answer.sure = seats_.agree(from, key.shard, read.epoch) && is_witness(key);
  channel == Channel::kTunnel ? node_.transport.send_on(channel, from, answer)
                              : node_.transport.send(from, answer);
}

bool Home::is_witness(const Key& key) const {
  return !woke_at_ && (transfers_.caught_up(key.shard) || transfers_.knows_the_living(key.shard)) &&
         !node_.hasher.is_stray(key.flow, key.shard);
}

msg::Votes Home::hint(const Key& key) {
  auditor_.drop_if_ended(key);
  msg::Votes answer{.sure = complete(key.shard), .behind = !transfers_.is_settled(key.shard)};
  votes_.table().each(key, [&](const Vote& vote) {
    answer.votes.push_back(vote.route());
    if (vote.hold != HoldId::kNone && !node_.peers.alive(vote.host)) answer.isns = vote.isns();
    if (vote.hold != HoldId::kNone || key.flow.is_tcp()) return;
    const Duration age = vote.udp_age(node_.clocks.ballot());
    if (age < kAnswerDue)
      answer.proposed_ms = std::max(answer.proposed_ms, static_cast<uint16_t>(to_ms(age) + 1));
  });
  votes_.each_buried(key, [&](NodeId host) {
    if (std::ranges::count(answer.votes, host, &Route::host) == 0) answer.votes.push_back({host});
  });
  return answer;
}

// It is not the shard's home yet, so its silence about a tuple must not count as a reply.
void Home::pass_on_fetched(Peer& ingress, const Key& key) {
  const Route route = votes_.best(key);
  if (route.hold != HoldId::kNone) node_.transport.send(ingress, msg::Found{key.flow, route});
}

// A client that is still connecting answers with the same RST, and may yet open.
// A NAT may itself answer a bare ACK with a RST, so only the answer to a SYN-ACK speaks for the client.
void Home::on_closed(const msg::Closed& closed) {
  const Vote* vote = votes_.table().find(node_.hasher.key(closed.flow), [&](const Vote& kept) {
    const Health health = node_.peers.health(kept.host);
    const bool may_open =
        health != Health::kDead && kept.ballot() + kHandshakeOverAfter > node_.clocks.ballot();
    return health != Health::kAlive && !kept.finished && !may_open && kept.has_server_isn &&
           closed.seq == kept.isn;
  });
  if (vote != nullptr) on_finished({closed.flow, vote->host, vote->isn, true});
}

void Home::on_told(const msg::Told& told) {
  Vote* vote = votes_.find(node_.hasher.key(told.flow), told.host);
  if (vote == nullptr || !vote->counted)
    node_.counters.add(node_.services.find(told.flow), Counter::kResetDead);
  if (vote != nullptr) vote->counted = true;
}

bool Home::complete(ShardId shard) const {
  return transfers_.caught_up(shard) && !transfers_.in_progress(shard) && !overflowed_;
}

void Home::on_copy(Peer& from, const msg::Copy& copy) {
  if (copy.shard >= node_.settings.shards || !seats_.agree(from, copy.shard, copy.epoch)) return;
  if (transfers_.caught_up(copy.shard)) {
    pages_.request(from, copy);
  } else {
    node_.transport.send(from, msg::Behind{copy.id, copy.shard});
  }
}

void Home::on_sole_copy(Peer& from, const msg::Copy& copy, Revision line) {
  if (copy.shard >= node_.settings.shards || !seats_.agree(from, copy.shard, copy.epoch)) return;
  if ((copy.id & kOfALedger) == 0) {
    if (transfers_.sole_witness().suffices(copy.shard, from.info.site)) pages_.request(from, copy);
  } else if (vote_log_.can_lend(copy.shard, line)) {
    pages_.request(from, copy);
  } else if (vote_log_.gave_none(copy.shard, line)) {
    node_.transport.send(from, msg::Behind{copy.id, copy.shard});
  }
}

bool Home::list(const msg::Copy& copy, msg::Page& whole) {
  if (seats_.epoch(copy.shard) != copy.epoch) return false;
  if ((copy.id & kOfALedger) != 0) return vote_log_.lend(copy.shard, whole.entries);
  if (!transfers_.caught_up(copy.shard) && !transfers_.sole_witness().keeps_votes(copy.shard)) return false;
  const std::optional<Ballot> since = recent_since(copy.id);
  votes_.table().select(
      copy.shard, [&](const Vote& vote) { return vote.ballot() >= since; },
      [&](const auto& flow, const Vote& vote) {
        whole.entries.push_back(votes_.listed(copy.shard, flow.unpack(), vote));
      });
  if (since) return true;
  votes_.list_tombstones(
      copy.shard, [](NodeId) { return true; }, [&](const msg::Listed& one) { whole.entries.push_back(one); });
  return true;
}

void Home::tick() {
  bars_.tick();
  last_holds_.tick();
  notice_absence();
}

// Any shard's homes will do, and another's are asked each time.
void Home::ask_about_missing_hosts() {
  const auto shard = static_cast<ShardId>(node_.now().time_since_epoch() / kBeat % node_.settings.shards);
  node_.peers.missing_hosts().ask_again([&](NodeId host) { seats_.send(shard, msg::Who{host}); });
}

Time Home::repair() {
  seats_.tick();
  vote_log_.tick();
  answer_early_proposals();
  return std::min(
      {transfers_.tick(), route_fetch_.tick(),
       pages_.run([this](SiteId, const msg::Copy& copy, msg::Page& whole) { return list(copy, whole); }),
       auditor_.tick(), depositor_.tick()});
}

// Others write to a home until its verdict. So after a shorter pause their letters are in the socket, unless
// that has overflowed, which their next datagrams show.
bool Home::has_missed_letters(Duration gap) {
  const Time now = node_.clocks.awake();
  if (gap > kSuspectAfter) trusted_pause_ended_ = now - node_.clocks.since_pause();
  if (now - trusted_pause_ended_ > kReacquaintance) return false;
  const bool has_missed = gap > kOutageAllowed || node_.peers.find(node_.self.id)->verdict == Health::kDead ||
                          node_.transport.watch().may_have_overflowed_at() >= trusted_pause_ended_;
  if (has_missed) trusted_pause_ended_ = {};
  return has_missed;
}

void Home::notice_absence() {
  const Duration gap = node_.clocks.take_longest_gap();
  const bool cut_off = node_.peers.isolated();  // Nothing opens in an even split.
  const bool rejoined = std::exchange(cut_off_, cut_off) && !cut_off;
  const bool has_room_again = overflowed_ && !votes_.nearly_full();
  const bool was_long = rejoined && node_.clocks.ballot() >= joined_at_ + kLongestShortCut;
  const bool is_copy_due = !cut_off && whole_copy_due_ && node_.clocks.awake() >= *whole_copy_due_;
  if (has_missed_letters(gap) || has_room_again || was_long || is_copy_due) {
    overflowed_ = overflowed_ && !has_room_again;
    whole_copy_due_.reset();
    transfers_.refresh_all();
  } else if (rejoined) {
    // The new routes are needed at once. Only a whole copy shows which votes have been released.
    transfers_.refresh_all(joined_at_ - kRoundsMissedBeforeCut);
    whole_copy_due_ = whole_copy_due_.value_or(node_.clocks.awake() + kWholeCopyPutOff);
  }
  if (!cut_off) joined_at_ = node_.clocks.ballot();

  if (!node_.peers.membership()->panels->are_partial || !node_.peers.out_of_touch())
    in_touch_at_ = node_.clocks.awake();
  if (std::max(gap, node_.clocks.awake() - in_touch_at_) > kDeadAfter || node_.peers.alone())
    woke_at_ = node_.clocks.awake();
  if (!woke_at_) return;
  if (node_.clocks.awake() - *woke_at_ < kFailureKnownWithin) {
    for (SiteId site = 0; site < node_.settings.sites; ++site) {
      must_reach_ = std::max(must_reach_, node_.peers.site(site).view.covers);
    }
  } else if (node_.peers.membership()->revision >= must_reach_) {
    woke_at_.reset();
  }
}

}  // namespace ff
