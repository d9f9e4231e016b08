// A member of etcd that was restored alone, or forced apart from the others, has all of the fabric's records.
// A node that hears only that member would register there, under an id that the real cluster gives out too.
// It would also confirm commands, claims and leases of which the fabric never hears.
// So the fabric records which cluster it lives in, and which members that has.
#pragma once

#include "control/registry/store.h"

namespace ff {

// Returns the cluster that has just answered with these records. Throws etcd::Unavailable if that may be such
// a member.
etcd::Cluster require_own_cluster(etcd::Client& client, const etcd::Entry& recorded_id,
                                  const etcd::Entry& recorded_members);
// The same before a registration. It also brings both records up to date.
void vet_cluster(Store& store, const etcd::Entry& recorded_id, const etcd::Entry& recorded_members);

// Lets the record follow members that are replaced one at a time. `known` is what the last call found.
void follow_members(Store& store, EtcdMembers& known);

// The operator's word that the cluster that answers is the fabric's only one. Returns its members.
EtcdMembers accept_cluster(Store& store);

}  // namespace ff
