// All that a node does off the packet path: its registration in etcd, the admin port, health checks and
// reloads. It has threads of its own. Call it from the packet thread; only retire() blocks.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "control/config/config.h"
#include "fabric/agent.h"
#include "fabric/forwarder.h"

namespace ff {

class HandoverWatch;

// update() throws it. The node's id may be another's, so nothing must be kept under it.
class Disowned : public std::runtime_error {
 public:
  Disowned() : std::runtime_error("this node has registered in an etcd that had lost its history") {}
};

class ControlPlane {
 public:
  struct Joined {
    NodeInfo self;
    // It holds the registration. For an agent with a kept table it is null until etcd answers.
    std::shared_ptr<const Membership> membership;
    Settings settings;  // With the fabric's map of networks.
  };

  // What the process did under its earlier ids, which the admin port goes on showing.
  struct Past {
    Counters counters;
    EndingLog resets;
    EndingLog refusals;
    NodeId idle_id = NodeId::kNone;  // The last, if it ended with no tuple. Nobody need wait that one out.
    size_t etcd_member = 0;          // It has answered this process, and is asked first.

    void add(const Agent& agent);
  };

  // Registers the node, unless `kept` names the owner of an agent's kept table, or a predecessor. `wake` is
  // called from other threads whenever joined() or update() has something new. If the admin port is taken, as
  // it is during a handover, it is tried again until it is free.
  ControlPlane(const Config& config, std::optional<NodeId> kept, std::function<void()> wake,
               const Past* past = nullptr);
  ~ControlPlane();

  // Nothing until the node has its id. Throws if the fabric refuses the node.
  std::optional<Joined> joined();
  // Throws if a service in the file differs from the fabric's. A restarted agent goes on all the same, for
  // its open connections; a successor leaves them to its predecessor.
  void require_fit() const;
  // Each backend that has a health check has had its first verdict.
  bool has_checked_backends() const;
  // A forwarder waits for the hosts to be upgraded, and must draw no players meanwhile.
  bool is_too_early() const;
  // For a forwarder whose registration is slow: what some member of etcd last knew, once. Otherwise null.
  std::shared_ptr<const Membership> take_early_membership();
  // As in Registry. After the second, joined() has the forwarder's last id.
  std::shared_ptr<const Membership> saved_membership() const;
  bool resume(NodeId id);
  // As of the last reload, for a node that cannot call update() yet.
  std::vector<ClusterKey> latest_keys() const;

  // Call once after making the state machine, and after every `wake`. It hands over what is new
  // (membership, drain state, cluster keys, backends) and answers the admin port's questions.
  void update(Forwarder& forwarder, Announcement in_force, Time now);
  using GiveTag = std::function<uint8_t(uint64_t server)>;  // See host/match_tags.h.
  void update(Agent& agent, Time now, const GiveTag& give_tag = {});
  // Totals, for the answers of the next update().
  struct SocketDrops {
    uint64_t fabric = 0;
    uint64_t link = 0;
  };
  void note(const SocketDrops& drops);
  // At each pass of a forwarder. A route that stays preferred shows that its keys are the fabric's.
  void note(Announcement announcement, Time now);
  // At each pass of an agent.
  void note(LeaseNeed need);
  void note_claims_read(const Agent& agent);
  // A pod's address may go to another pod before the API server has said that the first has gone.
  void note_replaced(const ReplacedTarget& target);
  // See ClaimBook.
  std::vector<IpAddress> take_repeated_targets();
  // At each pass of a node that a quorum of sites has yet to know.
  void note_new();
  // Before a forwarder is registered: the newest revision that it has heard the fabric speak of.
  void note_heard(Revision revision);
  // At each pass. `obstacle` is why this machine's network cannot take the proposed services, if it cannot.
  void note(const LiveServices& services, const std::string& obstacle);
  // The configuration that the last update() or joined() applied. A reload changes only keys and backends,
  // and etcd the services.
  const Config& config() const;
  // After an agent's update(), if they may have changed.
  std::optional<NamedTargets> take_targets();

  void change_membership(const MembershipChange& change);
  // Reads the node's file again, in the background. A bad change is logged and refused whole.
  void reload();
  // `news` runs in the background, if the node has an admin port.
  void tell_handovers(std::function<void(HandoverWatch&)> news);
  // The node's last word: it will never serve under this id again. False if etcd did not confirm in time.
  bool retire(Duration patience);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace ff
