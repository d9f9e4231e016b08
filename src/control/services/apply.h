// The operator's side of a change of the services. It proposes them, waits for the nodes' answer, and then
// puts them into force or withdraws them. No node does either, so nothing changes after a command has failed.
#pragma once

#include "control/services/record.h"

namespace ff {

// The [[service]] tables of a file that has nothing else, or of a node's file. Throws InputError.
ServiceList read_service_file(std::string_view text, const std::string& name);

using Renames = std::map<std::string, std::string>;  // The new names, by the old.

// `wanted` under the numbers that it has in `before`. A renamed service keeps its number, and so its claims.
// A new one gets a new number, or, once there is none, that of a removed service with no bit in `in_use`.
// Throws Refused if there is no such number either.
ServiceList numbered(const ServiceList& wanted, const std::vector<Service>& before, uint64_t in_use,
                     const Renames& renames = {});

struct ApplyOptions {
  bool force = false;
  Duration patience{};           // For each of the nodes' answers.
  bool is_dry_run = false;       // It writes nothing, and so asks no host.
  std::set<std::string> only{};  // If it has names, all other services stay as they are.
  Renames renames{};
};

struct AppliedServices {
  std::vector<std::string> added;
  std::vector<std::string> changed;
  std::vector<std::string> removed;
  Renames renamed;
  std::map<std::string, std::string> token_names;  // Of the added or renamed, where that is not their name.
  bool all_nodes_have_them = false;
  bool may_end_connections = false;  // After a dry run: the hosts would have to be asked.
  EtcdRevision version = EtcdRevision::kNone;

  // Such as "added a, b; removed c". Empty if nothing differs.
  std::string summary() const;
};

// Throws InputError or Refused, and the services in force are then as they were.
AppliedServices apply_services(const Config& config, const ServiceList& wanted, const ApplyOptions& options);

ServiceRecord read_service_record(const Config& config);

}  // namespace ff
