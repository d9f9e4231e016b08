// How the map of the players' networks is stored. Its bytes never change, and lie in etcd in parts under
// their digest. The fabric's record names the map that is in force. Each node reads it once and keeps a copy,
// so that a restart needs neither etcd nor a long read.
#pragma once

#include "control/registry/store.h"
#include "membership/network_map.h"

namespace ff {

struct StoredMap {
  static std::string encode(const NetworkMap::Contents& contents);
  // Throws Refused if they are damaged. The threads of a process get one and the same object.
  static std::shared_ptr<const StoredMap> of(std::string bytes);

  // Throws etcd::Unavailable, or Refused if etcd lacks a part.
  static std::shared_ptr<const StoredMap> fetch(Store& store, const MapName& name);
  static std::filesystem::path path_for(const Config& config);
  // The node's own copy. Null if it has none, or one that is damaged or not of that name.
  static std::shared_ptr<const StoredMap> kept(const Config& config, std::optional<MapName> name = {});

  // A forwarder's copy of etcd has the parts' keys, and no values.
  void fill_in(std::vector<etcd::Entry>& entries, const KeySpace& keys) const;

  std::string bytes;
  MapName name;
  NetworkMap map;
};

// Founds the fabric of this configuration with that map. If the fabric has it already, only the parts that
// etcd lacks are written, and the result is false. Throws Refused once a node has joined with another map, or
// with none.
bool found_with_map(const Config& config, const StoredMap& stored, Duration patience);

}  // namespace ff
