#include "wire/tunnel_tokens.h"

#include <sodium.h>

#include <algorithm>

namespace ff {
namespace {

// Their length differs from that of a sealer's salt, so the keys that they give differ too.
constexpr std::string_view kPurpose = "flowfabric tunnel token";
constexpr std::string_view kReplyPurpose = "flowfabric reply tokens";

std::array<uint8_t, 16> key_for(std::string_view purpose, const ClusterKey& cluster) {
  std::array<uint8_t, 16> key{};
  crypto_generichash(key.data(), key.size(), reinterpret_cast<const uint8_t*>(purpose.data()), purpose.size(),
                     cluster.data(), cluster.size());
  return key;
}

uint64_t hash(const std::array<uint8_t, crypto_shorthash_KEYBYTES>& key, const Flow& flow, NodeId from,
              NodeId host, HoldId hold) {
  std::array<uint8_t, 49> text{};
  std::ranges::copy(flow.client.address.bytes, text.data());
  std::ranges::copy(flow.service.address.bytes, &text[16]);
  store_be(&text[32], flow.client.port);
  store_be(&text[34], flow.service.port);
  store_be(&text[36], static_cast<uint32_t>(from));
  store_be(&text[40], static_cast<uint32_t>(host));
  store_be(&text[44], static_cast<uint32_t>(hold));
  text[48] = static_cast<uint8_t>(flow.protocol);
  std::array<uint8_t, crypto_shorthash_BYTES> token{};
  crypto_shorthash(token.data(), text.data(), text.size(), key.data());
  return load_be<uint64_t>(token.data());
}

}  // namespace

void TunnelTokens::set_keys(const std::vector<ClusterKey>& keys) {
  keys_.clear();
  reply_keys_.clear();
  for (const ClusterKey& cluster : keys) {
    keys_.push_back(key_for(kPurpose, cluster));
    const std::array<uint8_t, 16> key = key_for(kReplyPurpose, cluster);
    reply_keys_.push_back({load_be<uint64_t>(key.data()), load_be<uint64_t>(&key[8])});
  }
}

uint64_t TunnelTokens::make(const Flow& flow, NodeId from, NodeId host, HoldId hold) const {
  return hash(keys_.front(), flow, from, host, hold);
}

// No tunnel comes from kNone, so no token gives one away.
KernelEcho::Passwords TunnelTokens::echo_passwords(NodeId host) const {
  KernelEcho::Passwords passwords{};
  for (size_t at = 0; at < std::min(keys_.size(), passwords.size()); ++at)
    passwords[at] =
        std::max(static_cast<uint32_t>(hash(keys_[at], {}, NodeId::kNone, host, HoldId::kNone)), 1U);
  return passwords;
}

bool TunnelTokens::accepts(const TunnelHeader& header, const Flow& flow, NodeId host) const {
  return std::ranges::any_of(keys_, [&](const auto& key) {
    return hash(key, flow, header.from, host, header.hold) == header.token;
  });
}

}  // namespace ff
