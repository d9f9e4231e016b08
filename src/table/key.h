// A 5-tuple as the tables see it: packed small, and hashed once.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstring>

#include "membership/mapping.h"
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

// A tuple's bucket follows from its hash alone. Its shard has the same number, unless a map of the players'
// networks chooses another. What is searched for every packet lies by bucket, and so needs no map.
constexpr ShardId bucket_of(uint64_t hash, size_t buckets) {
  return static_cast<ShardId>(hash >> 32 & (buckets - 1));
}

ShardId shard_by(const NetworkMap& map, const Flow& flow, ShardId bucket);

class Hasher {
 public:
  Hasher(uint64_t seed, uint32_t shards, ShardMapping mapping = {}) : seed_(seed), shards_(shards) {
    follow(std::move(mapping));
  }

  // Keys that it has made before keep their shards. It never goes back a step.
  void follow(ShardMapping mapping) {
    if (mapping.step < mapping_.step) return;
    mapping_ = std::move(mapping);
    leading_ = mapping_.leading();
  }

  uint64_t hash(const Flow& flow) const {
    return flow.is_v4() ? PackedFlow<4>::of(flow).hash(seed_) : PackedFlow<16>::of(flow).hash(seed_);
  }
  Key key(const Flow& flow) const {
    const uint64_t bits = hash(flow);
    return {flow, shard_of(leading_, flow, bits), bits};
  }
  // A home keeps a vote in the shard that it was asked for, whatever its own map says.
  Key key(const Flow& flow, ShardId shard) const { return {flow, shard, hash(flow)}; }
  Key key(const Flow& flow, Shift shift) const {
    const uint64_t bits = hash(flow);
    return {flow, bucket_of(bits ^ uint64_t{static_cast<uint16_t>(shift)} << 32, shards_), bits};
  }
  Shift shift_of(const Key& key) const {
    return static_cast<Shift>(key.shard ^ bucket_of(key.hash, shards_));
  }

  // Rule 15. While a tuple moves it has a second shard. Otherwise this is its only one.
  ShardId second_shard(const Key& first) const {
    return mapping_.is_joint() ? shard_of(mapping_.trailing(), first.flow, first.hash) : first.shard;
  }
  void each_key(const Flow& flow, auto&& visit) const {
    const Key first = key(flow);
    visit(first);
    if (const ShardId second = second_shard(first); second != first.shard)
      visit(Key{flow, second, first.hash});
  }
  // The shard is none of the tuple's.
  bool is_stray(const Flow& flow, ShardId shard) const {
    const Key first = key(flow);
    return first.shard != shard && second_shard(first) != shard;
  }

  // It copies no tuple, which would have to wait for the narrow stores of one that has just been decoded.
  Spot spot(const Flow& flow) const {
    const uint64_t bits = hash(flow);
    return {static_cast<uint32_t>(bits), shard_of(leading_, flow, bits), flow.is_v4()};
  }
  uint64_t seed() const { return seed_; }
  uint32_t shards() const { return shards_; }
  const ShardMapping& mapping() const { return mapping_; }
  const NetworkMap* networks() const { return leading_; }

 private:
  ShardId shard_of(const NetworkMap* map, const Flow& flow, uint64_t bits) const {
    const ShardId bucket = bucket_of(bits, shards_);
    return map != nullptr ? shard_by(*map, flow, bucket) : bucket;
  }

  uint64_t seed_;
  uint32_t shards_;
  const NetworkMap* leading_ = nullptr;
  ShardMapping mapping_;
};

}  // namespace ff
