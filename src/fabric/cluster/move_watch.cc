#include "fabric/cluster/move_watch.h"

#include "fabric/base/invariant.h"

namespace ff {

// A host that registers later begins at this step, with no holds.
void MoveWatch::begin(const Membership& membership) {
  step_ = membership.mapping.step;
  since_ = membership.mapping.since;
  ask_at_.reset();
  all_ready_at_.reset();
  awaited_.clear();
  if (stage_of(step_) == MapStage::kSettled) return;
  for (const SiteMembers& site : membership.sites) {
    for (const HostRecord& host : *site.hosts) awaited_.insert(host.node.id);
    for (const ForwarderRecord& forwarder : *site.forwarders) awaited_.insert(forwarder.node.id);
  }
  // A retired host's tuples have only their old votes. That is best waited out before rounds get slower.
  if (stage_of(step_) == MapStage::kStaged || stage_of(step_) == MapStage::kRecording) {
    for (const Retirement& retirement : membership.retired) awaited_.insert(retirement.host);
  }
  awaited_.erase(awaited_.upper_bound(NodeId{static_cast<uint32_t>(since_)}), awaited_.end());
}

bool MoveWatch::is_excused(NodeId node) const {
  const Peer* peer = peers_.find(node);
  if (peer != nullptr) return !peer->is_host && (peer->replaced || peers_.health(*peer) == Health::kDead);
  return peers_.forgotten(node) ||
         (stage_of(step_) != MapStage::kStaged && stage_of(step_) != MapStage::kRecording);
}

void MoveWatch::tick(Time now, Duration stands_back) {
  const Membership& membership = *peers_.membership();
  if (membership.mapping.since != since_) begin(membership), began_at_ = now;
  if (stage_of(step_) == MapStage::kSettled || now < ask_at_.value_or(began_at_ + stands_back)) return;
  ask_at_ = now + patience_for(peers_.longest_round_trip()) + kBeat;
  const std::vector<NodeId> nodes = awaited();
  for (const NodeId node : nodes) transport_.send(node, msg::GetStep{});
  if (!nodes.empty()) return;
  const auto is_host = [&](NodeId node) {
    return peers_.find(node) != nullptr && peers_.find(node)->is_host;
  };
  invariant(std::ranges::none_of(awaited_, is_host), "rule 15: a step waits for every host, dead or alive");
  // The old votes must outlast every lookup that a host has confirmed.
  static_assert(kCaseLasts + kDeadline < kMargin);
  all_ready_at_ = all_ready_at_.value_or(now);
  if (stage_of(step_) != MapStage::kSwitched || now >= *all_ready_at_ + kMargin)
    ports_.change_membership(AdvanceMove{since_});
}

std::vector<NodeId> MoveWatch::awaited() const {
  if (!ask_at_ || since_ != peers_.membership()->mapping.since) return {};
  std::vector<NodeId> nodes(awaited_.begin(), awaited_.end());
  std::erase_if(nodes, std::bind_front(&MoveWatch::is_excused, this));
  return nodes;
}

}  // namespace ff
