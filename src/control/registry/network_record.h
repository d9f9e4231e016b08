// How the maps of the players' networks are stored. A map's bytes never change, and lie in etcd in parts
// under their digest. One small record names the map that is in force and, in a move, the next.
#pragma once

#include "control/registry/store.h"
#include "membership/network_map.h"

namespace ff {

// etcd is given so long for each forwarder that a part of a map goes to.
constexpr Duration kSendingAPartTakes = 2ms;

struct StoredMap {
  static std::string encode(const NetworkMap::Contents& contents);
  // Throws Refused if they are damaged. The threads of a process get one and the same object.
  static std::shared_ptr<const StoredMap> of(std::string bytes);
  // Null unless this process has it in memory.
  static std::shared_ptr<const StoredMap> find(const std::optional<MapName>& name);
  // Throws etcd::Unavailable, or Refused if etcd lacks a part.
  static std::shared_ptr<const StoredMap> fetch(etcd::Client& client, const KeySpace& keys,
                                                const MapName& name);

  // A forwarder's copy of etcd has the parts' keys, and no values.
  void fill_in(std::vector<etcd::Entry>& entries, const KeySpace& keys) const;

  std::string bytes;
  MapName name;
  NetworkMap map;
};

enum class MapOutcome : uint8_t { kFounded, kStaged, kHadIt };

// Begins a move to that map, which the stewards then carry out. If no node has joined yet, it founds the
// fabric of this configuration with the map. If the fabric has it already, only the parts that etcd lacks are
// written. Throws Refused while a move to another is past its staging.
MapOutcome apply_map(const Config& config, const StoredMap& stored, Duration patience,
                     std::optional<etcd::Entry> log_entry = {});
// Erases the parts that the record does not name.
void erase_unused_maps(Store& store);

}  // namespace ff
