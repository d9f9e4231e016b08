#include "control/registry/services_file.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "control/registry/schema.h"
#include "control/replace_file.h"

namespace ff {
namespace {

std::filesystem::path path_of(const Config& config) { return config.agent.state_dir / "services"; }

// A line of addresses, and then a line of everything.
std::string text_of(const Config& config) {
  std::string text;
  for (const Service& service : config.settings.services) {
    for (const IpAddress& address : service.addresses) text += address.to_string() + ' ';
  }
  const FabricRecord own = fabric_of(config);
  return fmt::format("{}\n{}\n", text, nlohmann::json::array({own.services, own.terms}).dump());
}

std::string stored_text(const Config& config) {
  try {
    return read_small_file(path_of(config));
  } catch (const InputError&) {
    return "";
  }
}

}  // namespace

bool has_accepted_services(const Config& config) {
  const std::string stored = stored_text(config);
  return stored.empty() || stored == text_of(config);
}

Config with_accepted_addresses(Config config) {
  if (config.settings.service_change.is_applied) return config;
  const std::string stored = stored_text(config);
  std::vector<Service>& services = config.settings.services;
  const std::vector<std::string> words = absl::StrSplit(stored.substr(0, stored.find('\n')), ' ');
  for (const std::string& word : words) {
    const std::optional<IpAddress> address = IpAddress::parse(word);
    const auto has_it = [&](const Service& one) { return std::ranges::count(one.addresses, address) > 0; };
    if (address && std::ranges::none_of(services, has_it)) services.back().addresses.push_back(*address);
  }
  return config;
}

void store_accepted_services(const Config& config) {
  try {
    if (stored_text(config) != text_of(config)) replace_file(path_of(config), text_of(config));
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace ff
