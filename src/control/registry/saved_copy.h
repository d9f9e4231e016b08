// Rule 14: a forwarder's copy of etcd, saved beside its ledger, from which it resumes while etcd is out of
// reach. The file may lag, or be an older one. The ledger's bookmark tells.
#pragma once

#include <fstream>

#include "control/registry/etcd_copy.h"
#include "control/registry/mirror.h"
#include "control/registry/node_maps.h"
#include "control/registry/way_in.h"

namespace ff {

struct SavedCopy {
  static std::ifstream open(const Config& config);
  // Throws if there is none, if it is damaged, or if that fabric would not take a node with this
  // configuration.
  static SavedCopy load(const Config& config, std::ifstream file);
  // Throws if it cannot.
  static void store(const Config& config, const CopyReport& report);
  // Leaves the file as `to` says. It is put back only for a forwarder that may resume.
  static void move(const Config& config, const WayIn& to);

  CopyReport report;
  FabricRecord fabric;
  Mirror mirror;
  std::shared_ptr<const Membership> membership;
};

}  // namespace ff
