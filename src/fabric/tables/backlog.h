// Rule 2: the packets that an ingress keeps while it finds their host.
#pragma once

#include <vector>

#include "fabric/node.h"

namespace ff {

// What all backlogs may hold together.
struct BacklogBudget {
  size_t bytes_left = size_t{128} << 20;
};

class Backlog {
 public:
  struct Kept {
    absl::InlinedVector<uint8_t, 80> bytes;  // A SYN needs no allocation.
    Time received{};
    bool passed = false;  // It has been sent on, and is kept in case that was in vain.
    DatagramName name;
  };

  Backlog() = default;
  Backlog(Backlog&& other) noexcept : packets_(std::move(other.packets_)), budget_(other.budget_) {
    other.packets_.clear();
  }
  Backlog& operator=(Backlog&& other) noexcept {
    clear();
    packets_ = std::move(other.packets_);
    other.packets_.clear();
    budget_ = other.budget_;
    return *this;
  }
  ~Backlog() { clear(); }

  bool empty() const { return packets_.empty(); }
  std::span<const Kept> packets() const { return packets_; }
  const Kept& front() const { return packets_.front(); }
  // For a copy of it that is about to leave.
  DatagramName name_front(Node& node) { return name(node, packets_.front()); }

  bool keep(Node& node, BacklogBudget& budget, Bytes packet, Time received, DatagramName name = {}) {
    if (packets_.size() == kMaxPackets || packet.size() > budget.bytes_left) {
      node.counters.add(Counter::kDropBacklogFull);
      return false;
    }
    budget_ = &budget;
    budget.bytes_left -= packet.size();
    Kept& kept = packets_.emplace_back();
    kept.bytes.assign(packet.data(), packet.data() + packet.size());
    kept.received = received;
    kept.name = name;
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
  // One that a startup forwarder has passed on may be older than those before it.
  void drop_expired(Node& node, Duration age = kDeadline) {
    const auto expired = std::ranges::remove_if(packets_, [&](const Kept& packet) {
      if (node.now() - packet.received < age) return false;
      if (!packet.passed) node.counters.add(Counter::kDropTooOld);
      budget_->bytes_left += packet.bytes.size();
      return true;
    });
    packets_.erase(expired.begin(), expired.end());
  }

  // An ICMP error opens no flow, and is about none that has yet to open.
  void drop_errors(Node& node) {
    const auto errors = std::ranges::remove_if(packets_, [&](const Kept& packet) {
      if (parse_packet(packet.bytes, Direction::kToServer).kind != PacketKind::kIcmpError) return false;
      node.counters.add(Counter::kDropNoRoute);
      budget_->bytes_left += packet.bytes.size();
      return true;
    });
    packets_.erase(errors.begin(), errors.end());
  }

  void tunnel(Node& node, Route route) {
    drop_expired(node);
    for (const Kept& packet : packets_) node.tunnel(route, packet.bytes, packet.name);
    node.counters.add(Counter::kTunnelled, packets_.size());
    clear();
  }

  // Calls `send(const Kept&)` for those that have not been passed on yet. The first ones stay.
  template <typename Send>
  void pass_on(Node& node, Send send) {
    drop_expired(node);
    for (Kept& packet : packets_) {
      if (std::exchange(packet.passed, true)) continue;
      name(node, packet);
      send(packet);
    }
    for (; packets_.size() > kMaxPackets / 2; packets_.pop_back())
      budget_->bytes_left += packets_.back().bytes.size();
  }
  // A packet that was passed on has come back. False if it is not here.
  bool take_back(Bytes packet, DatagramName name) {
    const auto is_it = [&](const Kept& kept) {
      return kept.passed && kept.name == name && std::ranges::equal(kept.bytes, packet);
    };
    auto* const found = std::ranges::find_if(packets_, is_it);
    if (found == packets_.end()) return false;
    found->passed = false;
    return true;
  }
  void take_all_back() {
    for (Kept& kept : packets_) kept.passed = false;
  }
  void drop_passed() {
    while (!empty() && front().passed) pop_front();
  }

  void serialize(Archive& archive, BacklogBudget& budget) {
    archive(packets_);
    if (!archive.loading()) return;
    budget_ = &budget;
    for (const Kept& packet : packets_) budget.bytes_left -= packet.bytes.size();
  }

 private:
  static constexpr size_t kMaxPackets = 64;

  static DatagramName name(Node& node, Kept& packet) {
    if (!packet.name && parse_packet(packet.bytes, Direction::kToServer).kind == PacketKind::kUdp)
      packet.name = node.name_datagram();
    return packet.name;
  }

  absl::InlinedVector<Kept, 1> packets_;
  BacklogBudget* budget_ = nullptr;
};

}  // namespace ff
