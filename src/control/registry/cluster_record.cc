#include "control/registry/cluster_record.h"

#include <algorithm>

namespace ff {
namespace {

// Then those may still be a quorum of their own.
bool lacks_most(const EtcdMembers& members, const etcd::Entry& recorded) {
  if (!recorded.exists()) return false;
  const std::set<std::string> before = decode_etcd_members(recorded).ids;
  const size_t gone =
      std::ranges::count_if(before, [&](const auto& id) { return !members.ids.contains(id); });
  return 2 * gone > before.size();
}

void record_members(Store& store, const etcd::Entry& recorded, const EtcdMembers& members) {
  store.edit(recorded, [&](const etcd::Entry& entry) {
    return members.ids.empty() || lacks_most(members, entry) ? entry.value : encode(members);
  });
}

}  // namespace

etcd::Cluster require_own_cluster(etcd::Client& client, const etcd::Entry& recorded_id,
                                  const etcd::Entry& recorded_members) {
  etcd::Cluster cluster = client.answering_cluster();
  if (client.has_heard_too_few() && recorded_id.exists() && recorded_id.value != cluster.id) {
    throw etcd::Unavailable(
        "the only member of etcd that answers was restored apart from the fabric's cluster, so every change "
        "waits for the others");
  }
  if (!cluster.members.empty() && lacks_most({cluster.members}, recorded_members)) {
    throw etcd::Unavailable(
        "etcd has lost most of the members that the fabric knew, so every change waits; only if those are "
        "gone "
        "for good, run `flowfabric etcd accept`");
  }
  return cluster;
}

void vet_cluster(Store& store, const etcd::Entry& recorded_id, const etcd::Entry& recorded_members) {
  etcd::Client& client = store.client();
  const etcd::Cluster cluster = require_own_cluster(client, recorded_id, recorded_members);
  if (!client.has_one_endpoint() && !client.has_heard_too_few())
    store.edit(recorded_id, [&](const etcd::Entry& /*any*/) { return cluster.id; });
  record_members(store, recorded_members, {cluster.members});
}

// After a read with a quorum, that member's list is no older than the record.
void follow_members(Store& store, EtcdMembers& known) {
  etcd::Client& client = store.client();
  if (client.cluster().members == known.ids) return;
  const std::string key = store.keys().etcd_members();
  const etcd::Entry recorded = client.run(etcd::Txn().read(key)).find(key);
  EtcdMembers members{client.cluster().members};
  if (recorded.exists()) record_members(store, recorded, members);
  known = std::move(members);
}

EtcdMembers accept_cluster(Store& store) {
  const KeySpace& keys = store.keys();
  const etcd::Outcome stored = store.client().run(etcd::Txn().read(keys.cluster()).read(keys.etcd_members()));
  const etcd::Cluster cluster = store.client().cluster();
  EtcdMembers members{cluster.members};
  store.edit(stored.find(keys.cluster()), [&](const etcd::Entry& /*any*/) { return cluster.id; });
  store.edit(stored.find(keys.etcd_members()), [&](const etcd::Entry& /*any*/) { return encode(members); });
  return members;
}

}  // namespace ff
