#include "control/config/key_file.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <utility>

#include "control/config/toml_reader.h"
#include "control/replace_file.h"
#include "packet/bytes.h"

namespace ff {
namespace {

using Seed = std::array<uint8_t, sizeof(uint64_t)>;

std::string to_hex(Bytes bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

Seed seed_bytes(const Keys& keys) {
  Seed seed{};
  store_be(seed.data(), keys.hash_seed);
  return seed;
}

template <typename Secret>
Secret random_secret() {
  Secret secret{};
  randombytes_buf(secret.data(), secret.size());
  return secret;
}

// The message never quotes the value, which would put a secret in a log.
template <typename Secret>
Secret read_secret(const TomlValue& value) {
  Secret secret{};
  const std::string hex = value.is_text() ? value.text() : "";
  if (hex.size() != 2 * secret.size() ||
      sodium_hex2bin(secret.data(), secret.size(), hex.data(), hex.size(), nullptr, nullptr, nullptr) != 0) {
    value.fail(fmt::format("expected {} hexadecimal digits in quotes", 2 * secret.size()));
  }
  return secret;
}

std::string derive(std::string_view purpose, Bytes secret, size_t bytes) {
  std::array<uint8_t, crypto_generichash_BYTES> digest{};
  std::vector<uint8_t> input(purpose.begin(), purpose.end());
  std::ranges::copy(secret, std::back_inserter(input));
  crypto_generichash(digest.data(), digest.size(), input.data(), input.size(), nullptr, 0);
  return to_hex(Bytes(digest).first(bytes));
}

// `signing` is always there; `next` or `previous` says how far a rotation has come.
struct KeyRing {
  Seed seed{};
  ClusterKey signing{};
  std::optional<ClusterKey> next;
  std::optional<ClusterKey> previous;
};

KeyRing read_ring(const std::filesystem::path& path) {
  const TomlFile file(path);
  const TomlValue root = file.root();
  KeyRing ring{read_secret<Seed>(root["hash_seed"]), read_secret<ClusterKey>(root["key"])};
  if (root["next_key"].present()) ring.next = read_secret<ClusterKey>(root["next_key"]);
  if (root["previous_key"].present()) ring.previous = read_secret<ClusterKey>(root["previous_key"]);
  file.finish();
  return ring;
}

void write_ring(const std::filesystem::path& path, const KeyRing& ring) {
  std::string text = fmt::format(
      "# A flowfabric key. Every node needs a copy, and nobody else may read it.\n"
      "hash_seed = \"{}\"\nkey = \"{}\"\n",
      to_hex(ring.seed), to_hex(ring.signing));
  if (ring.next) text += fmt::format("next_key = \"{}\"\n", to_hex(*ring.next));
  if (ring.previous) text += fmt::format("previous_key = \"{}\"\n", to_hex(*ring.previous));
  replace_file(path, text);
}

}  // namespace

Keys generate_keys() {
  return {.hash_seed = load_be<uint64_t>(random_secret<Seed>().data()),
          .cluster = {random_secret<ClusterKey>()}};
}

Keys read_key_file(const std::filesystem::path& path) {
  const KeyRing ring = read_ring(path);
  Keys keys{.hash_seed = load_be<uint64_t>(ring.seed.data()), .cluster = {ring.signing}};
  if (ring.next) keys.cluster.push_back(*ring.next);
  if (ring.previous) keys.cluster.push_back(*ring.previous);
  return keys;
}

void write_key_file(const std::filesystem::path& path, const Keys& keys) {
  KeyRing ring{seed_bytes(keys), keys.cluster.at(0)};
  if (keys.cluster.size() > 1) ring.next = keys.cluster[1];
  write_ring(path, ring);
}

void rotate_key_file(const std::filesystem::path& path, RotationStep step) {
  KeyRing ring = read_ring(path);
  const RotationStep due = ring.previous ? RotationStep::kDrop
                           : ring.next   ? RotationStep::kPromote
                                         : RotationStep::kAdd;
  if (step != due) {
    throw InputError(fmt::format("{}: the next step of the rotation is `{}`", path.string(),
                                 kRotationSteps.at(static_cast<size_t>(due))));
  }
  if (ring.previous) {
    ring.previous.reset();
  } else if (ring.next) {
    ring.previous = std::exchange(ring.signing, *ring.next);
    ring.next.reset();
  } else {
    ring.next = random_secret<ClusterKey>();
  }
  write_ring(path, ring);
}

std::vector<std::string> signatures(const std::vector<ClusterKey>& keys, std::string_view statement) {
  std::vector<std::string> result;
  std::ranges::transform(keys, std::back_inserter(result), [&](const ClusterKey& key) {
    return derive(fmt::format("flowfabric signature {}", statement), key, 16);
  });
  return result;
}

bool is_same_secret(std::string_view one, std::string_view other) {
  return one.size() == other.size() && sodium_memcmp(one.data(), other.data(), one.size()) == 0;
}

std::string fresh_nonce() { return to_hex(random_secret<std::array<uint8_t, 16>>()); }

std::string fingerprint(const ClusterKey& key) { return derive("flowfabric key name", key, 4); }

// Short on purpose: it leaves 2^32 seeds to choose from, however long an observer searches.
std::string seed_fingerprint(const Keys& keys) { return derive("flowfabric seed name", seed_bytes(keys), 4); }

std::string read_token(const ClusterKey& key) { return derive("flowfabric admin token", key, 16); }

std::string claim_token(const ClusterKey& key) { return derive("flowfabric claim token", key, 16); }

std::string owners_token(const ClusterKey& key, const std::string& owner) {
  return derive("flowfabric claim token of " + owner, key, 16);
}

// No name has a colon.
std::string services_token(const ClusterKey& key, const std::string& service, const std::string& owner) {
  return service + '.' + derive("flowfabric claim token for " + service + ':' + owner, key, 16);
}

std::string service_in_token(std::string_view token) {
  const size_t end = token.rfind('.');
  return std::string(end == std::string_view::npos ? "" : token.substr(0, end));
}

std::string change_token(const ClusterKey& key) { return derive("flowfabric change token", key, 16); }

}  // namespace ff
