#include "control/etcd/cluster_check.h"

#include "io/clock.h"

namespace ff::etcd {
namespace {

constexpr Duration kPatience = 1s;

}  // namespace

bool ClusterCheck::accepts(size_t endpoint, const HttpClient::Request& answered) {
  const size_t members = config_.endpoints.size();
  if (members == 1) return true;
  const std::string cluster = header_field(answered, "cluster_id");
  if (cluster == accepted_) return true;
  std::vector<std::unique_ptr<HttpClient::Request>> questions;
  for (size_t other = 0; other < members; ++other) {
    if (other != endpoint)
      questions.push_back(post(http_, config_, other, "/v3/kv/txn", "{}", /*needs_leader=*/false));
  }
  size_t agree = 1;
  size_t differ = 0;
  const auto is_most = [&](size_t count) { return 2 * count > members; };
  for (Time now = clock_now(), end = now + kPatience; !questions.empty() && now < end; now = clock_now()) {
    http_.run(end - now);
    for (const auto& question : questions) {
      const std::string theirs = header_field(*question, "cluster_id");
      if (!theirs.empty()) ++(theirs == cluster ? agree : differ);
    }
    std::erase_if(questions, [](const auto& question) { return question->done(); });
    if (is_most(agree) || is_most(differ)) break;
  }
  // A firewall may leave only one endpoint in reach.
  if (!is_most(agree) && (differ > 0 || !accepted_.empty())) return false;
  accepted_ = cluster;
  return true;
}

}  // namespace ff::etcd
