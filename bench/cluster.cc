#include "bench/cluster.h"

#include "bench/measure.h"
#include "bench/population.h"
#include "control/config/key_file.h"
#include "control/registry/store.h"
#include "io/clock.h"
#include "lab/fleet/http.h"
#include "lab/fleet/monitor.h"
#include "lab/fleet/text_file.h"

namespace ff::bench {
namespace {

constexpr uint16_t kEtcdPort = 2379;
constexpr uint16_t kFirstAdminPort = 9000;
constexpr int64_t kMaxFlows = 50'000'000;

bool is_ready(const nlohmann::json& status, size_t hosts) {
  return status.is_object() && status["ready"] && status["hosts_accepting"] == hosts &&
         lab::is_seated(status);
}

}  // namespace

toml::table udp_players(const Endpoint& listen, const std::vector<Endpoint>& gateways) {
  toml::array texts;
  for (const Endpoint& gateway : gateways) texts.push_back(gateway.to_string());
  return toml::table{{"kind", "udp"}, {"listen", listen.to_string()}, {"gateways", std::move(texts)}};
}

toml::table udp_servers(const Endpoint& listen, const Endpoint& link) {
  return toml::table{{"kind", "udp"}, {"listen", listen.to_string()}, {"link", link.to_string()}};
}

lab::Command command_in(const lab::NetNamespace* space, std::vector<std::string> arguments,
                        std::filesystem::path log, std::vector<int> cores) {
  if (space != nullptr) arguments = lab::in_namespace(space->path(), arguments);
  return {.arguments = std::move(arguments), .log = std::move(log), .cores = std::move(cores)};
}

std::string program_path(std::string_view name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

std::string output_of(const std::string& command) {
  const lab::Workspace workspace;
  const std::filesystem::path file = workspace.folder() / "output";
  lab::run_command({.arguments = {"sh", "-c", command}, .log = file});
  return read_small_file(file);
}

void wait_for(std::string_view what, absl::FunctionRef<bool()> done) {
  for (const Time end = clock_now() + 1min; !done(); std::this_thread::sleep_for(50ms)) {
    require(clock_now() < end, "gave up waiting for {}", what);
  }
}

Cluster::Cluster(size_t sites, const IpAddress& address)
    : sites_(sites), etcd_url_(lab::url_of({address, kEtcdPort})), keys_(generate_keys()) {
  const std::filesystem::path& folder = workspace_.folder();
  write_key_file(folder / "fabric.key", keys_);
  run({.arguments = {"etcd", "--data-dir=" + (folder / "disks/etcd").string(),
                     "--listen-client-urls=" + etcd_url_, "--advertise-client-urls=" + etcd_url_,
                     "--heartbeat-interval=20", "--election-timeout=200"},
       .log = folder / "etcd.log"});
}

Cluster::~Cluster() {
  if (std::uncaught_exceptions() == 0) return;
  workspace_.keep_logs();
  std::fprintf(stderr, "the nodes' logs are in %s\n", workspace_.folder().c_str());
}

lab::Processes::Id Cluster::run(lab::Command command) {
  const lab::Processes::Id process = processes_.add(std::move(command));
  processes_.release(process);
  return process;
}

toml::table Cluster::file_of(const Started& node) const {
  const NodePlan& plan = node.plan;
  toml::array sites;
  for (SiteId site = 0; site < sites_; ++site) sites.push_back(lab::site_name(site));
  const toml::table service{{"name", "game"},
                            {"addresses", toml::array{kServiceAddress.to_string()}},
                            {"protocols", toml::array{"tcp", "udp"}},
                            {"ports", toml::array{"1-65535"}}};
  toml::table file{{"sites", std::move(sites)},
                   {"etcd", toml::table{{"endpoints", toml::array{etcd_url_}}, {"insecure", true}}},
                   {"service", toml::array{service}},
                   {"players", plan.players},
                   {"node", toml::table{{"site", lab::site_name(plan.site)},
                                        {"address", plan.address.to_string()},
                                        {"admin", node.admin.to_string()},
                                        {"max_flows", kMaxFlows},
                                        {"bundle", plan.bundle}}}};
  if (plan.servers) {
    const std::string name = node.file.stem();
    file.insert("agent", toml::table{{"name", name}, {"state_dir", "disks/" + name}});
    file.insert("servers", *plan.servers);
    file.insert("backend", toml::array{toml::table{{"name", "b0"}}});
  } else {
    file.insert("forwarder", toml::table{{"number", 0}, {"state_dir", "disks"}});
    file.insert("routing", toml::table{{"kind", "udp"}, {"routers", toml::array{"127.0.0.1:9"}}});
  }
  return file;
}

size_t Cluster::start(const NodePlan& plan) {
  const size_t number = nodes_.size();
  const std::string role = plan.servers ? "agent" : "forwarder";
  const std::filesystem::path stem = workspace_.folder() / fmt::format("{}{}", role, number);
  Started& node = nodes_.emplace_back(
      Started{plan,
              stem.string() + ".toml",
              {IpAddress::v4(0x7f000001), static_cast<uint16_t>(kFirstAdminPort + number)}});
  lab::write_text(node.file, file_of(node));
  std::vector<std::string> arguments{program_path("flowfabric"), role, "--config", node.file};
  if (plan.threads() > 1) arguments.push_back(fmt::format("--threads={}", plan.threads()));
  node.process = run(command_in(plan.space, std::move(arguments), stem.string() + ".log", plan.cores));
  return number;
}

void Cluster::register_hosts(std::vector<NodeInfo>& hosts) const {
  Store store(read_config(nodes_.front().file), 10s);
  for (NodeInfo& host : hosts) {
    const std::string key = store.keys().host(host.site, host.address.address.to_string());
    const Registration registration{.node = host, .backends = {{"b0"}}};
    const etcd::Txn txn =
        etcd::Txn().if_modified_at(key, EtcdRevision::kNone).put(key, encode(registration)).read(key);
    host.id = decode_registration(store.client().run(txn).find(key), host.site).node.id;
  }
}

void Cluster::wait_until_ready(size_t hosts) {
  for (size_t node = 0; node < nodes_.size(); ++node) {
    if (nodes_[node].plan.servers) continue;
    for (size_t thread = 0; thread < nodes_[node].plan.threads(); ++thread) {
      wait_for("the fabric", [&] {
        require(processes_.take_exits().empty(), "a node has ended");
        return is_ready(status(node, thread), hosts);
      });
    }
  }
}

nlohmann::json Cluster::status(size_t node, size_t thread) const {
  Endpoint admin = nodes_[node].admin;
  admin.port += thread;
  nlohmann::json status;
  const auto ask = [&] { status = lab::request_json(admin, "/status", 5s).value_or(nullptr); };
  const lab::NetNamespace* space = nodes_[node].plan.space;
  space != nullptr ? space->inside(ask) : ask();
  return status;
}

NodeInfo Cluster::forwarder(SiteId site, size_t thread) const {
  Store store(read_config(nodes_.front().file), 10s);
  const std::string key = store.keys().forwarder(site, thread);
  return decode_registration(store.client().run(etcd::Txn().read(key)).find(key), site).node;
}

std::vector<NodeInfo> Cluster::forwarders() const {
  std::vector<NodeInfo> forwarders;
  for (SiteId site = 0; site < sites_; ++site) forwarders.push_back(forwarder(site, 0));
  return forwarders;
}

}  // namespace ff::bench
