// Tells when the faults that come from outside really happened, from the silences between the machines. It
// looks for one at a time, in the scenario's order, and for none before its `at_ms`.
#pragma once

#include "lab/check/record.h"
#include "lab/fleet/hosts.h"
#include "membership/ids.h"

namespace ff::lab {

// The beginning or the end of a fault.
struct Sighting {
  Event event;
  bool is_end = false;
};

// In the order in which they are awaited.
std::vector<Sighting> awaited_sightings(const std::vector<Event>& timeline);

// When a machine last heard from each site.
using LastHeard = std::array<Time, kMaxSites>;

class Observer {
 public:
  Observer(std::vector<Sighting> awaited, int sites) : awaited_(std::move(awaited)), sites_(sites) {}

  void hear(int site, const LastHeard& theirs, Time now);
  // The times of the sightings so far.
  const std::vector<Time>& look(Time zero, Time now);
  bool is_dark(int site) const { return is_dark_.at(site); }

 private:
  std::optional<Time> see(const Sighting& sighting, Time now);

  std::vector<Sighting> awaited_;
  int sites_;
  LastHeard alive_{};
  std::array<LastHeard, kMaxSites> heard_by_{};
  std::array<bool, kMaxSites> is_dark_{};
  std::vector<Time> seen_;
};

}  // namespace ff::lab
