// How early the packets in a kernel queue can have arrived. The kernel's own timestamps are on the wall
// clock, which may step; this needs only the queue's capacity.
#pragma once

#include <algorithm>
#include <cstddef>

#include "packet/time.h"
#include "wire/archive.h"

namespace ff {

class ArrivalBound {
 public:
  // `capacity` is in any unit, the same as after_read()'s `taken`. The queue did not exist before `created`.
  ArrivalBound(size_t capacity, Time created) : capacity_(capacity), earliest_(created), mark_(created) {}

  // Nothing that is still to be read arrived before this.
  Time earliest() const { return earliest_; }

  // `began` was read from the clock before the read, so a pause in between only makes the bound safer.
  void after_read(Time began, size_t taken, bool drained) {
    taken_since_mark_ += taken;
    if (!drained && taken_since_mark_ < capacity_) return;
    // A queue that never empties has still been through all that it held at the mark.
    earliest_ = std::max(earliest_, drained ? began : mark_);
    mark_ = began;
    taken_since_mark_ = 0;
  }

  // Something that joined the queue at `date` or later has been read.
  void note_marker(Time date) { earliest_ = std::max(earliest_, date); }

  // The queue holds at most `left` now. Unless it is told this, a short queue that never quite empties seems
  // as slow as a full one.
  void note_left(size_t left) {
    taken_since_mark_ = std::max(taken_since_mark_, capacity_ - std::min(left, capacity_));
  }

  void serialize(Archive& archive) { archive(earliest_, mark_, taken_since_mark_); }

 private:
  size_t capacity_;
  Time earliest_;
  Time mark_;
  size_t taken_since_mark_ = 0;
};

}  // namespace ff
