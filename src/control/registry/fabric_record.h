// Nodes whose files or programs differ must not form one fabric. So etcd has a record of what all must agree
// on, and each node checks itself against it.
#pragma once

#include "control/config/config.h"
#include "control/registry/service_terms.h"
#include "control/registry/stored_value.h"

namespace ff {

// Of the fabric's record once revisions are skipped, which bars the programs that would misread nodes' ids.
constexpr int kSkippingFormat = 2;
// Of the fabric's record once it names the wire's version, which bars the programs that would not check it.
constexpr int kVersionedFormat = 3;

// Of the fabric's record once it has had a map of networks, which bars the programs that would ignore that.
constexpr int kMappedFormat = 4;

// The fingerprints of a key file's keys, the signing one first.
using KeyNames = std::vector<std::string>;
KeyNames names_of(const Keys& keys);

struct FabricRecord {
  uint64_t identity = 0;  // Random, so that nodes can tell when etcd has lost everything and begun again.
  std::vector<std::string> sites;  // As in the site record, if there is one.
  std::vector<std::string> services;
  std::string seed_fingerprint;
  std::vector<ServiceTerms> terms;  // By service. Versions before 0.3.0 recorded none.
  bool history_lost = false;        // A node has found that etcd went back in time.
  bool skips_revisions = false;
  // Versions before 0.4.0 recorded neither. Both are set by a forwarder that hears the fabric and is heard.
  int wire_version = 0;
  std::vector<KeyNames> keys;  // Its key file, and any that nodes have reloaded since.
  // With history_lost: the node had proof. The marks of 0.3.0 may be false.
  bool loss_was_seen = false;
  // Those that `service update` has removed or renamed. No node can add them again.
  std::vector<std::string> removed_services{};
  bool is_mapped = false;

  // They then have a record of their own, and those in the nodes' files no longer count.
  bool has_applied_services() const { return services.empty(); }
  // Whether a node with these keys can talk to the fabric.
  bool admits(const KeyNames& own) const;
};

std::string encode(const FabricRecord& fabric);
// Throws Refused for an unknown format or a damaged value.
FabricRecord decode_fabric(const etcd::Entry& entry);

FabricRecord fabric_of(const Config& config);
[[noreturn]] void refuse_sites(const Config& config, const FabricRecord& fabric);
// Throws Misfit if this configuration or program is another fabric's.
void check_same_fabric(const Config& config, const FabricRecord& fabric);
// The same, and Marked.
void check_fits(const Config& config, const FabricRecord& fabric);
// Throws Refused while nodes of an earlier wire may run, which would ignore the change.
void require_upgraded(const FabricRecord& fabric);

// Each says how the node differs from the record, and what to do. It is empty if the node does not.
std::string key_difference(const Config& config, const KeyNames& own, const FabricRecord& fabric);
// Services are known by position, so these two allow a file to lack only the last ones.
std::string service_order_difference(const Config& config, const FabricRecord& fabric);
std::string service_difference(const Config& config, const FabricRecord& fabric);
// A forwarder needs them all, or it resets the open connections that the router sends it.
std::string missing_service(const Config& config, const FabricRecord& fabric);

}  // namespace ff
