#include "fabric/ingress/answer_timer.h"

namespace ff {
namespace {

// From the suspicion of a forwarder: the rest of the router's gap, and the client's second.
constexpr Duration kResendsFollowFor = 1750ms;
constexpr Duration kLearnsOfOldFailuresWithin = 600ms;  // Of a forwarder's start.
// What a prompted client needs to be accepted elsewhere, beyond the fabric's longest round trip.
constexpr Duration kOpensElsewhereWithin = 150ms;

Duration farthest_round_trip(const Node& node) {
  Duration farthest{};
  for (SiteId site = 0; site < node.settings.sites; ++site)
    farthest = std::max(farthest, node.peers.site(site).round_trip);
  return farthest;
}

// An agent in another site if there is one, since a site's nodes may fail together.
const Peer* choose_backstop(const Node& node, const Key& key, NodeId silent_host) {
  const Peer* silent = node.peers.find(silent_host);
  const Peer* local = nullptr;
  for (size_t step = 0; step < node.settings.sites; ++step) {
    const auto site = static_cast<SiteId>((key.shard + step) % node.settings.sites);
    const std::vector<HostRecord>& hosts = *node.peers.membership()->sites[site].hosts;
    if (hosts.empty() || (silent != nullptr && silent->info.site == site)) continue;
    const Peer* host = node.peers.find(hosts[key.position() % hosts.size()].node.id);
    if (!node.peers.alive(*host)) continue;
    if (site != node.self.site) return host;
    local = host;
  }
  return local;
}

}  // namespace

// If the router is taking players away, the refusal may have a longer way to go. And a probe makes a
// connecting client send its SYN again at once, which another site may then accept before that refusal.
Time AnswerTimer::while_voting(const Key& key, Answer& answer) {
  if (!node_.last_resort()) return answer.due;
  const Duration farthest = farthest_round_trip(node_);
  answer.due = std::min(answer.due, answer.received + kDeadline - farthest / 2);
  if (answer.prompted) return answer.due;
  const Time prompt_at = answer.due - farthest - kOpensElsewhereWithin;
  if (node_.now() < prompt_at) return prompt_at;
  answer.prompted = true;
  if (node_.now() + kOpensElsewhereWithin < answer.due && may_send())
    node_.notifier.probe(key.flow, {.client = answer.isn}, Counter::kProbeStranded);
  return answer.due;
}

void AnswerTimer::leave_with_backstop(const Key& key, Answer& answer, NodeId silent_host) {
  const Peer* agent = choose_backstop(node_, key, silent_host);
  if (agent == nullptr || agent->info.id == answer.backstop || !may_send()) return;
  release(key, answer);
  answer.backstop = agent->info.id;
  const Time leaves_agent = answer.due - node_.peers.round_trip(*agent) / 2;
  const auto within_ms = static_cast<uint16_t>(to_ms(std::max(leaves_agent - node_.now(), Duration{})));
  node_.post.send(answer.backstop, msg::Owed{key.flow, answer.isn, within_ms, false});
}

void AnswerTimer::release(const Key& key, Answer& answer) {
  if (const NodeId agent = std::exchange(answer.backstop, NodeId::kNone); agent != NodeId::kNone)
    node_.post.send(agent, msg::Owed{key.flow, answer.isn, 0, true});
}

bool AnswerTimer::make_time_for(const Peer& host, const Key& key, Answer& answer) {
  const Duration round_trip = node_.peers.round_trip(host);
  if (node_.now() + round_trip < answer.due) return true;
  if (!node_.peers.alive(host) || may_be_resend(answer)) return false;
  answer.due = node_.now() + patience_for(round_trip);
  release(key, answer);
  return true;
}

// If not, only chance can have lost an earlier SYN, and a needless refusal is the far greater risk.
bool AnswerTimer::may_be_resend(const Answer& answer) const {
  const Peers& peers = node_.peers;
  Time since = node_.clocks.awake() - (node_.now() - answer.received) - kResendsFollowFor;
  if (node_.last_resort() || (recall_.begun() && running_since_ > since)) return true;
  since = std::max(since, running_since_ + kLearnsOfOldFailuresWithin);
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    if (peers.site(site).troubled_since > since) return true;
  }
  const auto has_failed = [&](const ForwarderRecord& other) {
    return peers.find(other.node.id)->troubled_since > since;
  };
  return std::ranges::any_of(*peers.membership()->sites[node_.self.site].forwarders, has_failed);
}

}  // namespace ff
