// A forwarder keeps the fabric's keys as etcd gave them. By that copy a command tells whether the etcd that
// answers it is the one that the fabric follows, and `etcd rebuild` fills an etcd that has lost its data.
#pragma once

#include <map>
#include <mutex>

#include "control/etcd/gateway.h"

namespace ff {

// With the query "all", the answer has the entries too.
constexpr std::string_view kCopyPath = "/etcd-copy";

// What a forwarder tells a command.
struct CopyReport {
  NodeId forwarder = NodeId::kNone;
  bool is_following = false;
  EtcdRevision revision = EtcdRevision::kNone;  // The copy is whole up to here.
  etcd::Entry last_write{};                     // Deletions apart.
  std::vector<etcd::Entry> entries{};

  std::string to_text() const;
  // Nothing if the forwarder did not answer, or has yet to read etcd.
  static std::optional<CopyReport> in(const nlohmann::json& answer);
};

// Any thread may call it.
class EtcdCopy {
 public:
  void replace(const std::vector<etcd::Entry>& entries, EtcdRevision revision);
  // Whole transactions, in their order.
  void apply(const std::vector<etcd::Entry>& changes);
  CopyReport report(bool with_entries) const;

 private:
  void note(const etcd::Entry& change);

  mutable std::mutex mutex_;
  std::map<std::string, std::pair<std::string, EtcdRevision>> entries_;
  EtcdRevision revision_ = EtcdRevision::kNone;
  etcd::Entry last_write_;
};

}  // namespace ff
