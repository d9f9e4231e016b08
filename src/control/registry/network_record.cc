#include "control/registry/network_record.h"

#include <mutex>
#include <thread>

#include "table/key.h"

namespace ff {
namespace {

constexpr size_t kMapPartBytes = 256 << 10;  // Well within etcd's limit for a request.
constexpr size_t kMostMapParts = 120;        // A transaction has 128 steps at most.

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

struct MapsInMemory {
  std::mutex mutex;
  std::map<uint64_t, std::weak_ptr<const StoredMap>> by_digest;
};

MapsInMemory& maps_in_memory() {
  static MapsInMemory maps;
  return maps;
}

nlohmann::json json_of(const std::optional<MapName>& name) {
  return name ? nlohmann::json{{"digest", name->digest}, {"parts", name->parts}} : nlohmann::json();
}

std::optional<MapName> map_name_in(const nlohmann::json& value) {
  if (value.is_null()) return std::nullopt;
  return MapName{value.at("digest"), stored::read_bounded(value.at("parts"), kMostMapParts)};
}

// Each part also goes to every forwarder's watch, where changes of the membership wait behind it. Returns
// the condition that they are all still there.
etcd::Txn write_parts(Store& store, const StoredMap& stored, size_t forwarders) {
  etcd::Txn all_there;
  for (size_t part = 0; part < stored.name.parts; ++part) {
    const std::string key = key_of_part(store.keys(), stored.name, part);
    const etcd::Txn reading = etcd::Txn().read(key).large();
    etcd::Entry entry = store.client().run(reading).find(key);
    if (const std::string value = part_of(stored.bytes, part); entry.value != value) {
      entry = store.client().run(etcd::Txn(reading).put(key, value).unlogged()).find(key);
      std::this_thread::sleep_for(kSendingAPartTakes * static_cast<int64_t>(forwarders));
    }
    all_there.if_modified_at(key, entry.modified);
  }
  return all_there;
}

etcd::Txn while_unused(const KeySpace& keys, etcd::Txn txn) {
  for (const std::string& prefix : {keys.forwarders(), keys.fences(), keys.hosts()})
    txn.if_unwritten_since(prefix, EtcdRevision::kNone);
  return txn;
}

void require_room(const MapRecord& record, bool has_the_map) {
  if (!has_the_map && record.stage() >= MapStage::kJoint)
    throw Refused("refused: the fabric is moving to another map; run this again when that has ended");
  if (record.step > MapStep{UINT16_MAX - 2 * kStepsOfAMove})
    throw Refused("refused: the fabric has had too many maps");
}

}  // namespace

std::string encode(const MapRecord& record, Stamp stamp) {
  return stored::versioned(
             {{"step", record.step}, {"map", json_of(record.map)}, {"next", json_of(record.next)}}, stamp)
      .dump();
}

MapRecord decode_map_record(const etcd::Entry& entry) {
  if (!entry.exists()) return {};
  return stored::decode(entry, [&](const nlohmann::json& value) {
    const MapRecord record{static_cast<MapStep>(stored::read_bounded(value.at("step"), UINT16_MAX)),
                           stored::read_number(value, entry), map_name_in(value.at("map")),
                           map_name_in(value.at("next"))};
    stored::require(record.next.has_value() == (record.stage() != MapStage::kSettled),
                    "a move has a next map");
    return record;
  });
}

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
  const MapName name{XXH3_64bits(bytes.data(), bytes.size()),
                     (bytes.size() + kMapPartBytes - 1) / kMapPartBytes};
  if (auto same = find(name)) return same;
  // NOLINTNEXTLINE(modernize-make-shared): a NetworkMap cannot be moved.
  std::shared_ptr<const StoredMap> made(new StoredMap{bytes, name, decode_map(bytes, name.digest)});
  const std::lock_guard lock(maps_in_memory().mutex);
  std::erase_if(maps_in_memory().by_digest, [](const auto& one) { return one.second.expired(); });
  std::weak_ptr<const StoredMap>& known = maps_in_memory().by_digest[name.digest];
  if (auto same = known.lock()) return same;
  known = made;
  return made;
}

std::shared_ptr<const StoredMap> StoredMap::find(const std::optional<MapName>& name) {
  const std::lock_guard lock(maps_in_memory().mutex);
  return name ? maps_in_memory().by_digest[name->digest].lock() : nullptr;
}

// A part at a time, so that a thousand new nodes do not each make etcd build one huge answer.
std::shared_ptr<const StoredMap> StoredMap::fetch(etcd::Client& client, const KeySpace& keys,
                                                  const MapName& name) {
  std::string bytes;
  for (size_t part = 0; part < name.parts; ++part) {
    const std::string key = key_of_part(keys, name, part);
    etcd::Entry entry = client.run(etcd::Txn().read(key).large().without_quorum()).find(key);
    if (!entry.exists()) entry = client.run(etcd::Txn().read(key).large()).find(key);
    bytes += entry.value;
    if (!entry.exists()) break;
  }
  if (XXH3_64bits(bytes.data(), bytes.size()) != name.digest) {
    throw Refused(fmt::format("the map under {} is damaged; run `flowfabric networks apply` with its file",
                              keys.networks()));
  }
  return of(std::move(bytes));
}

void StoredMap::fill_in(std::vector<etcd::Entry>& entries, const KeySpace& keys) const {
  for (size_t part = 0; part < name.parts; ++part) {
    const auto entry = std::ranges::find(entries, key_of_part(keys, name, part), &etcd::Entry::key);
    if (entry != entries.end()) entry->value = part_of(bytes, part);
  }
}

void erase_unused_maps(Store& store) {
  const KeySpace& keys = store.keys();
  const etcd::Outcome read =
      store.client().run(etcd::Txn().read(keys.map_record()).read_names_under(keys.networks()));
  const etcd::Entry entry = read.find(keys.map_record());
  const MapRecord record = decode_map_record(entry);
  std::set<std::string> used{entry.key};
  for (const std::optional<MapName>& name : {record.map, record.next}) {
    for (size_t part = 0; name && part < name->parts; ++part) used.insert(key_of_part(keys, *name, part));
  }
  for (const etcd::Entry& part : read.entries) {
    if (!used.contains(part.key))
      store.client().run(etcd::Txn().if_modified_at(entry.key, entry.modified).erase(part.key).unlogged());
  }
}

MapOutcome apply_map(const Config& config, const StoredMap& stored, Duration patience,
                     std::optional<etcd::Entry> log_entry) {
  if (stored.name.parts > kMostMapParts) throw Refused("refused: the map is too large for etcd");
  Store store(config, patience);
  const KeySpace& keys = store.keys();
  store.client().check_cluster();
  if (log_entry) store.client().log_next_write(*log_entry);
  for (bool is_first_try = true;; is_first_try = false) {
    const etcd::Outcome read =
        store.read_vetted(while_unused(keys, {}).read(keys.map_record()).read_names_under(keys.forwarders()));
    const etcd::Entry fabric_entry = read.find(keys.fabric());
    FabricRecord fabric = fabric_entry.exists() ? decode_fabric(fabric_entry) : fabric_of(config);
    check_fits(config, fabric);
    require_upgraded(fabric);
    MapRecord record = decode_map_record(read.find(keys.map_record()));
    const bool has_it = (record.next ? record.next : record.map) == stored.name;
    require_room(record, has_it);
    if (!has_it && is_first_try) erase_unused_maps(store);
    etcd::Txn rest = write_parts(store, stored, read.entries.size());
    if (has_it) return MapOutcome::kHadIt;

    const bool founds = read.applied;
    if (founds) {
      record = {MapStep{kStepsOfAMove}, {}, stored.name};
      rest = while_unused(keys, rest);
    } else {
      if (record.stage() == MapStage::kSettled) record.step = record.step + 1;
      record.next = stored.name;
    }
    rest.if_modified_at(keys.fabric(), fabric_entry.modified);
    if (!std::exchange(fabric.is_mapped, true)) rest.put(keys.fabric(), encode(fabric));
    if (!store.write_maps(read.find(keys.map_record()), record, rest)) continue;
    erase_unused_maps(store);
    return founds ? MapOutcome::kFounded : MapOutcome::kStaged;
  }
}

}  // namespace ff
