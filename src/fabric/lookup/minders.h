// A silent host's clients need only as many of a shard's homes as meet every quorum. Those *minders* probe
// the clients and witness their resets, and the first of them counts those, since several nodes may send one.
// Nodes need not agree on who they are: that costs only time, or a count.
#pragma once

#include "fabric/cluster/seats.h"
#include "hashing/mix.h"

namespace ff {

// The shard's live voters, in an order that is shuffled for each shard. Homes that disagree about a third
// still agree about each other. One that is catching up may lack the votes, and so comes last.
class Minders {
 public:
  Minders(const Peers& peers, const Seats& seats, ShardId shard) : live_(seats.live_voters(shard)) {
    for (SiteId site = 0; site < std::bit_width(seats.panel(shard).voters.bits()); ++site) {
      const bool is_behind = peers.site(site).view.settled == Revision::kNone;
      turns_[site] = static_cast<uint64_t>(is_behind) << 63 | remix(uint64_t{shard} * kMaxSites + site) >> 1;
    }
  }

  size_t place_of(SiteId voter) const {
    return live_.count([&](SiteId other) { return turns_[other] < turns_[voter]; });
  }
  SiteSet first(size_t count) const {
    return live_.where([&](SiteId site) { return place_of(site) < count; });
  }

 private:
  SiteSet live_;
  std::array<uint64_t, kMaxSites> turns_{};
};

}  // namespace ff
