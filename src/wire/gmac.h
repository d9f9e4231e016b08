// AES-256-GMAC under one key. It is computed by intel-ipsec-mb if the build has found that library, which is
// three times as fast but only for x86-64 with AES-NI, and otherwise by OpenSSL. The tags are the same.
#pragma once

#include <memory>

#include "packet/bytes.h"
#include "wire/keys.h"

namespace ff {

constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 12;

class Gmac {
 public:
  explicit Gmac(const ClusterKey& key);

  // `nonce` has kNonceBytes, and `tag` room for kTagBytes.
  void sign(const uint8_t* nonce, Bytes message, uint8_t* tag);
  // It takes the same time wherever the tags differ.
  bool verify(const uint8_t* nonce, Bytes message, const uint8_t* tag);

 private:
  struct Schedule;
  struct Free {
    void operator()(Schedule* schedule) const;
  };

  std::unique_ptr<Schedule, Free> schedule_;
};

}  // namespace ff
