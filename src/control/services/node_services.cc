#include "control/services/node_services.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "control/config/key_file.h"
#include "control/memory_copy.h"

namespace ff {
namespace {

constexpr Duration kLoadingPatience = 3s;  // The check of the cluster may take one of them.

std::filesystem::path copy_path(const Config& config) {
  if (config.role == Role::kAgent) return config.agent.state_dir / "applied-services";
  return config.forwarder_state_dir /
         fmt::format("services-{}-{}", config.sites[config.node.site], config.forwarder_number);
}

// A reboot empties a forwarder's state folder, though its players' connections go on. So it keeps a second
// copy in the folder that systemd gives it on a disk.
std::optional<std::filesystem::path> lasting_copy_path(const Config& config) {
  const char* folder = secure_getenv("STATE_DIRECTORY");
  if (config.role == Role::kAgent || folder == nullptr) return std::nullopt;
  return folder / copy_path(config).filename();
}

// The folder may have been another fabric's.
std::string copy_heading(const Config& config) {
  return fmt::format("{} {}\n", seed_fingerprint(config.settings.keys), config.etcd.prefix);
}

// After the heading come the entry's revision, a space and its value. It is absent if there is no copy.
etcd::Entry entry_in(const std::filesystem::path& path, const Config& config) {
  try {
    const std::string text = read_small_file(latest_of(path));
    const std::string heading = copy_heading(config);
    if (!text.starts_with(heading)) return {};
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(text.substr(heading.size()), absl::MaxSplits(' ', 1));
    uint64_t revision = 0;
    if (!absl::SimpleAtoi(parts.first, &revision)) return {};
    return {path, parts.second, EtcdRevision{revision}};
  } catch (const InputError&) {
    return {};
  }
}

etcd::Entry kept_entry(const Config& config) {
  const etcd::Entry entry = entry_in(copy_path(config), config);
  const std::optional<std::filesystem::path> lasting = lasting_copy_path(config);
  return entry.exists() || !lasting ? entry : entry_in(*lasting, config);
}

ServiceRecord kept_services(const Config& config) {
  try {
    ServiceRecord record = decode_services(kept_entry(config));
    record.version = EtcdRevision::kNone;
    return record;
  } catch (const Refused&) {
    return {};  // etcd has them too.
  }
}

Config with_kept_services(const Config& config) { return with_services(config, kept_services(config)); }

ServiceRecord services_in_etcd(const Config& config) {
  etcd::Client client(config.etcd, kLoadingPatience);
  client.check_cluster();
  const std::string key = KeySpace(config).services();
  ServiceRecord record = decode_services(client.run(etcd::Txn().read(key).without_quorum()).find(key));
  record.version = EtcdRevision::kNone;  // Nothing shows yet that this is the fabric's etcd.
  return record;
}

}  // namespace

Config with_services(Config config, const ServiceRecord& record) {
  return with_services(std::move(config), record.in_force.services,
                       {record.version, record.is_applied(), record.proposed.services, record.step,
                        record.former_udp_timeout});
}

Config with_services(Config config, const std::vector<Service>& applied, const ServiceChange& change) {
  std::vector<Service>& services = config.settings.services;
  if (config.listed_services.empty()) config.listed_services = services;
  services = change.is_applied ? applied : config.listed_services;
  config.settings.service_change = change;
  find_services_of(config.backends, services);
  for (const BackendConfig& backend : config.backends)
    services.resize(std::max<size_t>(services.size(), backend.service + 1U));
  return config;
}

void require_known_services(const Config& config, size_t first) {
  for (size_t at = first; at < config.backends.size(); ++at) {
    const std::string& name = config.backends[at].service_name;
    if (find_named(config.settings.services, name) || find_named(config.listed_services, name)) continue;
    throw InputError(fmt::format("{}: backend[{}].service: the fabric has no service {:?}",
                                 config.path.string(), at, name));
  }
}

Config load_config(std::string_view text, const std::filesystem::path& path) {
  std::string mistakes;
  try {
    return with_kept_services(parse_config(text, path));
  } catch (const InputError& error) {
    mistakes = error.what();
  }
  try {
    Config config = with_kept_services(parse_config(text, path, ServiceNames::kAny));
    if (!config.settings.service_change.is_applied) config = with_services(config, services_in_etcd(config));
    if (config.settings.service_change.is_applied) return config;
  } catch (const InputError&) {
    throw InputError(mistakes);
  } catch (const etcd::Unavailable& error) {
    throw etcd::Unavailable(
        fmt::format("{}\nThat service may have been applied, but {}", mistakes, error.what()));
  }
  throw UnknownService(mistakes);
}

ServiceReader::ServiceReader(const Config& config, bool has_kept_table)
    : config_(config), oldest_(has_kept_table ? kept_entry(config).modified : EtcdRevision::kNone) {
  copies_.emplace_back(copy_path(config));
  if (const auto lasting = lasting_copy_path(config)) copies_.emplace_back(*lasting);
}

std::shared_ptr<const ServiceRecord> ServiceReader::take(const etcd::Entry& entry) {
  // An agent that started with older services would end the flows of the change that it had already made.
  if (!taken_ && config_.role == Role::kAgent) copies_.front().keep_room();
  if (std::exchange(taken_, entry.modified) == entry.modified) return nullptr;
  if (entry.modified < oldest_) throw Refused("etcd has older services than this node had, which it keeps");
  auto record = std::make_shared<const ServiceRecord>(decode_services(entry));
  if (config_.thread != 0) return record;
  const std::string text =
      fmt::format("{}{} {}", copy_heading(config_), fmt::underlying(entry.modified), entry.value);
  for (KeptCopy& copy : copies_) entry.exists() ? copy.write(text) : copy.remove();
  return record;
}

}  // namespace ff
