// A real etcd cluster, one process a member, with every byte between sites passing through the proxy.
#pragma once

#include <atomic>

#include "lab/fleet/layout.h"
#include "lab/fleet/processes.h"
#include "lab/fleet/slow_motion.h"
#include "lab/net/etcd_proxy.h"

namespace ff::lab {

class EtcdCluster {
 public:
  EtcdCluster(const Scenario& scenario, std::vector<MemberPlace> members, std::filesystem::path folder,
              const Network& network, Processes& processes, size_t machine = 0,
              const SlowMotion* slow_motion = nullptr);

  // The other machines' members have processes too, which never start.
  bool is_here(size_t member) const { return members_[member].machine == machine_; }
  size_t size() const { return members_.size(); }
  int site(size_t member) const { return members_[member].site; }
  Processes::Id process(size_t member) const { return ids_[member]; }
  std::filesystem::path disk(size_t member) const;

  // The member that last claimed to lead, as seen within about a tenth of a second.
  std::optional<size_t> leader() const;
  // One step towards every member running and following `leader`. True once they all do.
  bool try_to_start(size_t leader);

  // What an operator does for a stopped member that has lost its disk: remove it from the cluster, and add it
  // again. Throws if the others cannot agree to that now; it can then be called again.
  void replace(size_t member);
  // The same for one that is gone for good.
  void remove(size_t member) const;

 private:
  struct Status {
    std::string id;
    std::string leader;
  };

  bool has_member_here() const { return std::ranges::count(members_, machine_, &MemberPlace::machine) > 0; }
  Duration timeout_for(size_t member) const;
  bool may_run(size_t member) const { return !is_here(member) || processes_.is_running(ids_[member]); }
  Command command(size_t member, std::string_view cluster_state) const;
  std::optional<Status> status(size_t member) const;
  bool try_to_elect(size_t member) const;
  void await_news_of(size_t member) const;
  void watch_leader(const std::stop_token& stop);

  const std::vector<MemberPlace> members_;
  const size_t machine_;
  const std::filesystem::path folder_;
  const int heartbeat_ms_;
  const int threads_;
  const SlowMotion* slow_motion_;
  Processes& processes_;
  std::vector<Processes::Id> ids_;
  size_t started_ = 0;
  EtcdProxy proxy_;
  std::atomic<int> leader_ = kNone;
  std::jthread watcher_;
};

}  // namespace ff::lab
