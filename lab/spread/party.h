// The machines that run one drill together, as one of them sees them. A drill on one machine is a party of
// one, which never waits.
#pragma once

#include <functional>

#include "lab/fleet/layout.h"
#include "lab/spread/beacon.h"

namespace ff::lab {

struct Invitation {
  Hosts hosts;
  size_t machine = 0;
  int64_t start_s = 0;  // Unix time.
  double slowed_by = 1;
};

class Party {
 public:
  Party() = default;
  // Waits for the start time and for the other machines. Here and below, `idle` should sleep a little.
  Party(const Invitation& invitation, const Scenario& scenario, const std::vector<Event>& timeline,
        const std::function<void()>& idle);

  // Waits until every living machine has come as far. Returns a moment soon after, the same for all.
  Time meet(const std::function<void()>& idle);
  // The last meeting. The first machine stays a little, until the others have heard of it.
  void leave(const std::function<void()>& idle);
  // Throws if a machine has dropped out.
  void check() const;

  bool awaits(const Event& event) const { return !awaited_.empty() && comes_from_outside(event.action); }
  void set_zero(Time zero);
  // Calls `visit` for what has been seen since the last call, with its time.
  void take_sightings(const std::function<void(const Sighting&, Time)>& visit);
  size_t unseen() const { return awaited_.size() - taken_; }

  uint64_t run() const { return run_; }
  Duration clock_error() const { return beacon_ ? beacon_->clock_error() : Duration::zero(); }

 private:
  uint64_t run_ = 0;
  std::vector<Sighting> awaited_;
  size_t taken_ = 0;
  std::optional<Beacon> beacon_;
};

}  // namespace ff::lab
