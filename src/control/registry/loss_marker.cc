#include "control/registry/loss_marker.h"

#include <spdlog/spdlog.h>

namespace ff {

// Another restore takes the mark away, and by then no node that could tell may be using etcd.
bool LossMarker::keep_marked(const etcd::Client& informant) const {
  etcd::Client client(config.etcd, patience, ending);
  client.check_cluster_after(informant);
  const KeySpace keys(config);
  std::optional<EtcdRevision> marked_at;
  while (!ending.stop_requested()) {
    try {
      client.check_cluster();
      const etcd::Outcome read = client.run(etcd::Txn().read(keys.fabric()).read(keys.rebuilt()));
      const etcd::Entry entry = read.find(keys.fabric());
      if (follower.was_misled(client)) return false;
      if (entry.exists() && decode_fabric(entry).history_lost) {
        marked_at = entry.modified;
        on_marked();
      } else if (follower.has_missed_rebuild(read)) {
        return true;
      } else if (!marked_at || entry.modified <= *marked_at) {  // Or else an operator has cleared it.
        follower.check_history(client);
      }
    } catch (const WentBack& loss) {
      mark_loss(client, loss);
    } catch (const FabricGone&) {
      if (has_followed()) mark_gone(client);
    } catch (const std::exception& error) {
      spdlog::debug("could not look for the mark: {}", error.what());
    }
    std::mutex unshared;
    std::unique_lock lock(unshared);
    std::condition_variable_any().wait_for(lock, ending, 1s, [] { return false; });
  }
  return false;
}

void LossMarker::mark_loss(const etcd::Client& informant, const WentBack& loss) const {
  const bool has_proof = loss.has_proof && has_followed();  // A table alone is no reason to end other nodes.
  mark(informant, [&](Store& store) {
    // The evidence may be older than a rebuild, as a read waits for a revision that etcd has lost.
    store.record_lost_history(follower.fabric().identity, has_proof, [&] {
      return follower.has_missed_rebuild(store.client().run(etcd::Txn().read(store.keys().rebuilt())));
    });
  });
}

void LossMarker::mark_gone(const etcd::Client& informant, bool is_new) const {
  mark(informant, [&](Store& store) {
    // After the fabric's record is read, or a rebuild could end in between.
    store.record_lost_fabric(follower.fabric(), [&] {
      const std::string key = store.keys().rebuilt();
      if (!is_new || !store.client().run(etcd::Txn().read(key)).find(key).exists()) return true;
      give_way();
      return false;
    });
  });
}

// The other members may be a healthy cluster that this one has left.
void LossMarker::mark(const etcd::Client& informant, absl::FunctionRef<void(Store&)> write) const {
  // Then it is this node's history that is false, and perhaps its id.
  if (follower.was_misled(informant)) return on_misled();
  Config alone = config;
  alone.etcd.endpoints = {config.etcd.endpoints.at(informant.endpoint())};
  try {
    if (!writes.has_keys_of(follower.fabric())) return;
    Store store(alone, patience, ending);
    write(store);
  } catch (const std::exception& error) {
    spdlog::warn("could not warn other nodes: {}", error.what());
  }
}

}  // namespace ff
