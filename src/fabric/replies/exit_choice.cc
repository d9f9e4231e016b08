#include "fabric/replies/exit_choice.h"

#include "hashing/mix.h"

namespace ff {

const ExitChoice::Candidate* ExitChoice::find(NodeId id) const {
  const auto found = std::ranges::find(candidates_, id, &Candidate::id);
  return found != candidates_.end() ? &*found : nullptr;
}

bool ExitChoice::answers(const Candidate& candidate) const {
  return candidate.pass != 0 && node_.clocks.awake() - candidate.heard_at < kSuspectAfter;
}

bool ExitChoice::is_promising(const Candidate& candidate) const {
  if (candidate.pass != 0) return answers(candidate) && candidate.is_fit && candidate.failures == 0;
  return node_.clocks.awake() - candidate.first_asked_at < kFailureKnownWithin;
}

bool ExitChoice::hears_any() const {
  return std::ranges::any_of(candidates_, std::bind_front(&ExitChoice::answers, this));
}

bool ExitChoice::on_pass(NodeId from, const msg::Pass& pass) {
  const auto found = std::ranges::find(candidates_, from, &Candidate::id);
  if (found == candidates_.end()) return false;
  const bool is_news = !answers(*found) || (pass.answers_tunnel && !found->hears_tunnels());
  found->is_fit = pass.is_fit;
  found->heard_at = node_.clocks.awake();
  if (pass.answers_tunnel) found->tunnel_heard_at = found->heard_at;
  if (found->pass == 0 || static_cast<int32_t>(pass.pass - found->pass) > 0) {
    found->pass = pass.pass;
    found->pass_came_at = reviewed_at_;  // It may have waited through our own pause.
  }
  return is_news;
}

void ExitChoice::avoid(const std::vector<NodeId>& failed) {
  for (Candidate& one : candidates_) one.failures = static_cast<uint32_t>(std::ranges::count(failed, one.id));
}

// Each host has its own order within a site, which a forwarder's coming or going does not upset.
void ExitChoice::rank_forwarders() {
  const Peers& peers = node_.peers;
  const std::pair state(peers.version(), peers.count());
  if (std::exchange(ranked_for_, state) == state) return;
  const auto sites = peers.sites_nearest_first();
  std::vector<std::tuple<ptrdiff_t, uint64_t, NodeId>> order;
  peers.each([&](const Peer& peer) {
    const NodeInfo& info = peer.info;
    if (peer.is_host || peer.replaced || info.id == node_.self.id ||
        !node_.settings.exit_sites.has(info.site))
      return;
    order.emplace_back(std::ranges::find(sites, info.site) - sites.begin(),
                       remix(static_cast<uint64_t>(node_.self.id) << 32 | static_cast<uint64_t>(info.id)),
                       info.id);
  });
  std::ranges::sort(order);
  ranked_.clear();
  for (const auto& place : order) ranked_.push_back(std::get<NodeId>(place));
}

ExitChoice::Standing ExitChoice::standing_of(const Peer& forwarder) const {
  const Candidate* known = find(forwarder.info.id);
  if (!node_.peers.alive(forwarder) && (known == nullptr || !answers(*known))) return Standing::kSilent;
  return forwarder.draining() ? Standing::kDrains : Standing::kServes;
}

ExitChoice::Candidate ExitChoice::as_candidate(const Peer& forwarder) const {
  if (const Candidate* known = find(forwarder.info.id)) return *known;
  return {.id = forwarder.info.id, .site = forwarder.info.site, .first_asked_at = node_.clocks.awake()};
}

// Forwarders that drain are asked only if no other promises to serve. The monitors take a startup
// forwarder for dead, so the silent ones are asked too while nobody answers.
void ExitChoice::list_candidates() {
  std::vector<Candidate> listed;
  SiteSet promising;
  for (const Standing standing : {Standing::kServes, Standing::kDrains, Standing::kSilent}) {
    if (!promising.empty() || (standing == Standing::kSilent && hears_any())) break;
    std::array<uint32_t, kMaxSites> taken{};
    for (const NodeId id : ranked_) {
      const Peer& peer = *node_.peers.find(id);
      const SiteId site = peer.info.site;
      if (listed.size() == ExitTable::kMost || promising.size() == 2) break;
      const uint32_t wanted = listed.empty() || listed.front().site == site ? kReplyShares : 1;
      if (taken[site] == wanted || standing_of(peer) != standing) continue;
      ++taken[site];
      listed.push_back(as_candidate(peer));
      if (is_promising(listed.back())) promising.add(site);
    }
  }
  if (!listed.empty()) candidates_ = std::move(listed);
}

std::vector<NodeId> ExitChoice::best_candidates() const {
  const auto flaws = [&](const Candidate& one) {
    return std::tuple(!answers(one), one.failures, !one.is_fit);
  };
  const Candidate& first = *std::ranges::min_element(candidates_, {}, flaws);
  std::vector<NodeId> best;
  for (const Candidate& one : candidates_) {
    if (one.site == first.site && flaws(one) == flaws(first)) best.push_back(one.id);
  }
  return best;
}

void ExitChoice::review() {
  reviewed_at_ = node_.now();
  rank_forwarders();
  list_candidates();
  if (candidates_.empty()) return;
  const std::vector<NodeId> best = best_candidates();
  for (uint32_t share = 0; share < kReplyShares; ++share) exits_[share] = best[share % best.size()];
}

}  // namespace ff
