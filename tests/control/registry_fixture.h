// Registries against a real etcd.
#pragma once

#include <gmock/gmock.h>

#include "control/registry/operator.h"
#include "control/registry/registry.h"
#include "tests/control/fixtures.h"

namespace ff::test {

// A registry that keeps every snapshot that it has published.
class Node {
 public:
  explicit Node(const Config& config, std::optional<NodeId> kept = {}) {
    const std::lock_guard lock(mutex_);
    running_ = &registry_.emplace(config, kept, [this] {
      const std::lock_guard inner(mutex_);
      if (auto membership = running_->view().membership) history_.push_back(std::move(membership));
    });
    running_->begin_serving();
  }

  Registry* operator->() { return &*registry_; }
  NodeId id() { return join()->view().id; }
  Node& join() {
    EXPECT_TRUE(sees([](const Membership& /*any*/) { return true; }));
    return *this;
  }
  std::shared_ptr<const Membership> now() { return join()->view().membership; }
  bool sees(const std::function<bool(const Membership&)>& condition) {
    return eventually([&] {
      const auto membership = registry_->view().membership;
      return membership && condition(*membership);
    });
  }
  bool reaches(NodeId id) {
    return sees([&](const Membership& membership) { return membership.revision >= registered_at(id); });
  }
  std::string refusal() {
    EXPECT_TRUE(eventually([&] { return !registry_->view().refusal.empty(); }));
    return registry_->view().refusal;
  }
  bool complains(std::string_view words) {
    return eventually([&] { return registry_->view().trouble.find(words) != std::string::npos; });
  }
  std::vector<std::shared_ptr<const Membership>> history() {
    const std::lock_guard lock(mutex_);
    return history_;
  }

 private:
  std::mutex mutex_;
  std::vector<std::shared_ptr<const Membership>> history_;
  Registry* running_ = nullptr;  // For its own threads, which go on while `registry_` is being emptied.
  std::optional<Registry> registry_;
};

inline std::vector<NodeId> hosts_of(const Membership& membership, SiteId site = 0) {
  std::vector<NodeId> ids;
  for (const HostRecord& host : *membership.sites[site].hosts) ids.push_back(host.node.id);
  return ids;
}

inline void compact(const EtcdConfig& config, EtcdRevision revision) {
  HttpClient http;
  const auto request = etcd::post(http, config, 0, "/v3/kv/compaction",
                                  nlohmann::json{{"revision", revision}, {"physical", true}}.dump());
  while (!request->done()) http.run(1s);
  ASSERT_TRUE(request->succeeded()) << request->failure();
}

class WithEtcd : public testing::Test {
 protected:
  explicit WithEtcd(size_t members = 1) : cluster(members) {}

  Config parse(const std::string& text) const { return parse_config(text, folder / "node.toml"); }
  Config forwarder(int site = 0, int number = 0) const {
    return parse(forwarder_file(cluster.urls(), site, number));
  }
  Config agent(int site = 0, const std::string& name = "h0") const {
    return parse(agent_file(cluster.urls(), site, name));
  }
  etcd::Outcome run(const etcd::Txn& txn) const { return etcd::Client(forwarder().etcd, 60s).run(txn); }

  Scratch folder;
  EtcdCluster cluster;
};

}  // namespace ff::test
