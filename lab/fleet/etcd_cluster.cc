#include "lab/fleet/etcd_cluster.h"

#include <fmt/format.h>

#include <numeric>

#include "io/clock.h"
#include "lab/fleet/http.h"

namespace ff::lab {
namespace {

using nlohmann::json;

constexpr Duration kStatusTimeout = 300ms;
constexpr Duration kChangeTimeout = 2s;
constexpr int kHeartbeatsPerElection = 10;

std::string member_name(size_t member) { return fmt::format("etcd{}", member); }

// etcd's tuning guide asks for a heartbeat near the round trip, and ten of them before an election.
int heartbeat_ms(const Topology& topology, const std::vector<MemberPlace>& members) {
  double longest_ms = 0;
  for (const MemberPlace& from : members) {
    for (const MemberPlace& to : members)
      longest_ms = std::max(longest_ms, topology.site_rtt_ms[from.site][to.site]);
  }
  return static_cast<int>(std::clamp(longest_ms * 0.6, 100.0, 5000.0));
}

// Go's idle threads spin, which a small machine cannot afford.
int threads_for(const Topology& topology) {
  constexpr int kForwardersPerThread = 100;
  return 1 + (std::reduce(topology.forwarders_per_site.begin(), topology.forwarders_per_site.end()) /
              kForwardersPerThread);
}

std::vector<ProxyRoute> proxy_routes(const std::vector<MemberPlace>& members, size_t machine) {
  std::vector<ProxyRoute> routes;
  for (const MemberPlace& member : members) {
    if (member.peer_proxy == member.peer) continue;
    routes.push_back({member.peer_proxy, member.peer, member.site, std::nullopt, member.machine == machine});
    if (member.machine != machine) continue;
    int site = 0;
    for (const Endpoint& proxy : member.client_proxies)
      routes.push_back({proxy, member.client, member.site, site++});
  }
  return routes;
}

json peer_urls_of(const MemberPlace& member) { return json::array({url_of(member.peer_proxy)}); }

json ask(const Endpoint& member, std::string_view path, const json& body) {
  std::optional<json> answer = request_json(member, path, kChangeTimeout, body);
  if (!answer) throw std::runtime_error(fmt::format("etcd did not carry out {}", path));
  return *std::move(answer);
}

}  // namespace

EtcdCluster::EtcdCluster(const Scenario& scenario, std::vector<MemberPlace> members,
                         std::filesystem::path folder, const Network& network, Processes& processes,
                         size_t machine, const SlowMotion* slow_motion)
    : members_(std::move(members)),
      machine_(machine),
      folder_(std::move(folder)),
      heartbeat_ms_(heartbeat_ms(scenario.topology, members_)),
      threads_(threads_for(scenario.topology)),
      slow_motion_(slow_motion),
      processes_(processes),
      proxy_(network, proxy_routes(members_, machine), scenario.seed) {
  for (size_t member = 0; member < size(); ++member) {
    ids_.push_back(processes_.add(command(member, "new")));
    if (!is_here(member)) processes_.hold(ids_.back());
  }
  if (!has_member_here()) return;
  watcher_ = std::jthread([this](const std::stop_token& stop) { watch_leader(stop); });
}

std::filesystem::path EtcdCluster::disk(size_t member) const {
  return folder_ / kDisksFolder / member_name(member);
}

Command EtcdCluster::command(size_t member, std::string_view cluster_state) const {
  std::vector<std::string> cluster;
  for (size_t i = 0; i < size(); ++i)
    cluster.push_back(member_name(i) + "=" + url_of(members_[i].peer_proxy));
  const MemberPlace& place = members_[member];
  Command etcd{
      .arguments = {"etcd", "--name=" + member_name(member), "--data-dir=" + disk(member).string(),
                    "--listen-client-urls=" + url_of(place.client),
                    "--advertise-client-urls=" + url_of(place.client),
                    "--listen-peer-urls=" + url_of(place.peer),
                    "--initial-advertise-peer-urls=" + url_of(place.peer_proxy),
                    fmt::format("--initial-cluster={}", fmt::join(cluster, ",")),
                    fmt::format("--initial-cluster-state={}", cluster_state),
                    fmt::format("--heartbeat-interval={}", heartbeat_ms_),
                    fmt::format("--election-timeout={}", heartbeat_ms_ * kHeartbeatsPerElection),
                    "--pre-vote", "--logger=zap",
                    // A member must be replaceable while another site is dark.
                    "--strict-reconfig-check=false",
                    // All members share one disk here, and killing a process loses nothing that it wrote.
                    "--unsafe-no-fsync"},
      .environment = {fmt::format("GOMAXPROCS={}", threads_)},
      .log = folder_ / (member_name(member) + ".log")};
  if (slow_motion_ != nullptr) slow_motion_->install_in_etcd(etcd);
  return etcd;
}

// Another machine may be several long round trips away.
Duration EtcdCluster::timeout_for(size_t member) const {
  return is_here(member) ? kStatusTimeout : kChangeTimeout;
}

std::optional<EtcdCluster::Status> EtcdCluster::status(size_t member) const {
  if (!may_run(member)) return std::nullopt;
  const auto answer =
      request_json(members_[member].client, "/v3/maintenance/status", timeout_for(member), json::object());
  if (!answer || !answer->contains("leader")) return std::nullopt;
  return Status{answer->at("header").at("member_id"), answer->at("leader")};
}

void EtcdCluster::watch_leader(const std::stop_token& stop) {
  for (size_t member = 0; !stop.stop_requested();) {
    const auto seen = status(member);
    const bool leads = seen && seen->id == seen->leader;
    if (leads) {
      leader_ = static_cast<int>(member);
    } else {
      member = (member + 1) % size();
    }
    std::this_thread::sleep_for(leads ? 100ms : 20ms);
  }
}

std::optional<size_t> EtcdCluster::leader() const {
  const int member = leader_;
  return member == kNone ? std::nullopt : std::optional<size_t>(member);
}

// One at a time: a new member first asks each peer about the cluster, and waits a second for every one that
// listens but is still asking too.
bool EtcdCluster::try_to_start(size_t leader) {
  if (!has_member_here()) return true;
  if (started_ == size()) return try_to_elect(leader);
  if (started_ == 0 || request_json(members_[started_ - 1].peer, "/version", timeout_for(started_ - 1))) {
    processes_.release(ids_[started_++]);
  }
  return false;
}

bool EtcdCluster::try_to_elect(size_t member) const {
  std::vector<Status> all;
  for (size_t i = 0; i < size(); ++i) {
    const auto seen = status(i);
    if (!seen) return false;
    if (slow_motion_ != nullptr && is_here(i)) slow_motion_->check_etcd();
    all.push_back(*seen);
  }
  const std::string& wanted = all[member].id;
  for (size_t i = 0; i < size(); ++i) {
    if (i == member || !is_here(i) || all[i].id != all[i].leader) continue;
    request_json(members_[i].client, "/v3/maintenance/transfer-leadership", kChangeTimeout,
                 {{"targetID", wanted}});
  }
  return std::ranges::all_of(all, [&](const Status& seen) { return seen.leader == wanted; });
}

// A new member asks any other about the cluster, and ends if that one has yet to hear of it. One that is cut
// off is not waited for long.
void EtcdCluster::await_news_of(size_t member) const {
  const auto lags = [&](size_t other) {
    if (other == member || !may_run(other)) return false;
    const auto listing =
        request_json(members_[other].client, "/v3/cluster/member/list", timeout_for(other), json::object());
    return listing && std::ranges::none_of(listing->at("members"), [&](const json& listed) {
             return listed.at("peerURLs") == peer_urls_of(members_[member]) && !listed.contains("name");
           });
  };
  const Time until = clock_now() + kChangeTimeout;
  for (size_t other = 0; other < size(); ++other) {
    while (clock_now() < until && lags(other)) std::this_thread::sleep_for(10ms);
  }
}

void EtcdCluster::remove(size_t member) const {
  const size_t lead = leader().value_or(member);
  if (!may_run(lead)) throw std::runtime_error("etcd has no leader");
  const json listing = ask(members_[lead].client, "/v3/cluster/member/list", json::object());
  for (const json& listed : listing.at("members")) {
    if (listed.at("peerURLs") == peer_urls_of(members_[member]))
      ask(members_[lead].client, "/v3/cluster/member/remove", {{"ID", listed.at("ID")}});
  }
}

void EtcdCluster::replace(size_t member) {
  const size_t lead = leader().value_or(member);
  if (!may_run(lead)) throw std::runtime_error("etcd has no leader");
  const Endpoint& server = members_[lead].client;
  const json peer_urls = peer_urls_of(members_[member]);

  bool added = false;
  const json listing = ask(server, "/v3/cluster/member/list", json::object());
  for (const json& listed : listing.at("members")) {
    if (listed.at("peerURLs") != peer_urls) continue;
    added = !listed.contains("name");  // It gets its name when it first starts.
    if (!added) ask(server, "/v3/cluster/member/remove", {{"ID", listed.at("ID")}});
  }
  if (!added) ask(server, "/v3/cluster/member/add", {{"peerURLs", peer_urls}});
  await_news_of(member);
  std::filesystem::remove_all(disk(member));
  processes_.set_command(ids_[member], command(member, "existing"));
}

}  // namespace ff::lab
