#include "control/block_list.h"

#include <ranges>

#include "control/config/key_file.h"
#include "control/registry/operator.h"
#include "control/registry/stored_value.h"
#include "control/services/record.h"
#include "io/clock.h"

namespace ff {
namespace {

constexpr size_t kMostBlocksAtOnce = 60;  // So many are put, and as many erased: a transaction has 128 steps.

constexpr std::chrono::seconds kRoomIsKeptFor =
    30s;  // After a command's last write. It may have been killed.

// A file takes many writes. The fence says how much room each command needs for the rest of its file, so
// that no other takes it.
struct KeptRoom {
  size_t blocks = 0;
  int64_t until_s = 0;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(KeptRoom, blocks, until_s)
};
using KeptRooms = std::map<std::string, KeptRoom>;  // By command.

KeptRooms decode_kept_rooms(const etcd::Entry& fence) {
  if (!fence.exists()) return {};
  KeptRooms rooms = stored::decode(
      fence, [](const nlohmann::json& value) { return value.value("kept_room", KeptRooms()); });
  std::erase_if(rooms, [](const auto& room) { return 1s * room.second.until_s <= wall_clock(); });
  return rooms;
}

struct StoredBlocks {
  explicit StoredBlocks(Operator& operations) {
    const KeySpace& keys = operations.keys();
    const etcd::Outcome read = operations.read(
        etcd::Txn().read_under(keys.blocks()).read(keys.fence_of_blocks()).read(keys.services()));
    fence = read.find(keys.fence_of_blocks()).modified;
    kept_rooms = decode_kept_rooms(read.find(keys.fence_of_blocks()));
    services_at = read.find(keys.services()).modified;
    fabric = decode_fabric(read.find(keys.fabric()));
    services = services_in_force(fabric, read.find(keys.services()));
    for (const etcd::Entry& entry : read.entries) {
      if (!entry.key.starts_with(keys.blocks())) continue;
      const BlockRecord block = as_of_now(decode_block(entry));
      block.has_ended() ? ended.push_back(entry.key) : void(in_force.emplace(entry.key, block));
    }
  }

  // With its service's present name.
  BlockRecord as_of_now(BlockRecord block) const {
    if (block.service.empty()) return block;
    const std::optional<ServiceId> id = find_named(services, block.service);
    block.has_service = id && !services[*id].addresses.empty();
    if (id) block.service = services[*id].name;
    return block;
  }

  std::vector<std::string> keys_of(const BlockRecord& wanted, bool of_any_service = false) const {
    std::vector<std::string> keys;
    for (const auto& [key, block] : in_force) {
      if (block.network == wanted.network && (of_any_service || block.service == wanted.service))
        keys.push_back(key);
    }
    return keys;
  }

  size_t count_fresh(std::span<const Prefix> networks, const std::string& service) const {
    Networks fresh(networks.begin(), networks.end());
    for (const auto& [key, block] : in_force) {
      if (block.service == service) fresh.erase(block.network);
    }
    return fresh.size();
  }

  void require_room(size_t fresh) const {
    size_t taken = in_force.size();
    for (const auto& [command, room] : kept_rooms) taken += room.blocks;
    if (fresh > 0 && taken + fresh > kMaxBlocks)
      throw Refused(fmt::format("the list has {} blocks, and takes {}; remove some, or block a wider network",
                                taken, kMaxBlocks));
  }

  std::vector<std::string> service_names() const {
    std::vector<std::string> names;
    for (const Service& service : services) {
      if (!service.addresses.empty()) names.push_back(service.name);
    }
    return names;
  }

  // False if the list or the services have changed since they were read. The fence also stops a late copy of
  // this request. Some of the blocks that have ended are erased as well.
  bool write(Operator& operations, etcd::Txn txn, std::vector<std::string> erased) const {
    erased.insert(erased.end(), ended.begin(), ended.end());
    erased.resize(std::min(erased.size(), kMostBlocksAtOnce));
    for (const std::string& key : erased) txn.erase(key);
    txn.if_modified_at(operations.keys().services(), services_at);
    const std::string key = operations.keys().fence_of_blocks();
    return operations.write(
        txn.if_modified_at(key, fence).put(key, stored::versioned({{"kept_room", kept_rooms}}).dump()), {});
  }

  FabricRecord fabric;
  EtcdRevision fence;
  KeptRooms kept_rooms;
  EtcdRevision services_at;
  std::vector<Service> services;
  std::map<std::string, BlockRecord> in_force;  // By key.
  std::vector<std::string> ended;
};

// The first of `left`. None if another command has written meanwhile. A block never shortens an earlier one.
std::vector<BlockRecord> add_some(Operator& operations, std::span<const Prefix> left, BlockRecord terms,
                                  const std::string& command) {
  StoredBlocks stored(operations);
  require_upgraded(stored.fabric);
  terms = stored.as_of_now(terms);
  if (!terms.has_service) {
    throw InputError(fmt::format("no service is named {:?}; the services are {}", terms.service,
                                 fmt::join(stored.service_names(), ", ")));
  }
  stored.kept_rooms.erase(command);
  stored.require_room(stored.count_fresh(left, terms.service));
  etcd::Txn txn;
  std::vector<std::string> replaced;
  std::vector<BlockRecord> some;
  for (const Prefix& network : left | std::views::take(kMostBlocksAtOnce)) {
    terms.network = network;
    BlockRecord& block = some.emplace_back(terms);
    const std::string key =
        fmt::format("{}{}/{}", operations.keys().blocks(), network.to_string(), terms.service);
    for (const std::string& earlier : stored.keys_of(terms)) {
      const auto until = stored.in_force.at(earlier).until;
      block.until = until && block.until ? std::max(until, block.until) : std::nullopt;
      if (earlier != key) replaced.push_back(earlier);
    }
    std::erase(stored.ended, key);
    txn.put(key, encode(block));
  }
  if (const size_t rest = stored.count_fresh(left.subspan(some.size()), terms.service); rest > 0)
    stored.kept_rooms[command] = {rest, (wall_clock() + kRoomIsKeptFor) / 1s};
  return stored.write(operations, txn, replaced) ? some : std::vector<BlockRecord>();
}

}  // namespace

bool BlockRecord::has_ended() const { return until && *until <= wall_clock(); }

Block BlockRecord::on_own_clock() const {
  return {network, service, until ? clock_now() + (*until - wall_clock()) : Time::max()};
}

std::string encode(const BlockRecord& block) {
  nlohmann::json value{{"network", block.network.to_string()}};
  if (!block.service.empty()) value["service"] = block.service;
  if (block.until) value["until_s"] = block.until->count();
  return stored::versioned(value).dump();
}

BlockRecord decode_block(const etcd::Entry& entry) {
  return stored::decode(entry, [](const nlohmann::json& value) {
    const std::optional<Prefix> network = Prefix::parse(value.at("network").get<std::string>());
    stored::require(network.has_value(), "a bad network");
    BlockRecord block{network.value(), value.value("service", "")};
    if (value.contains("until_s")) block.until = 1s * stored::read_bounded(value["until_s"], UINT32_MAX);
    return block;
  });
}

std::vector<BlockRecord> list_blocks(Operator& operations) {
  const StoredBlocks stored(operations);
  std::vector<BlockRecord> blocks;
  blocks.reserve(stored.in_force.size());
  for (const auto& [key, block] : stored.in_force) blocks.push_back(block);
  return blocks;
}

std::vector<BlockRecord> add_blocks(Operator& operations, const Networks& networks,
                                    const BlockRecord& terms) {
  const std::vector<Prefix> all(networks.begin(), networks.end());
  const std::string command = fresh_nonce();
  std::vector<BlockRecord> added;
  try {
    while (added.size() < all.size())
      std::ranges::copy(add_some(operations, std::span(all).subspan(added.size()), terms, command),
                        std::back_inserter(added));
  } catch (const std::runtime_error& error) {
    if (added.empty()) throw;
    throw std::runtime_error(
        fmt::format("{}\nOnly {} of the {} networks are known to be blocked. Run this again.", error.what(),
                    added.size(), all.size()));
  }
  return added;
}

void remove_blocks(Operator& operations, const Prefix& network, const std::string& service) {
  // A request that was sent twice may have succeeded unheard.
  for (bool has_tried = false;; has_tried = true) {
    const StoredBlocks stored(operations);
    const std::vector<std::string> keys =
        stored.keys_of(stored.as_of_now({network, service}), service.empty());
    if (keys.empty() && !has_tried)
      throw InputError(fmt::format("{} has no such block; see `flowfabric block list`", network.to_string()));
    if (keys.empty() || (stored.write(operations, {}, keys) && keys.size() <= kMostBlocksAtOnce)) return;
  }
}

}  // namespace ff
