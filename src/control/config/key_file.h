// The file that holds a fabric's secrets.
#pragma once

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

// Short public names that tell secrets apart without giving them away.
std::string fingerprint(const ClusterKey& key);
std::string seed_fingerprint(const Keys& keys);
// The admin port's passwords. The first only reads, so it can be given to a metrics server.
std::string read_token(const ClusterKey& key);
std::string claim_token(const ClusterKey& key);  // For game servers. It only claims and releases ports.
std::string change_token(const ClusterKey& key);

}  // namespace ff
