// A runner's proposals come many to a datagram, and have neighbouring ids. So one message answers them all,
// and one more goes to each collector.
#pragma once

#include "fabric/transport/transport.h"

namespace ff {

class Grants {
 public:
  explicit Grants(Transport& transport) : transport_(transport) {}

  void add(NodeId runner, uint64_t round, bool may_be_old, NodeId collector) {
    if (runner != runner_ || round - first_ >= 64 || may_be_old != may_be_old_) send();
    if (granted_ == 0) std::tie(runner_, first_, may_be_old_) = std::tuple(runner, round, may_be_old);
    const uint64_t bit = uint64_t{1} << (round - first_);
    granted_ |= bit;
    if (collector == NodeId::kNone) return;
    const auto known = std::ranges::find(vouched_, collector, &Vouched::first);
    (known != vouched_.end() ? *known : vouched_.emplace_back(collector, 0)).second |= bit;
  }

  void send() {
    if (granted_ == 0) return;
    transport_.send(runner_, msg::Grant{first_, may_be_old_, std::exchange(granted_, 0) >> 1});
    for (const auto& [collector, rounds] : vouched_) {
      const int lowest = std::countr_zero(rounds);
      transport_.send(collector, msg::Vouch{runner_, first_ + lowest, may_be_old_, rounds >> lowest >> 1});
    }
    vouched_.clear();
  }

 private:
  using Vouched = std::pair<NodeId, uint64_t>;

  Transport& transport_;
  NodeId runner_ = NodeId::kNone;
  uint64_t first_ = 0;
  bool may_be_old_ = false;
  uint64_t granted_ = 0;  // A bit for each round from the first on, as in the next.
  std::vector<Vouched> vouched_;
};

}  // namespace ff
