// Rule 6. Half of a home's votes would be those of connections that have closed. Such a vote has only to
// keep its tuple at its host until the sealed hold there has ended, so it shrinks to a tombstone, which ends
// by itself. A tombstone has only a print of its tuple. Once in billions of rounds another tuple has that
// print, and is led to the same host.
#pragma once

#include "fabric/base/timing.h"
#include "fabric/tables/vote.h"
#include "table/buckets.h"

namespace ff {

struct [[gnu::packed]] Print {
  uint32_t position;
  uint16_t check;

  static Print of(const Key& key) { return {key.position(), static_cast<uint16_t>(key.hash >> 48)}; }
  uint64_t hash(uint64_t /*seed*/) const { return position; }
  bool operator==(const Print&) const = default;

  // In a list or the ledger, this takes the place of the tuple.
  PackedFlow<4> stand_in() const {
    PackedFlow<4> flow{.client_port = boost::endian::native_to_little(check), .protocol = Protocol::kTcp};
    boost::endian::store_big_u32(flow.client.data(), position);
    return flow;
  }
  msg::Listed listed(NodeId host, uint32_t isn, uint8_t lasts_s) const {
    return {.flow = stand_in().unpack(), .route = {host}, .isn = isn, .lasts_s = lasts_s};
  }
};

inline Key key_of(const Hasher& hasher, ShardId shard, const msg::Listed& listed) {
  if (listed.lasts_s == 0) return hasher.key(listed.flow, shard);
  const uint32_t position = boost::endian::load_big_u32(PackedFlow<4>::of(listed.flow).client.data());
  return {listed.flow, shard, uint64_t{listed.flow.client.port} << 48 | position};
}

// Those of one shard.
class Tombstones {
 public:
  static constexpr uint8_t kLongestS = 32;

  size_t size() const { return table_.size(); }
  size_t bytes() const { return table_.bytes(); }
  void prefetch(uint32_t position) const { table_.prefetch(position, 1); }
  void prefetch_place(uint32_t position) const { table_.prefetch_entry(position); }

  void add(Print print, NodeId host, uint32_t isn, uint8_t lasts_s, Time now) {
    const uint8_t left = std::min<uint8_t>(lasts_s, kLongestS - 1) + 1;  // This second has begun.
    const Stone fresh{host, isn, static_cast<uint8_t>(second(now) + left)};
    auto* known = table_.find(print, print.position,
                              [&](const Stone& one) { return one.host == host && one.isn == fresh.isn; });
    if (known == nullptr) table_.add(print, print.position, fresh, 0);
    if (known != nullptr && known->value.left(second(now)) < left) known->value = fresh;
  }

  // These two call `visit(print, host, isn, lasts_s)`.
  void each(Print print, Time now, auto&& visit) const {
    table_.find(print, print.position, [&](const Stone& stone) {
      if (const uint8_t left = stone.left(second(now))) visit(print, stone.host, stone.isn, left);
      return false;
    });
  }
  void each(Time now, auto&& visit) const {
    const uint8_t at = second(now);
    table_.select(
        [at](const Stone& stone) { return stone.left(at) != 0; },
        [&](Print print, const Stone& stone) { visit(print, stone.host, stone.isn, stone.left(at)); });
  }

  // One that this misses for minutes comes back for a while, which only makes its home stricter.
  void erase_ended(Time now) {
    table_.restore_spare_room(0);
    table_.sweep(0, [at = second(now)](Print, const Stone& stone) { return stone.left(at) != 0; });
  }

 private:
  struct [[gnu::packed]] Stone {
    NodeId host;
    uint32_t isn;
    uint8_t ends_at;

    uint8_t left(uint8_t now) const {
      const auto seconds = static_cast<uint8_t>(ends_at - now);
      return seconds <= kLongestS ? seconds : 0;
    }
  };
  static_assert(sizeof(Print) + sizeof(Stone) == 15 && kLinger + kMargin + 2s < 1s * kLongestS);

  static uint8_t second(Time time) { return static_cast<uint8_t>(time.time_since_epoch() / 1s); }

  Buckets<Print, Stone> table_;
};

}  // namespace ff
