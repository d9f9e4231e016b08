// Rule 14: a forwarder's copy of etcd, saved beside its ledger, from which it resumes while etcd is out of
// reach. The file may lag, or be an older one. The ledger's bookmark tells.
#pragma once

#include "control/registry/etcd_copy.h"
#include "control/registry/mirror.h"
#include "control/registry/node_maps.h"

namespace ff {

struct SavedCopy {
  // Nothing if there is none, if it is damaged, or if that fabric would not take a node with this
  // configuration.
  static std::optional<SavedCopy> load(const Config& config);
  // Throws if it cannot.
  static void store(const Config& config, const CopyReport& report);
  static void remove(const Config& config);

  CopyReport report;
  FabricRecord fabric;
  Mirror mirror;
  std::shared_ptr<const Membership> membership;
};

}  // namespace ff
