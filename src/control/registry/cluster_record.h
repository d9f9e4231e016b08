// A member of etcd that was restored alone, or forced apart from the others, has all of the fabric's records.
// A node that hears only that member would register there, under an id that the real cluster gives out too.
// So the fabric records which cluster it lives in, and which members that has.
#pragma once

#include "control/registry/store.h"

namespace ff {

// Call it before a registration, with a client that checks its cluster. It throws etcd::Unavailable if the
// cluster that answers may be such a member. Otherwise it brings both records up to date.
void vet_cluster(Store& store, const etcd::Entry& recorded_id, const etcd::Entry& recorded_members);

// Lets the record follow members that are replaced one at a time. `known` is what the last call found.
void follow_members(Store& store, EtcdMembers& known);

// The operator's word that the cluster that answers is the fabric's only one. Returns its members.
EtcdMembers accept_cluster(Store& store);

}  // namespace ff
