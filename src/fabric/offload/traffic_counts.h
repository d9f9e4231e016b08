// An operator must see which service has the traffic, and which clients. Only a host sees both directions, so
// it counts each service's packets, and notes the ends of a few of them. The kernel has one of these for the
// packets that it passes, and the agent another. This file compiles for both.
#pragma once

#include "fabric/base/volume.h"
#include "table/shared_slots.h"

namespace ff {

struct PacketSample {
  // A prime, so that players who send in turn do not hide behind each other.
  static constexpr uint64_t kOneIn = 61;

  IpAddress client;
  Endpoint service;
  uint32_t at;  // In SlotTime.
};

struct TrafficCounts {
  static constexpr uint32_t kServices = 64;
  static constexpr uint32_t kSamples = 1024;

  template <Direction kDirection>
  void count(uint32_t core, uint32_t service, const Flow& flow, Volume more, auto clock_ns) {
    ServiceTraffic& both = by_core[core % by_core.size()][service % kServices];
    Volume& volume = kDirection == Direction::kToServer ? both.delivered : both.replies;
    add(volume.bytes, more.bytes);
    const uint64_t before = add(volume.packets, more.packets);
    if (kDirection == Direction::kToClient ||
        before % PacketSample::kOneIn + more.packets < PacketSample::kOneIn)
      return;
    PacketSample& sample = samples[add(sampled, 1) % kSamples];
    sample.client = flow.client.address;
    sample.service = flow.service;
    sample.at = SlotTime::of_ns(clock_ns());
  }

  // Only the kernel's has several writers.
  static uint64_t add(uint64_t& sum, uint64_t more) {
#ifdef __bpf__
    return __sync_fetch_and_add(&sum, more);
#else
    return (sum += more) - more;
#endif
  }

  std::array<std::array<ServiceTraffic, kServices>, SlotsControl::kCounts> by_core;
  std::array<PacketSample, kSamples> samples;  // A ring.
  uint64_t sampled;
};

}  // namespace ff
