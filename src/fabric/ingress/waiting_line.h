// The openings that a forwarder has put off because it is behind. A short line is served in order, so that
// nobody starves who could have been served. In a long one the newest go first, since their rounds can still
// end in time. The rest are refused only at their deadline: a client refused at once comes back at once.
#pragma once

#include <deque>
#include <optional>

#include "fabric/timing.h"
#include "table/pacing.h"
#include "wire/archive.h"

namespace ff {

class WaitingLine {
 public:
  bool empty() const { return line_.empty(); }
  void join(uint64_t id, Time received) { line_.emplace_back(id, received); }

  // Forgets those whose deadline has passed.
  void tick(Time now) {
    if (serving_.due(now)) served_before_ = std::exchange(served_, 0);
    while (!empty() && now - line_.front().second >= kDeadline) line_.pop_front();
  }

  uint64_t take_next(Time now) {
    const bool newest = is_long(now);
    const uint64_t id = (newest ? line_.back() : line_.front()).first;
    newest ? line_.pop_back() : line_.pop_front();
    ++served_;
    return id;
  }

  template <typename Leaves>
  void erase_if(Leaves leaves) {
    std::erase_if(line_, [&](const auto& entry) { return leaves(entry.first); });
  }

  void carry(Archive& archive) { archive(line_); }

 private:
  static constexpr Duration kLong = 200ms;

  // Its oldest's age alone would not do: while the newest go first, the oldest only grow older.
  bool is_long(Time now) const {
    return now - line_.front().second >= kLong && line_.size() > std::max(served_, served_before_);
  }

  std::deque<std::pair<uint64_t, Time>> line_;
  Periodic serving_{kLong};
  size_t served_ = 0;  // In this period, and in the last.
  size_t served_before_ = 0;
};

}  // namespace ff
