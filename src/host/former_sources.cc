#include "host/former_sources.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "control/replace_file.h"
#include "fabric/base/timing.h"
#include "io/clock.h"

namespace ff {
namespace {

constexpr Duration kBetweenSocketLists = 1min;  // A list of many sockets takes long.

// The kernel writes an address as its words in memory, in hexadecimal. An IPv4 address is only the last.
IpAddress listed_address(const std::string& digits) {
  constexpr size_t kDigits = 2 * sizeof(uint32_t);
  IpAddress address = IpAddress::v4(0);
  const size_t words = std::min(digits.size() / kDigits, address.bytes.size() / sizeof(uint32_t));
  for (size_t at = 0; at < words; ++at) {
    const auto word = static_cast<uint32_t>(std::stoul(digits.substr(at * kDigits, kDigits), nullptr, 16));
    std::memcpy(&address.bytes[address.bytes.size() - (words - at) * sizeof word], &word, sizeof word);
  }
  return address;
}

absl::flat_hash_set<IpAddress> addresses_of_connected_sockets() {
  absl::flat_hash_set<IpAddress> addresses;
  for (const char* path : {"/proc/thread-self/net/udp", "/proc/thread-self/net/udp6"}) {
    std::ifstream list(path);
    for (std::string line; std::getline(list, line);) {
      const std::vector<std::string> row = absl::StrSplit(line, ' ', absl::SkipEmpty());
      if (row.size() > 3 && row[3] == "01")
        addresses.insert(listed_address(row[1].substr(0, row[1].find(':'))));
    }
  }
  return addresses;
}

}  // namespace

FormerSources::FormerSources(const std::filesystem::path& state_dir) : path_(state_dir / "udp-sources") {
  std::ifstream file(path_);
  for (std::string word; file >> word;) {
    if (const std::optional<IpAddress> address = IpAddress::parse(word)) known_.push_back(*address);
  }
}

void FormerSources::follow(const std::vector<IpAddress>& present) {
  std::vector<IpAddress> former = known_;
  std::erase_if(former, [&](const IpAddress& address) { return std::ranges::count(present, address) > 0; });
  if (std::exchange(former_, former) != former) look_at_ = clock_now() + kLinger;
  if (!former_.empty() && clock_now() >= look_at_) {
    const absl::flat_hash_set<IpAddress> in_use = addresses_of_connected_sockets();
    std::erase_if(former_, [&](const IpAddress& address) { return !in_use.contains(address); });
    look_at_ = clock_now() + kBetweenSocketLists;
  }
  std::vector<IpAddress> known = present;
  known.insert(known.end(), former_.begin(), former_.end());
  if (std::exchange(known_, known) == known) return;
  std::string text;
  for (const IpAddress& address : known_) text += address.to_string() + '\n';
  try {
    replace_file(path_, text);
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace ff
