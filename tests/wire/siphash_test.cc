#include "wire/siphash.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include <algorithm>
#include <cstring>
#include <random>

namespace ff {
namespace {

TEST(SipHash, AgreesWithLibsodium) {
  std::mt19937_64 random(1);
  for (uint8_t bytes = 0; bytes < 64; ++bytes) {
    const SipKey key{random(), random()};
    std::array<uint64_t, 8> text{};
    std::ranges::generate(text, std::ref(random));
    uint64_t expected = 0;
    crypto_shorthash(reinterpret_cast<uint8_t*>(&expected), reinterpret_cast<const uint8_t*>(text.data()),
                     bytes, reinterpret_cast<const uint8_t*>(key.data()));
    SipHash hash(key);
    for (size_t word = 0; word < bytes / 8; ++word) hash.add(text[word]);
    uint64_t rest = 0;
    std::memcpy(&rest, &text[bytes / 8], bytes % 8);
    EXPECT_EQ(hash.finish(rest, bytes), expected) << int{bytes};
  }
}

}  // namespace
}  // namespace ff
