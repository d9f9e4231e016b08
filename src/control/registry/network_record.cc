#include "control/registry/network_record.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <mutex>

#include "table/key.h"

namespace ff {
namespace {

constexpr size_t kMapPartBytes = 256 << 10;  // Well within etcd's limit for a request.

std::string key_of_part(const KeySpace& keys, const MapName& name, size_t part) {
  return fmt::format("{}{:016x}/{}", keys.networks(), name.digest, part);
}

std::string part_of(const std::string& bytes, size_t part) {
  return bytes.substr(part * kMapPartBytes, kMapPartBytes);
}

// Each range is its site, and then its distance from the last: a byte with the count of the low bytes that
// are 0 and the count of the rest less one, and that rest from its low end.
template <typename Point>
nlohmann::json pack_ranges(const SiteRanges<Point>& ranges) {
  std::vector<uint8_t> packed;
  for (size_t range = 0; range < ranges.starts().size(); ++range) {
    Point step = ranges.starts()[range] - ranges.starts()[range > 0 ? range - 1 : 0];
    packed.push_back(ranges.sites()[range]);
    const size_t counts = packed.size();
    packed.push_back(0);
    for (; step != 0 && step % 256 == 0; step /= 256) packed[counts] += 16;
    for (; step >= 256; step /= 256, ++packed[counts]) packed.push_back(static_cast<uint8_t>(step));
    packed.push_back(static_cast<uint8_t>(step));
  }
  return nlohmann::json::binary(std::move(packed));
}

template <typename Point>
SiteRanges<Point> unpack_ranges(const std::vector<uint8_t>& packed) {
  std::vector<Point> starts;
  std::vector<SiteId> sites;
  Point start = 0;
  for (size_t at = 0; at < packed.size();) {
    sites.push_back(packed[at++]);
    const uint8_t counts = packed.at(at++);
    const size_t last = counts / 16U + counts % 16U;
    stored::require(last < sizeof(Point), "a range is too long");
    for (size_t byte = counts / 16U; byte <= last; ++byte) start += Point{packed.at(at++)} << 8 * byte;
    starts.push_back(start);
  }
  return {std::move(starts), std::move(sites)};
}

NetworkMap decode_map(const std::string& bytes, uint64_t digest) {
  return stored::decode({"the map of networks", bytes}, [&](const nlohmann::json& value) {
    std::vector<Service> covered;
    for (const nlohmann::json& service : value.at("services"))
      covered.emplace_back(reach_in(service)).name = service.at("name");
    stored::require(value.at("shards") == kShards, "another number of shards");
    return NetworkMap({std::move(covered), kShards, value.at("pools"),
                       unpack_ranges<uint32_t>(value.at("ipv4").get_binary()),
                       unpack_ranges<__uint128_t>(value.at("ipv6").get_binary()), digest});
  });
}

}  // namespace

std::string StoredMap::encode(const NetworkMap::Contents& contents) {
  nlohmann::json services = nlohmann::json::array();
  for (const Service& service : contents.covered) {
    services.emplace_back(terms_of(
        {.addresses = service.addresses, .protocols = service.protocols, .ports = service.ports}))["name"] =
        service.name;
  }
  std::string bytes;
  nlohmann::json::to_cbor(stored::versioned({{"services", std::move(services)},
                                             {"shards", contents.shards},
                                             {"pools", contents.pools},
                                             {"ipv4", pack_ranges(contents.v4)},
                                             {"ipv6", pack_ranges(contents.v6)}}),
                          bytes);
  return bytes;
}

std::shared_ptr<const StoredMap> StoredMap::of(std::string bytes) {
  static std::mutex mutex;
  static std::weak_ptr<const StoredMap> last;
  const std::lock_guard lock(mutex);
  if (auto same = last.lock(); same && same->bytes == bytes) return same;
  const MapName name{.digest = XXH3_64bits(bytes.data(), bytes.size()),
                     .parts = (bytes.size() + kMapPartBytes - 1) / kMapPartBytes};
  // NOLINTNEXTLINE(modernize-make-shared): a NetworkMap cannot be moved.
  std::shared_ptr<const StoredMap> made(new StoredMap{bytes, name, decode_map(bytes, name.digest)});
  last = made;
  return made;
}

// A part at a time, so that a thousand new nodes do not each make etcd build one huge answer.
std::shared_ptr<const StoredMap> StoredMap::fetch(Store& store, const MapName& name) {
  std::string bytes;
  for (size_t part = 0; part < name.parts; ++part) {
    const std::string key = key_of_part(store.keys(), name, part);
    etcd::Entry entry = store.client().run(etcd::Txn().read(key).large().without_quorum()).find(key);
    if (!entry.exists()) entry = store.client().run(etcd::Txn().read(key).large()).find(key);
    bytes += entry.value;
    if (!entry.exists()) break;
  }
  if (XXH3_64bits(bytes.data(), bytes.size()) != name.digest) {
    throw Refused(fmt::format("the map under {} is damaged; run `flowfabric networks apply` with its file",
                              store.keys().networks()));
  }
  return of(std::move(bytes));
}

std::filesystem::path StoredMap::path_for(const Config& config) {
  return (config.role == Role::kAgent ? config.agent.state_dir : config.forwarder_state_dir) / "networks";
}

std::shared_ptr<const StoredMap> StoredMap::kept(const Config& config, std::optional<MapName> name) {
  std::ifstream file(path_for(config), std::ios::binary);
  if (!file) return nullptr;
  std::ostringstream bytes;
  bytes << file.rdbuf();
  try {
    std::shared_ptr<const StoredMap> stored = of(std::move(bytes).str());
    return stored->name == name.value_or(stored->name) ? stored : nullptr;
  } catch (const Refused& error) {
    spdlog::warn("{}: {}", path_for(config).string(), error.what());
    return nullptr;
  }
}

void StoredMap::fill_in(std::vector<etcd::Entry>& entries, const KeySpace& keys) const {
  for (size_t part = 0; part < name.parts; ++part) {
    const auto entry = std::ranges::find(entries, key_of_part(keys, name, part), &etcd::Entry::key);
    if (entry != entries.end()) entry->value = part_of(bytes, part);
  }
}

// A node that has read an earlier record finds another identity before it follows the fabric, and ends.
bool found_with_map(const Config& config, const StoredMap& stored, Duration patience) {
  Store store(config, patience);
  const KeySpace& keys = store.keys();
  etcd::Client& client = store.client();
  client.check_cluster();
  const auto while_unused = [&] {
    return etcd::Txn()
        .if_unwritten_since(keys.common(), EtcdRevision::kNone)
        .if_unwritten_since(keys.hosts(), EtcdRevision::kNone);
  };
  const auto refuse = [] {
    throw Refused("refused: nodes have joined this fabric, and its map of networks was fixed when it began");
  };
  const etcd::Outcome before =
      client.run(while_unused().read(keys.fabric()).read_names_under(keys.networks()));
  const etcd::Entry record = before.find(keys.fabric());
  const bool has_it = record.exists() && decode_fabric(record).networks == stored.name;
  if (record.exists()) check_fits(config, decode_fabric(record));
  if (!has_it && !before.applied) refuse();

  std::set<std::string> stale;
  for (const etcd::Entry& entry : before.entries) stale.insert(entry.key);
  stale.erase(keys.fabric());
  for (size_t part = 0; part < stored.name.parts; ++part) {
    const std::string key = key_of_part(keys, stored.name, part);
    store.edit(stale.erase(key) > 0 ? client.run(etcd::Txn().read(key).large()).find(key) : etcd::Entry{key},
               [&](const etcd::Entry& /*any*/) { return part_of(stored.bytes, part); });
  }
  if (has_it) return false;

  FabricRecord fabric = fabric_of(config);
  fabric.networks = stored.name;
  etcd::Txn founding = while_unused().if_modified_at(keys.fabric(), record.modified);
  const etcd::Entry after =
      client.run(founding.put(keys.fabric(), ff::encode(fabric)).read(keys.fabric())).find(keys.fabric());
  if (!after.exists() || decode_fabric(after).networks != stored.name) refuse();
  for (const std::string& key : stale)
    client.run(etcd::Txn().if_modified_at(keys.fabric(), after.modified).erase(key));
  return true;
}

}  // namespace ff
