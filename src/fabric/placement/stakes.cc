#include "fabric/placement/stakes.h"

#include "fabric/placement/host_choice.h"

namespace ff {
namespace {

constexpr uint64_t kRoutesSampled = 1000;
// The site's hosts are about to stop for good, and its players should be on their way by then.
constexpr Duration kLongestStay = kFenceAfter - kReportVouchesFor;

}  // namespace

Stakes::Stakes(const Knowledge& node, const RouteCache& routes, OwnRoute& own_route)
    : node_(node), routes_(routes), own_route_(own_route) {}

// Once the players have been sent away they stay away, since each change of the route costs some of them.
void Stakes::tick() {
  if (std::ranges::count(node_.settings.services, Placement::kNearest, &Service::placement) == 0)
    return own_route_.keep_players(false);
  if (!own_route_.is_badly_linked()) {
    trouble_.reset();
    return own_route_.keep_players(true);
  }
  if (!trouble_) trouble_ = count_players();
  const bool is_hopeless =
      !node_.peers.hears_site(node_.self.site) ||
      (node_.peers.out_of_touch() && node_.clocks.awake() - trouble_->began > kLongestStay);
  // The other sites end a silent site's UDP flows, and those players can come back only elsewhere.
  const uint64_t kept = trouble_->tcp_here + (node_.peers.has_only_lossy_links() ? trouble_->udp_here : 0);
  if (is_hopeless || trouble_->all - kept + refused() - trouble_->refused_before > kept)
    own_route_.keep_players(false);
}

Stakes::Trouble Stakes::count_players() const {
  uint64_t sampled = 0;
  uint64_t tcp_here = 0;
  uint64_t udp_here = 0;
  const auto count = [&](const auto& flow, const CachedRoute& route) {
    const Peer* host = node_.peers.find(route.host);
    const bool is_here = host != nullptr && host->info.site == node_.self.site && node_.peers.alive(*host);
    ++sampled;
    if (is_here && is_placed_nearby(node_, flow.unpack())) ++(flow.unpack().is_tcp() ? tcp_here : udp_here);
  };
  for (uint32_t shard = 0; shard < node_.settings.shards && sampled < kRoutesSampled; ++shard)
    routes_.table().select(static_cast<ShardId>(shard), [](const CachedRoute&) { return true; }, count);
  const uint64_t all = routes_.table().size();
  sampled = std::max<uint64_t>(sampled, 1);
  return {node_.clocks.awake(), refused(), all, tcp_here * all / sampled, udp_here * all / sampled};
}

uint64_t Stakes::refused() const {
  return node_.counters[Counter::kRefusedTimeout] + node_.counters[Counter::kRefusedBackstop] +
         node_.counters[Counter::kRefusedNoBackend];
}

}  // namespace ff
