#include "control/registry/saved_copy.h"

#include <fmt/format.h>

#include "control/registry/fabric_record.h"
#include "control/replace_file.h"
#include "table/key.h"
#include "wire/channel.h"

namespace ff {
namespace {

std::filesystem::path path_of_copy(const Config& config) {
  return config.forwarder_state_dir /
         fmt::format("etcd-copy-{}-{}", config.sites[config.node.site], config.forwarder_number);
}

// The file's first line.
std::string heading_of_copy(std::string_view text) {
  return fmt::format("flowfabric etcd copy 1 {:016x}", XXH3_64bits(text.data(), text.size()));
}

void require_same_terms(const Config& config, const FabricRecord& fabric) {
  check_fits(config, fabric);
  if (fabric.wire_version != kWireVersion) throw Refused("it is of another release");
  for (const std::string& difference :
       {key_difference(config, names_of(config.settings.keys), fabric), service_difference(config, fabric),
        missing_service(config, fabric)}) {
    if (!difference.empty()) throw Refused(difference);
  }
}

}  // namespace

std::ifstream SavedCopy::open(const Config& config) { return {path_of_copy(config)}; }

SavedCopy SavedCopy::load(const Config& config, std::ifstream file) {
  if (!file) throw Refused("it has no saved copy of etcd");
  try {
    std::string heading;
    std::string text;
    std::getline(std::getline(file, heading), text);
    if (heading != heading_of_copy(text)) throw Refused("it is damaged");
    CopyReport report = CopyReport::in(nlohmann::json::parse(text)).value();
    const etcd::Outcome read{.revision = report.revision, .entries = report.entries};
    FabricRecord fabric = decode_fabric(read.find(KeySpace(config).fabric()));
    require_same_terms(config, fabric);
    Mirror mirror(config, read);
    const std::optional<ShardMapping> maps = NodeMaps::recall(config, mirror.maps());
    if (!maps) throw Refused("the map of networks is not beside it");
    std::shared_ptr<const Membership> membership = NodeMaps::attach(mirror.snapshot(), mirror.maps());
    return SavedCopy{std::move(report), std::move(fabric), std::move(mirror), std::move(membership)};
  } catch (const std::exception& error) {
    throw Refused(fmt::format("{} is of no use: {}", path_of_copy(config).string(), error.what()));
  }
}

void SavedCopy::store(const Config& config, const CopyReport& report) {
  const std::string text = report.to_text();
  replace_file(path_of_copy(config), fmt::format("{}\n{}\n", heading_of_copy(text), text));
}

void SavedCopy::move(const Config& config, const WayIn& to) {
  const std::filesystem::path path = path_of_copy(config);
  const std::filesystem::path aside = path.parent_path() / ("old-" + path.filename().string());
  std::error_code there_is_none;
  if (to.may_resume()) return std::filesystem::rename(aside, path, there_is_none);
  std::filesystem::remove(aside, there_is_none);
  if (to.copy == WayIn::Copy::kSetAside) std::filesystem::rename(path, aside, there_is_none);
  if (to.copy != WayIn::Copy::kInUse) std::filesystem::remove(path, there_is_none);
}

}  // namespace ff
