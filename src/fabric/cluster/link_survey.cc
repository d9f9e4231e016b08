#include "fabric/cluster/link_survey.h"

namespace ff {

void LinkSurvey::run(std::span<Peer* const> partners, bool is_asked) {
  PathWatch& watch = node_.transport.watch();
  if (!partners.empty() && size_checks_.due(node_.now())) {
    for (Peer* partner : partners) watch.check_every_size(*partner);
  }
  const msg::LinkLosses before = losses_;
  losses_.to_sites.clear();
  losses_.has_doubts = std::ranges::any_of(
      partners, [&](const Peer* partner) { return watch.doubts_a_path_to(partner->info.site); });
  if (losses_.has_doubts || is_asked) ends_at_ = node_.clocks.awake() + kDeadAfter;
  if (node_.clocks.awake() >= ends_at_) return;

  losses_.to_sites.assign(node_.settings.sites, msg::kLossUnknown);
  for (Peer* partner : partners) {
    const SiteId site = partner->info.site;
    if (node_.peers.alive(*partner)) watch.examine(*partner);
    uint8_t& loss = losses_.to_sites[site] = node_.transport.paths().loss(*partner);
    // A lossy link stays so while a new partner is on trial.
    if (loss == msg::kLossUnknown && !partner->losses.is_stale() && site < before.to_sites.size() &&
        before.to_sites[site] < msg::kUseless)
      loss = before.to_sites[site];
  }
}

bool LinkSurvey::is_news(const msg::LinkLosses& before, const msg::LinkLosses& after) {
  const auto kind = [](uint8_t loss) { return loss > 0 && loss < msg::kUseless ? 1 : loss; };
  return before.has_doubts != after.has_doubts ||
         !std::ranges::equal(before.to_sites, after.to_sites, {}, kind, kind);
}

}  // namespace ff
