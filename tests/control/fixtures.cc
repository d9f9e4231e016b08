#include "tests/control/fixtures.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <fstream>
#include <set>
#include <thread>

#include "control/asio_endpoint.h"
#include "control/background.h"
#include "control/config/key_file.h"
#include "control/etcd/client.h"
#include "io/clock.h"

namespace ff::test {
namespace {

std::string common_part(const std::vector<std::string>& etcd, int site) {
  return fmt::format(R"(sites = ["s0", "s1", "s2"]
[etcd]
endpoints = {}
[[service]]
name = "game"
addresses = ["198.51.100.1", "2001:db8::1"]
protocols = ["tcp", "udp"]
ports = ["7000-7009", 443]
udp_timeout_ms = 60000
[players]
kind = "udp"
listen = "127.0.0.1:7003"
gateways = ["127.0.0.1:7004"]
[node]
site = "s{}"
address = "127.0.0.1:7000"
)",
                     etcd, site);
}

// The child dies with the test, however that ends.
pid_t spawn(std::vector<std::string> words, const std::filesystem::path& log) {
  std::vector<char*> arguments;
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  const pid_t child = fork();
  if (child != 0) return child;
  setsid();  // Its own share of the processors, as on a machine of its own.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(creat(log.c_str(), S_IRUSR | S_IWUSR), STDERR_FILENO);
  execvp(arguments[0], arguments.data());
  _exit(1);
}

}  // namespace

Scratch::Scratch() {
  std::string name = std::filesystem::temp_directory_path() / "flowfabric-test-XXXXXX";
  path_ = mkdtemp(name.data());
  write_key_file(path_ / "fabric.key", generate_keys());
}

Scratch::~Scratch() { std::filesystem::remove_all(path_); }

std::filesystem::path Scratch::write(const std::string& name, std::string_view text) const {
  std::ofstream(path_ / name, std::ios::binary) << text;
  return path_ / name;
}

Endpoint free_endpoint() {
  using boost::asio::ip::tcp;
  static std::set<uint16_t> given;
  Endpoint endpoint{IpAddress::v4(0x7f40'0000 + static_cast<uint32_t>(getpid()))};
  boost::asio::io_context io;
  for (const auto any_port = asio_endpoint<tcp>(endpoint);
       endpoint.port == 0 || !given.insert(endpoint.port).second;) {
    endpoint.port = tcp::acceptor(io, any_port).local_endpoint().port();
  }
  return endpoint;
}

bool eventually(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

// It looks from each core in turn, so any core's stall holds up a look. No look counts for long.
bool within(Duration limit, const std::function<bool()>& condition) {
  constexpr Duration kLongestLook = 50ms;
  cpu_set_t all{};
  sched_getaffinity(0, sizeof(all), &all);
  Time looked = clock_now();
  for (int core = 0; !condition(); core = (core + 1) % CPU_SETSIZE) {
    if (!CPU_ISSET(core, &all)) continue;
    if (limit <= Duration::zero()) return false;
    cpu_set_t one{};
    CPU_SET(core, &one);
    for (const cpu_set_t& cores : {one, all}) sched_setaffinity(0, sizeof(cores), &cores);
    std::this_thread::sleep_for(5ms);
    const Time now = clock_now();
    limit -= std::min(now - std::exchange(looked, now), kLongestLook);
  }
  return true;
}

std::string forwarder_file(const std::vector<std::string>& etcd, int site, int number) {
  return common_part(etcd, site) + fmt::format(R"([forwarder]
number = {}
[routing]
kind = "udp"
routers = ["127.0.0.1:7005"]
)",
                                               number);
}

std::string agent_file(const std::vector<std::string>& etcd, int site, const std::string& name) {
  return common_part(etcd, site) + fmt::format(R"([agent]
name = "{}"
state_dir = "."
[servers]
kind = "udp"
listen = "127.0.0.1:7006"
link = "127.0.0.1:7007"
[[backend]]
name = "b0"
[[backend]]
name = "b1"
weight = 50
)",
                                               name);
}

std::string replaced(std::string text, std::string_view from, std::string_view to) {
  return text.replace(text.find(from), from.size(), to);
}

EtcdCluster::EtcdCluster(size_t members, std::vector<std::string> flags)
    : flags_(std::move(flags)), members_(members) {
  for (size_t member = 0; member < members; ++member) start(member);
}

EtcdCluster::~EtcdCluster() {
  for (size_t member = 0; member < members_.size(); ++member) crash(member);
}

std::vector<std::string> EtcdCluster::urls() const {
  const bool tls = std::ranges::count(flags_, "--client-cert-auth") > 0;
  std::vector<std::string> result;
  for (const Member& member : members_) {
    result.push_back(fmt::format("{}://{}", tls ? "https" : "http", member.client.to_string()));
  }
  return result;
}

std::vector<pid_t> EtcdCluster::processes() const {
  std::vector<pid_t> result;
  std::ranges::transform(members_, std::back_inserter(result), &Member::process);
  return result;
}

// A forced member keeps only the writes that its disk shows to be committed, so it learns of them all and
// stops in order.
void EtcdCluster::stop_the_first() {
  etcd::Client({{urls()[0]}}, 60s).run(etcd::Txn().read("all that is committed"));
  kill(members_[0].process, SIGTERM);
  waitpid(std::exchange(members_[0].process, 0), nullptr, 0);
}

void EtcdCluster::force_the_first_apart() {
  stop_the_first();
  // The others would find it at its old peer address.
  members_[0].peer = free_endpoint();
  start(0, {"--force-new-cluster"});
}

void EtcdCluster::force_down_to_the_first() {
  stop_the_first();
  for (size_t member = 1; member < members_.size(); ++member) crash(member);
  start(0, {"--force-new-cluster"});
}

void EtcdCluster::add_the_second() {
  const auto peer = [&](size_t member) { return "http://" + members_[member].peer.to_string(); };
  HttpClient http;
  const auto request = etcd::post(http, {urls()}, 0, "/v3/cluster/member/add",
                                  fmt::format(R"({{"peerURLs": ["{}"]}})", peer(1)));
  while (!request->done()) http.run(1s);
  if (!request->succeeded()) throw std::runtime_error(request->failure());
  wipe(1);
  start(1,
        {fmt::format("--initial-cluster=m0={},m1={}", peer(0), peer(1)), "--initial-cluster-state=existing"});
}

void EtcdCluster::remove(size_t member) {
  HttpClient http;
  const auto ask = [&](size_t endpoint, const char* path, const std::string& content) {
    auto request = etcd::post(http, {urls()}, endpoint, path, content);
    while (!request->done()) http.run(1s);
    return request;
  };
  // etcd refuses until its members have been in touch for some seconds.
  const bool is_removed = eventually([&] {
    const std::string id = etcd::header_field(*ask(member, "/v3/maintenance/status", "{}"), "member_id");
    return !id.empty() &&
           ask(0, "/v3/cluster/member/remove", fmt::format(R"({{"ID": {}}})", id))->succeeded();
  });
  if (!is_removed) throw std::runtime_error("etcd has kept the member");
  crash(member);
}

void EtcdCluster::start(size_t member, const std::vector<std::string>& more_flags) {
  std::vector<std::string> peers;
  for (const Member& one : members_)
    peers.push_back(fmt::format("m{}=http://{}", peers.size(), one.peer.to_string()));
  const std::string name = fmt::format("m{}", member);
  const std::string peer = "http://" + members_[member].peer.to_string();
  std::vector<std::string> words{"etcd",
                                 "--name=" + name,
                                 "--data-dir=" + disk(member).string(),
                                 "--listen-client-urls=" + urls()[member],
                                 "--advertise-client-urls=" + urls()[member],
                                 "--listen-peer-urls=" + peer,
                                 "--initial-advertise-peer-urls=" + peer,
                                 fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
                                 "--heartbeat-interval=50",
                                 "--election-timeout=500",
                                 "--unsafe-no-fsync"};
  std::ranges::copy(flags_, std::back_inserter(words));
  std::ranges::copy(more_flags, std::back_inserter(words));
  members_[member].process = spawn(words, folder_ / (name + ".log"));
}

void EtcdCluster::crash(size_t member) {
  const pid_t process = std::exchange(members_[member].process, 0);
  if (process <= 0) return;
  kill(process, SIGKILL);
  waitpid(process, nullptr, 0);
}

void EtcdCluster::freeze(size_t member) const { kill(members_[member].process, SIGSTOP); }

void EtcdCluster::wipe(size_t member) const { std::filesystem::remove_all(disk(member)); }

std::filesystem::path EtcdCluster::disk(size_t member) const { return folder_ / fmt::format("m{}", member); }

}  // namespace ff::test
