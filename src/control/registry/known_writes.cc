#include "control/registry/known_writes.h"

#include <fmt/format.h>

#include <algorithm>

namespace ff {

void KnownWrites::note(const etcd::Entry& change) {
  if (change.key.starts_with(keys_.claims())) return;  // They may be very many.
  if (change.exists()) {
    written_[change.key] = change.modified;
  } else {
    forget(change.key);
  }
}

void KnownWrites::check(etcd::Client& client, const std::vector<std::string>& prefixes) const {
  etcd::Txn reading;
  for (const std::string& prefix : prefixes) reading.read_names_under(prefix);
  const etcd::Outcome outcome = client.run(reading.large());
  std::map<std::string, EtcdRevision> stored;
  for (const etcd::Entry& entry : outcome.entries) stored[entry.key] = entry.modified;

  const auto lack = [](const std::string& key, EtcdRevision revision) {
    return fmt::format("it lacks the write of {} at revision {}", key, etcd::number_of(revision));
  };
  std::vector<std::string> missing_hosts;
  for (const auto& [key, revision] : written_) {
    if (const auto found = stored.find(key); found == stored.end()) {
      if (keys_.meaning_of(key).kind == KeySpace::Kind::kHost) missing_hosts.push_back(key);
    } else if (found->second < revision) {
      throw WentBack(lack(key, revision));
    }
  }
  if (missing_hosts.empty()) return;

  // Whoever ends a registration writes its fence. Release 0.3.0 leaves only a tombstone.
  const etcd::Outcome traces = client.run(etcd::Txn()
                                              .read_names_under(keys_.registration_fences())
                                              .read_names_under(keys_.retirements())
                                              .large());
  EtcdRevision last_retirement = EtcdRevision::kNone;
  for (const etcd::Entry& entry : traces.entries) {
    if (entry.key.starts_with(keys_.retirements()))
      last_retirement = std::max(last_retirement, entry.modified);
  }
  for (const std::string& key : missing_hosts) {
    const EtcdRevision revision = written_.at(key);
    // Somebody may have deleted it by hand, so no node must end on this evidence.
    if (std::max(traces.find(keys_.fence_of_registration(key)).modified, last_retirement) < revision)
      throw WentBack(lack(key, revision), /*is_proof=*/false);
  }
}

}  // namespace ff
