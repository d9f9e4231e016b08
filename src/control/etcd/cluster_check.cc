#include "control/etcd/cluster_check.h"

#include "io/clock.h"

namespace ff::etcd {
namespace {

constexpr Duration kPatience = 1s;
constexpr Duration kGuessLasts = 5s;
constexpr size_t kFewestOfAWholeCluster = 3;  // A smaller one cannot lose a member.

}  // namespace

Cluster Cluster::listed_in(const std::string& body) {
  const auto answer = nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false);
  const auto id = "/header/cluster_id"_json_pointer;
  if (!answer.contains(id)) return {};
  Cluster cluster{answer[id].dump()};
  for (const nlohmann::json& member : read_list(answer, "members")) {
    cluster.members.insert(member.value("ID", ""));
    const nlohmann::json& urls = read_list(member, "peerURLs");
    if (!urls.empty() && !member.value("isLearner", false)) cluster.machines.push_back(host_in(urls[0]));
  }
  return cluster;
}

Cluster ClusterCheck::cluster_in(const HttpClient::Request& answered) {
  return answered.succeeded() ? Cluster::listed_in(answered.body) : Cluster{};
}

std::unique_ptr<HttpClient::Request> ClusterCheck::ask(size_t endpoint) {
  return post(http_, config_, endpoint, "/v3/cluster/member/list", "{}", /*needs_leader=*/false);
}

ClusterCheck::Poll ClusterCheck::poll(size_t endpoint, const Cluster& cluster) {
  const size_t endpoints = config_.endpoints.size();
  if (cluster.members.size() >= std::max(endpoints, kFewestOfAWholeCluster)) return Poll::kMostAgree;

  std::vector<std::unique_ptr<HttpClient::Request>> questions;
  for (size_t other = 0; other < endpoints; ++other) {
    if (other != endpoint) questions.push_back(ask(other));
  }
  size_t agree = 1;
  size_t differ = 0;
  const auto is_most = [&](size_t count) { return 2 * count > endpoints; };
  for (Time now = clock_now(), end = now + kPatience;
       !questions.empty() && now < end && !stop_.stop_requested(); now = clock_now()) {
    http_.run(end - now);
    for (const auto& question : questions) {
      if (const Cluster theirs = cluster_in(*question); !theirs.id.empty())
        ++(theirs.may_be(cluster) ? agree : differ);
    }
    std::erase_if(questions, [](const auto& question) { return question->done(); });
    if (is_most(agree) || is_most(differ)) break;
  }
  if (is_most(agree)) return Poll::kMostAgree;
  return differ > 0 ? Poll::kSomeDiffer : Poll::kTooFewAnswer;
}

bool ClusterCheck::accepts(size_t endpoint, const HttpClient::Request& answered, Duration answer_time) {
  Cluster cluster{header_field(answered, "cluster_id")};
  if (config_.endpoints.size() == 1) {
    if (first_id_.empty()) first_id_ = cluster.id;
    is_a_guess_ = cluster.id != first_id_;
    accepted_ = std::move(cluster);
    return true;
  }
  if (cluster.id == accepted_.id && clock_now() < trusted_until_) return true;
  const auto own = ask(endpoint);
  const Time end = clock_now() + kPatience + 2 * answer_time;
  for (Time now = clock_now(); !own->done() && now < end && !stop_.stop_requested(); now = clock_now())
    http_.run(end - now);
  // Without its list, a member that was forced apart would pass for one of the others.
  if (!own->succeeded() && !own->was_refused()) return false;
  cluster.members = cluster_in(*own).members;
  const Poll found = poll(endpoint, cluster);
  if (found == Poll::kSomeDiffer || stop_.stop_requested()) return false;
  // A firewall may leave only one endpoint in reach, and a cluster may have lost members for good.
  const bool is_first = accepted_.id.empty();
  if (found == Poll::kTooFewAnswer && !is_first && cluster.id != accepted_.id) return false;
  const bool is_same = cluster.may_be(accepted_);
  is_a_guess_ = found == Poll::kTooFewAnswer && (is_a_guess_ || !is_same);
  trusted_until_ = is_a_guess_ ? clock_now() + kGuessLasts : Time::max();
  if (!is_same || !cluster.members.empty()) accepted_ = std::move(cluster);
  return true;
}

}  // namespace ff::etcd
