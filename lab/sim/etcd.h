// A model of etcd and of the nodes' watches on it: one history of revisions, which each site sees late.
#pragma once

#include <deque>
#include <map>

#include "lab/sim/network.h"
#include "membership/membership.h"

namespace ff::lab::sim {

using Snapshot = std::shared_ptr<const Membership>;

class Etcd {
 public:
  using Watcher = absl::AnyInvocable<void(const Snapshot&)>;

  Etcd(Timeline& timeline, const Plan& plan, const Network& network);

  // A watcher may be given an older snapshot after a newer one.
  void watch(SiteId site, Watcher watcher);
  // The newest snapshot that has reached the site.
  const Snapshot& view(SiteId site) const { return sites_[site].view; }
  const Membership& latest() const { return *latest_; }
  // Of the shard, at that time.
  SiteSet voters_at(Time at, ShardId shard) const;
  const ShardMapping& mapping_at(Time at) const;
  bool reachable(SiteId site) const;
  bool admits(SiteId site) const { return reachable(site) && latest_->site_record.admits(site); }
  // A member has yet to miss its leader, and would take a write that it cannot finish.
  bool seems_to_work(SiteId site) const {
    return readable() && timeline_.now() < sites_[site].reached_at + 1s;
  }
  bool readable() const { return outages_ == 0; }

  // Each takes the place of the earlier registration with that number or name. The caller checks that etcd
  // is reachable.
  NodeId register_forwarder(NodeInfo node, uint16_t number, uint64_t ledger = 0);
  NodeId register_host(HostRecord host);
  // As `site add`, `site remove` and `site copies` do, but for the drains. Sites are added in order.
  void add_site(SiteId site);
  void remove_site(SiteId site);
  void set_panel_terms(PanelTerms terms);
  // As `networks apply` does. False if a move is past its staging.
  bool stage_map(ShardMapping::Map map);
  // As `site retire` does.
  void remove_forwarders(SiteId site);
  // As a forwarder does when it stops in order.
  void remove_forwarder(const NodeInfo& node);
  void set_backends(const NodeInfo& host, std::vector<BackendRecord> backends);
  // False if the host is retired.
  bool set_lease(const NodeInfo& host, bool held);
  // With kNone, nobody has it.
  void claim(ServicePort port, NodeId host);
  // A forwarder's write, which takes a while and may be lost.
  void request(SiteId from, const MembershipChange& change);
  void apply(const RetireHost& change);

  void stop() { ++outages_; }
  void start() { --outages_; }
  // Nothing can be written, but each member says what it knew.
  void lose_leader() { ++elections_; }
  void elect() { --elections_; }
  void add_lag(SiteId site, Duration lag) { sites_[site].lag += lag; }

  // Whether a site reaches a leader. Without this, each of the fabric's sites has a member.
  std::function<bool(SiteId)> serves;

 private:
  struct Site {
    Snapshot view;
    Revision sent = Revision::kNone;
    Duration lag{};
    Time reached_at{};
    std::deque<Watcher> watchers;
  };

  void apply(const Reseat& change);
  void apply(const DealPanels& change);
  void apply(const ChangeRoll& change);
  void apply(const ForgetHost& change);
  void apply(const AdvanceMove& change);
  Membership next() const;
  void commit(Membership next);
  void publish(SiteId site);

  Timeline& timeline_;
  const Plan& plan_;
  const Network& network_;
  int outages_ = 0;
  int elections_ = 0;
  Snapshot latest_;
  std::vector<Site> sites_;
  std::vector<std::pair<Time, PanelTable>> deals_;
  std::map<Time, ShardMapping> mappings_;
};

}  // namespace ff::lab::sim
