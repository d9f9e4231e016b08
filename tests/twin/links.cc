#include "tests/twin/links.h"

#include "wire/datagram.h"

namespace ff::lab::twin {

Links::Links(sim::World& world, const Network& network, std::function<void(Bytes, SiteId)> on_loss)
    : world_(world), network_(network), on_loss_(std::move(on_loss)) {
  world.network.other_links = [this](const NodeInfo& sender, const Endpoint& to, SiteId site,
                                     Bytes datagram) { accept({sender, to, site}, datagram); };
}

void Links::accept(const Journey& journey, Bytes datagram) {
  const std::shared_ptr<const Conditions> conditions = network_.conditions();
  const Endpoint& from = journey.sender.wan_address;
  const auto loses_it = [&](const BrokenPath& path) { return path.loses(from, from.port, journey.to); };
  if (std::ranges::any_of(conditions->broken_paths, loses_it)) return;

  const uint8_t channel = datagram[kChannelOffset];
  ++figures.datagrams.at(channel);
  const SiteConditions& origin = conditions->sites.at(journey.sender.site);
  if (Channel{channel} != Channel::kTable || origin.replication_lag == Duration::zero())
    return depart(journey, datagram);
  world_.timeline.after(origin.replication_lag, [=, this, bytes = sim::copy_of(datagram)] {
    if (network_.conditions()->sites.at(journey.sender.site).outages == origin.outages)
      depart(journey, bytes);
  });
}

void Links::depart(const Journey& journey, Bytes datagram) {
  const LinkConditions link = network_.conditions()->links.at(journey.sender.site).at(journey.to_site);
  sim::Random& random = world_.random(sim::Chance::kLinks);
  if (link.cut) return;
  if (random.chance(link.loss)) {
    ++figures.lost;
    return on_loss_(datagram, journey.to_site);
  }
  for (int copies = random.chance(link.duplicate) ? 2 : 1; copies > 0; --copies)
    world_.network.arrive(journey.sender, journey.to, datagram, link.delay + random.up_to(link.jitter));
}

}  // namespace ff::lab::twin
