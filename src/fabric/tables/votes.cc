#include "fabric/tables/votes.h"

namespace ff {
namespace {

constexpr size_t kLeastInactiveShare = 1 << 20;  // What 50,000 closes a second leave behind.
constexpr uint32_t kLargestVotedSyn = 9000;      // Its data fits one frame.

// The tuple's client may have moved on to another connection, which a probe with these numbers could harm.
void forget_connection(Vote& vote) { vote.has_server_isn = vote.finished = false; }

// A host's number for the client includes the data of a Fast Open SYN.
bool is_same_syn(const Vote& vote, uint32_t hosts_isn) { return hosts_isn - vote.isn <= kLargestVotedSyn; }

// A UDP round may have a mark there.
uint32_t isn_of(const msg::Propose& propose) { return propose.flow.is_tcp() ? propose.isn : 0; }

// A round that the witnesses granted before the buried connection opened is over within the margin.
bool tombstone_blocks(const msg::Propose& propose, NodeId host, uint32_t isn, uint8_t lasts_s, bool stopped) {
  if (host == propose.host || (propose.overrides && 1s * lasts_s <= kLinger)) return false;
  return !stopped || isn == propose.isn;
}

void learn_isns(Vote& vote, Isns isns) {
  if (!isns.known) return;
  if (vote.has_isn && !is_same_syn(vote, isns.client)) return forget_connection(vote);
  if (!vote.has_isn) vote.isn = isns.client;
  vote.has_isn = vote.has_server_isn = true;
  vote.server_isn = isns.server;
}

void take_route(Vote& vote, const Flow& flow, Route route, Isns isns) {
  vote.hold = vote.host == route.host ? route.hold : HoldId::kNone;
  vote.has_server_isn = vote.has_server_isn && vote.host == route.host;
  if (vote.host != route.host) return;
  vote.superseded = false;
  vote.finished = vote.finished && flow.is_tcp();
  learn_isns(vote, isns);
}

}  // namespace

Votes::Votes(const Hasher& hasher, const Clocks& clocks, size_t limit, std::optional<size_t> udp_limit)
    : hasher_(hasher),
      clocks_(clocks),
      table_(hasher),
      seen_(hasher, clocks, std::max(limit, kLeastInactiveShare)),
      limit_(limit),
      udp_limit_(udp_limit.value_or(limit)),
      by_shard_(hasher.shards()) {}

// The tuple's last record in the ledger may be all that it has of a tombstone, and this vote's will replace
// it.
void Votes::tell_buried(const Key& key) {
  if (!observer_) return;
  tombstones(key.shard).each(
      Print::of(key), now(), [&](Print print, NodeId host, uint32_t isn, uint8_t lasts_s) {
        observer_({print.stand_in().unpack(), key.shard}, {.host = host, .isn = isn, .server_isn = lasts_s},
                  VoteEvent::kBuried);
      });
}

void Votes::bury(const Key& key, NodeId host, uint32_t isn, uint8_t lasts_s) {
  Tombstones& stones = by_shard_[key.shard].tombstones;
  const size_t before = stones.size();
  stones.add(Print::of(key), host, isn, lasts_s, now());
  buried_ += stones.size() - before;
  if (changes_) burials_.emplace_back(key.shard, Print::of(key).listed(host, isn, lasts_s));
}

size_t Votes::sweep_tombstones(ShardId shard) {
  Tombstones& stones = by_shard_[shard].tombstones;
  const size_t before = stones.size();
  if (before > 0) stones.erase_ended(now());
  buried_ -= before - stones.size();
  if (observer_ && stones.size() < before) observer_({.shard = shard}, {}, VoteEvent::kEnding);
  return before;
}

Vote& Votes::add(const Key& key, const Vote& vote) {
  tell_buried(key);
  if (!key.flow.is_tcp()) set_udp(key.shard, by_shard_[key.shard].udp + 1);
  return table_.add(key, vote);
}

void Votes::note_isn(const Key& key, NodeId host, std::optional<uint32_t> isn) {
  seen_.add(key, host, isn);
  tell(key, {.host = host, .isn = isn.value_or(0)}, event_of(isn));
}

void Votes::keep_highest(const Key& key, Vote& vote, Ballot ballot, bool has_isn, uint32_t isn) {
  // The hold may have ended, and its release been lost. The admit brings the route again.
  if (has_isn && vote.isn != isn && vote.ballot() + kLinger < ballot) vote.hold = HoldId::kNone;
  const bool latest = ballot >= vote.ballot() || !vote.has_isn;
  const uint32_t earlier_isn = latest ? vote.isn : isn;
  if (has_isn && vote.has_isn && vote.isn != isn && key.flow.is_tcp()) note_isn(key, vote.host, earlier_isn);
  if (has_isn && latest) {
    if (vote.isn != isn) forget_connection(vote);
    vote.finished = vote.finished && ballot <= vote.ballot();
    vote.isn = isn;
    vote.has_isn = true;
  }
  vote.ballot_ms = static_cast<uint64_t>(std::max(vote.ballot(), ballot));
  vote.ahead = false;
}

// A host that is only dead may be cut off, or come back, with its hold. No number is sure to tell that from
// the next connection's, so only a host that has stopped is passed.
bool Votes::blocks(const Key& key, const Vote& rival, const msg::Propose& propose, bool stopped) const {
  // Of two rounds that the witnesses have granted, only the later goes on, or that of the higher host.
  if (propose.overrides &&
      std::pair(rival.ballot(), NodeId{rival.host}) < std::pair(propose.ballot, propose.host))
    return false;
  if (!key.flow.is_tcp() || !stopped) return true;
  return (rival.has_isn && rival.isn == propose.isn) || seen_.has(key, rival.host, propose.isn);
}

void Votes::tell_all(const Key& key) {
  if (is_watched()) table_.each(key, [&](const Vote& vote) { tell(key, vote); });
}

Votes::Outcome Votes::vote_first(const Key& key, const msg::Propose& propose) {
  Shard& counts = by_shard_[key.shard];
  const Vote vote{.host = propose.host,
                  .isn = isn_of(propose),
                  .server_isn = key.flow.is_tcp() ? 0 : static_cast<uint32_t>(propose.ballot),
                  .ballot_ms = static_cast<uint64_t>(propose.ballot),
                  .has_isn = true,
                  .of_one_round = true,
                  .lap = counts.lap};
  ++counts.unrouted[counts.lap];
  if (!key.flow.is_tcp()) set_udp(key.shard, counts.udp + 1);
  table_.add(key, vote);
  tell(key, vote, VoteEvent::kFirst);
  return {.granted = true};
}

Votes::Outcome Votes::vote(const Key& key, const msg::Propose& propose,
                           absl::FunctionRef<bool(NodeId)> has_stopped) {
  Vote* own = nullptr;
  bool has_rivals = false;
  bool has_forgotten = false;
  NodeId blocker = NodeId::kNone;
  table_.each(key, [&](Vote& vote) {
    if (vote.isn != propose.isn && vote.has_server_isn) {
      vote.has_server_isn = false;
      has_forgotten = true;
    }
    if (vote.host == propose.host) {
      own = &vote;
      return;
    }
    has_rivals = true;
    if (blocks(key, vote, propose, has_stopped(vote.host))) blocker = vote.host;
  });
  bool is_buried = false;
  tombstones(key.shard).each(Print::of(key), now(), [&](Print, NodeId host, uint32_t isn, uint8_t lasts_s) {
    is_buried = true;
    if (tombstone_blocks(propose, host, isn, lasts_s, has_stopped(host))) blocker = host;
  });
  if (blocker != NodeId::kNone || (own == nullptr && full(key.flow.protocol))) {
    if (has_forgotten) tell_all(key);
    return {.rival = blocker};
  }
  if (is_buried) tell_buried(key);
  if (own == nullptr && !has_rivals) return vote_first(key, propose);
  unsettle(key.shard);
  if (has_rivals) table_.each(key, [&](Vote& vote) { vote.superseded = vote.host != propose.host; });
  if (own == nullptr) {
    own = &add(key, {.host = propose.host, .of_one_round = true});
    if (!key.flow.is_tcp()) own->server_isn = static_cast<uint32_t>(propose.ballot);
  } else {
    own->of_one_round &= own->ballot() == propose.ballot;
  }
  keep_highest(key, *own, propose.ballot, true, isn_of(propose));
  has_rivals ? tell_all(key) : tell(key, *own);
  return {.granted = true, .may_be_old = !key.flow.is_tcp() && !own->of_one_round};
}

bool Votes::release(const Key& key, NodeId host, Ballot floor) {
  bool released = false;
  Vote gone{};
  table_.erase(key, [&](const Vote& vote) {
    released = vote.host == host && floor != Ballot::kNone && vote.ballot() <= floor;
    const uint32_t inactive = by_shard_[key.shard].inactive;
    const uint32_t udp = by_shard_[key.shard].udp;
    if (released && vote.finished && key.flow.is_tcp() && inactive > 0) set_inactive(key.shard, inactive - 1);
    if (released && !key.flow.is_tcp() && udp > 0) set_udp(key.shard, udp - 1);
    gone = vote;
    return released;
  });
  if (!released) return false;
  if (!gone.of_one_round) seen_.erase(key, host);
  // A vote with no route has lost its round or been refused, and may be in the winner's way.
  tell(key, gone, key.flow.is_tcp() && gone.hold != HoldId::kNone ? VoteEvent::kEnding : VoteEvent::kGone);
  return true;
}

bool Votes::set_route(const Key& key, Route route, Isns isns) {
  Vote* own = nullptr;
  size_t count = 0;
  table_.each(key, [&](Vote& vote) {
    ++count;
    if (vote.host == route.host) own = &vote;
  });
  const bool is_plain = own != nullptr && count == 1 && route.hold != HoldId::kNone;
  if (is_plain) {
    uint16_t& unrouted = by_shard_[key.shard].unrouted[own->lap];
    if (own->hold == HoldId::kNone) own->of_one_round&& unrouted > 0 ? void(--unrouted) : unsettle(key.shard);
    take_route(*own, key.flow, route, isns);
    tell(key, *own);
    return true;
  }
  unsettle(key.shard);
  // It may be a late word of a host that has been retired since.
  if (own != nullptr && own->superseded && best(key).hold != HoldId::kNone && best(key).host != route.host)
    return true;
  table_.each(key, [&](Vote& vote) { take_route(vote, key.flow, route, isns); });
  const bool has_room = own != nullptr || !full(key.flow.protocol);
  if (own == nullptr && has_room) learn_isns(add(key, {.host = route.host, .hold = route.hold}), isns);
  tell_all(key);
  return has_room;
}

// Rule 6. The seal speaks only for the rounds with its own ISN, and up to its ballot.
bool Votes::finish(const Key& key, NodeId host, uint32_t isn, msg::Seal seal) {
  Vote* vote = find(key, host);
  if (vote == nullptr || !vote->has_isn || !is_same_syn(*vote, isn)) return false;
  if (seal.lasts_s != 0 && seal.lasts_s < Tombstones::kLongestS && key.flow.is_tcp() && vote->isn == isn &&
      vote->ballot() <= seal.ballot && (vote->of_one_round || !seen_.has(key, host))) {
    bury(key, host, isn, seal.lasts_s);
    if (vote->hold == HoldId::kNone) tell_buried(key);  // Its end will have a record.
    return release(key, host, seal.ballot);
  }
  if (vote->finished) return false;
  vote->finished = true;
  if (key.flow.is_tcp()) set_inactive(key.shard, by_shard_[key.shard].inactive + 1);
  tell(key, *vote, key.flow.is_tcp() ? VoteEvent::kEnding : VoteEvent::kChanged);
  return false;
}

bool Votes::merge(const Key& key, const msg::Listed& listed) {
  if (listed.lasts_s != 0) {
    bury(key, listed.route.host, listed.isn, listed.lasts_s);
    tell_buried(key);
    return false;
  }
  unsettle(key.shard);
  Vote* vote = find(key, listed.route.host);
  Vote& merged = vote != nullptr ? *vote : add(key, {.host = listed.route.host});
  merged.of_one_round = false;
  if (listed.ballot >= merged.ballot())
    merged.superseded = listed.superseded || (merged.superseded && listed.ballot == merged.ballot());
  keep_highest(key, merged, listed.ballot, listed.has_isn, listed.isn);
  if (listed.any_isn) note_isn(key, listed.route.host, std::nullopt);
  for (const uint32_t isn : listed.earlier_isns) note_isn(key, listed.route.host, isn);
  if (listed.has_isn && merged.isn == listed.isn) {
    learn_isns(merged, {listed.has_server_isn, listed.isn, listed.server_isn});
    merged.finished |= listed.finished;
  }
  // The source may be the one that has missed a release.
  const auto is_of_later_connection = [&](const Vote& kept) {
    return listed.has_isn && kept.isn != listed.isn && listed.ballot + kLinger < kept.ballot();
  };
  const bool outdated = merged.superseded || table_.find(key, is_of_later_connection) != nullptr;
  const bool new_route =
      listed.route.hold != HoldId::kNone && !outdated && (vote == nullptr || vote->hold != listed.route.hold);
  if (new_route) set_route(key, listed.route);
  if (new_route && !key.flow.is_tcp()) merged.finished = listed.finished;
  tell(key, merged);
  return vote == nullptr || new_route;
}

void Votes::redate(const Key& key, NodeId host, Ballot latest) {
  Vote* vote = find(key, host);
  if (vote == nullptr || vote->ballot() <= latest) return;
  vote->ballot_ms = static_cast<uint64_t>(latest);
  if (key.flow.is_tcp()) {
    if (const uint32_t isn = vote->isn; vote->has_isn) note_isn(key, host, isn);
    vote->has_isn = vote->finished = vote->of_one_round = false;
  }
  tell(key, *vote);
}

Vote& Votes::restore(const Key& key, const msg::Listed& listed) {
  const NodeId host = listed.route.host;
  if (listed.any_isn) seen_.add(key, host, std::nullopt);
  for (const uint32_t isn : listed.earlier_isns) seen_.add(key, host, isn);
  Vote* known = find(key, host);
  return known != nullptr ? *known = Vote::of(listed) : table_.add(key, Vote::of(listed));
}

void Votes::clear(const Key& key) {
  while (const Vote* vote = table_.find(key)) {
    const NodeId host = vote->host;
    seen_.erase(key, host);
    table_.erase(key, [&](const Vote& one) { return one.host == host; });
  }
}

void Votes::clear(ShardId shard) {
  if (changes_) burials_.emplace_back(shard, msg::Listed{});  // Which tells a successor to do the same.
  table_.clear(shard);
  buried_ -= std::exchange(by_shard_[shard].tombstones, {}).size();
}

msg::Listed Votes::listed(ShardId shard, const Flow& flow, const Vote& vote) const {
  msg::Listed listed{flow};
  vote.describe(listed);
  if (!seen_.empty()) seen_.list(hasher_.key(flow, shard), listed);
  return listed;
}

size_t Votes::active(Protocol protocol) const {
  const size_t udp = std::min(udp_, table_.size());
  if (protocol != Protocol::kTcp) return udp;
  const size_t rest = size() - udp;
  return rest - std::min({inactive_ + buried_, std::max(limit_, kLeastInactiveShare), rest});
}

size_t Votes::bytes() const {
  size_t total = table_.bytes();
  for (const Shard& shard : by_shard_) total += shard.tombstones.bytes();
  return total;
}

void Votes::set_inactive(ShardId shard, size_t count) {
  inactive_ += count - std::exchange(by_shard_[shard].inactive, count);
}

void Votes::set_udp(ShardId shard, size_t count) {
  udp_ += count - std::exchange(by_shard_[shard].udp, count);
}

void Votes::on_audited(ShardId shard, size_t inactive, size_t udp) {
  set_inactive(shard, inactive);
  set_udp(shard, udp);
  seen_.erase_expired(shard);
  by_shard_[shard].is_unsettled = false;
}

bool Votes::begin_lap(ShardId shard) {
  Shard& counts = by_shard_[shard];
  counts.lap = !counts.lap;
  return std::exchange(counts.unrouted[counts.lap], 0) == 0 && !counts.is_unsettled;
}

Route Votes::best(const Key& key) const {
  const Vote* vote = best_vote(key);
  return vote != nullptr ? vote->route() : Route{};
}

const Vote* Votes::best_vote(const Key& key) const {
  const Vote* best = nullptr;
  table_.find(key, [&](const Vote& vote) {
    best = &vote;
    return vote.hold != HoldId::kNone;
  });
  return best;
}

}  // namespace ff
