#include "fabric/replies/exit_choice.h"

#include "hashing/mix.h"

namespace ff {
namespace {

constexpr uint32_t kMostBehind = 3;  // The last answer may be on its way.
constexpr Duration kPortRests = 30s;

}  // namespace

const ExitChoice::Candidate* ExitChoice::find(NodeId id) const {
  const auto found = std::ranges::find(candidates_, id, &Candidate::id);
  return found != candidates_.end() ? &*found : nullptr;
}

bool ExitChoice::answers(const Candidate& candidate) const {
  return candidate.pass != 0 && node_.clocks.awake() - candidate.heard_at < kSuspectAfter;
}

bool ExitChoice::is_promising(const Candidate& candidate) const {
  if (!candidate.is_trusted()) return false;
  if (candidate.pass != 0) return answers(candidate) && candidate.is_fit && candidate.failures == 0;
  return node_.clocks.awake() - candidate.first_asked_at < kFailureKnownWithin;
}

bool ExitChoice::on_pass(NodeId from, const msg::Pass& pass) {
  const auto found = std::ranges::find(candidates_, from, &Candidate::id);
  if (found == candidates_.end()) return false;
  const bool answers_tunnel = (pass.heard_ports & 1) != 0;
  const bool is_news = !answers(*found) || (answers_tunnel && !found->hears_tunnels());
  found->is_fit = pass.is_fit;
  found->heard_at = node_.clocks.awake();
  if (answers_tunnel) found->tunnel_heard_at = found->heard_at;
  for (uint32_t number = 0; auto& [behind, rests_until] : found->ports) {
    const bool is_heard = (pass.heard_ports >> number++ & 1) != 0;
    if (answers_tunnel) ++behind;
    if (is_heard && behind > 0) --behind;
    if (is_heard && rests_until == Time::max()) rests_until = found->heard_at;
    if (behind == kMostBehind) std::tie(behind, rests_until) = std::pair(1U, found->heard_at + kPortRests);
  }
  if (found->pass == 0 || static_cast<int32_t>(pass.pass - found->pass) > 0) {
    found->pass = pass.pass;
    found->pass_came_at = reviewed_at_;  // It may have waited through our own pause.
  }
  return is_news;
}

void ExitChoice::avoid(const std::vector<NodeId>& failed) {
  for (Candidate& one : candidates_) one.failures = static_cast<uint32_t>(std::ranges::count(failed, one.id));
}

void ExitChoice::note_proven(NodeId exit) {
  for (Candidate& one : candidates_) one.is_proven |= one.id == exit;
}

// Each host has its own order within a site, which a forwarder's coming or going does not upset. Its own site
// is the worst last resort, being the likeliest to have the same source check.
void ExitChoice::rank_forwarders() {
  const Peers& peers = node_.peers;
  const std::pair state(peers.version(), peers.count());
  if (std::exchange(ranked_for_, state) == state) return;
  auto sites = peers.sites_nearest_first();
  if (!node_.settings.exit_sites.has(node_.self.site)) std::ranges::rotate(sites, sites.begin() + 1);
  std::vector<std::tuple<ptrdiff_t, uint64_t, NodeId>> order;
  peers.each([&](const Peer& peer) {
    const NodeInfo& info = peer.info;
    if (peer.is_host || peer.replaced || info.id == node_.self.id) return;
    order.emplace_back(std::ranges::find(sites, info.site) - sites.begin(),
                       remix(static_cast<uint64_t>(node_.self.id) << 32 | static_cast<uint64_t>(info.id)),
                       info.id);
  });
  std::ranges::sort(order);
  ranked_.clear();
  for (const auto& place : order) ranked_.push_back(std::get<NodeId>(place));
}

// An old view has dead forwarders for alive, so a host that gets no new one goes by whom it hears.
ExitChoice::Standing ExitChoice::standing_of(const Peer& forwarder) const {
  const Candidate* known = find(forwarder.info.id);
  const bool lives = node_.peers.has_lost_views() ? node_.clocks.awake() - forwarder.heard_at < kSuspectAfter
                                                  : node_.peers.alive(forwarder);
  if (!lives && (known == nullptr || !answers(*known))) return Standing::kSilent;
  return forwarder.draining() ? Standing::kDrains : Standing::kServes;
}

ExitChoice::Candidate ExitChoice::as_candidate(const Peer& forwarder) const {
  if (const Candidate* known = find(forwarder.info.id)) return *known;
  return {.id = forwarder.info.id,
          .site = forwarder.info.site,
          .is_preferred = node_.settings.exit_sites.has(forwarder.info.site),
          .first_asked_at = node_.clocks.awake()};
}

void ExitChoice::list(Listing& listing, bool preferred, Standing standing) const {
  auto& [listed, promising] = listing;
  std::array<uint32_t, kMaxSites> taken{};
  for (const NodeId id : ranked_) {
    if (listed.size() == ExitTable::kMost || promising.size() == 2) return;
    const Peer& peer = *node_.peers.find(id);
    const SiteId site = peer.info.site;
    const uint32_t wanted = listed.empty() || listed.front().site == site ? kReplyShares : 1;
    if (node_.settings.exit_sites.has(site) != preferred || taken[site] == wanted ||
        standing_of(peer) != standing)
      continue;
    ++taken[site];
    listed.push_back(as_candidate(peer));
    if (is_promising(listed.back())) promising.add(site);
  }
}

// Forwarders that drain are asked only if no other promises to serve. The monitors take a startup forwarder
// for dead, so the silent ones are asked too while nobody as good answers.
void ExitChoice::list_candidates() {
  Listing listing;
  for (const bool preferred : {true, false}) {
    list(listing, preferred, Standing::kServes);
    if (listing.promising.empty()) list(listing, preferred, Standing::kDrains);
  }
  for (const bool preferred : {true, false}) {
    const auto is_as_good = [&](const Candidate& one) {
      return answers(one) && (one.is_preferred || !preferred);
    };
    const SiteSet as_good = preferred ? node_.settings.exit_sites : SiteSet::all();
    if ((listing.promising & as_good).empty() && std::ranges::none_of(candidates_, is_as_good))
      list(listing, preferred, Standing::kSilent);
  }
  if (!listing.candidates.empty()) candidates_ = std::move(listing.candidates);
}

std::vector<NodeId> ExitChoice::best_candidates() const {
  const auto flaws = [&](const Candidate& one) {
    return std::tuple(!answers(one), !one.is_trusted(), one.failures, !one.is_fit, !one.is_preferred);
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
  for (uint32_t share = 0; share < kReplyShares; ++share) {
    const NodeId exit = best[share % best.size()];
    has_had_trouble_ |= std::exchange(exits_[share], exit) != exit || !answers(*find(exit));
  }
}

}  // namespace ff
