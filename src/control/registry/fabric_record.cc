#include "control/registry/fabric_record.h"

#include <algorithm>

#include "control/config/key_file.h"
#include "wire/channel.h"

namespace ff {

using nlohmann::json;

KeyNames names_of(const Keys& keys) {
  KeyNames names;
  std::ranges::transform(keys.cluster, std::back_inserter(names), fingerprint);
  return names;
}

bool FabricRecord::admits(const KeyNames& own) const {
  return keys.empty() ||
         std::ranges::any_of(keys, [&](const KeyNames& theirs) { return are_one_step_apart(own, theirs); });
}

std::string encode(const FabricRecord& fabric) {
  json value{{"format", fabric.skips_revisions ? kSkippingFormat : kEtcdFormat},
             {"identity", fabric.identity},
             {"sites", fabric.sites},
             {"services", fabric.services},
             {"seed_fingerprint", fabric.seed_fingerprint},
             {"terms", fabric.terms},
             {"history_lost", fabric.history_lost}};
  if (fabric.loss_was_seen) value["loss_was_seen"] = true;
  if (!fabric.removed_services.empty()) value["removed_services"] = fabric.removed_services;
  if (fabric.wire_version != 0) {
    value.update({{"format", kVersionedFormat},
                  {"skips_revisions", fabric.skips_revisions},
                  {"wire_version", fabric.wire_version},
                  {"keys", fabric.keys}});
  }
  if (fabric.is_mapped) value["format"] = kMappedFormat;
  return value.dump();
}

FabricRecord decode_fabric(const etcd::Entry& entry) {
  return stored::decode(
      entry,
      [](const json& value) {
        return FabricRecord{value.at("identity"),
                            value.at("sites"),
                            value.at("services"),
                            value.at("seed_fingerprint"),
                            etcd::read_list(value, "terms"),
                            value.value("history_lost", false),
                            value.value("skips_revisions", value["format"] == kSkippingFormat),
                            value.value("wire_version", 0),
                            etcd::read_list(value, "keys"),
                            value.value("loss_was_seen", false),
                            etcd::read_list(value, "removed_services"),
                            value["format"] == kMappedFormat};
      },
      kMappedFormat);
}

FabricRecord fabric_of(const Config& config) {
  FabricRecord fabric{.identity = config.settings.random_seed,
                      .sites = config.sites,
                      .seed_fingerprint = seed_fingerprint(config.settings.keys),
                      .wire_version = kWireVersion,
                      .keys = {names_of(config.settings.keys)}};
  std::ranges::transform(config.settings.services, std::back_inserter(fabric.services), &Service::name);
  std::ranges::transform(config.settings.services, std::back_inserter(fabric.terms), terms_of);
  return fabric;
}

void refuse_sites(const Config& config, const FabricRecord& fabric) {
  throw Misfit(fmt::format("{}: sites: the fabric in etcd has, in this order: {}", config.path.string(),
                           fmt::join(fabric.sites, ", ")));
}

void check_same_fabric(const Config& config, const FabricRecord& fabric) {
  // A node needs its own site's id before etcd answers, and learns the others' from the fabric.
  const auto own = std::ranges::find(fabric.sites, config.sites[config.node.site]);
  if (own != fabric.sites.end() && own - fabric.sites.begin() != config.node.site)
    refuse_sites(config, fabric);
  if (seed_fingerprint(config.settings.keys) != fabric.seed_fingerprint) {
    throw Misfit(fmt::format("{} is not the key of the fabric in etcd; copy the file from another node",
                             config.key_file.string()));
  }
  if (fabric.wire_version > kWireVersion) {
    throw Misfit(
        fmt::format("the fabric in etcd has the wire's version {}, and this flowfabric has {}; upgrade it",
                    fabric.wire_version, kWireVersion));
  }
}

void check_fits(const Config& config, const FabricRecord& fabric) {
  if (fabric.history_lost) throw Marked(fabric.loss_was_seen);
  check_same_fabric(config, fabric);
}

void require_upgraded(const FabricRecord& fabric) {
  if (fabric.wire_version < kWireVersion)
    throw Refused("refused: the fabric's upgrade to this release has not ended");
}

std::string key_difference(const Config& config, const KeyNames& own, const FabricRecord& fabric) {
  if (fabric.admits(own)) return "";
  return fmt::format(
      "{} has the keys {}, and the fabric has {}. Copy the file from another node, or if all have this one, "
      "run `flowfabric etcd record-key --config {}`",
      config.key_file.string(), fmt::join(own, " "), fmt::join(fabric.keys.back(), " "),
      config.path.string());
}

std::string service_order_difference(const Config& config, const FabricRecord& fabric) {
  const std::vector<std::string> own = fabric_of(config).services;
  const auto [mine, theirs] = std::ranges::mismatch(own, fabric.services);
  if (mine == own.end() || theirs == fabric.services.end()) return "";
  return fmt::format(
      "{}: service: the fabric in etcd has, in this order: {}; add new ones at the end, or rename one with "
      "`flowfabric service update`",
      config.path.string(), fmt::join(fabric.services, ", "));
}

std::string service_difference(const Config& config, const FabricRecord& fabric) {
  if (fabric.has_applied_services()) return "";
  if (std::string found = service_order_difference(config, fabric); !found.empty()) return found;
  const std::vector<Service>& services = config.settings.services;
  for (size_t id = 0; id < services.size(); ++id) {
    std::string found = id < fabric.services.size() ? "" : "the fabric in etcd has no such service";
    if (id < fabric.terms.size()) found = difference(terms_of(services[id]), fabric.terms[id]);
    if (found.empty()) continue;
    return fmt::format(
        "{0}: service \"{1}\": {2}. Correct the file, or if it is right, run `flowfabric service update "
        "--config {0}`",
        config.path.string(), services[id].name, found);
  }
  return "";
}

std::string missing_service(const Config& config, const FabricRecord& fabric) {
  const size_t own = config.settings.services.size();
  if (config.role != Role::kForwarder || own >= fabric.services.size()) return "";
  return fmt::format("{}: the fabric also has the service \"{}\"; add it to the file", config.path.string(),
                     fabric.services[own]);
}

}  // namespace ff
