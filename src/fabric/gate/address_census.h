// `flows_per_address` needs exact counts, which a fabric without that limit must not pay for. And a hold
// outlasts its connection, which must not count for that long. So the holds of the services that have the
// limit are counted afresh once a second, and each new one is added as it comes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/knowledge.h"
#include "fabric/tables/hold_table.h"

namespace ff {

class AddressCensus {
 public:
  AddressCensus(const Knowledge& node, HoldTable& table) : node_(node), table_(table) {}

  // A keyed hash of the client's address and the service.
  uint64_t name_of(const Flow& flow, ServiceId service) const;
  uint32_t count(uint64_t name);
  // Whether the hold is of a connection that counts.
  bool is_live(const Hold& hold, const Service& service) const;
  // It has just become so.
  void add(const Hold& hold, uint64_t name);
  Time tick();

 private:
  // In parts, so that none takes long to grow.
  static constexpr int kPartBits = 8;
  using Counts = std::vector<absl::flat_hash_map<uint64_t, uint32_t>>;

  static size_t part_of(uint64_t name) { return name >> (64 - kPartBits); }
  void visit(const Hold& hold);
  // True if that ends the lap.
  bool count_more(size_t most);

  const Knowledge& node_;
  HoldTable& table_;
  Counts last_{1 << kPartBits};
  Counts next_{1 << kPartBits};
  size_t counted_ = 0;  // The records before this one are in `next_`.
  bool has_counted_ = false;
  Time hurried_at_{};
  Periodic laps_{1s};
  TokenBucket pace_{1'000'000, 2'000};
};

}  // namespace ff
