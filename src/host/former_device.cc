#include "host/former_device.h"

#include <fmt/format.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "control/replace_file.h"
#include "io/netlink.h"

namespace ff {
namespace {

std::filesystem::path device_note(const Config& config) { return config.agent.state_dir / "device"; }

}  // namespace

std::optional<std::string> former_device(const Config& config) {
  std::string name;
  unsigned index = 0;
  std::ifstream(device_note(config)) >> name >> index;
  if (index == 0 || name == config.agent.servers.interface || if_nametoindex(name.c_str()) != index)
    return std::nullopt;
  return name;
}

void replace_former_device(const Config& config) {
  if (const std::optional<std::string> former = former_device(config)) Netlink().remove_device(*former);
  const std::string& name = config.agent.servers.interface;
  try {
    replace_file(device_note(config), fmt::format("{} {}\n", name, if_nametoindex(name.c_str())));
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace ff
