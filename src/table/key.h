// A 5-tuple as the tables see it: packed small, and hashed once.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstring>

#include "membership/ids.h"
#include "packet/flow.h"

namespace ff {

// `kAddressBytes` is 4 or 16. All zeros is no flow, since no protocol is 0.
template <size_t kAddressBytes>
struct [[gnu::packed]] PackedFlow {
  static constexpr size_t kSkipped = sizeof(IpAddress) - kAddressBytes;

  std::array<uint8_t, kAddressBytes> client;
  std::array<uint8_t, kAddressBytes> service;
  uint16_t client_port;
  uint16_t service_port;
  Protocol protocol;

  static PackedFlow of(const Flow& flow) {
    PackedFlow packed;
    std::memcpy(&packed.client, &flow.client.address.bytes[kSkipped], kAddressBytes);
    std::memcpy(&packed.service, &flow.service.address.bytes[kSkipped], kAddressBytes);
    packed.client_port = boost::endian::native_to_little(flow.client.port);
    packed.service_port = boost::endian::native_to_little(flow.service.port);
    packed.protocol = flow.protocol;
    return packed;
  }

  Flow unpack() const {
    Flow flow{{IpAddress::v4(0), boost::endian::little_to_native(client_port)},
              {IpAddress::v4(0), boost::endian::little_to_native(service_port)},
              protocol};
    std::memcpy(&flow.client.address.bytes[kSkipped], &client, kAddressBytes);
    std::memcpy(&flow.service.address.bytes[kSkipped], &service, kAddressBytes);
    return flow;
  }

  bool empty() const { return protocol == Protocol{}; }
  // Of its bytes.
  uint64_t hash(uint64_t seed) const {
    if constexpr (kAddressBytes == 4) {
      // Joined in registers. A wide load would have to wait for the narrow stores that have just built them.
      using namespace boost::endian;
      const uint64_t addresses = load_little_u32(client.data()) | uint64_t{load_little_u32(service.data())}
                                                                      << 32;
      const uint64_t rest = little_to_native(client_port) | uint64_t{little_to_native(service_port)} << 16 |
                            uint64_t{static_cast<uint8_t>(protocol)} << 32;
      const __uint128_t bytes = native_to_little(__uint128_t{rest} << 64 | addresses);
      return XXH3_64bits_withSeed(&bytes, sizeof(*this), seed);
    } else {
      return XXH3_64bits_withSeed(this, sizeof(*this), seed);
    }
  }
  bool operator==(const PackedFlow& other) const {
    // Field by field, since a wide load would have to wait for the narrow stores that have just built
    // `other`.
    return client_port == other.client_port && std::memcmp(&client, &other.client, kAddressBytes) == 0 &&
           std::memcmp(&service, &other.service, kAddressBytes) == 0 && service_port == other.service_port &&
           protocol == other.protocol;
  }
};

// Where a tuple lies in a table.
struct Spot {
  uint32_t position;
  ShardId shard;
  bool v4;
};

struct Key {
  Flow flow;
  ShardId shard = 0;
  uint64_t hash = 0;

  // Orders the tuples of a shard in the same way on every node.
  uint32_t position() const { return static_cast<uint32_t>(hash); }
  Spot spot() const { return {position(), shard, flow.is_v4()}; }
};

class Hasher {
 public:
  Hasher(uint64_t seed, uint32_t shards) : seed_(seed), shards_(shards) {}

  Key key(const Flow& flow) const {
    const uint64_t hash = hash_of(flow);
    return {flow, shard_of(hash), hash};
  }
  // It copies no tuple, which would have to wait for the narrow stores of one that has just been decoded.
  Spot spot(const Flow& flow) const {
    const uint64_t hash = hash_of(flow);
    return {static_cast<uint32_t>(hash), shard_of(hash), flow.is_v4()};
  }
  uint64_t seed() const { return seed_; }
  uint32_t shards() const { return shards_; }

 private:
  uint64_t hash_of(const Flow& flow) const {
    return flow.is_v4() ? PackedFlow<4>::of(flow).hash(seed_) : PackedFlow<16>::of(flow).hash(seed_);
  }
  ShardId shard_of(uint64_t hash) const { return static_cast<ShardId>((hash >> 32) & (shards_ - 1)); }

  uint64_t seed_;
  uint32_t shards_;
};

}  // namespace ff
