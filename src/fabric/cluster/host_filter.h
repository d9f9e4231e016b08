// Every heartbeat must say which retired hosts still have UDP clients, and after a site's loss those may be
// thousands. So they travel as a Bloom filter of one word. A false match only keeps a tombstone for longer.
#pragma once

#include "membership/ids.h"

namespace ff {

constexpr uint64_t filter_of(NodeId host) {
  uint64_t hash = static_cast<uint64_t>(host) * 0x9e37'79b9'7f4a'7c15;
  hash = (hash ^ hash >> 32) * 0x9e37'79b9'7f4a'7c15;
  return uint64_t{1} << (hash >> 58) | uint64_t{1} << (hash >> 52 & 63) | uint64_t{1} << (hash >> 46 & 63);
}

constexpr bool may_hold(uint64_t filter, NodeId host) { return (filter_of(host) & ~filter) == 0; }

}  // namespace ff
