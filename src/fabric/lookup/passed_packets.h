// Copies of the TCP packets that an ingress has sent to its local home, until their answers are due. A
// forwarder on their way may not be there, and nothing else would show that.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fabric/connection/moved_packets.h"

namespace ff {

class PassedPackets {
 public:
  struct Passed {
    Key key;
    Time at;  // On the awake clock.
    Time received;
    Ballot stamp;  // The same on the fabric's clock, as its answer quotes it.
    std::vector<uint8_t> packet;
  };

  explicit PassedPackets(const Node& node) : node_(node) {}

  void keep(const Key& key, Bytes packet, Time received) {
    if (passed_.size() >= kMost || bytes_ + packet.size() > kMostBytes) return;
    passed_.push_back({key,
                       node_.clocks.awake(),
                       received,
                       on_fabrics_clock(node_, received),
                       {packet.begin(), packet.end()}});
    bytes_ += packet.size();
    ++tuples_[key.hash].packets;
  }
  // A packet's own answer counts, and not its tuple's route: a later packet may have been lost all the same.
  void on_answer(const Key& key, Ballot received) {
    const auto tuple = tuples_.find(key.hash);
    if (tuple != tuples_.end()) tuple->second.answered = std::max(tuple->second.answered, received);
  }

  // Calls `overdue(const Passed&)` for those that have had no answer in `patience`. Returns when the next is
  // due.
  Time take_overdue(Duration patience, auto overdue) {
    while (!passed_.empty()) {
      const auto tuple = tuples_.find(passed_.front().key.hash);
      const bool answered = passed_.front().stamp <= tuple->second.answered;
      const Duration waited = node_.clocks.awake() - passed_.front().at;
      if (!answered && waited < patience) return node_.now() + patience - waited;
      if (--tuple->second.packets == 0) tuples_.erase(tuple);
      const Passed passed = std::move(passed_.front());
      passed_.pop_front();
      bytes_ -= passed.packet.size();
      if (!answered) overdue(passed);
    }
    return Time::max();
  }

 private:
  static constexpr size_t kMost = 65536;
  static constexpr size_t kMostBytes = size_t{16} << 20;

  struct Tuple {
    size_t packets = 0;
    Ballot answered{};
  };

  const Node& node_;
  std::deque<Passed> passed_;
  absl::flat_hash_map<uint64_t, Tuple> tuples_;
  size_t bytes_ = 0;
};

}  // namespace ff
