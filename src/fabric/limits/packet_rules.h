// A blocked client, or a flow that sends too fast, should cost as little as can be, and its missing packets
// must not pass for a lossy path or a firewall. So a forwarder drops them as they come in, before anything
// has counted them as sent. This file compiles for the kernel too.
#pragma once

#include "fabric/limits/ranges.h"
#include "fabric/limits/rate_buckets.h"
#include "hashing/mix.h"
#include "table/shared_slots.h"

namespace ff {

enum class Policed : uint8_t { kNo, kLimited, kBlocked };

// A packet may be judged at the card, at the TUN device and in the process. Each has buckets of its own, or
// the packet would count thrice.
struct alignas(64) Checkpoint {
  uint64_t seed;
  RateBuckets::Bucket trickle;
};

struct PacketRules {
  // Of the blocked clients' packets, a forwarder lets so many go on in a second.
  static constexpr uint32_t kBlockedPerSecond = 2000;

  // For a set of one service. The factor is a De Bruijn sequence, since BPF cannot count zero bits.
  static uint32_t place_of(uint64_t service) { return service * 0x03f79d71b4cb0a89 >> 58; }

  template <typename RangeAt, typename RowAt>
  Policed judge(RangeAt range_at, RowAt row_at, Checkpoint& at, const SlotKey& key, bool is_syn,
                uint64_t now_ns) const {
    const uint64_t barred = blocked.services_at(range_at, point_of(key, 0));
    if ((barred | rated) == 0) return Policed::kNo;
    const uint64_t service = addresses.services_at(range_at, point_of(key, 2)) &
                             ports.services_at(range_at, {key.protocol, key.ports >> 16});
    if ((service & (barred | rated)) == 0) return Policed::kNo;
    const bool is_blocked = (service & barred) != 0;
    // A SYN goes on to be refused. So does a new flow's datagram, and an open one's renews its hold.
    const bool is_udp = key.protocol == static_cast<uint8_t>(Protocol::kUdp);
    if (is_blocked && (!(is_syn || is_udp) || at.trickle.is_empty(now_ns))) return Policed::kBlocked;

    uint64_t flow = remix(at.seed + (key.ports | uint64_t{key.protocol} << 32));
    for (const uint64_t word : key.words) flow = remix(flow ^ word);
    RateBuckets* row = row_at(flow % RateBuckets::kRows);
    const uint32_t gap_ns = is_blocked ? RateBuckets::kSecondNs : packet_gaps_ns[place_of(service)];
    if (row != nullptr && !row->take(flow, gap_ns, now_ns))
      return is_blocked ? Policed::kBlocked : Policed::kLimited;
    if (is_blocked) at.trickle.take(RateBuckets::gap_ns_for(kBlockedPerSecond), now_ns);
    return Policed::kNo;
  }

  RangeList blocked;    // By the client's address.
  RangeList addresses;  // A packet is for the service that is in both of these.
  RangeList ports;
  uint64_t rated;  // The services that have packets_per_second.
  std::array<uint32_t, 64> packet_gaps_ns;

 private:
  static RangePoint point_of(const SlotKey& key, size_t word) {
    return {boost::endian::big_to_native(key.words[word]), boost::endian::big_to_native(key.words[word + 1])};
  }
};

// The kernel's copy.
struct LentRules {
  struct alignas(64) Drops {
    uint64_t limited;
    uint64_t blocked;
  };

  uint32_t version;  // Odd while there are rules. They are written while it is even.
  PacketRules rules;
  Checkpoint card;
  Checkpoint device;
  std::array<Drops, 64> drops;      // By the low bits of the core's number.
  std::array<SlotKey, 64> limited;  // Some flows that have lost packets. A free place has no protocol.
};

}  // namespace ff
