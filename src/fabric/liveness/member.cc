#include "fabric/liveness/member.h"

namespace ff {
namespace {

constexpr Duration kMissedTwoViews = 2 * kBeat + 10ms;
constexpr Duration kAnswersWithin = kDeadAfter / 2;
constexpr uint32_t kBeatsBetweenRetries = 4;

}  // namespace

void Member::on_view(Peer& from, const msg::View& view) {
  const size_t sites = node_.settings.sites;
  if (view.sites.size() != sites || view.round_trips_us.size() != sites) return;
  const Time now = node_.clocks.awake();
  node_.clocks.adopt(view.clock);
  // An agent that has just restarted knows of no forwarder but those that send it views.
  if (!monitors_.contains(from.info.id) && host_) hurry();
  monitors_[from.info.id] = now;
  if (from.info.site != node_.self.site) {
    if (orphaned()) node_.peers.follow_bypass(from.info.site, view);
    return;
  }
  local_view_at_ = now;
  if (from.info.id != source_ && now - view_at_ < kMissedTwoViews) return;
  source_ = from.info.id;
  view_at_ = now;
  node_.peers.apply(view);
}

void Member::beat(msg::Beat beat) {
  ++beats_;
  beat.clock = node_.clocks.ballot();
  beat.sent = to_wire(node_.now());
  beat.host = host_;
  std::erase_if(monitors_, [&](const auto& monitor) { return node_.peers.retired(monitor.first); });

  const Membership* membership = node_.peers.membership();
  if (membership == nullptr) {
    for (const auto& [monitor, answered] : monitors_) node_.post.send(monitor, beat);
    return;
  }
  Chosen chosen;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    if (site == node_.self.site || orphaned()) choose_monitors(*membership->sites[site].forwarders, chosen);
  }
  // The monitor that we follow may be newer than our membership.
  if (registered_at(source_) > membership->revision) chosen.push_back(source_);
  if (orphaned()) choose_unlisted(chosen);
  for (const NodeId id : chosen) {
    Peer* monitor = node_.peers.find(id);
    if (monitor == nullptr) continue;
    // No monitor of ours is left to tell another site that its link to us is whole.
    beat.reply = monitor->info.site != node_.self.site && node_.peers.hears_directly(*monitor);
    node_.post.send(*monitor, beat);
  }
  reply_to_others(chosen, beat);
}

bool Member::orphaned() const { return host_ && node_.clocks.awake() - local_view_at_ >= kMissedTwoViews; }

// A monitor judges its whole site, also the nodes that have not chosen it, and its report may be the only one
// to reach another site.
void Member::reply_to_others(const Chosen& chosen, msg::Beat beat) {
  beat.reply = true;
  for (const auto& [id, answered] : monitors_) {
    if (node_.clocks.awake() - answered >= kAnswersWithin || std::ranges::count(chosen, id) > 0) continue;
    Peer* monitor = node_.peers.find(id);
    if (monitor != nullptr && monitor->info.site == node_.self.site) node_.post.send(*monitor, beat);
  }
}

// Walks the forwarders in order until three answer. Any forwarder that is sent beats acts as a monitor.
void Member::choose_monitors(const std::vector<ForwarderRecord>& forwarders, Chosen& chosen) {
  const Time now = node_.clocks.awake();
  size_t answering = 0;
  for (size_t rank = 0; rank < forwarders.size() && answering < kMonitors; ++rank) {
    const NodeId id = forwarders[rank].node.id;
    const bool answers = now - monitors_.try_emplace(id, now).first->second < kAnswersWithin;
    if (answers) ++answering;
    if (answers || rank < kMonitors || beats_ % kBeatsBetweenRetries == 0) chosen.push_back(id);
  }
}

// Every forwarder in our membership may have been replaced, and the new ones would take us for dead.
void Member::choose_unlisted(Chosen& chosen) const {
  const std::span<const NodeId> unlisted = node_.peers.unlisted();
  for (size_t left = unlisted.size(), wanted = kMonitors; left > 0 && wanted > 0; --left) {
    const Peer* forwarder = node_.peers.find(unlisted[left - 1]);
    if (forwarder == nullptr || forwarder->info.site == node_.self.site) continue;
    chosen.push_back(forwarder->info.id);
    --wanted;
  }
}

}  // namespace ff
