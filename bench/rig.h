// The stand on which `wire` measures every contestant: a namespace of its own, joined to the benchmark's by
// a veth pair. All that the kernel does for a packet in there, from receipt to delivery at the sink's
// socket, is steered to the contestant's core. With several cores each has a pair, or lane, for the players'
// packets, as it would have a card's queue. All else takes the first.
#pragma once

#include "bench/cluster.h"

namespace ff::bench {

inline const IpAddress kOutside = IpAddress::v4(0x0a000001);  // 10.0.0.1, on the device "outside"
inline const IpAddress kInside = IpAddress::v4(0x0a000002);   // 10.0.0.2, on the device "inside"
constexpr std::array<uint8_t, 6> kOutsideMac{2, 0, 0, 0, 0, 1};
constexpr std::array<uint8_t, 6> kInsideMac{2, 0, 0, 0, 0, 2};
constexpr uint16_t kPlayersPort = 6000;
constexpr uint16_t kFirstSinkPort = 7000;
constexpr size_t kSinks = 4;

// Each host has its own address outside. A sink serves all the hosts that have its port.
inline Endpoint host_address(uint32_t host) {
  return {IpAddress::v4(0x0a010001 + host), static_cast<uint16_t>(kFirstSinkPort + host % kSinks)};
}

// `side` is "outside" or "inside".
std::string lane_device(std::string_view side, size_t lane);

class Rig {
 public:
  explicit Rig(std::vector<int> cores);
  ~Rig();

  const lab::NetNamespace& space() const { return space_; }
  const std::vector<int>& cores() const { return cores_; }
  // Saves a file for a contestant, and returns its path.
  std::string save(std::string_view name, std::string_view text) const;
  // Starts a program inside, on the cores. It ends with the rig.
  void start(std::vector<std::string> arguments);

 private:
  void add_lane(size_t lane);

  std::vector<int> cores_;
  lab::Workspace workspace_;
  lab::NetNamespace space_;
  lab::Processes processes_;
};

}  // namespace ff::bench
