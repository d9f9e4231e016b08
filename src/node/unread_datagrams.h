// One system call can return megabytes of joined datagrams, each with dozens of packets. An agent that shares
// its core would work on those for so long that its heartbeats and pongs stopped. It would then be suspect,
// and be sent the kernel's packets as well. So a batch is read in slices, and its rest can wait for the next
// pass.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "packet/bytes.h"
#include "packet/time.h"

namespace ff {

class UnreadDatagrams {
 public:
  static constexpr Duration kLongestReading = 10ms;

  // Its bytes must last until it has been read.
  void add(Bytes datagram) { datagrams_.push_back(datagram); }
  bool empty() const { return datagrams_.empty(); }

  // Returns how many it has dropped.
  size_t drop_if(bool (*is_useless)(Bytes)) {
    datagrams_.erase(datagrams_.begin(),
                     datagrams_.begin() + static_cast<ptrdiff_t>(std::exchange(next_, 0)));
    return std::erase_if(datagrams_, is_useless);
  }

  // Calls `read(slice, now)` until none is left or the time is up. Returns how many datagrams it has read.
  template <typename Clock, typename Read>
  size_t read_some(Clock clock, Read read) {
    const size_t first = next_;
    for (Time end = Time::max(); next_ < datagrams_.size();) {
      const Time now = clock();
      if (now >= end) return next_ - first;
      end = std::min(end, now + kLongestReading);
      const std::span<const Bytes> slice(&datagrams_[next_], std::min(datagrams_.size() - next_, kSlice));
      next_ += slice.size();
      read(slice, now);
    }
    datagrams_.clear();
    return std::exchange(next_, 0) - first;
  }

 private:
  static constexpr size_t kSlice = 64;

  std::vector<Bytes> datagrams_;
  size_t next_ = 0;
};

}  // namespace ff
