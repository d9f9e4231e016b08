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

// With a quorum in sight, a verdict is most likely on its way, and the kernel's packets would bury it.
void Brake::tick() {
  stops_kernel_ = false;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    cut_off_.set(site, node_.peers.site_health(site) == Health::kSuspect &&
                           node_.peers.site_trouble(site) >= kTroubleAtVerdict);
    const bool is_overdue = node_.peers.site_trouble(site) >= kDeadAfter && !node_.clocks.behind();
    stops_kernel_ |= cut_off_.has(site) && (is_overdue || !node_.peers.has_quorum());
  }
  if (cut_off_.empty() && !waits_.empty()) waits_ = {};
}

}  // namespace ff
