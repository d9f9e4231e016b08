// The short way to admit a connection. The ingress offers the first packet to the home in the chosen host's
// site, the other homes send their grants there too, and that home admits the packet once it has a quorum.
// So the grants travel toward the host instead of back to the ingress.
#pragma once

#include <deque>

#include "fabric/cluster/seats.h"

namespace ff {

class Collector {
 public:
  explicit Collector(Node& node) : node_(node) {}

  void prefetch(NodeId runner, uint64_t round) const { collections_.prefetch({runner, round}); }
  void on_offer(Peer& from, const msg::Offer& offer);
  void on_vouch(Peer& from, const msg::Vouch& vouch);
  void tick();
  void serialize(Archive& archive) { archive(collections_, by_age_); }

 private:
  using RoundName = std::pair<NodeId, uint64_t>;

  struct Collection {
    SiteSet granted;
    bool may_be_old = false;
    NodeId host = NodeId::kNone;  // Set by the offer, like the next.
    Quorum panel;
    Time lapses_at{};
    msg::Admit admit{};
    std::vector<uint8_t> packet;
  };

  Collection* collection(const RoundName& round);
  void admit_if_granted(Collection& collection);

  Node& node_;
  absl::flat_hash_map<RoundName, Collection> collections_;
  std::deque<std::pair<Time, RoundName>> by_age_;
};

}  // namespace ff
