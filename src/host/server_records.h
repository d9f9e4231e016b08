// The servers that the holds name. A port leads to one server after another, and each keeps its players. So a
// hold has its server's number among those of its port, and that record lasts for as long as any hold names
// it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "fabric/tables/hold.h"
#include "host/host_keys.h"
#include "state/record_file.h"

namespace ff {

// Part of the agent's table format.
struct ServerRecord {
  // Of a claim with no target. Its flows need no record to find their way, and so outlive the file's loss.
  static constexpr ServerNumber kClaimedAsAsked = 1;

  bool operator==(const ServerRecord&) const = default;
  bool is_named() const { return target.origin > bpf::Origin::kLearnt; }
  bool is_away() const { return target.origin != bpf::Origin::kNone && !target.is_local; }
  // Its server knows its flows' clients by other ports, which only RedirectedFlows has.
  bool has_seen_ports() const { return target.is_redirect() && has_target_alone; }

  bpf::PortKey port;
  bpf::Target target{};
  ServerNumber number = kServerAsAsked;  // So has a free place in the file.
  bool is_gone : 1 = false;
  bool has_target_alone : 1 = false;                    // Its claim is not shared, or see has_seen_ports().
  uint16_t service = 0;                                 // Whose backend's target it is.
  uint64_t claim = 0;                                   // See HeldClaim::server.
  std::chrono::steady_clock::time_point targeted_at{};  // By that claim.
};
static_assert(sizeof(ServerRecord) == 64);

class ServerRecords {
 public:
  explicit ServerRecords(const std::filesystem::path& state_dir) : file_(state_dir / "servers") {}

  // A successor reads the file only when its predecessor has stopped writing it.
  void load();
  void require_written() const { file_.require_written(); }
  // A write may have failed, as on a full disk.
  void mend_file();
  bool empty() const { return ports_.empty(); }
  size_t count(const bpf::PortKey& port) const { return of(port).size(); }
  // Pointers last until the next change.
  const ServerRecord* find(const bpf::PortKey& port, ServerNumber number) const;
  const ServerRecord* last_learnt(const bpf::PortKey& port) const;
  // Those that may lead to this server_key().
  std::vector<bpf::PortKey> ports_of(const bpf::PortKey& server) const;
  void for_each(absl::FunctionRef<void(const ServerRecord&)> visit) const;

  // Nothing if its port has no number left.
  std::optional<ServerNumber> find_or_add(ServerRecord record);
  // If the file has lost this record, its server counts as gone.
  void keep_number(const bpf::PortKey& port, ServerNumber number);
  // Returns the ports of those that `change` has changed.
  std::vector<bpf::PortKey> change_each(absl::FunctionRef<void(ServerRecord&)> change);
  // Returns the ports that have none left.
  std::vector<bpf::PortKey> erase_if(absl::FunctionRef<bool(const ServerRecord&)> is_unused);

 private:
  struct Entry {
    ServerRecord record;
    size_t position = 0;  // In the file.
  };

  std::span<const Entry> of(const bpf::PortKey& port) const;
  void add(const ServerRecord& record);
  void index(const ServerRecord& record, int change);

  RecordFile<ServerRecord> file_;
  size_t positions_ = 0;
  std::vector<size_t> free_;
  absl::flat_hash_map<bpf::PortKey, std::vector<Entry>> ports_;  // The one that was last asked for is last.
  absl::flat_hash_map<bpf::PortKey, absl::flat_hash_map<bpf::PortKey, int>> ports_by_server_;
};

}  // namespace ff
