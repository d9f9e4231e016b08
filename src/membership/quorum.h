// Two kinds of question are decided by counting sites. A shard's panel is the sites that vote on its tuples,
// and the roll is the sites that judge who lives. Both are every site, but each count says which it means.
#pragma once

#include <cstddef>
#include <cstdint>

namespace ff {

struct Quorum {
  uint8_t size = 0;

  size_t majority() const { return size / 2U + 1; }
  // The fewest sites that meet every majority.
  size_t witnesses() const { return size - majority() + 1; }

  void serialize(auto& archive) { archive(size); }
};

}  // namespace ff
