// The direct calls must give the tags of OpenSSL's ordinary AES-256-GCM.
#include "wire/gmac.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <algorithm>
#include <random>

namespace ff {
namespace {

using Tag = std::array<uint8_t, kTagBytes>;

Tag ordinary_tag(const ClusterKey& key, const uint8_t* nonce, Bytes message) {
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context(EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free);
  Tag tag{};
  int length = 0;
  EVP_EncryptInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, key.data(), nonce);
  EVP_EncryptUpdate(context.get(), nullptr, &length, message.data(), static_cast<int>(message.size()));
  EVP_EncryptFinal_ex(context.get(), tag.data(), &length);
  EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag.data());
  return tag;
}

TEST(Gmac, AgreesWithTheOrdinaryInterfaceAtEveryLength) {
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  ClusterKey key{};
  std::ranges::generate(key, std::ref(random));
  Gmac gmac(key);
  for (std::vector<uint8_t> message(1); message.size() <= 9000; message.push_back(0)) {
    std::array<uint8_t, kNonceBytes> nonce{};
    std::ranges::generate(nonce, std::ref(random));
    std::ranges::generate(message, std::ref(random));
    Tag tag{};
    gmac.sign(nonce.data(), message, tag.data());
    ASSERT_EQ(tag, ordinary_tag(key, nonce.data(), message)) << message.size();
    ASSERT_TRUE(gmac.verify(nonce.data(), message, tag.data()));
    tag[message.size() % kTagBytes] ^= 1;
    ASSERT_FALSE(gmac.verify(nonce.data(), message, tag.data()));
  }
}

}  // namespace
}  // namespace ff
