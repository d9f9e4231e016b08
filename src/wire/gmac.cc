#include "wire/gmac.h"

#include <openssl/evp.h>
#include <openssl/modes.h>
#include <sodium.h>

#include <optional>
#include <stdexcept>

#ifdef FF_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

namespace ff {
namespace {

void require(bool ok) {
  if (!ok) throw std::runtime_error("cannot compute AES-GMAC");
}

// It calls the GCM mode directly. Through the EVP interface, looking up parameters by name for each datagram
// costs more than the MAC itself.
struct OpenSslGmac {
  explicit OpenSslGmac(const ClusterKey& key) {
    require(cipher && EVP_EncryptInit_ex(cipher.get(), EVP_aes_256_ecb(), nullptr, key.data(), nullptr) == 1);
    mode.reset(CRYPTO_gcm128_new(cipher.get(), encrypt_block));
    require(mode != nullptr);
  }

  // No exception may pass through OpenSSL, and no tag may be made without the cipher.
  static void encrypt_block(const uint8_t* in, uint8_t* out, const void* context) {
    constexpr unsigned kBlockBytes = 16;
    if (EVP_Cipher(static_cast<EVP_CIPHER_CTX*>(const_cast<void*>(context)), out, in, kBlockBytes) <= 0)
      std::terminate();
  }

  void sign(const uint8_t* nonce, Bytes message, uint8_t* tag) const {
    CRYPTO_gcm128_setiv(mode.get(), nonce, kNonceBytes);
    require(CRYPTO_gcm128_aad(mode.get(), message.data(), message.size()) == 0);
    CRYPTO_gcm128_tag(mode.get(), tag, kTagBytes);
  }

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher{EVP_CIPHER_CTX_new(),
                                                                    EVP_CIPHER_CTX_free};
  std::unique_ptr<GCM128_CONTEXT, void (*)(GCM128_CONTEXT*)> mode{nullptr, CRYPTO_gcm128_release};
};

}  // namespace

#ifdef FF_IPSEC_MB

struct Gmac::Schedule {
  explicit Schedule(const ClusterKey& key) {
    if (library != nullptr) {
      IMB_AES256_GCM_PRE(library, key.data(), &expanded);
    } else {
      other.emplace(key);
    }
  }

  // Only its table of functions is used, so all threads may share it. Null on a CPU without AES-NI.
  static IMB_MGR* shared_library() {
    static IMB_MGR* const shared = [] {
      IMB_MGR* made = alloc_mb_mgr(0);
      require(made != nullptr);
      init_mb_mgr_auto(made, nullptr);
      return imb_get_errno(made) == 0 ? made : nullptr;
    }();
    return shared;
  }

  void sign(const uint8_t* nonce, Bytes message, uint8_t* tag) const {
    if (library == nullptr) return other.value().sign(nonce, message, tag);
    gcm_context_data context;
    IMB_AES256_GCM_ENC(library, &expanded, &context, nullptr, nullptr, 0, nonce, message.data(),
                       message.size(), tag, kTagBytes);
  }

  gcm_key_data expanded{};
  IMB_MGR* library = shared_library();
  std::optional<OpenSslGmac> other;
};

#else

struct Gmac::Schedule : OpenSslGmac {
  using OpenSslGmac::OpenSslGmac;
};

#endif

void Gmac::sign(const uint8_t* nonce, Bytes message, uint8_t* tag) { schedule_->sign(nonce, message, tag); }

void Gmac::Free::operator()(Schedule* schedule) const { delete schedule; }

Gmac::Gmac(const ClusterKey& key) : schedule_(new Schedule(key)) {}

bool Gmac::verify(const uint8_t* nonce, Bytes message, const uint8_t* tag) {
  std::array<uint8_t, kTagBytes> right{};
  sign(nonce, message, right.data());
  return sodium_memcmp(right.data(), tag, kTagBytes) == 0;
}

}  // namespace ff
