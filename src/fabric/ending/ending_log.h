// The connections that a node has lately ended or refused, and why.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fabric/counters.h"
#include "membership/ids.h"
#include "packet/flow.h"
#include "packet/time.h"

namespace ff {

struct Ending {
  Flow flow;
  Counter cause{};              // See name_of(): a reset's proof, or a refusal's reason.
  NodeId host = NodeId::kNone;  // The one that had the connection, if that is known.
  uint32_t isn = 0;             // Of a refused SYN.
  Time at{};                    // On the node's own clock.
  Time last_told_at{};
};

inline CounterName name_of(const Ending& ending) { return kCounterNames[static_cast<size_t>(ending.cause)]; }

class EndingLog {
 public:
  static constexpr size_t kCapacity = 65536;

  // False if the client is only being told again.
  bool add(const Ending& ending) {
    const auto [place, fresh] = newest_.try_emplace(absl::HashOf(ending.flow), 0);
    if (!fresh) {
      Ending& last = entries_[place->second - dropped_];
      if (last.flow == ending.flow && last.isn == ending.isn &&
          ending.at - last.last_told_at < kSameClientWithin) {
        last.last_told_at = ending.at;
        return false;
      }
    }
    place->second = dropped_ + entries_.size();
    entries_.push_back(ending);
    entries_.back().last_told_at = ending.at;
    if (entries_.size() > kCapacity) drop_oldest();
    return true;
  }

  // The oldest first.
  const std::deque<Ending>& entries() const { return entries_; }

 private:
  static constexpr Duration kSameClientWithin = 5s;

  void drop_oldest() {
    const auto place = newest_.find(absl::HashOf(entries_.front().flow));
    if (place->second == dropped_) newest_.erase(place);
    entries_.pop_front();
    ++dropped_;
  }

  std::deque<Ending> entries_;
  // Each tuple's last entry, numbered from the first ever. By hash, so that it is small and grows quickly.
  absl::flat_hash_map<size_t, uint64_t> newest_;
  uint64_t dropped_ = 0;
};

}  // namespace ff
