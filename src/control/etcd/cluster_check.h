// Tells the members of the fabric's etcd from one that has become a cluster of its own, as a member that is
// restored from a snapshot does. That one confirms writes which nobody follows.
#pragma once

#include <set>
#include <stop_token>

#include "control/etcd/gateway.h"

namespace ff::etcd {

struct Cluster {
  std::string id;
  std::set<std::string> members{};      // Empty if it has not said.
  std::vector<std::string> machines{};  // The host of each member that votes.

  // With no id, if that is not etcd's list of members.
  static Cluster listed_in(const std::string& body);

  bool may_be(const Cluster& other) const {
    return id == other.id && (members.empty() || other.members.empty() || members == other.members);
  }
};

class ClusterCheck {
 public:
  // Whoever asks `stop` must interrupt `http`.
  ClusterCheck(HttpClient& http, const EtcdConfig& config, std::stop_token stop)
      : http_(http), config_(config), stop_(std::move(stop)) {}

  // Whether this answer is from the cluster that most endpoints are in. If the last accepted one was from
  // another, or there was none, it asks that member. Unless its cluster is too large to be a stray, it
  // asks the others too, which may take a second.
  bool accepts(size_t endpoint, const HttpClient::Request& answered, Duration answer_time);
  // The next answer is checked whatever its cluster's id, which a member may keep when it leaves the others.
  void doubt() { trusted_until_ = {}; }
  // For a lone endpoint, whose first answer to this check may come from a stray.
  void expect_as(const ClusterCheck& earlier) { first_id_ = earlier.first_id_; }
  // Likewise, if the fabric's own record names its cluster.
  void expect(const std::string& id) {
    first_id_ = id;
    if (config_.endpoints.size() == 1) is_a_guess_ = accepted_.id != id;
  }
  // Of the last answer that was accepted.
  const Cluster& cluster() const { return accepted_; }
  // It was believed only because most endpoints were silent, and so is checked again now and then.
  bool is_a_guess() const { return is_a_guess_; }

 private:
  enum class Poll : uint8_t { kMostAgree, kSomeDiffer, kTooFewAnswer };

  static Cluster cluster_in(const HttpClient::Request& answered);
  std::unique_ptr<HttpClient::Request> ask(size_t endpoint);
  Poll poll(size_t endpoint, const Cluster& cluster);

  HttpClient& http_;
  const EtcdConfig& config_;
  std::stop_token stop_;
  Cluster accepted_;
  std::string first_id_;  // Of a lone endpoint. Any other cluster that answers there is a guess.
  bool is_a_guess_ = false;
  Time trusted_until_{};
};

}  // namespace ff::etcd
