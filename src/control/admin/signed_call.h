// How the commands talk to an admin port. Any local user can listen there while the node is away, so they
// send no token and believe no bare answer. They fetch the process's challenge, and sign their request for
// that process and address alone. The node's signature precedes the body of its answer.
#pragma once

#include <fmt/format.h>

#include "control/config/key_file.h"
#include "packet/address.h"

namespace ff {

constexpr std::string_view kChallengePath = "/challenge";
// Followed by the nonce, a space and the signature.
constexpr std::string_view kSignedScheme = "Signed ";

// What those who have only the read token sign with. It is good for nothing but what that token may read.
inline ClusterKey readers_key(std::string_view token) {
  ClusterKey key{};
  std::ranges::copy(token.substr(0, key.size()), key.begin());
  return key;
}

struct SignedCall {
  ClusterKey key{};
  Endpoint admin;
  std::string challenge;
  std::string nonce;
  bool post = false;
  std::string target;

  std::string request_signature() const {
    return sign(fmt::format("request {} {} {} {} {}", admin.to_string(), challenge, nonce, post, target));
  }
  std::string answer_signature(long status, std::string_view body) const {
    return sign(fmt::format("answer {} {} {}", request_signature(), status, body));
  }

 private:
  std::string sign(std::string_view statement) const { return signatures({key}, statement).front(); }
};

}  // namespace ff
