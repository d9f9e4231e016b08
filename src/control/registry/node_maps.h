// A membership must come with the maps of networks that its step needs, and those may be megabytes. So a node
// fetches the next map while a move is only staged, without holding up anything else. It keeps copies in its
// `state_dir`, so that a restart needs neither etcd nor a long read.
#pragma once

#include <mutex>

#include "control/kept_copy.h"
#include "control/registry/network_record.h"

namespace ff {

class NodeMaps {
 public:
  // `on_fetched` is called from a thread of its own.
  NodeMaps(const Config& config, std::function<void()> on_fetched);

  // Brings the maps that the record needs into memory. It throws as StoredMap::fetch() does.
  void obtain(const MapRecord& record, etcd::Client& client);
  // Begins to fetch a staged map. The fabric's nodes take turns, and `forwarders` tells its size.
  void stage(const MapRecord& record, size_t forwarders);
  // An agent's table must not get ahead of the record that is kept with it.
  void keep_for(NodeId host, const MapRecord& record);

  // From the node's copies alone. Nothing if it lacks a map that the record needs.
  static std::optional<ShardMapping> recall(const Config& config, const MapRecord& record);
  // Blank if none was kept for the host.
  static MapRecord record_kept_for(const Config& config, NodeId host);
  // With those of the record's maps that are in memory.
  static std::shared_ptr<const Membership> attach(std::shared_ptr<const Membership> membership,
                                                  const MapRecord& record);

 private:
  // Each new map takes the place of the last but one.
  struct Slot {
    std::mutex mutex;
    std::shared_ptr<const StoredMap> stored;
    std::optional<KeptCopy> copy;
  };

  void fill(size_t slot, const MapName& name, etcd::Client& client);
  void fetch_later(const std::stop_token& stop, const MapRecord& record, Duration wait);

  const Config& config_;
  const std::function<void()> on_fetched_;
  std::array<Slot, 2> slots_;
  KeptCopy kept_record_;
  std::optional<std::string> kept_text_;
  std::optional<MapName> staged_;
  std::jthread fetcher_;
};

}  // namespace ff
