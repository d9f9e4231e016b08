#include "control/registry/known_writes.h"

#include <fmt/format.h>

#include <algorithm>

namespace ff {
namespace {

std::string lack(const std::string& key, EtcdRevision revision) {
  return fmt::format("it lacks the write of {} at revision {}", key, etcd::number_of(revision));
}

}  // namespace

void KnownWrites::note(const etcd::Entry& change) {
  if (!change.exists()) {
    last_deletion_ = change;
    if (change.key == last_claim_.key) last_claim_ = {};
    return forget(change.key);
  }
  if (change.key == keys_.fabric()) bars_earlier_releases_ = decode_fabric(change).wire_version != 0;
  if (!change.key.starts_with(keys_.claims())) {
    written_[change.key] = change.modified;
  } else if (change.modified > last_claim_.modified &&
             keys_.meaning_of(change.key).kind == KeySpace::Kind::kClaim) {
    last_claim_ = change;
  }
}

void KnownWrites::check(etcd::Client& client, const std::vector<std::string>& prefixes) const {
  etcd::Txn reading;
  for (const std::string& prefix : prefixes) reading.read_names_under(prefix);
  const etcd::Outcome outcome = client.run(reading.large());
  std::map<std::string, EtcdRevision> stored;
  for (const etcd::Entry& entry : outcome.entries) stored[entry.key] = entry.modified;

  std::vector<std::string> missing;
  std::set<std::string> missing_fences;  // Of claims.
  for (const auto& [key, revision] : written_) {
    if (const auto found = stored.find(key); found == stored.end()) {
      if (leaves_a_trace(key)) {
        missing.push_back(key);
      } else if (key.starts_with(keys_.claim_fences()) && bars_earlier_releases_) {
        missing_fences.insert(key);
      }
    } else if (found->second < revision) {
      throw WentBack(lack(key, revision));
    }
  }
  check_last_changes(client);
  if (!missing.empty()) check_missing(client, missing);
  if (!missing_fences.empty()) check_claim_fences(client, missing_fences);
}

// One goes only once its host has been retired.
void KnownWrites::check_claim_fences(etcd::Client& client, const std::set<std::string>& missing) const {
  for (const etcd::Entry& entry : client.run(etcd::Txn().read_under(keys_.hosts()).large()).entries) {
    if (keys_.meaning_of(entry.key).kind != KeySpace::Kind::kHost) continue;
    const std::string fence = keys_.fence_of_claims(decode_registration(entry, 0).node.id);
    if (missing.contains(fence)) throw WentBack(lack(fence, written_.at(fence)), /*is_proof=*/false);
  }
}

// Whoever ends a registration writes its fence, and a host's overrides go no sooner. The others stay for
// good.
bool KnownWrites::leaves_a_trace(const std::string& key) const {
  using enum KeySpace::Kind;
  const KeySpace::Meaning meaning = keys_.meaning_of(key);
  if (meaning.kind == kHost) return true;
  if (!bars_earlier_releases_) return false;
  if (meaning.kind == kOverrides) return written_.contains(keys_.host(meaning.site, meaning.host));
  return meaning.kind == kDrain || meaning.kind == kSeating || key.starts_with(keys_.registration_fences());
}

void KnownWrites::check_missing(etcd::Client& client, const std::vector<std::string>& missing) const {
  const etcd::Outcome traces = client.run(etcd::Txn()
                                              .read_names_under(keys_.registration_fences())
                                              .read_names_under(keys_.retirements())
                                              .large());
  EtcdRevision last_retirement = EtcdRevision::kNone;
  for (const etcd::Entry& entry : traces.entries) {
    if (entry.key.starts_with(keys_.retirements()))
      last_retirement = std::max(last_retirement, entry.modified);
  }
  const auto ended_at = [&](const std::string& key) {
    return traces.find(keys_.fence_of_registration(key)).modified;
  };
  for (const std::string& key : missing) {
    const KeySpace::Meaning meaning = keys_.meaning_of(key);
    EtcdRevision trace = EtcdRevision::kNone;
    // Release 0.3.0 leaves only a tombstone.
    if (meaning.kind == KeySpace::Kind::kHost) trace = std::max(ended_at(key), last_retirement);
    if (meaning.kind == KeySpace::Kind::kOverrides) trace = ended_at(keys_.host(meaning.site, meaning.host));
    // Somebody may have deleted it by hand, so no node must end on this evidence.
    if (trace < written_.at(key)) throw WentBack(lack(key, written_.at(key)), /*is_proof=*/false);
  }
}

void KnownWrites::check_last_changes(etcd::Client& client) const {
  for (const etcd::Entry* change : {&last_deletion_, &last_claim_}) {
    if (change->key.empty()) continue;
    const etcd::Entry now = client.run(etcd::Txn().read(change->key)).find(change->key);
    if (now.exists() && now.modified < change->modified) throw WentBack(lack(now.key, change->modified));
  }
  if (!last_claim_.exists() || !bars_earlier_releases_) return;
  // While its host is registered, a claim goes only with a write of that host's fence.
  const ClaimRecord claim = decode_claim(last_claim_);
  const std::string fence = keys_.fence_of_claims(claim.host);
  const etcd::Outcome stored = client.run(etcd::Txn().read(last_claim_.key).read(fence).read(claim.host_key));
  const etcd::Entry life = stored.find(claim.host_key);
  if (stored.find(last_claim_.key).exists() || !life.exists()) return;
  // An agent of 0.3.0 writes none, and its upgrade rewrites its registration.
  const Registration host = decode_registration(life, 0);
  if (host.wire_version == 0 || life.modified > last_claim_.modified) return;
  if (host.node.id == claim.host && stored.find(fence).modified < last_claim_.modified)
    throw WentBack(lack(last_claim_.key, last_claim_.modified), /*is_proof=*/false);
}

}  // namespace ff
