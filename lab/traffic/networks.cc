#include "lab/traffic/networks.h"

#include "lab/traffic/message.h"
#include "lab/traffic/routes.h"
#include "lab/traffic/tuples.h"

namespace ff::lab {

// The players of a spare site are left out, since a map names only the founders.
std::vector<MappedNetwork> networks_of(const Scenario& scenario) {
  constexpr uint8_t kBitsBeforeIpv4 = 96;
  const Topology& topology = scenario.topology;
  std::vector<MappedNetwork> networks;
  if (!topology.network_map) return networks;
  const Routes routes(topology, scenario.seed);
  const int founders = topology.founders();
  Dice dice(scenario.seed);
  for (uint32_t first = kFirstPlayer; first - kFirstPlayer < kPlayerAddresses;
       first += 1U << (32 - kMappedBits)) {
    int site = routes.meant_site(first);
    if (site >= founders) continue;
    if (dice.chance(topology.mapped_wrongly))
      site = (site + 1 + static_cast<int>(dice.share() * (founders - 1))) % founders;
    const IpAddress v6 = Tuple::of(first, 0, 0, /*is_udp=*/false, /*is_v6=*/true).flow().client.address;
    networks.push_back({{IpAddress::v4(first), kMappedBits}, static_cast<SiteId>(site)});
    networks.push_back({{v6, kBitsBeforeIpv4 + kMappedBits}, static_cast<SiteId>(site)});
  }
  return networks;
}

}  // namespace ff::lab
