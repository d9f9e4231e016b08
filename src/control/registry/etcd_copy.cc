#include "control/registry/etcd_copy.h"

#include <absl/strings/escaping.h>

#include <algorithm>

namespace ff {
namespace {

using nlohmann::json;

// As etcd's gateway has it.
json row_of(const etcd::Entry& entry) {
  json row = etcd::one_key(entry.key);
  row["value"] = absl::Base64Escape(entry.value);
  row["mod_revision"] = std::to_string(etcd::number_of(entry.modified));
  return row;
}

}  // namespace

std::string CopyReport::to_text() const {
  json rows = json::array();
  std::ranges::transform(entries, std::back_inserter(rows), row_of);
  return json{{"forwarder", forwarder},
              {"following", is_following},
              {"revision", revision},
              {"last_write", row_of(last_write)},
              {"entries", std::move(rows)}}
      .dump();
}

std::optional<CopyReport> CopyReport::in(const json& answer) {
  if (answer.is_null() || answer.at("revision") == 0) return std::nullopt;
  CopyReport report{answer.at("forwarder"), answer.at("following"), answer.at("revision"),
                    etcd::read_entry(answer.at("last_write"))};
  std::ranges::transform(answer.at("entries"), std::back_inserter(report.entries), etcd::read_entry);
  return report;
}

void EtcdCopy::note(const etcd::Entry& change) {
  revision_ = change.modified;
  if (!change.exists()) return void(entries_.erase(change.key));
  entries_[change.key] = {change.value, change.modified};
  // A part of a map comes with no value.
  if (!change.value.empty() && change.modified > last_write_.modified) last_write_ = change;
}

void EtcdCopy::replace(const std::vector<etcd::Entry>& entries, EtcdRevision revision) {
  const std::lock_guard lock(mutex_);
  entries_.clear();
  for (const etcd::Entry& entry : entries) note(entry);
  revision_ = revision;
}

void EtcdCopy::apply(const std::vector<etcd::Entry>& changes) {
  const std::lock_guard lock(mutex_);
  for (const etcd::Entry& change : changes) note(change);
}

CopyReport EtcdCopy::report(bool with_entries) const {
  const std::lock_guard lock(mutex_);
  CopyReport report{.revision = revision_, .last_write = last_write_};
  if (!with_entries) return report;
  for (const auto& [key, stored] : entries_) report.entries.push_back({key, stored.first, stored.second});
  return report;
}

}  // namespace ff
