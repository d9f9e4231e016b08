#include "host/exits.h"

#include <algorithm>
#include <utility>

#include "io/clock.h"

namespace ff {
namespace {

// The players of an agent that restarts wait for the first turn.
constexpr Duration kFirstTurnAtRoutes = 100ms;
constexpr Duration kTurnAtRoutes = 10ms;

bool is_public(const IpAddress& address) {
  if (!address.is_v4()) return address.bytes[0] >> 5 == 1;
  constexpr std::array<std::pair<uint32_t, int>, 5> kLocal{
      {{0x0a000000, 8}, {0x64400000, 10}, {0xa9fe0000, 16}, {0xac100000, 12}, {0xc0a80000, 16}}};
  return std::ranges::none_of(
      kLocal, [&](const auto& range) { return (address.low32() ^ range.first) >> (32 - range.second) == 0; });
}

}  // namespace

// A thread that is held up still reads a short list whole.
void Exits::read_on() {
  constexpr int kLeastParts = 8;
  const Time end = clock_now() + (std::exchange(has_begun_, true) ? kTurnAtRoutes : kFirstTurnAtRoutes);
  for (int parts = 0; parts < kLeastParts || clock_now() < end; ++parts) {
    if (!list_.read_on(std::bind_front(&Exits::note, this))) continue;
    last_lap_ = std::exchange(this_lap_, {});
    last_holes_ = std::exchange(these_holes_, {});
    return;
  }
}

void Exits::note(const RouteEntry& route) {
  if (route.hops.empty() && route.to.bits != 0) these_holes_.push_back(route.to);
  const bool is_network = route.to.bits < Prefix::host(route.to.address).bits;
  for (const NextHop& hop : route.hops) {
    if (!hop.gateway && !route.was_added) continue;
    const Reach single = is_public(route.to.address) ? kToAPublicAddress : kToAnAddress;
    Reach& reach = this_lap_[hop.device];
    reach = std::max(reach, hop.gateway || is_network ? kToANetwork : single);
  }
}

std::set<unsigned> Exits::devices(Reach least) const {
  std::set<unsigned> found;
  for (const std::map<unsigned, Reach>* lap : {&last_lap_, &this_lap_}) {
    for (const auto& [device, reach] : *lap) {
      if (reach >= least) found.insert(device);
    }
  }
  return found;
}

}  // namespace ff
