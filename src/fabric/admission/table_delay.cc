#include "fabric/admission/table_delay.h"

namespace ff {
namespace {

constexpr Duration kPingFor = 2s;

// The usual time follows a link that stays slow. But if no other site can vote before a new flow's answer is
// due, the slow link is ours.
bool is_far_from_all(const Knowledge& node) {
  const Peers& peers = node.peers;
  if (peers.roll_round_trip() < kRefuseFlowAfter || node.clocks.starved() || node.load.inbox_behind())
    return false;
  return node.settings.count_sites([&](SiteId site) {
    return peers.site_alive(site) && peers.site(site).round_trip < kRefuseFlowAfter;
  }) <= 1;
}

}  // namespace

void TableDelay::on_slow_round(ShardId shard) {
  const Time now = node_.clocks.awake();
  if (now >= ping_until_) {
    shard_ = shard;
    answered_.fill(now);
  }
  ping_until_ = now + kPingFor;
}

void TableDelay::on_pong(Peer& from, const msg::Pong& pong) {
  answered_[from.info.site] = std::max(answered_[from.info.site], from_wire(pong.sent));
}

Time TableDelay::tick() {
  const Time now = node_.clocks.awake();
  if (node_.clocks.starved()) ping_until_ = {};  // The delay is in this machine, not on the way.
  // The echoes that a stalled network has kept make every link seem slow for a moment.
  if (!is_far_from_all(node_)) near_at_ = now;
  if (now - near_at_ > kLongestHitch) own_route_.note_held_up();
  if (now >= ping_until_) return Time::max();
  if (!timer_.due(node_.now())) return timer_.next();

  // The links are at issue, so the homes outside the shard's panel count too.
  const size_t majority = node_.settings.roll().majority();
  const bool may_lower_route =
      node_.settings.count_sites([&](SiteId site) { return seats_.alive(shard_, site); }) > majority;
  size_t alive = 0;
  size_t prompt = 0;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    Peer* home = seats_.alive(shard_, site) ? node_.peers.find(seats_.holder(shard_, site)) : nullptr;
    // Every forwarder finds a congested home late, and their questions would keep it so.
    if (home != nullptr && !home->path.is_excused(now)) {
      transport_.send_apart(*home, msg::Ping{to_wire(now)});
      if (site != node_.self.site && may_lower_route) transport_.ping(*home);
    }
    // One end may be slow on every channel. A busy forwarder that sent its players away would overload the
    // next.
    if (home == nullptr || node_.load.inbox_behind() || home->path.is_excused(now) ||
        home->path.silence(now) > node_.peers.round_trip(*home) + kBeat) {
      answered_[site] = now;
      continue;
    }
    ++alive;
    prompt += now - answered_[site] <= node_.peers.site(site).round_trip + kLongestVoteDelay ? 1 : 0;
  }
  // If only our own site answers in time, the delay is ours.
  if (alive > majority && prompt <= 1) {
    own_route_.note_held_up();
    ping_until_ = now + kPingFor;
  }
  return timer_.next();
}

}  // namespace ff
