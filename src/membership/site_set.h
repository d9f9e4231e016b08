// A bit for each site.
#pragma once

#include <bit>

#include "membership/ids.h"

namespace ff {

class SiteSet {
 public:
  SiteSet() = default;
  static SiteSet all() { return SiteSet(~0U); }
  static SiteSet first(size_t count) { return SiteSet((1U << count) - 1); }
  static SiteSet of_bits(uint16_t bits) { return SiteSet(bits); }
  static SiteSet only(SiteId site) { return SiteSet(1U << site); }

  void add(SiteId site) { bits_ |= 1U << site; }
  void remove(SiteId site) { bits_ &= ~(1U << site); }
  void set(SiteId site, bool member) { member ? add(site) : remove(site); }
  uint16_t bits() const { return static_cast<uint16_t>(bits_); }
  bool includes(SiteSet other) const { return (other.bits_ & ~bits_) == 0; }
  bool empty() const { return bits_ == 0; }
  bool has(SiteId site) const { return (bits_ >> site & 1) != 0; }
  size_t size() const { return static_cast<size_t>(std::popcount(bits_)); }
  template <typename Test>
  SiteSet where(Test test) const {
    SiteSet passed;
    for (uint32_t left = bits_; left != 0; left &= left - 1) {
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
  SiteSet operator~() const { return SiteSet(~bits_); }
  bool operator==(const SiteSet&) const = default;

  void serialize(auto& archive) { archive(bits_); }

 private:
  explicit SiteSet(uint32_t bits) : bits_(bits) {}

  uint32_t bits_ = 0;
};

}  // namespace ff
