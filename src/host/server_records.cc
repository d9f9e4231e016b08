#include "host/server_records.h"

#include <ranges>

namespace ff {

void ServerRecords::load() {
  for (const ServerRecord& record : file_.read()) {
    if (record.number == kServerAsAsked || record.number >= kServerNumbers) {
      free_.push_back(positions_++);
      continue;
    }
    ports_[record.port].push_back({record, positions_++});
    index(record, 1);
  }
}

void ServerRecords::mend_file() {
  if (file_.is_whole()) return;
  std::vector<ServerRecord> records(positions_);
  for (const auto& [port, entries] : ports_) {
    for (const auto& [record, position] : entries) records[position] = record;
  }
  file_.replace(records);
}

std::span<const ServerRecords::Entry> ServerRecords::of(const bpf::PortKey& port) const {
  const auto found = ports_.find(port);
  return found != ports_.end() ? found->second : std::span<const Entry>{};
}

const ServerRecord* ServerRecords::find(const bpf::PortKey& port, ServerNumber number) const {
  for (const Entry& entry : of(port)) {
    if (entry.record.number == number) return &entry.record;
  }
  return nullptr;
}

const ServerRecord* ServerRecords::last_learnt(const bpf::PortKey& port) const {
  for (const Entry& entry : std::views::reverse(of(port))) {
    if (entry.record.target.origin == bpf::Origin::kLearnt) return &entry.record;
  }
  return nullptr;
}

std::vector<bpf::PortKey> ServerRecords::ports_of(const bpf::PortKey& server) const {
  std::vector<bpf::PortKey> ports;
  if (const auto found = ports_by_server_.find(server); found != ports_by_server_.end()) {
    for (const auto& [port, records] : found->second) ports.push_back(port);
  }
  return ports;
}

void ServerRecords::for_each(absl::FunctionRef<void(const ServerRecord&)> visit) const {
  for (const auto& [port, entries] : ports_) {
    for (const Entry& entry : entries) visit(entry.record);
  }
}

std::optional<ServerNumber> ServerRecords::find_or_add(ServerRecord record) {
  std::vector<Entry>& entries = ports_[record.port];
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    record.number = entry->record.number;
    if (entry->record != record) continue;
    std::rotate(entry, entry + 1, entries.end());
    return record.number;
  }
  // One server's claims must not use up the port's numbers. An earlier date can only end a flow sooner.
  if (entries.size() >= kServerNumbers / 4) {
    for (const Entry& entry : std::views::reverse(entries)) {
      ServerRecord alike = record;
      alike.number = entry.record.number;
      alike.targeted_at = std::min(record.targeted_at, entry.record.targeted_at);
      if (entry.record == alike) return alike.number;
    }
  }
  record.number = ServerRecord::kClaimedAsAsked;
  if (record.target.origin != bpf::Origin::kNone) {
    do ++record.number;
    while (find(record.port, record.number) != nullptr);
  }
  if (record.number == kServerNumbers || find(record.port, record.number) != nullptr) return std::nullopt;
  add(record);
  return record.number;
}

void ServerRecords::keep_number(const bpf::PortKey& port, ServerNumber number) {
  if (find(port, number) == nullptr) add({.port = port, .number = number, .is_gone = true});
}

void ServerRecords::add(const ServerRecord& record) {
  if (free_.empty()) free_.push_back(positions_++);
  ports_[record.port].push_back({record, free_.back()});
  index(record, 1);
  file_.put({{free_.back(), record}});
  free_.pop_back();
}

std::vector<bpf::PortKey> ServerRecords::change_each(absl::FunctionRef<void(ServerRecord&)> change) {
  std::vector<bpf::PortKey> changed;
  std::vector<std::pair<size_t, ServerRecord>> writes;
  for (auto& [port, entries] : ports_) {
    for (auto& [record, position] : entries) {
      const ServerRecord before = record;
      change(record);
      if (record == before) continue;
      index(before, -1);
      index(record, 1);
      writes.emplace_back(position, record);
      changed.push_back(port);
    }
  }
  file_.put(writes);
  return changed;
}

std::vector<bpf::PortKey> ServerRecords::erase_if(absl::FunctionRef<bool(const ServerRecord&)> is_unused) {
  std::vector<bpf::PortKey> emptied;
  std::vector<std::pair<size_t, ServerRecord>> writes;
  for (auto& [port, entries] : ports_) {
    for (auto entry = entries.begin(); entry != entries.end();) {
      if (!is_unused(entry->record)) {
        ++entry;
        continue;
      }
      index(entry->record, -1);
      writes.emplace_back(entry->position, ServerRecord{});
      free_.push_back(entry->position);
      entry = entries.erase(entry);
    }
    if (entries.empty()) emptied.push_back(port);
  }
  for (const bpf::PortKey& port : emptied) ports_.erase(port);
  file_.put(writes);
  return emptied;
}

void ServerRecords::index(const ServerRecord& record, int change) {
  if (record.target.origin == bpf::Origin::kNone) return;
  const bpf::PortKey server = server_of(record.target, record.port.is_tcp != 0);
  auto& ports = ports_by_server_[server];
  ports[record.port] += change;
  if (ports[record.port] == 0) ports.erase(record.port);
  if (ports.empty()) ports_by_server_.erase(server);
}

}  // namespace ff
