// Measures membership alone at Kestrel's size: one process with a Registry for each of 1,200 forwarders and
// 240 hosts of 50 backends, against three etcd members on loopback. It prints a JSON object.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <ranges>
#include <semaphore>

#include "control/registry/operator.h"
#include "control/registry/registry.h"
#include "io/clock.h"
#include "io/descriptor.h"
#include "lab/fleet/usage.h"
#include "tests/control/fixtures.h"

namespace ff::test {
namespace {

constexpr int kSites = 6;
constexpr int kForwardersPerSite = 200;
constexpr int kHostsPerSite = 40;
constexpr int kBackendsPerHost = 50;
constexpr int kNodes = kSites * (kForwardersPerSite + kHostsPerSite);
constexpr uint32_t kChanges = 200;
constexpr Duration kChangeInterval = 50ms;
constexpr Duration kIdleTime = 10s;

// Shared by all the processes. Change i sets a weight of kFirstWeight + i on one of the hosts.
struct Board {
  std::atomic<bool> go;       // All nodes start together.
  std::atomic<int> complete;  // Nodes that see everyone registered and seated.
  std::atomic<int> finished;  // Forwarders that have seen the last change.
  std::array<std::atomic<Time>, kChanges> issued;
  std::array<std::atomic<Duration>, kNodes> worst_lag;
};
constexpr uint32_t kFirstWeight = 1000;

std::string host_name(uint32_t number) { return fmt::format("h{}", number); }

std::string node_file(std::vector<std::string> etcd, int node) {
  const int site = node % kSites;
  const int number = node / kSites;
  std::ranges::rotate(etcd, etcd.begin() + site % std::ssize(etcd));
  std::string text = forwarder_file(etcd, site, number);
  if (number >= kForwardersPerSite) {
    text = agent_file(etcd, site, host_name(number - kForwardersPerSite));
    text = replaced(text, "state_dir = \".\"", fmt::format("state_dir = \"{}\"", node));
    for (int i = 2; i < kBackendsPerHost; ++i) text += fmt::format("[[backend]]\nname = \"b{}\"\n", i);
  }
  return replaced(text, R"("s2"])", R"("s2", "s3", "s4", "s5"])");
}

bool is_complete(const Membership& membership, Role role) {
  return std::ranges::all_of(membership.sites, [&](const SiteMembers& site) {
    return site.seating->forwarders.size() == kForwardersPerSite &&
           (role == Role::kAgent || site.hosts->size() == kHostsPerSite);
  });
}

// The changes are written one after another, so the highest weight says how many are there.
uint32_t changes_in(const Membership& membership) {
  uint32_t count = 0;
  for (const SiteMembers& site : membership.sites) {
    for (const HostRecord& host : *site.hosts) {
      const uint32_t weight = host.backends.front().weight;
      if (weight >= kFirstWeight) count = std::max(count, weight - kFirstWeight + 1);
    }
  }
  return count;
}

[[noreturn]] void run_node(const Config& config, int node, Board& board) {
  std::counting_semaphore<> news(0);
  Registry registry(config, std::nullopt, [&] { news.release(); });
  bool complete = false;
  for (uint32_t seen = 0;;) {
    news.acquire();
    const std::shared_ptr<const Membership> membership = registry.view().membership;
    if (!complete && is_complete(*membership, config.role)) complete = ++board.complete > 0;
    if (config.role == Role::kAgent) continue;
    const SiteMembers& own = membership->sites[config.node.site];
    if (config.forwarder_number == 0 && own.seating->forwarders != *own.forwarders) {
      registry.change(Reseat{config.node.site, *own.forwarders, membership->revision, /*urgent=*/true});
      std::this_thread::sleep_for(complete ? 0s : 500ms);
      news.release();
    }
    if (const uint32_t count = changes_in(*membership); count > seen) {
      board.worst_lag.at(node) =
          std::max(board.worst_lag.at(node).load(), clock_now() - board.issued.at(seen).load());
      seen = count;
      if (seen == kChanges) ++board.finished;
    }
  }
}

double resident_mb(pid_t process) { return static_cast<double>(lab::resident_bytes(process)) / 1e6; }

// What the busiest node and all of etcd use while `work` runs.
nlohmann::json cores_during(const std::vector<pid_t>& nodes, const std::vector<pid_t>& etcd,
                            const std::function<void()>& work) {
  std::map<pid_t, double> before;
  for (const auto& group : {nodes, etcd}) {
    for (const pid_t process : group) before[process] = lab::cpu_seconds(process);
  }
  const Time start = clock_now();
  work();
  const double elapsed_s = in_seconds(clock_now() - start);
  const auto cores = [&](pid_t process) { return (lab::cpu_seconds(process) - before[process]) / elapsed_s; };
  double in_etcd = 0;
  for (const pid_t process : etcd) in_etcd += cores(process);
  return {{"seconds", elapsed_s},
          {"busiest_node_cores", std::ranges::max(nodes | std::views::transform(cores))},
          {"etcd_cores", in_etcd}};
}

void make_changes(const Config& config, Board& board) {
  Operator operations(config);
  const Time start = clock_now();
  for (uint32_t i = 0; i < kChanges; ++i) {
    std::this_thread::sleep_for(start + i * kChangeInterval - clock_now());
    board.issued.at(i) = clock_now();
    operations.set_backend_weight(config.sites[i % kSites], host_name(i % kHostsPerSite), "b0",
                                  kFirstWeight + i);
  }
  if (!eventually([&] { return board.finished == kSites * kForwardersPerSite; }))
    throw std::runtime_error("a change was missed");
}

void measure() {
  const Scratch folder;
  const EtcdCluster cluster(3);
  const auto config_of = [&](int node) {
    return parse_config(node_file(cluster.urls(), node), folder / "n.toml");
  };
  Store(config_of(0), 60s).enter_fabric("unused");
  auto& board =
      *new (mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Board{};

  std::vector<pid_t> nodes;
  for (int node = 0; node < kNodes; ++node) {
    std::filesystem::create_directory(folder / std::to_string(node));
    nodes.push_back(checked(fork(), "fork"));
    if (nodes.back() != 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    while (!board.go) std::this_thread::sleep_for(500ms);
    run_node(config_of(node), node, board);
  }
  const Time start = clock_now();
  board.go = true;
  if (!eventually([&] { return board.complete == kNodes; }))
    throw std::runtime_error("the fabric did not form in 60 s");
  nlohmann::json result{{"start_s", in_seconds(clock_now() - start)}};
  result["idle"] = cores_during(nodes, cluster.processes(), [] { std::this_thread::sleep_for(kIdleTime); });
  result["changing"] = cores_during(nodes, cluster.processes(), [&] { make_changes(config_of(0), board); });
  result["slowest_change_s"] = in_seconds(
      std::ranges::max(board.worst_lag | std::views::transform([](const auto& lag) { return lag.load(); })));
  result["largest_node_mb"] = std::ranges::max(nodes | std::views::transform(resident_mb));
  for (const pid_t node : nodes) kill(node, SIGKILL);
  fmt::print("{}\n", result.dump());
}

}  // namespace
}  // namespace ff::test

int main() try { ff::test::measure(); } catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
