// In a drill on several machines, a player's packets should reach a forwarder of its own machine, as far as a
// real router's choices allow. So the players are divided by their addresses' remainders into bands, one for
// each client thread, and a band keeps to a part of the forwarders while it is at home.
#pragma once

#include <cstdint>

namespace ff::lab {

enum class MachineLayout : uint8_t {
  kSites,    // A band lives in one site, or at the border of two, and has a part of that site's forwarders.
  kColumns,  // A band lives in every site, and has the same part of each site's forwarders.
};

struct Bands {
  uint32_t count = 1;
  MachineLayout layout = MachineLayout::kSites;
};

}  // namespace ff::lab
