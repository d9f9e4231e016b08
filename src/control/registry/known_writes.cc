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
  if (!change.key.starts_with(keys_.claims())) {
    written_[change.key] = change.modified;
  } else if (change.modified > last_claim_.modified &&
             keys_.meaning_of(change.key).kind == KeySpace::Kind::kClaim) {
    last_claim_ = change;
  }
}

void KnownWrites::check(etcd::Client& client, const std::vector<std::string>& prefixes) const {
  etcd::Txn reading = etcd::Txn().read(keys_.fabric());
  for (const std::string& prefix : prefixes) reading.read_names_under(prefix);
  const etcd::Outcome outcome = client.run(reading.large());
  std::map<std::string, EtcdRevision> stored;
  for (const etcd::Entry& entry : outcome.entries) stored[entry.key] = entry.modified;

  std::vector<std::string> missing;
  std::set<std::string> missing_fences;  // Of claims.
  for (const auto& [key, revision] : written_) {
    if (const auto found = stored.find(key); found == stored.end()) {
      if (trace_of(key)) {
        missing.push_back(key);
      } else if (key.starts_with(keys_.claim_fences())) {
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

// Whoever ends a registration writes its fence, and a host's overrides go no sooner. Whoever ends the drain
// of a site's servers writes its other drains, and whoever ends a block their fence. The rest stay for good,
// and have no trace but themselves.
std::optional<std::string> KnownWrites::trace_of(const std::string& key) const {
  using enum KeySpace::Kind;
  const KeySpace::Meaning meaning = keys_.meaning_of(key);
  if (meaning.kind == kHost || meaning.kind == kForwarder) return keys_.fence_of_registration(key);
  if (meaning.kind == kDrainedServers) return keys_.drain(meaning.site);
  if (meaning.kind == kBlock) return keys_.fence_of_blocks();
  if (meaning.kind == kDrain || meaning.kind == kSeating || meaning.kind == kSites || meaning.kind == kMaps ||
      key == keys_.services() || key == keys_.fence_of_blocks() ||
      key.starts_with(keys_.registration_fences()))
    return key;
  if (meaning.kind != kOverrides) return std::nullopt;
  const std::string host = keys_.host(meaning.site, meaning.host);
  if (is_agent_ || written_.contains(host)) return keys_.fence_of_registration(host);
  return std::nullopt;
}

void KnownWrites::check_missing(etcd::Client& client, const std::vector<std::string>& missing) const {
  const etcd::Outcome traces = client.run(etcd::Txn()
                                              .read_names_under(keys_.registration_fences())
                                              .read_names_under(keys_.drains())
                                              .read(keys_.fence_of_blocks())
                                              .large());
  for (const std::string& key : missing) {
    // Somebody may have deleted it by hand, so no node must end on this evidence.
    if (traces.find(trace_of(key).value()).modified < written_.at(key))
      throw WentBack(lack(key, written_.at(key)), /*is_proof=*/false);
  }
}

void KnownWrites::check_last_changes(etcd::Client& client) const {
  for (const etcd::Entry* change : {&last_deletion_, &last_claim_}) {
    if (change->key.empty()) continue;
    const etcd::Entry now = client.run(etcd::Txn().read(change->key)).find(change->key);
    if (now.exists() && now.modified < change->modified) throw WentBack(lack(now.key, change->modified));
  }
  if (!last_claim_.exists()) return;
  // While its host is registered, a claim goes only with a write of that host's fence.
  const ClaimRecord claim = decode_claim(last_claim_);
  const std::string fence = keys_.fence_of_claims(claim.host);
  const etcd::Outcome stored = client.run(etcd::Txn().read(last_claim_.key).read(fence).read(claim.host_key));
  const etcd::Entry life = stored.find(claim.host_key);
  if (stored.find(last_claim_.key).exists() || !life.exists()) return;
  if (decode_registration(life, 0).node.id == claim.host &&
      stored.find(fence).modified < last_claim_.modified)
    throw WentBack(lack(last_claim_.key, last_claim_.modified), /*is_proof=*/false);
}

}  // namespace ff
