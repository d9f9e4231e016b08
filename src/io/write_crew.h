// A write to a TUN device runs the receiver's TCP in the writer's thread, so one thread manages only some
// 50,000 a second. A site's loss brings more. So IP packets are gathered, and a few threads share a large
// batch. A small one wakes nobody.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include "packet/address.h"

namespace ff {

class WriteCrew {
 public:
  // Several threads call `write` at once. It returns false if the packet was refused.
  explicit WriteCrew(std::function<bool(Bytes)> write) : write_(std::move(write)) {}
  WriteCrew(const WriteCrew&) = delete;
  WriteCrew& operator=(const WriteCrew&) = delete;
  ~WriteCrew();

  // The packets between two addresses keep their order.
  void add(Bytes packet);
  // Returns when all have been written.
  void flush();
  uint64_t drops() const { return drops_; }

 private:
  static constexpr uint32_t kLanes = 32;

  struct alignas(64) Lane {
    std::vector<uint8_t> bytes;
    std::vector<size_t> sizes;
  };

  void start_helpers();
  void help();
  void write_lanes();

  const std::function<bool(Bytes)> write_;
  std::array<Lane, kLanes> lanes_;
  size_t waiting_ = 0;
  // Whoever comes first takes a lane, so nobody waits for a helper that has found no core.
  std::atomic<uint32_t> next_lane_ = kLanes;
  std::atomic<uint32_t> lanes_done_ = 0;
  std::atomic<uint32_t> calls_ = 0;
  std::atomic<bool> is_ending_ = false;
  std::atomic<uint64_t> drops_ = 0;
  std::vector<std::jthread> helpers_;
};

}  // namespace ff
