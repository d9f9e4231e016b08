#include "control/etcd/member_revisions.h"

#include "control/etcd/client.h"
#include "io/clock.h"

namespace ff::etcd {
namespace {

constexpr Duration kPatienceForARevision = 1s;

struct MemberRevision {
  size_t endpoint = 0;
  std::string cluster_id;
  uint64_t revision = 0;
};

// In the members' order, and done if they were in time.
std::vector<std::unique_ptr<HttpClient::Request>> ask_each(HttpClient& http, const EtcdConfig& config,
                                                           const std::vector<MemberRevision>& members,
                                                           const Txn& txn) {
  std::vector<std::unique_ptr<HttpClient::Request>> reads;
  reads.reserve(members.size());
  for (const MemberRevision& member : members)
    reads.push_back(post(http, config, member.endpoint, "/v3/kv/txn", txn.to_json()));
  const auto is_done = [](const auto& read) { return read->done(); };
  for (Time now = clock_now(), end = now + kPatienceForARevision;
       now < end && !std::ranges::all_of(reads, is_done); now = clock_now())
    http.run(end - now);
  return reads;
}

// Of those that answer.
std::vector<MemberRevision> read_revisions(HttpClient& http, const EtcdConfig& config,
                                           const std::vector<MemberRevision>& members) {
  const auto reads = ask_each(http, config, members, Txn().read("any key"));
  std::vector<MemberRevision> answers;
  for (size_t at = 0; at < members.size(); ++at) {
    if (const std::string revision = header_field(*reads[at], "revision"); !revision.empty())
      answers.push_back({members[at].endpoint, header_field(*reads[at], "cluster_id"),
                         read_number(nlohmann::json::parse(revision))});
  }
  return answers;
}

// Those that differ from the first in the fabric's keys, or in when each was written, at a revision that all
// have reached.
std::vector<std::string> members_that_differ(HttpClient& http, const EtcdConfig& config,
                                             const std::vector<MemberRevision>& members) {
  if (members.size() < 2) return {};
  const EtcdRevision common{std::ranges::min(members, {}, &MemberRevision::revision).revision};
  const auto reads = ask_each(http, config, members, Txn().read_names_at(config.prefix, common));
  std::map<std::string, nlohmann::json> first_of_cluster;
  std::vector<std::string> differing;
  for (size_t at = 0; at < members.size(); ++at) {
    if (header_field(*reads[at], "revision").empty()) continue;
    const nlohmann::json keys = nlohmann::json::parse(reads[at]->body)
                                    .value("/responses/0/response_range/kvs"_json_pointer, nlohmann::json());
    if (first_of_cluster.emplace(members[at].cluster_id, keys).first->second != keys)
      differing.push_back(config.endpoints[members[at].endpoint]);
  }
  return differing;
}

}  // namespace

// A read with a quorum sees every write that any earlier read has seen, however busy the cluster is.
std::vector<std::string> members_behind(const EtcdConfig& config) {
  std::vector<MemberRevision> members(config.endpoints.size());
  for (size_t endpoint = 0; endpoint < members.size(); ++endpoint) members[endpoint].endpoint = endpoint;
  HttpClient http;
  const std::vector<MemberRevision> first = read_revisions(http, config, members);
  std::vector<std::string> behind;
  for (const MemberRevision& later : read_revisions(http, config, first)) {
    const auto was_ahead = [&](const MemberRevision& earlier) {
      return earlier.cluster_id == later.cluster_id && earlier.revision > later.revision;
    };
    if (std::ranges::any_of(first, was_ahead)) behind.push_back(config.endpoints[later.endpoint]);
  }
  return behind.empty() ? members_that_differ(http, config, first) : behind;
}

}  // namespace ff::etcd
