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

// Of those that answer.
std::vector<MemberRevision> read_revisions(HttpClient& http, const EtcdConfig& config,
                                           const std::vector<MemberRevision>& members) {
  std::vector<std::unique_ptr<HttpClient::Request>> reads;
  reads.reserve(members.size());
  for (const MemberRevision& member : members)
    reads.push_back(post(http, config, member.endpoint, "/v3/kv/txn", Txn().read("any key").to_json()));
  const auto is_done = [](const auto& read) { return read->done(); };
  for (Time now = clock_now(), end = now + kPatienceForARevision;
       now < end && !std::ranges::all_of(reads, is_done); now = clock_now())
    http.run(end - now);
  std::vector<MemberRevision> answers;
  for (size_t at = 0; at < members.size(); ++at) {
    if (const std::string revision = header_field(*reads[at], "revision"); !revision.empty())
      answers.push_back({members[at].endpoint, header_field(*reads[at], "cluster_id"),
                         read_number(nlohmann::json::parse(revision))});
  }
  return answers;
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
  return behind;
}

}  // namespace ff::etcd
