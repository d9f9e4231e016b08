#include "fabric/home/votes.h"

#include "fabric/common/clocks.h"

namespace ff {
namespace {

// The tuple's client may have moved on to another connection, which a probe with these numbers could harm.
void forget_connection(Vote& vote) { vote.has_server_isn = vote.finished = false; }

void learn_isns(Vote& vote, Isns isns) {
  if (!isns.known) return;
  if (vote.has_isn && vote.isn != isns.client) return forget_connection(vote);
  vote.has_isn = vote.has_server_isn = true;
  vote.isn = isns.client;
  vote.server_isn = isns.server;
}

void keep_highest(Vote& vote, Ballot ballot, bool has_isn, uint32_t isn) {
  // The hold may have ended, and its release been lost. The admit brings the route again.
  if (has_isn && vote.isn != isn && vote.ballot() + kLinger < ballot) vote.hold = HoldId::kNone;
  if (has_isn && (ballot >= vote.ballot() || !vote.has_isn)) {
    vote.closed = vote.closed && ballot <= vote.ballot();
    if (vote.isn != isn) forget_connection(vote);
    vote.finished = vote.finished && ballot <= vote.ballot();
    vote.isn = isn;
    vote.has_isn = true;
  }
  vote.ballot_ms = static_cast<uint64_t>(std::max(vote.ballot(), ballot));
}

}  // namespace

bool Vote::may_be_stale_for(uint32_t seq, Ballot now) const {
  constexpr uint64_t kBytesPerMs = 64;  // More than a game's client sends.
  if (!has_isn) return true;
  if (ballot() + kLinger >= now) return false;
  return seq - isn > (static_cast<uint64_t>(now) - ballot_ms) * kBytesPerMs;
}

Votes::Outcome Votes::vote(const Key& key, NodeId host, Ballot ballot, uint32_t isn) {
  note_change(key);
  Vote* own = nullptr;
  const Vote* rival = table_.find(key, [&](Vote& vote) {
    if (vote.host == host) own = &vote;
    return vote.host != host;
  });
  if (rival != nullptr) {
    table_.each(key, [&](Vote& vote) {
      if (vote.isn != isn) vote.has_server_isn = false;
    });
    return {.rival = rival->host};
  }
  if (own == nullptr && full()) return {};
  keep_highest(own != nullptr ? *own : table_.add(key, {.host = host}), ballot, true, isn);
  return {.granted = true};
}

bool Votes::release(const Key& key, NodeId host, Ballot floor) {
  note_change(key);
  const size_t before = table_.size();
  table_.erase(key, [&](const Vote& vote) { return vote.host == host && vote.ballot() <= floor; });
  return table_.size() < before;
}

bool Votes::set_route(const Key& key, Route route, Isns isns) {
  note_change(key);
  bool found = false;
  table_.each(key, [&](Vote& vote) {
    vote.hold = vote.host == route.host ? route.hold : HoldId::kNone;
    vote.has_server_isn = vote.has_server_isn && vote.host == route.host;
    if (vote.host != route.host) return;
    found = true;
    learn_isns(vote, isns);
  });
  if (found) return true;
  if (full()) return false;
  learn_isns(table_.add(key, {.host = route.host, .hold = route.hold}), isns);
  return true;
}

void Votes::finish(const Key& key, NodeId host, uint32_t isn) {
  note_change(key);
  Vote* vote = find(key, host);
  if (vote != nullptr && vote->has_isn && vote->isn == isn) vote->finished = true;
}

bool Votes::merge(const Key& key, const msg::Listed& listed) {
  note_change(key);
  Vote* vote = find(key, listed.route.host);
  Vote& merged = vote != nullptr ? *vote : table_.add(key, {.host = listed.route.host});
  keep_highest(merged, listed.ballot, listed.has_isn, listed.isn);
  if (listed.has_isn && merged.isn == listed.isn) {
    learn_isns(merged, {listed.has_server_isn, listed.isn, listed.server_isn});
    merged.finished |= listed.finished;
  }
  // The source may be the one that has missed a release.
  const auto is_of_later_connection = [&](const Vote& kept) {
    return listed.has_isn && kept.isn != listed.isn && listed.ballot + kLinger < kept.ballot();
  };
  const bool outdated = table_.find(key, is_of_later_connection) != nullptr;
  const bool new_route =
      listed.route.hold != HoldId::kNone && !outdated && (vote == nullptr || vote->hold != listed.route.hold);
  if (new_route) set_route(key, listed.route);
  return vote == nullptr || new_route;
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
