// What is valid in a node's file, but leaves the fabric open to others.
#include <fmt/format.h>

#include <algorithm>

#include "control/config/config.h"

namespace ff {
bool is_open_to_the_network(const std::string& etcd_url) {
  constexpr std::array kGuarded{"https://", "http://127.", "http://[::1]", "http://localhost:"};
  return std::ranges::none_of(kGuarded, [&](const char* start) { return etcd_url.starts_with(start); });
}

std::vector<std::string> warnings_about(const Config& config) {
  std::vector<std::string> warnings;
  const std::vector<std::string>& urls = config.etcd.endpoints;
  if (const auto open = std::ranges::find_if(urls, is_open_to_the_network); open != urls.end()) {
    warnings.push_back(fmt::format(
        "whoever can reach {} can retire any host; give etcd https and client certificates", *open));
  }
  return warnings;
}

}  // namespace ff
