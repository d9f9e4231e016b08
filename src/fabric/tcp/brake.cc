#include "fabric/tcp/brake.h"

namespace ff {

bool Brake::is_unanswered(const Hold& hold, const Packet& reply) {
  if (!hold.open() || reply.kind != PacketKind::kTcp || reply.has(tcp::kSyn | tcp::kRst)) return false;
  if (static_cast<int32_t>(reply.end_seq() - hold.server_next) <= 0) return false;
  const Time now = node_.clocks.awake();
  const Wait& wait =
      waits_.try_emplace(hold.id, Wait{now, hold.server_acked != hold.server_next}).first->second;
  const bool way_is_cut = cut_off_.has(hold.via_site()) && !node_.peers.alive(hold.via);
  return (wait.began_earlier && way_is_cut) || now - wait.since >= kBrakeAfterUnanswered;
}

void Brake::tick() {
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    cut_off_.set(site, node_.peers.site_health(site) == Health::kSuspect &&
                           node_.peers.site_trouble(site) >= kTroubleAtVerdict);
  }
  if (cut_off_.empty() && !waits_.empty()) waits_ = {};
}

}  // namespace ff
