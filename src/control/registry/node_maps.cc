#include "control/registry/node_maps.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <fstream>

#include "hashing/mix.h"

namespace ff {
namespace {

constexpr Duration kFetchPatience = 30s;
constexpr Duration kBetweenFetches = 2s;

std::filesystem::path path_of_maps(const Config& config, std::string_view suffix = "") {
  return (config.role == Role::kAgent ? config.agent.state_dir : config.forwarder_state_dir) /
         fmt::format("networks{}", suffix);
}

std::filesystem::path path_of_slot(const Config& config, size_t slot) {
  return path_of_maps(config, fmt::format("-{}", slot));
}

size_t slot_of_map(const MapRecord& record) { return static_cast<size_t>(record.step) / kStepsOfAMove % 2; }

// Null if the copy is missing, damaged or another map's.
std::shared_ptr<const StoredMap> read_slot(const Config& config, size_t slot,
                                           const std::optional<MapName>& name) {
  std::ifstream file(path_of_slot(config, slot), std::ios::binary);
  if (!name || !file) return nullptr;
  std::ostringstream bytes;
  bytes << file.rdbuf();
  try {
    std::shared_ptr<const StoredMap> stored = StoredMap::of(std::move(bytes).str());
    return stored->name == name ? stored : nullptr;
  } catch (const Refused& error) {
    spdlog::warn("{}: {}", path_of_slot(config, slot).string(), error.what());
    return nullptr;
  }
}

ShardMapping mapping_in_memory(const MapRecord& record) {
  const auto map_named = [](const std::optional<MapName>& name) {
    const std::shared_ptr<const StoredMap> stored = StoredMap::find(name);
    return stored ? ShardMapping::Map(stored, &stored->map) : nullptr;
  };
  return {record.step, record.since, map_named(record.map), map_named(record.next)};
}

}  // namespace

NodeMaps::NodeMaps(const Config& config, std::function<void()> on_fetched)
    : config_(config), on_fetched_(std::move(on_fetched)), kept_record_(path_of_maps(config)) {
  // A forwarder resumes only with a ledger, and its threads share one directory.
  if (config.role != Role::kAgent && (config.ledger == 0 || config.thread != 0)) return;
  for (size_t slot = 0; slot < slots_.size(); ++slot) slots_[slot].copy.emplace(path_of_slot(config, slot));
}

void NodeMaps::fill(size_t slot, const MapName& name, etcd::Client& client) {
  auto& [mutex, stored, copy] = slots_[slot];
  const std::lock_guard lock(mutex);
  if (stored && stored->name == name) return;
  stored = read_slot(config_, slot, name);
  if (stored) return;
  stored = StoredMap::find(name);
  if (!stored) stored = StoredMap::fetch(client, KeySpace(config_), name);
  if (copy) copy->write(stored->bytes);
}

void NodeMaps::obtain(const MapRecord& record, etcd::Client& client) {
  if (staged_ && (record.stage() != MapStage::kStaged || record.next != staged_)) {
    fetcher_ = {};
    staged_.reset();
  }
  if (record.map) fill(slot_of_map(record), *record.map, client);
  if (record.stage() >= MapStage::kJoint) fill(1 - slot_of_map(record), *record.next, client);
  if (record.stage() == MapStage::kSettled) slots_[1 - slot_of_map(record)].stored.reset();
}

void NodeMaps::stage(const MapRecord& record, size_t forwarders) {
  if (record.stage() != MapStage::kStaged || std::exchange(staged_, record.next) == record.next) return;
  const uint64_t turn = remix(config_.settings.random_seed) % (record.next->parts * forwarders + 1);
  fetcher_ = std::jthread(std::bind_front(&NodeMaps::fetch_later, this), record,
                          kSendingAPartTakes * static_cast<int64_t>(turn));
}

void NodeMaps::fetch_later(const std::stop_token& stop, const MapRecord& record, Duration wait) {
  std::mutex unshared;
  std::unique_lock lock(unshared);
  while (!std::condition_variable_any().wait_for(lock, stop, std::exchange(wait, kBetweenFetches),
                                                 [&] { return stop.stop_requested(); })) {
    try {
      etcd::Client client(config_.etcd, kFetchPatience, stop);
      client.check_cluster();
      fill(1 - slot_of_map(record), *record.next, client);
      return on_fetched_();
    } catch (const std::exception& error) {
      if (!stop.stop_requested()) spdlog::warn("the next map of networks is not read yet: {}", error.what());
    }
  }
}

void NodeMaps::keep_for(NodeId host, const MapRecord& record) {
  const Stamp stamp{static_cast<uint64_t>(record.since)};
  const std::string text = record.step == MapStep::kNone
                               ? ""
                               : fmt::format("{}\n{}\n", fmt::underlying(host), encode(record, stamp));
  if (std::exchange(kept_text_, text) != text)
    text.empty() ? kept_record_.remove() : kept_record_.write(text);
}

std::optional<ShardMapping> NodeMaps::recall(const Config& config, const MapRecord& record) {
  const auto map = read_slot(config, slot_of_map(record), record.map);
  const auto next = read_slot(config, 1 - slot_of_map(record), record.next);
  ShardMapping mapping = mapping_in_memory(record);
  if ((record.map && !mapping.map) || (mapping.is_joint() && !mapping.next)) return std::nullopt;
  return mapping;
}

MapRecord NodeMaps::record_kept_for(const Config& config, NodeId host) {
  std::ifstream file(path_of_maps(config));
  std::string owner;
  etcd::Entry entry{path_of_maps(config).string(), "", kEveryEtcdRevision};
  if (!std::getline(std::getline(file, owner), entry.value) || owner != fmt::to_string(fmt::underlying(host)))
    return {};
  try {
    return decode_map_record(entry);
  } catch (const Refused& error) {
    spdlog::warn("{}", error.what());
    return {};
  }
}

std::shared_ptr<const Membership> NodeMaps::attach(std::shared_ptr<const Membership> membership,
                                                   const MapRecord& record) {
  if (record.step == MapStep::kNone) return membership;
  auto whole = std::make_shared<Membership>(*membership);
  whole->mapping = mapping_in_memory(record);
  return whole;
}

}  // namespace ff
