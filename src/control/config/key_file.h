// The file that holds a fabric's secrets.
#pragma once

#include <algorithm>
#include <filesystem>
#include <string>

#include "wire/keys.h"

namespace ff {

Keys generate_keys();
// Throws InputError.
Keys read_key_file(const std::filesystem::path& path);
// Only the owner can read a new file. An old one is replaced at once, and keeps its owner and mode.
void write_key_file(const std::filesystem::path& path, const Keys& keys);

// A rotation takes three steps, and every node must have loaded each before the next.
enum class RotationStep : uint8_t {
  kAdd,      // A new key is accepted.
  kPromote,  // The new key signs.
  kDrop,     // The old key is no longer accepted.
};
constexpr std::array<std::string_view, 3> kRotationSteps{"add", "promote", "drop"};
// Throws InputError if the file is not due for that step.
void rotate_key_file(const std::filesystem::path& path, RotationStep step);

// Whether two nodes accept each other's datagrams, given their keys, or what stands for each. One that has
// skipped a step of a rotation signs with a key that the other lacks, or lacks the other's.
template <typename Ring>
bool are_one_step_apart(const Ring& one, const Ring& other) {
  return !one.empty() && !other.empty() && std::ranges::count(one, other.front()) > 0 &&
         std::ranges::count(other, one.front()) > 0;
}

// For each key, what only those who have it can work out for `statement`.
std::vector<std::string> signatures(const std::vector<ClusterKey>& keys, std::string_view statement);
// In a time that does not tell how close a wrong one was.
bool is_same_secret(std::string_view one, std::string_view other);
// For a statement that has never been signed.
std::string fresh_nonce();

// Short public names that tell secrets apart without giving them away.
std::string fingerprint(const ClusterKey& key);
std::string seed_fingerprint(const Keys& keys);
// The admin port's passwords. The first only reads, so it can be given to a metrics server.
std::string read_token(const ClusterKey& key);
std::string claim_token(const ClusterKey& key);  // For game servers. It only claims and releases ports.
std::string owners_token(const ClusterKey& key, const std::string& owner);  // Likewise, only as that owner.
// Likewise, only for that service, and as that owner if there is one. It begins with the service's name.
std::string services_token(const ClusterKey& key, const std::string& service, const std::string& owner);
std::string service_in_token(std::string_view token);  // Empty for the other kinds.
std::string change_token(const ClusterKey& key);

}  // namespace ff
