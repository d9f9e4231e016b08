// Where other sites' flow-table letters wait when they come faster than they can be read. They are read a
// little at each tick, so that players' packets, heartbeats and the site's own questions pass them.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "fabric/knowledge.h"
#include "fabric/transport/transport.h"

namespace ff {

class Inbox {
 public:
  using Read = absl::FunctionRef<void(std::span<const Letter> letters)>;

  Inbox(const Knowledge& node, Counters& counters, Load& load)
      : node_(node), counters_(counters), load_(load) {}

  // False if the letter is to be read at once.
  bool keep(const Letter& letter);
  // Once a tick.
  void take_turn(Read read);
  bool empty() const { return queue_.empty(); }

 private:
  struct Kept {
    NodeId from;
    Time at;  // On the awake clock.
    std::vector<uint8_t> body;
  };

  Duration longest_wait() const;
  size_t read_some(Read read);

  const Knowledge& node_;
  Counters& counters_;
  Load& load_;
  std::deque<Kept> queue_;
  size_t queued_bytes_ = 0;
  size_t read_bytes_ = 0;  // Since the last turn ended.
  std::vector<Letter> letters_;
};

}  // namespace ff
