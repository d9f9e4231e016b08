// A bit for each site.
#pragma once

#include <bit>

#include "membership/ids.h"

namespace ff {

class SiteSet {
 public:
  using Bits = uint32_t;
  static_assert(kMaxSites <= 8 * sizeof(Bits));

  SiteSet() = default;
  static SiteSet all() { return first(kMaxSites); }
  static SiteSet first(size_t count) { return SiteSet(static_cast<Bits>((uint64_t{1} << count) - 1)); }
  static SiteSet of_bits(Bits bits) { return SiteSet(bits) & all(); }
  static SiteSet only(SiteId site) { return SiteSet(1U << site); }

  void add(SiteId site) { bits_ |= 1U << site; }
  void remove(SiteId site) { bits_ &= ~(1U << site); }
  void set(SiteId site, bool member) { member ? add(site) : remove(site); }
  Bits bits() const { return bits_; }
  bool includes(SiteSet other) const { return (other.bits_ & ~bits_) == 0; }
  bool empty() const { return bits_ == 0; }
  bool has(SiteId site) const { return (bits_ >> site & 1) != 0; }
  size_t size() const { return static_cast<size_t>(std::popcount(bits_)); }
  // It must not be empty.
  SiteId lowest() const { return static_cast<SiteId>(std::countr_zero(bits_)); }
  template <typename Test>
  SiteSet where(Test test) const {
    SiteSet passed;
    for (Bits left = bits_; left != 0; left &= left - 1) {
      const auto site = static_cast<SiteId>(std::countr_zero(left));
      if (test(site)) passed.add(site);
    }
    return passed;
  }
  template <typename Test>
  size_t count(Test test) const {
    return where(test).size();
  }

  SiteSet operator&(SiteSet other) const { return SiteSet(bits_ & other.bits_); }
  SiteSet operator|(SiteSet other) const { return SiteSet(bits_ | other.bits_); }
  SiteSet operator~() const { return of_bits(~bits_); }
  bool operator==(const SiteSet&) const = default;

  void serialize(auto& archive) { archive(bits_); }

 private:
  explicit SiteSet(Bits bits) : bits_(bits) {}

  Bits bits_ = 0;
};

}  // namespace ff
