#include "fabric/connection/auditor.h"

namespace ff {
namespace {

constexpr Duration kAuditLap = 2s;
constexpr int64_t kAuditScansPerSecond = 2'000'000;
constexpr Duration kAuditUnroutedAfter = 3s;
constexpr Duration kAuditRoutedAfter = 2min;  // Most connections have been released by then.
// Each lap audits one in so many old routes. A small table can afford more.
constexpr uint32_t kLapsPerSlowAudit = 64;
constexpr uint32_t kLapsPerSlowAuditIfSmall = 16;
constexpr size_t kSmallTable = 1024;
// A shard with nothing but old routes to audit is scanned once in so many laps, unless it is tiny.
constexpr uint32_t kLapsPerCalmScan = 8;
constexpr size_t kTinyShard = 16;
constexpr size_t kScansPerRedating = 16;
constexpr size_t kTombstonesLikeAVote = 4;

// A vote's rounds are kMargin old when it is redated. The difference allows for a clock that lags, and the
// new ballot is yet below its host's floor.
constexpr Duration kRedatedAge = kFloorLag + 1s;
static_assert(kRedatedAge + kFloorLag <= kMargin);

// A younger vote is still counted by its shard.
bool lacks_its_route(const Vote& vote, Ballot now) {
  return vote.hold == HoldId::kNone && (!vote.of_one_round || now >= vote.ballot() + kDeadline);
}

// A silent host's TCP votes stay as they are until there is news of it. Its UDP flows end with time.
bool needs_next_lap(const Vote& vote, Protocol protocol, bool host_is_silent, Ballot now) {
  return host_is_silent ? protocol != Protocol::kTcp : lacks_its_route(vote, now);
}

bool is_misdated(const Vote& vote, Ballot now) { return vote.ahead || vote.ballot() > now + kFloorLag; }

bool is_due(const Vote& vote, Ballot now, bool slow_turn) {
  if (vote.disputed) return true;
  return vote.hold != HoldId::kNone ? slow_turn && vote.ballot() + kAuditRoutedAfter < now
                                    : vote.ballot() + kAuditUnroutedAfter < now;
}

}  // namespace

Auditor::Auditor(Node& node, Votes& votes, const LastHolds& last_holds)
    : node_(node),
      votes_(votes),
      last_holds_(last_holds),
      sweeper_(node.settings.shards, kAuditLap, kAuditScansPerSecond) {}

void Auditor::on_membership(const Membership& membership) {
  const absl::flat_hash_map<NodeId, Time> before = std::exchange(stopped_at_, {});
  for (const Retirement& retirement : membership.retired) {
    if (retirement.may_run_at) continue;  // It may be cut off, and still be answering.
    const auto known = before.find(retirement.host);
    stopped_at_[retirement.host] =
        known != before.end() ? known->second : node_.clocks.awake() - stopped_for_at_least(retirement);
  }
}

void Auditor::drop_if_ended(const Key& key) {
  if (key.flow.is_tcp()) return;
  const Vote* vote = votes_.table().find(
      key, [&](const Vote& one) { return node_.peers.retired(one.host) && may_go(key.flow, one.host); });
  if (vote != nullptr && votes_.release(key, vote->host, Ballot{UINT64_MAX}))
    node_.counters.add(Counter::kVoteForgotten);
}

// Rule 15. This home's map may be out of date, so only the host can free a vote that seems to be left over.
void Auditor::ask(NodeId host, const Flow& flow, ShardId shard) {
  node_.transport.send(host, node_.hasher.is_stray(flow, shard)
                                 ? msg::Query{shard, flow, msg::Asker::kFormerHome}
                                 : msg::Query{0, flow});
}

// No datagram shows whether it is of the old flow or a new one, so only time frees a UDP tuple.
bool Auditor::may_go(const Flow& flow, NodeId host) const {
  if (node_.peers.forgotten(host)) return !node_.peers.may_be_missing(host);
  if (flow.is_tcp()) return node_.peers.lapsed(host);
  const auto stopped = stopped_at_.find(host);
  if (stopped == stopped_at_.end()) return false;
  const Duration waited = node_.clocks.awake() - stopped->second;
  const std::optional<Duration> timeout = udp_timeout_of(node_.settings.services, flow);
  if (!timeout) return waited >= kUdpIdle;
  return node_.peers.lapsed(host) ||
         (waited > *timeout + kLinger + kMargin && node_.services.timeouts_are_agreed());
}

Time Auditor::tick() {
  if (std::exchange(failures_seen_, node_.peers.failures()) != node_.peers.failures()) {
    busy_until_ = node_.now() + kAnswerDue;
    ++news_;
  }
  // Votes care only whether their hosts have failed or come back, and not for weights or drains.
  if (std::exchange(changes_seen_, node_.peers.changes()) != node_.peers.changes()) {
    size_t silent = 0;
    node_.peers.each([&](const Peer& peer) { silent += peer.is_host && !node_.peers.alive(peer) ? 1 : 0; });
    news_ += std::exchange(silent_hosts_, silent) != silent ? 1 : 0;
  }
  return sweeper_.run(node_.now(), [this](ShardId shard) {
    return node_.load.weigh(votes_.sweep_tombstones(shard) / kTombstonesLikeAVote + audit(shard));
  });
}

// How many laps a scan in this one stands for, or 0 if the shard needs none.
uint32_t Auditor::take_turns(ShardId shard, uint32_t turn) {
  Scan& last = scans_[shard];
  ++last.laps_ago;
  // The seconds after a failure are the busiest, and only a full table needs its news at once.
  const bool news_can_wait = node_.now() < busy_until_ && !votes_.nearly_full();
  const bool is_calm = votes_.begin_lap(shard) && (last.news == news_ || news_can_wait);
  if (is_calm && !last_holds_.has_news() && votes_.table().size(shard) > kTinyShard &&
      turn % kLapsPerCalmScan != 0)
    return 0;
  return std::exchange(last, {news_}).laps_ago;
}

// A vote is marked at one turn, and redated at the next if it still has the mark. Only with a quorum and its
// host in sight is our own clock known to be the fabric's.
size_t Auditor::redate(ShardId shard) {
  votes_.unsettle(shard);
  if (!node_.peers.has_quorum() || node_.clocks.awake() < redated_at_[shard] + kMargin) return 0;
  redated_at_[shard] = node_.clocks.awake();
  const Ballot now = node_.clocks.ballot();
  std::vector<std::pair<Flow, NodeId>> marked;
  votes_.table().scan(shard, [&](const auto& flow, Vote& vote) {
    if (!is_misdated(vote, now) || !node_.peers.alive(vote.host)) return;
    if (vote.ahead) marked.emplace_back(flow.unpack(), NodeId{vote.host});
    vote.ahead = !vote.ahead;
  });
  for (const auto& [flow, host] : marked) {
    votes_.redate(node_.hasher.key(flow, shard), host, now - kRedatedAge);
    node_.counters.add(Counter::kAudits);
    ask(host, flow, shard);
  }
  return votes_.table().size(shard) + kScansPerRedating * marked.size();
}

void Auditor::probe_if_lost(const Flow& flow, const Vote& vote) {
  if (flow.is_tcp() && vote.has_server_isn && !vote.finished && last_holds_.is_lost(vote.route()))
    node_.notifier.probe(flow, vote.isns(), Counter::kProbeDyingHost);
}

void Auditor::ask_if_due(ShardId shard, const auto& flow, Vote& vote, Turns turns) {
  const bool slow_turn = ((turns.last + flow.client_port) & (turns.of - 1)) < turns.count;
  if (!is_due(vote, node_.clocks.ballot(), slow_turn)) return;
  vote.disputed = false;
  node_.counters.add(Counter::kAudits);
  ask(vote.host, flow.unpack(), shard);
}

size_t Auditor::audit(ShardId shard) {
  const size_t scanned = votes_.table().size(shard);
  const Ballot now = node_.clocks.ballot();
  // Each process begins at another turn, or homes that keep restarting would copy the same stale votes from
  // each other for ever.
  const uint32_t turn = sweeper_.laps() + shard + static_cast<uint32_t>(node_.settings.random_seed);
  const uint32_t laps = votes_.table().size() <= kSmallTable ? kLapsPerSlowAuditIfSmall : kLapsPerSlowAudit;
  const uint32_t turns = take_turns(shard, turn);
  if (turns == 0) return 0;
  bool looks_again = false;
  size_t inactive = 0;
  size_t udp = 0;
  bool has_misdated = false;
  const auto keep = [&](const auto& flow, Vote& vote) {
    Peer* host = node_.peers.find(vote.host);
    if (host == nullptr && may_go(flow.unpack(), vote.host)) {
      node_.counters.add(Counter::kVoteForgotten);
      return false;
    }
    const bool silent = host != nullptr ? !node_.peers.alive(*host) : node_.peers.retired(vote.host);
    inactive += static_cast<size_t>(silent || (vote.finished && flow.protocol == Protocol::kTcp));
    udp += static_cast<size_t>(!silent && flow.protocol != Protocol::kTcp);
    looks_again |= host == nullptr || needs_next_lap(vote, flow.protocol, silent, now);
    if (silent || host == nullptr) return true;
    if (vote.heard) vote.heard = false;
    if (last_holds_.may_know_lost_holds()) probe_if_lost(flow.unpack(), vote);
    has_misdated |= is_misdated(vote, now);
    ask_if_due(shard, flow, vote, {turn, turns, laps});
    return true;
  };
  if (scanned > 0) votes_.sweep(shard, keep);
  votes_.on_audited(shard, inactive, udp);
  if (looks_again) votes_.unsettle(shard);
  return scanned + (has_misdated ? redate(shard) : 0);
}

}  // namespace ff
