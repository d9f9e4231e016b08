// A real etcd and real nodes, each a process, with no emulated network between them.
#pragma once

#include <absl/functional/function_ref.h>
#include <toml++/toml.h>

#include <nlohmann/json.hpp>

#include "control/config/config.h"
#include "lab/fleet/processes.h"
#include "lab/fleet/workspace.h"
#include "lab/kernel/net_namespace.h"

namespace ff::bench {

struct NodePlan {
  SiteId site = 0;
  Endpoint address;
  toml::table players;
  std::optional<toml::table> servers;  // With these it is an agent.
  bool bundle = true;
  const lab::NetNamespace* space = nullptr;  // Default: the benchmark's own.
  std::vector<int> cores;  // A forwarder runs a thread for each. Several need a `space`, for their ports.

  size_t threads() const { return servers || cores.empty() ? 1 : cores.size(); }
};

toml::table udp_players(const Endpoint& listen, const std::vector<Endpoint>& gateways);
toml::table udp_servers(const Endpoint& listen, const Endpoint& link);

// Runs `arguments` in `space`, if there is one.
lab::Command command_in(const lab::NetNamespace* space, std::vector<std::string> arguments,
                        std::filesystem::path log, std::vector<int> cores);
// The program that was built beside this one.
std::string program_path(std::string_view name);
// What a shell command prints. Throws if it fails.
std::string output_of(const std::string& command);
// Throws after a minute.
void wait_for(std::string_view what, absl::FunctionRef<bool()> done);

class Cluster {
 public:
  // etcd listens at `address`.
  Cluster(size_t sites, const IpAddress& address);
  ~Cluster();

  // Returns the node's number. A site takes one forwarder.
  size_t start(const NodePlan& plan);
  // Registers hosts that run no agent, and gives them their ids.
  void register_hosts(std::vector<NodeInfo>& hosts) const;
  // Until every forwarder has caught up and takes `hosts` for alive.
  void wait_until_ready(size_t hosts);

  nlohmann::json status(size_t node, size_t thread = 0) const;
  NodeInfo forwarder(SiteId site, size_t thread) const;
  // The first thread of each, by site.
  std::vector<NodeInfo> forwarders() const;
  const Keys& keys() const { return keys_; }
  double cpu_s(size_t node) const { return processes_.usage(nodes_[node].process).cpu_s; }

 private:
  struct Started {
    NodePlan plan;
    std::filesystem::path file;
    Endpoint admin;
    lab::Processes::Id process = 0;
  };

  toml::table file_of(const Started& node) const;
  lab::Processes::Id run(lab::Command command);

  size_t sites_;
  std::string etcd_url_;
  Keys keys_;
  lab::Workspace workspace_;
  lab::Processes processes_;
  std::vector<Started> nodes_;
};

}  // namespace ff::bench
