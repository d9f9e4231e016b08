// Fills an etcd that was emptied or restored with a forwarder's copy of the fabric's keys.
//
// Ids and the order of claims are etcd's revisions. So etcd is first driven past every revision that the lost
// one gave, and each value that took its number from its write now names that number. etcd stays marked until
// the last write, so no node uses a part, and a rebuild that was cut short can be repeated.
#pragma once

#include "control/registry/etcd_copy.h"
#include "control/registry/store.h"

namespace ff {

// False only if it is sure that this etcd has never had that write.
bool may_have_had(etcd::Client& client, const etcd::Entry& write);

// Throws Refused if etcd has lost nothing, or holds another fabric. `on_advance` is told how many revisions
// etcd has to be driven, which takes a write for each.
void rebuild_etcd(const Config& config, const CopyReport& copy, absl::FunctionRef<void(uint64_t)> on_advance);

}  // namespace ff
