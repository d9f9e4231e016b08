// A bit for each site.
#pragma once

#include <bit>

#include "membership/ids.h"
#include "wire/archive.h"

namespace ff {

class SiteSet {
 public:
  static SiteSet all() {
    SiteSet set;
    set.bits_ = ~0U;
    return set;
  }

  void add(SiteId site) { bits_ |= 1U << site; }
  void remove(SiteId site) { bits_ &= ~(1U << site); }
  void set(SiteId site, bool member) { member ? add(site) : remove(site); }
  bool empty() const { return bits_ == 0; }
  bool has(SiteId site) const { return (bits_ >> site & 1) != 0; }
  size_t size() const { return static_cast<size_t>(std::popcount(bits_)); }

  void serialize(Archive& archive) { archive(bits_); }

 private:
  uint32_t bits_ = 0;
};

}  // namespace ff
