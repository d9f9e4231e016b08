// A forwarder's programs see every packet of a flood, and need little of each. parse_packet() reads bytes
// into a large result, which in BPF takes as long as all the rest. This makes the same checks a word at a
// time, and keeps only the key. It compiles for user space too, where a test compares the two.
#pragma once

#include <bit>

#include "packet/readers.h"
#include "table/shared_slots.h"

namespace ff::bpf {

static_assert(std::endian::native == std::endian::little);

// Four bytes as they lie in memory. Processors with XDP load them from any address.
using Word [[gnu::may_alias]] = uint32_t;

// Of a few words.
inline uint32_t fold_sum(uint64_t sum) {
  sum = (sum >> 16) + (sum & 0xffff);
  sum = (sum >> 16) + (sum & 0xffff);
  return ((sum >> 16) + sum) & 0xffff;
}

struct Glance {
  SlotKey key;    // Unless it is plain, only the addresses mean anything.
  uint32_t size;  // Without a link's padding.
  uint8_t flags;  // TCP's.
  uint8_t dscp;
  bool is_plain;  // A sound TCP or UDP packet that has no IP options and is no fragment.
};

// These two return the protocol, or 0 unless the header is plain.
inline uint32_t glance_at_ipv4(const Word* ip, Glance& seen) {
  using namespace headers;
  constexpr uint64_t kMapped = 0xffff0000;
  const uint32_t first = __builtin_bswap32(ip[0]);
  seen.key.words = {0, kMapped | uint64_t{ip[3]} << 32, 0, kMapped | uint64_t{ip[4]} << 32};
  seen.size = first & 0xffff;
  seen.dscp = first >> 18 & 0x3f;
  const bool is_plain = first >> 24 == kPlainIpv4 &&
                        (__builtin_bswap32(ip[1]) & (kMoreFragments | kFragmentOffset)) == 0 &&
                        fold_sum(uint64_t{ip[0]} + ip[1] + ip[2] + ip[3] + ip[4]) == 0xffff &&
                        is_unicast(__builtin_bswap32(ip[3])) && is_unicast(__builtin_bswap32(ip[4]));
  return is_plain ? ip[2] >> 8 & 0xff : 0;
}

inline uint32_t glance_at_ipv6(const Word* ip, Glance& seen) {
  const auto half = [&](size_t at) { return ip[at] | uint64_t{ip[at + 1]} << 32; };
  const auto is_sound = [](uint64_t high, uint64_t low) {
    if (high != 0) return (high & 0xff) != 0xff;
    return __builtin_bswap64(low) > 1 && static_cast<uint32_t>(low) != 0xffff0000;
  };
  const auto& words = seen.key.words = {half(2), half(4), half(6), half(8)};
  seen.size = headers::kIpv6Bytes + (__builtin_bswap32(ip[1]) >> 16);
  seen.dscp = __builtin_bswap32(ip[0]) >> 22 & 0x3f;
  return is_sound(words[0], words[1]) && is_sound(words[2], words[3]) ? ip[1] >> 16 & 0xff : 0;
}

// `reach(bytes)` gives the packet's start, or null unless so many can be read there. The packet came with
// `size` bytes. False unless it has an IP header of that family.
template <bool kV4, typename Reach>
bool glance_at(Reach reach, uint32_t size, Glance& seen) {
  using namespace headers;
  constexpr uint32_t kIpBytes = ip_bytes(kV4);
  constexpr uint32_t kPorts = kIpBytes / sizeof(Word);
  constexpr uint32_t kPaddedBytes = 46;  // Ethernet's least.
  const Word* ip = reach(kIpBytes);
  if (ip == nullptr || (ip[0] & 0xf0) != (kV4 ? 0x40 : 0x60)) return false;
  seen = {};
  const uint32_t protocol = kV4 ? glance_at_ipv4(ip, seen) : glance_at_ipv6(ip, seen);
  if (seen.size != size && !(kV4 && size == kPaddedBytes && seen.size < size)) return true;
  if (protocol == kTcp) {
    ip = reach(kIpBytes + kTcpBytes);
    if (ip == nullptr) return true;
    const uint32_t header_bytes = (ip[kPorts + 3] & 0xf0) >> 2;
    if (header_bytes < kTcpBytes || kIpBytes + header_bytes > seen.size) return true;
    seen.flags = static_cast<uint8_t>(ip[kPorts + 3] >> 8);
  } else {
    ip = reach(kIpBytes + kUdpBytes);
    if (protocol != kUdp || ip == nullptr) return true;
    const uint32_t length = __builtin_bswap32(ip[kPorts + 1]) >> 16;
    if (length < kUdpBytes || kIpBytes + length > seen.size) return true;
  }
  seen.key.ports = std::rotl(__builtin_bswap32(ip[kPorts]), 16);
  seen.key.protocol = static_cast<uint8_t>(protocol);
  seen.is_plain = true;
  return true;
}

}  // namespace ff::bpf
