// Once services have been applied, those in a node's file are out of date. A node must have the right ones
// before etcd answers, since it may be restarting with players on. So it keeps a copy in its state folder,
// and its backends find their services by name.
#pragma once

#include "control/kept_copy.h"
#include "control/services/record.h"

namespace ff {

// The configuration with the record's services, or with its file's if the record has none in force.
Config with_services(Config config, const ServiceRecord& record);
Config with_services(Config config, const std::vector<Service>& applied, const ServiceChange& change);
// Throws InputError if a backend from `first` on names a service that the fabric does not know.
void require_known_services(const Config& config, size_t first = 0);

// A file's only mistake is a backend's service, which `service apply` may yet bring.
class UnknownService : public InputError {
 public:
  using InputError::InputError;
};

// A node's file, with the copy that the node has kept. If a backend names a service that the file lacks, and
// there is no copy, etcd is asked. Throws InputError, or etcd::Unavailable if that does not answer.
Config load_config(std::string_view text, const std::filesystem::path& path);

// Reads each new version of etcd's record, and keeps the node's copy up to date.
class ServiceReader {
 public:
  // An agent with a kept table takes none that is older than its copy, as a restored etcd may have.
  ServiceReader(const Config& config, bool has_kept_table);

  // Null if the entry is not new. Throws Refused, once, if this program cannot read or take it.
  std::shared_ptr<const ServiceRecord> take(const etcd::Entry& entry);

 private:
  const Config& config_;
  const EtcdRevision oldest_;
  std::vector<KeptCopy> copies_;
  std::optional<EtcdRevision> taken_;
};

}  // namespace ff
