// The configuration of each forwarder in a process that runs several.
#include <fmt/format.h>
#include <sodium.h>

#include "control/config/config.h"

namespace ff {

Config thread_config(Config config, uint16_t thread, uint16_t threads) {
  if (threads == 1) return config;
  const auto require = [&](bool holds, std::string_view key, std::string_view problem) {
    if (!holds)
      throw InputError(fmt::format("{}: {}: {} {} threads", config.path.string(), key, problem, threads));
  };
  const auto advance = [&](uint16_t& number, size_t limit, std::string_view key) {
    require(size_t{number} + threads <= limit, key, "is too high for");
    number += thread;
  };
  constexpr size_t kPorts = 65536;
  advance(config.forwarder_number, kMaxForwardersPerSite, "forwarder.number");
  advance(config.node.address.port, kPorts, "node.address");
  advance(config.node.wan_address.port, kPorts, "node.wan_address");
  if (config.admin) advance(config.admin->port, kPorts, "node.admin");
  randombytes_buf(&config.settings.random_seed, sizeof(config.settings.random_seed));
  config.thread = thread;
  config.threads = threads;
  return config;
}

}  // namespace ff
