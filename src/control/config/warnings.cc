// What is valid in a node's file, but leaves the fabric open to others.
#include <fmt/format.h>

#include <algorithm>

#include "control/config/config.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

bool is_open_to_the_network(const std::string& url) {
  constexpr std::array kGuarded{"https://", "http://127.", "http://[::1]", "http://localhost:"};
  return std::ranges::none_of(kGuarded, [&](const char* start) { return url.starts_with(start); });
}

bool anyone_can_read(const fs::path& file) {
  std::error_code absent;
  const fs::perms permissions = fs::status(file, absent).permissions();
  return !absent && (permissions & fs::perms::others_read) != fs::perms::none;
}

}  // namespace

std::vector<std::string> warnings_about(const Config& config) {
  std::vector<std::string> warnings;
  const std::vector<std::string>& urls = config.etcd.endpoints;
  if (const auto open = std::ranges::find_if(urls, is_open_to_the_network); open != urls.end()) {
    warnings.push_back(fmt::format(
        "whoever can reach {} can retire any host; give etcd https and client certificates", *open));
  }
  for (const fs::path& file : {config.key_file, config.etcd.key_file}) {
    if (anyone_can_read(file))
      warnings.push_back(fmt::format("every user can read {0}; run `chmod o-r {0}`", file.string()));
  }
  return warnings;
}

}  // namespace ff
