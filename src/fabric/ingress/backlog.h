// Rule 2: the packets that an ingress keeps while it finds their host.
#pragma once

#include <vector>

#include "fabric/common/node.h"

namespace ff {

// What all backlogs may hold together.
struct BacklogBudget {
  size_t bytes_left = size_t{128} << 20;
};

class Backlog {
 public:
  struct Kept {
    std::vector<uint8_t> bytes;
    Time received{};
    bool scattered = false;
    bool tried = false;  // It went to a suspect host, and is kept in case it was lost.
  };

  Backlog() = default;
  Backlog(Backlog&& other) noexcept { *this = std::move(other); }
  Backlog& operator=(Backlog&& other) noexcept {
    std::swap(packets_, other.packets_);
    std::swap(budget_, other.budget_);
    return *this;
  }
  ~Backlog() { clear(); }

  bool empty() const { return packets_.empty(); }
  std::span<const Kept> packets() const { return packets_; }
  std::span<Kept> packets() { return {packets_.data(), packets_.size()}; }
  const Kept& front() const { return packets_.front(); }

  bool keep(Node& node, BacklogBudget& budget, Bytes packet, Time received) {
    if (packets_.size() == kMaxPackets || packet.size() > budget.bytes_left) {
      node.counters.add(Counter::kDropBacklogFull);
      return false;
    }
    budget_ = &budget;
    budget.bytes_left -= packet.size();
    packets_.push_back({{packet.begin(), packet.end()}, received});
    return true;
  }

  void pop_front() {
    budget_->bytes_left += front().bytes.size();
    packets_.erase(packets_.begin());
  }
  void clear() {
    while (!empty()) pop_front();
  }
  void drop(Node& node, Counter cause) {
    node.counters.add(cause, packets_.size());
    clear();
  }
  // One that a caretaker has passed on may be older than those before it.
  void drop_expired(Node& node, Duration age = kDeadline) {
    const auto expired = std::ranges::remove_if(packets_, [&](const Kept& packet) {
      if (node.now() - packet.received < age) return false;
      if (!packet.tried) node.counters.add(Counter::kDropTooOld);
      budget_->bytes_left += packet.bytes.size();
      return true;
    });
    packets_.erase(expired.begin(), expired.end());
  }

  void tunnel(Node& node, Route route) {
    drop_expired(node);
    for (const Kept& packet : packets_) node.post.send(route.host, msg::Data{route.hold, packet.bytes});
    node.counters.add(Counter::kTunnelled, packets_.size());
    clear();
  }

  // TCP's next resend may be far off when the way is back, so the first packets stay to be tunnelled again.
  void try_tunnel(Node& node, Route route) {
    drop_expired(node);
    for (Kept& packet : packets_) {
      if (std::exchange(packet.tried, true)) continue;
      node.post.send(route.host, msg::Data{route.hold, packet.bytes});
      node.counters.add(Counter::kTunnelled);
    }
    for (; packets_.size() > kMaxPackets / 2; packets_.pop_back())
      budget_->bytes_left += packets_.back().bytes.size();
  }

  void carry(Archive& archive, BacklogBudget& budget) {
    archive(packets_);
    if (!archive.loading()) return;
    budget_ = &budget;
    for (const Kept& packet : packets_) budget.bytes_left -= packet.bytes.size();
  }

 private:
  static constexpr size_t kMaxPackets = 64;

  absl::InlinedVector<Kept, 1> packets_;
  BacklogBudget* budget_ = nullptr;
};

}  // namespace ff
