#include "fabric/reset/prober.h"

#include "fabric/lookup/minders.h"

namespace ff {
namespace {

constexpr uint32_t kUrgentRounds = kAnswerDue / kClientAnswersEvery;
constexpr Duration kLeastStagger = 30ms;
constexpr uint32_t kAllJoinedIn = 2;
// The later rounds are for clients behind a slow router. Each must be reset within 2 s of its route's move.
constexpr Duration kBetweenLateRounds = 2 * kBetweenProbes;
constexpr uint32_t kRounds = kUrgentRounds + kSlowestRouterTakes / kBetweenLateRounds + 1;
static_assert(kBetweenLateRounds + 5 * kLongestTrip + kBeat <= kAnswerDue);
// Each probe comes back as work for every site, so probes go no faster than they must: at a fifteenth of the
// full pace until their pass is late.
constexpr int64_t kProbesPerSecond = 300'000;
constexpr size_t kUnhurriedProbeCost = 15;
constexpr int64_t kProbeBurst = kProbesPerSecond / 100;  // The packet loop may sleep for 10 ms.
constexpr Duration kRest = 4ms;         // So that probes, and the messages that they cause, share datagrams.
constexpr size_t kScansPerProbe = 200;  // What they cost, compared.
constexpr size_t kFindsPerProbe = 20;
constexpr size_t kMostAtOnce = 300;  // Probes, or scans as dear. Packets wait meanwhile.
// Each is a question in other homes' inboxes, and so few do not make those fall behind.
constexpr size_t kMostLateLookups = 1024;

}  // namespace

Prober::Prober(Node& node, Home& home, const Witnesses& witnesses,
               std::function<void(const Key&, Route)> on_silent_client)
    : node_(node),
      home_(home),
      witnesses_(witnesses),
      on_silent_client_(std::move(on_silent_client)),
      allowance_(kProbesPerSecond, kProbeBurst) {}

Time Prober::tick() {
  const Time now = node_.now();
  const uint64_t changes = node_.peers.changes() + node_.services.lists();
  if (std::exchange(changes_seen_, changes) != changes || now >= grace_ends_at_) find_troubled_hosts();
  if (std::exchange(failures_seen_, node_.peers.failures()) != node_.peers.failures()) failed_at_ = now;
  begin_rebuilt_passes();
  size_t work = 0;
  while (work < kMostAtOnce && allowance_.open(now)) {
    if (!current_) {
      if (passes_.empty()) return take_up_quiet_flows();
      const auto& [due, next] = *passes_.begin();
      if (due > now) return std::min(std::max(due, now + kRest), take_up_quiet_flows());
      if (must_yield(next)) return now + 1ms;
      Pass pass = std::move(passes_.extract(passes_.begin()).mapped());
      if (const Time later = earliest(pass); later > now) {
        passes_.emplace(later, std::move(pass));
        continue;
      }
      current_ = std::move(pass);
      work += find_targets(*current_);
      if (targets_.empty() && !has_put_off_ && current_->round + 1 == kUrgentRounds &&
          node_.peers.has_quorum()) {
        current_.reset();
        continue;
      }
    }
    probe_targets();
  }
  return allowance_.open(now) ? now : allowance_.opens_at() + kRest;
}

// Players' packets come first, and the inbox or the quorum's return may bring news that spares the probes.
bool Prober::must_yield(const Pass& pass) const {
  return (node_.load.behind() && node_.now() < pass.hurry_at + kProbesYieldFor) ||
         (pass.round > 0 && witnesses_.answers_are_kept());
}

void Prober::find_troubled_hosts() {
  grace_ends_at_ = Time::max();
  decltype(troubled_) troubled;
  for (const Duration grace : node_.services.graces()) troubled[grace] = find_troubled_hosts(grace);
  troubled_ = std::move(troubled);
}

std::map<NodeId, Prober::Trouble> Prober::find_troubled_hosts(Duration grace) {
  auto fresh = std::make_shared<Hosts>(grace);
  const std::map<NodeId, Trouble>& before = troubled_[grace];
  std::map<NodeId, Trouble> troubled;
  Duration spread = kFirstProbesWithin;
  Duration longest_trouble{};
  const auto note = [&](NodeId host, bool dead, Duration trouble) {
    const auto known = before.find(host);
    // A verdict that comes long after the doubt finds the clients' answers forgotten.
    const bool begin =
        known == before.end() ||
        (dead && !known->second.dead && node_.now() - known->second.probed_at > kDeadAfter + kBetweenProbes);
    if (begin) {
      fresh->add(host);
      spread = std::min(spread, dead && grace == Duration{} ? Duration{} : kFirstProbesWithin - trouble);
      longest_trouble = std::max(longest_trouble, trouble);
    }
    troubled[host] = {begin ? node_.now() : known->second.probed_at, dead};
  };
  const Membership& membership = *node_.peers.membership();
  const auto look_at = [&](const Peer& peer) {
    // A stalled agent's verdict is seconds away, and its clients' answers would be too old by then.
    if (!node_.peers.doubted(peer) || node_.peers.stalled(peer)) return;
    const Duration spared = peer.departed ? Duration{} : grace;
    if (const Duration left = grace_left(node_.peers, grace, peer.info.id); left > Duration{}) {
      grace_ends_at_ = std::min(grace_ends_at_, node_.now() + left);
      return;
    }
    note(peer.info.id, node_.peers.health(peer) == Health::kDead, node_.peers.trouble(peer) - spared);
  };
  for (const SiteMembers& site : membership.sites) {
    for (const HostRecord& host : *site.hosts) look_at(*node_.peers.find(host.node.id));
  }
  // Every voter that is left may lack etcd, and know the host only from its votes.
  for (const NodeId id : node_.peers.unlisted()) {
    if (const Peer* peer = node_.peers.find(id)) look_at(*peer);
  }
  for (const Retirement& retirement : membership.retired) note(retirement.host, true, {});
  if (!fresh->ids.empty()) begin_passes(fresh, longest_trouble, spread);
  return troubled;
}

void Prober::begin_passes(const std::shared_ptr<const Hosts>& hosts, Duration trouble, Duration spread) {
  std::vector<ShardId> shards;
  for (uint32_t index = 0; index < node_.settings.shards; ++index) {
    if (home_.seats().votes(static_cast<ShardId>(index))) shards.push_back(static_cast<ShardId>(index));
  }
  for (int64_t done = 0; const ShardId shard : shards) {
    const Time hurry_at = node_.now() + spread * ++done / std::ssize(shards);
    passes_.emplace(node_.now(), Pass{hosts, shard, hurry_at, node_.now() - trouble, node_.now()});
  }
}

// Its votes may have come after every home's passes, or it had no seat when those were planned.
void Prober::begin_rebuilt_passes() {
  const std::vector<ShardId> shards = home_.transfers().take_rebuilt();
  const Time now = node_.now();
  for (const auto& [grace, troubled] : troubled_) {
    if (shards.empty() || troubled.empty()) continue;
    auto hosts = std::make_shared<Hosts>(grace);
    for (const auto& [host, trouble] : troubled) hosts->add(host);
    for (const ShardId shard : shards)
      passes_.emplace(now, Pass{hosts, shard, now, now - kDoubtIsDeathAfter, now});
  }
}

size_t Prober::rank(ShardId shard) const {
  return Minders(node_.peers, home_.seats(), shard).place_of(node_.self.site);
}

// An answer that the router gives to an ingress that has just failed costs the client's next one too.
Time Prober::earliest(const Pass& pass) const {
  if (!follows_failure(pass)) return {};
  return std::min(failed_at_ + kBetweenProbes, pass.began_at + kDoubtIsDeathAfter);
}

// One of any witnesses has the vote, and they have all joined by the third round. But while most
// answers are still in queues, they take turns.
bool Prober::is_my_turn(const Pass& pass) const {
  const size_t place = rank(pass.shard);
  const size_t witnesses = home_.seats().panel(pass.shard).witnesses();
  if (pass.round >= kUrgentRounds || witnesses_.answers_are_late()) return place == pass.round % witnesses;
  return place < (pass.round < kAllJoinedIn ? pass.round + 1 : witnesses);
}

// Returns what the search and its probes cost.
size_t Prober::find_targets(Pass& pass) {
  has_put_off_ = false;
  const bool has_forgotten = pass.round > 0 && pass.forgotten != witnesses_.forgotten(pass.shard);
  if (pass.is_listed && pass.unheard.empty() && !has_forgotten) return 0;
  const bool is_turn = is_my_turn(pass);
  const bool scans = has_forgotten || (is_turn && !pass.is_listed);
  const size_t cost = scans ? scan(pass, is_turn) : go_through_list(pass, is_turn);
  allowance_.spend(node_.now(), cost);
  if (has_put_off_ && pass.round == 0) put_off_.passes.push_back(pass);
  const auto is_same = [&](const Pass& other) {
    return other.shard == pass.shard && other.hosts == pass.hosts;
  };
  if (has_put_off_ && pass.round >= kUrgentRounds && std::ranges::none_of(late_.passes, is_same))
    late_.passes.push_back(pass);
  return cost + targets_.size();
}

size_t Prober::scan(Pass& pass, bool is_turn) {
  const FlowTable<Vote>& table = home_.votes().table();
  const auto may_be_unheard = [&sieve = pass.hosts->sieve](const Vote& vote) {
    return sieve[Hosts::hole_of(vote.host)] > (vote.heard || vote.superseded);
  };
  pass.unheard.clear();
  pass.is_listed = false;
  table.select(pass.shard, may_be_unheard, [&](const auto& packed, const Vote& vote) {
    if (vote.finished && packed.protocol == Protocol::kTcp) return;
    const Flow flow = packed.unpack();
    if (consider(pass, flow, vote, is_turn) && pass.round > 0 && !has_put_off_)
      pass.unheard.emplace_back(node_.hasher.key(flow, pass.shard), NodeId{vote.host});
  });
  if (pass.round > 0) {
    pass.is_listed = is_turn && !has_put_off_;
    if (!has_put_off_) pass.forgotten = witnesses_.forgotten(pass.shard);
  }
  return table.size(pass.shard) / kScansPerProbe;
}

size_t Prober::go_through_list(Pass& pass, bool is_turn) {
  const size_t listed = pass.unheard.size();
  for (const auto& [key, host] : pass.unheard) home_.votes().table().prefetch(key.spot());
  std::erase_if(pass.unheard, [&](const auto& one) {
    const Vote* vote = home_.votes().find(one.first, one.second);
    return vote == nullptr || !consider(pass, one.first.flow, *vote, is_turn);
  });
  return listed / kFindsPerProbe;
}

// Returns whether a later round must look at the vote again.
bool Prober::consider(const Pass& pass, const Flow& flow, const Vote& vote, bool is_turn) {
  if (vote.heard || vote.superseded || (vote.finished && flow.is_tcp()) || !is_meant(pass, flow, vote.host))
    return false;
  if (node_.peers.alive(vote.host)) return troubled_[pass.hosts->grace].contains(NodeId{vote.host});
  if (is_in_grace(node_, flow, vote.host)) return false;  // It has been back since.
  // Its lookup needs no answer from the client, so the next round is soon enough.
  if (!flow.is_tcp() && !vote.finished && node_.peers.may_be_hitch(vote.host)) return true;
  if (!is_turn) return pass.is_listed;
  if (vote.finished && (pass.round >= kUrgentRounds || !quiet_flows_.take(node_.now()))) {
    has_put_off_ = true;
  } else {
    targets_.push_back({flow, vote});
  }
  return true;
}

void Prober::probe_targets() {
  const size_t cost = node_.now() < current_->hurry_at ? kUnhurriedProbeCost : 1;
  for (; !targets_.empty() && allowance_.open(node_.now()); targets_.pop_back()) {
    allowance_.spend(node_.now(), cost);
    const auto& [flow, vote] = targets_.back();
    // A client that is still connecting would answer with a RST, which closes its NAT's mapping.
    const bool may_be_connecting = !vote.has_server_isn && node_.clocks.ballot() < vote.ballot() + kDeadline;
    if (flow.is_tcp() && !may_be_connecting &&
        (!home_.is_half_open(flow, vote.route()) || half_open_probes_.take(node_.now())))
      node_.notifier.probe(flow, vote.isns(), Counter::kProbeDyingHost);
    // Even with no route: the host may have replied, and died before it could announce one.
    if (!flow.is_tcp()) on_silent_client_(node_.hasher.key(flow), vote.route());
  }
  if (targets_.empty()) schedule_next(*std::exchange(current_, std::nullopt));
}

// They pause before the others' errors are due. Once their own are late anyway, new connections come first.
Time Prober::take_up_quiet_flows() {
  const Time now = node_.now();
  while (!put_off_.passes.empty() &&
         now + kSuspectAfter >= put_off_.passes.front().began_at + kRouterLeavesWithin) {
    put_off_.passes.pop_front();
    put_off_.targets.clear();
  }
  if (!put_off_.passes.empty()) return take_up(put_off_, kMostAtOnce);
  if (late_.passes.empty()) return Time::max();
  return take_up(
      late_, std::min(kMostLateLookups - std::min(node_.load.open_lookups(), kMostLateLookups), kMostAtOnce));
}

Time Prober::take_up(QuietFlows& quiet, size_t most) {
  const Time now = node_.now();
  if (node_.load.behind() || most == 0) return now + 1ms;
  if (quiet.targets.empty()) {
    const Pass& pass = quiet.passes.front();
    FlowTable<Vote>& table = home_.votes().table();
    allowance_.spend(now, table.size(pass.shard) / kScansPerProbe);
    table.select(
        pass.shard, [](const Vote& vote) { return vote.finished && !vote.heard && !vote.superseded; },
        [&](const auto& flow, const Vote& vote) {
          if (flow.protocol == Protocol::kUdp && is_meant(pass, flow.unpack(), vote.host))
            quiet.targets.push_back({flow.unpack(), vote});
        });
  }
  for (size_t taken = 0; taken < most && !quiet.targets.empty(); ++taken, quiet.targets.pop_back()) {
    const auto& [flow, vote] = quiet.targets.back();
    allowance_.spend(now, 1);
    if (!node_.peers.alive(vote.host)) on_silent_client_(node_.hasher.key(flow), vote.route());
  }
  if (quiet.targets.empty()) quiet.passes.pop_front();
  return std::max(now, allowance_.opens_at());
}

// A probe that takes a quicker way than the one before comes too soon, and is ignored. The second round
// allows for a little of that, and the second home, which follows the first, for the rest. After a further
// failure, an answer may have been lost at any moment.
void Prober::schedule_next(Pass pass) {
  const Time now = node_.now();
  const bool repeats =
      follows_failure(pass) && now + kSuspectAfter + kProbeAgainAfter < pass.began_at + kAnswerDue;
  const Duration usual = pass.round < kUrgentRounds ? kBetweenProbes : kBetweenLateRounds;
  Time due = now + (repeats ? kProbeAgainAfter : usual);
  if (pass.round == 0) {
    const Duration stagger = rank(pass.shard) == 1 ? node_.peers.longest_round_trip() : Duration{};
    due += std::clamp(stagger, kLeastStagger, kSuspectAfter);
  }
  pass.hurry_at = due + kBeat;
  if (!repeats || pass.round < kAllJoinedIn) ++pass.round;
  if (pass.round < kRounds) passes_.emplace(due, std::move(pass));
}

}  // namespace ff
