// SipHash-2-4, for a text that comes in whole little-endian words. A program in the kernel cannot call
// libsodium, so this file compiles for both.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace ff {

using SipKey = std::array<uint64_t, 2>;

class SipHash {
 public:
  explicit SipHash(const SipKey& key)
      : a_(key[0] ^ 0x736f6d6570736575),
        b_(key[1] ^ 0x646f72616e646f6d),
        c_(key[0] ^ 0x6c7967656e657261),
        d_(key[1] ^ 0x7465646279746573) {}

  [[gnu::always_inline]] void add(uint64_t word) {
    d_ ^= word;
    mix();
    mix();
    a_ ^= word;
  }

  // `rest` has the text's last bytes, fewer than eight, and `bytes` is its whole length.
  [[gnu::always_inline]] uint64_t finish(uint64_t rest, uint8_t bytes) {
    add(rest | uint64_t{bytes} << 56);
    c_ ^= 0xff;
    for (int round = 0; round < 4; ++round) mix();
    return a_ ^ b_ ^ c_ ^ d_;
  }

 private:
  [[gnu::always_inline]] void mix() {
    a_ += b_;
    c_ += d_;
    b_ = std::rotl(b_, 13) ^ a_;
    d_ = std::rotl(d_, 16) ^ c_;
    a_ = std::rotl(a_, 32) + d_;
    c_ += b_;
    b_ = std::rotl(b_, 17) ^ c_;
    d_ = std::rotl(d_, 21) ^ a_;
    c_ = std::rotl(c_, 32);
  }

  uint64_t a_;
  uint64_t b_;
  uint64_t c_;
  uint64_t d_;
};

}  // namespace ff
