// What a startup forwarder can learn of the membership while no member of etcd runs. It copies the forwarders
// and its own site's seats from an agent. No agent knows the other hosts, so those are the ones that it
// hears. But monitors give the agents a census, which tells when it has heard them all.
#pragma once

#include <map>

#include "fabric/node.h"
#include "table/pacing.h"

namespace ff {

msg::Census census_of(const Membership& membership);

class RosterServer {
 public:
  explicit RosterServer(Node& node) : node_(node) {}

  void on_census(msg::Census census) {
    if (census.at > census_.at) census_ = census;
  }
  void on_request(Peer& from, const msg::GetRoster& request);
  void serialize(Archive& archive) { archive(census_); }

 private:
  Node& node_;
  msg::Census census_{};
  std::pair<Revision, SiteId> packed_for_{};
  std::vector<uint8_t> packed_;
};

class RosterFetch {
 public:
  explicit RosterFetch(Node& node) : node_(node) {}

  void on_heartbeat(Peer& host, bool has_membership);
  void on_piece(Peer& from, const msg::Roster& piece);
  // Null if nothing has changed. It may lack hosts, and so has no revision; nor has it steering or claims.
  std::shared_ptr<const Membership> take_news();
  // The revision at which the hosts of the last news were all there were, or kNone.
  Revision complete_at() const { return complete_at_; }

 private:
  void ask_for_more(Peer& host);

  Node& node_;
  NodeId source_ = NodeId::kNone;
  Revision revision_ = Revision::kNone;
  std::vector<uint8_t> packed_;
  size_t pieces_awaited_ = 0;
  Time give_up_at_{};
  std::optional<Membership> copied_;
  msg::Census census_{};
  Revision complete_at_ = Revision::kNone;
  std::map<NodeId, NodeInfo> hosts_;
  bool has_news_ = false;
  Periodic news_timer_{kBeat};
};

}  // namespace ff
