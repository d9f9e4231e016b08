#include "fabric/home/prober.h"

#include "hashing/mix.h"

namespace ff {
namespace {

// The first answers may go to a site that the router has yet to leave.
constexpr Duration kBetweenRounds = kBetweenProbes;
constexpr Duration kLeastStagger = 30ms;
constexpr Duration kLongestStagger = 200ms;
constexpr uint32_t kUrgentRounds = 4;
// The first two homes go on at half the pace, for clients behind a slow router.
constexpr uint32_t kRounds = 25;
constexpr uint32_t kEveryoneJoins = 2;
constexpr uint32_t kEncores = 3;
// Each probe comes back as work for every site, so probes go no faster than they must. A pass begins at a
// fifteenth of the full pace, which is enough for most fabrics to have their answers by the verdict. If it
// falls behind it goes at a third, and at the full pace only when the resets' deadline is in danger.
constexpr int64_t kProbesPerSecond = 300'000;
constexpr size_t kLeisurelyProbeCost = 15;
constexpr size_t kBriskProbeCost = 3;
constexpr Duration kLeisureEnds = 500ms;  // For the last shard's first pass, from the suspicion.
constexpr Duration kBriskLasts = 350ms;
constexpr Duration kLaterPassSlips = 50ms;
constexpr int64_t kProbeBurst = kProbesPerSecond / 100;  // The packet loop may sleep for 10 ms.
constexpr size_t kScansPerProbe = 200;                   // What they cost, compared, with the lookup.

}  // namespace

Prober::Prober(Node& node, Home& home, std::function<void(const Key&, Route)> look_up)
    : node_(node), home_(home), look_up_(std::move(look_up)), allowance_(kProbesPerSecond, kProbeBurst) {}

Time Prober::tick() {
  if (std::exchange(changes_seen_, node_.peers.changes()) != node_.peers.changes()) find_troubled_hosts();
  if (std::exchange(failures_seen_, node_.peers.failures()) != node_.peers.failures())
    failed_at_ = node_.now();
  while (allowance_.open(node_.now())) {
    if (!current_) {
      // The marks that would spare a later pass its probes may be in the queue.
      if (first_passes_.empty() && node_.load.inbox_behind()) return node_.now() + 1ms;
      if (first_passes_.empty()) {
        const Time due = later_passes_.empty() ? Time::max() : later_passes_.begin()->first;
        if (due > node_.now()) return due;
        current_ = std::move(later_passes_.extract(later_passes_.begin()).mapped());
        move_up(*current_);
        if (const Time later = earliest(*current_); later > node_.now()) {
          later_passes_.emplace(later, *std::exchange(current_, std::nullopt));
          continue;
        }
      } else {
        current_ = std::move(first_passes_.front());
        first_passes_.pop_front();
      }
      scan(*current_);
    }
    probe_targets();
  }
  return allowance_.opens_at() + 200us;
}

void Prober::find_troubled_hosts() {
  auto fresh = std::make_shared<Hosts>();
  std::map<NodeId, Trouble> troubled;
  Duration leisure = kLeisureEnds;
  Duration longest_trouble{};
  const auto note = [&](NodeId host, bool dead, Duration trouble) {
    const auto known = troubled_.find(host);
    // A verdict that comes long after the doubt finds the ingresses' cases closed.
    const bool begin =
        known == troubled_.end() ||
        (dead && !known->second.dead && node_.now() - known->second.probed_at > kDeadAfter + kBetweenRounds);
    if (begin) {
      fresh->ids.insert(host);
      fresh->sieve[Hosts::hole_of(host)] = true;
      leisure = std::min(leisure, dead ? Duration{} : kLeisureEnds - trouble);
      longest_trouble = std::max(longest_trouble, trouble);
    }
    troubled[host] = {begin ? node_.now() : known->second.probed_at, dead};
  };
  const Membership& membership = *node_.peers.membership();
  for (const SiteMembers& site : membership.sites) {
    for (const HostRecord& host : *site.hosts) {
      const Peer& peer = *node_.peers.find(host.node.id);
      if (node_.peers.doubted(peer))
        note(host.node.id, node_.peers.health(peer) == Health::kDead, node_.peers.trouble(peer));
    }
  }
  for (const Retirement& retirement : membership.retired) note(retirement.host, true, {});
  troubled_ = std::move(troubled);

  if (!fresh->ids.empty()) begin_passes(fresh, leisure, longest_trouble);
}

void Prober::begin_passes(const std::shared_ptr<const Hosts>& hosts, Duration leisure, Duration trouble) {
  std::vector<ShardId> shards;
  for (uint32_t index = 0; index < node_.settings.shards; ++index) {
    if (home_.seats().mine(static_cast<ShardId>(index))) shards.push_back(static_cast<ShardId>(index));
  }
  for (int64_t done = 0; const ShardId shard : shards) {
    ++done;
    const auto after = [&](Duration whole) { return node_.now() + whole * done / std::ssize(shards); };
    first_passes_.push_back({hosts, shard, rank(shard), node_.peers.failures(), after(leisure),
                             after(leisure + kBriskLasts), node_.now() + kDoubtIsDeathAfter - trouble});
  }
}

// This home's place among the shard's live ones, in an order that is shuffled for each shard. Homes that
// disagree about a third still agree about each other. One that is catching up may lack the votes.
uint32_t Prober::rank(ShardId shard) const {
  const auto turn = [&](SiteId site) {
    const bool behind = node_.peers.site(site).view.settled == Revision::kNone;
    return std::pair(behind, remix(uint64_t{shard} * kMaxSites + site));
  };
  const size_t ahead = node_.settings.count_sites(
      [&](SiteId site) { return home_.seats().alive(shard, site) && turn(site) < turn(node_.self.site); });
  return static_cast<uint32_t>(ahead);
}

// The homes ahead may have failed along with the ingresses whose marks the others trust.
void Prober::move_up(Pass& pass) const {
  if (node_.peers.failures() != pass.failures) pass.rank = std::min(pass.rank, rank(pass.shard));
}

// An answer that the router gives to an ingress that has just failed costs the client's next one.
Time Prober::earliest(const Pass& pass) const {
  if (node_.peers.failures() == pass.failures || pass.round < kEveryoneJoins) return {};
  return std::min(failed_at_ + kBetweenProbes, pass.stranded_at);
}

// Something else has failed since the first pass, and the reset is not yet overdue.
bool Prober::repairs(const Pass& pass) const {
  return node_.peers.failures() != pass.failures && pass.rank <= 1 && pass.round >= kEveryoneJoins &&
         pass.round <= kUrgentRounds;
}

void Prober::scan(const Pass& pass) {
  if (pass.round < std::min(pass.rank, kEveryoneJoins)) return;
  if (pass.round >= kUrgentRounds && (pass.rank > 1 || pass.round % 2 != 0)) return;
  // The ingress that took up a case may have failed since. So the first home trusts none, once; and if
  // something else has indeed failed, the first two trust none until the reset is overdue.
  const bool second_failure = node_.peers.failures() != pass.failures;
  const bool everyone =
      second_failure ? repairs(pass) && pass.encore == 0 : pass.rank == 0 && pass.round == kEveryoneJoins;
  FlowTable<Vote>& table = home_.votes().table();
  allowance_.spend(node_.now(), table.size(pass.shard) / kScansPerProbe);
  const auto unmarked = [&](const Vote& vote) {
    const bool marked = vote.finished || (everyone ? vote.closed : vote.looked_up);
    return pass.hosts->sieve[Hosts::hole_of(vote.host)] > marked;
  };
  table.select(pass.shard, unmarked, [&](const auto& flow, const Vote& vote) {
    if (pass.hosts->ids.contains(NodeId{vote.host}) && !node_.peers.alive(vote.host))
      targets_.push_back({flow.unpack(), vote});
  });
}

void Prober::probe_targets() {
  size_t cost = node_.now() < current_->hurry_at ? kBriskProbeCost : 1;
  if (node_.now() < current_->brisk_at) cost = kLeisurelyProbeCost;
  for (; !targets_.empty() && allowance_.open(node_.now()); targets_.pop_back()) {
    allowance_.spend(node_.now(), cost);
    const auto& [flow, vote] = targets_.back();
    if (flow.is_tcp()) {
      node_.notifier.probe(flow, vote.isns(), Counter::kProbeDyingHost);
    } else {
      // Even with no route: the host may have replied, and died before it could announce one.
      look_up_(node_.hasher.key(flow), vote.route());
    }
  }
  if (!targets_.empty()) return;
  schedule_next(*std::exchange(current_, std::nullopt));
}

// A probe that takes a quicker way than the one before comes too soon, and is ignored. The second round
// allows for a little of that, and the second home, which follows the first, for the rest.
Duration Prober::stagger(const Pass& pass) const {
  if (pass.round != 0) return {};
  return std::clamp(pass.rank == 1 ? node_.peers.longest_round_trip() : Duration{}, kLeastStagger,
                    kLongestStagger);
}

// After a second failure a client's last answer may have been lost at any moment, and it ignores probes for
// 500 ms from then. So those whom nobody has looked up are probed between the rounds too.
void Prober::schedule_next(Pass pass) {
  const bool hurried = pass.encore > 0 || (repairs(pass) && pass.round < kUrgentRounds);
  const Time due = node_.now() + stagger(pass) + (hurried ? kBetweenRounds / (kEncores + 1) : kBetweenRounds);
  pass.encore = hurried && pass.encore < kEncores ? pass.encore + 1 : 0;
  pass.brisk_at = due + kLaterPassSlips;
  pass.hurry_at = pass.brisk_at + kLaterPassSlips;
  if (pass.encore > 0 || ++pass.round < kRounds) later_passes_.emplace(due, std::move(pass));
}

}  // namespace ff
