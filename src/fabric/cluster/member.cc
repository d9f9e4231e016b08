#include "fabric/cluster/member.h"

#include "fabric/cluster/reprieve.h"
#include "fabric/cluster/service_reports.h"

namespace ff {
namespace {

constexpr Duration kMissedTwoViews = 2 * kBeat + 10ms;
constexpr Duration kAnswersWithin = kDeadAfter / 2;

}  // namespace

void Member::on_view(Peer& from, const msg::View& view) {
  const size_t sites = view.sites.size();
  node_.peers.hear_of(view.roll, sites);
  if (sites <= node_.self.site || sites > node_.settings.sites || view.round_trips_us.size() != sites) return;
  const Time now = node_.clocks.awake();
  node_.clocks.adopt(view.clock);
  // An agent that has just restarted knows of no forwarder but those that send it views.
  if (host_ && !monitors_.contains(from.info.id) && !tried_.contains(from.info.id)) hurry();
  if (view.hears_nobody && from.info.id != node_.self.id) {
    monitors_.try_emplace(from.info.id);
    return;
  }
  monitors_[from.info.id] = now;
  if (from.info.site != node_.self.site) {
    if (host_ && lacks_local_views()) node_.peers.follow_bypass(from.info.site, view);
    return;
  }
  local_view_at_ = node_.now();
  const Exceptions* list = lists_.list_of(from, view);
  // A monitor that misses our beats while another hears them is about to accuse nodes that are well.
  const bool hears_us_better = from_wire(view.touched) > touched_ + 3 * kBeat / 2;
  if (from.info.id != source_ && now - view_at_ < kMissedTwoViews && !hears_us_better) return;
  touched_ = std::max(touched_, from_wire(view.touched));
  source_ = from.info.id;
  view_at_ = now;
  node_.services.hear(view.services.ready, view.services.newest);
  if (list != nullptr) return node_.peers.apply(view, *list);
  node_.peers.apply(view, without_verdicts(node_.peers.exceptions()), /*is_whole=*/false);
}

bool Member::answers(NodeId monitor) const {
  const auto answered = monitors_.find(monitor);
  return answered != monitors_.end() && node_.clocks.awake() - answered->second < kAnswersWithin;
}

bool Member::needed_as_monitor(Revision known) const {
  size_t ahead = 0;
  for (const ForwarderRecord& other : *node_.peers.membership()->sites[node_.self.site].forwarders) {
    if (other.node.id == node_.self.id) break;
    if (registered_at(other.node.id) <= known && answers(other.node.id) && ++ahead == kMonitors) return false;
  }
  return true;
}

bool Member::is_spared_as_monitor() const {
  return node_.peers.is_relieved(node_.self.id) && std::ranges::any_of(monitors_, [&](const auto& entry) {
           const Peer* monitor = node_.peers.find(entry.first);
           return monitor != nullptr && monitor->info.site == node_.self.site && !monitor->is_relieved() &&
                  node_.clocks.awake() - entry.second < kSuspectAfter;
         });
}

bool Member::beat_due() {
  const Time due = timer_.next();
  if (!timer_.due(node_.now())) return false;
  if (due != Time{}) node_.clocks.note_lateness(node_.now() - due);
  return true;
}

void Member::beat(msg::Beat beat, std::optional<Time> sent_afar) {
  ++beats_;
  beat.clock = node_.clocks.ballot();
  if (beat.sent == 0) beat.sent = to_wire(node_.now());
  beat.host = host_;
  beat.strain = strain_.measure(node_);
  beat.flooded = is_flooded_;
  if (!host_) speak_for_silent_hosts(node_);
  beat.services = node_.services.ready();
  beat.hearing = hearing_of(node_.self.site);
  lists_.forget_the_silent();
  for (auto* times : {&monitors_, &tried_})
    std::erase_if(*times, [&](const auto& entry) { return node_.peers.retired(entry.first); });

  const auto send_to = [&, sent = beat.sent](Peer& monitor) {
    // No monitor of ours is left to tell another site that its link to us is whole.
    beat.reply = monitor.info.site != node_.self.site && node_.peers.hears_directly(monitor);
    beat.hearing = hearing_of(monitor.info.site);
    beat.sent = sent_afar && monitor.info.site != node_.self.site ? to_wire(*sent_afar) : sent;
    node_.transport.send(monitor, beat);
  };
  const Membership* membership = node_.peers.membership();
  if (membership == nullptr) {
    for (const auto& [id, answered] : monitors_) send_to(*node_.peers.find(id));
    // A startup forwarder sends no views, but may have asked for routes.
    for (const NodeId id : node_.peers.unlisted()) plead(*node_.peers.find(id));
    return;
  }
  beat.known = membership->revision;
  beat.claims = membership->claims.read_to();
  Chosen chosen;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    if (site == node_.self.site || orphaned()) choose_monitors(*membership->sites[site].forwarders, chosen);
  }
  // The monitor that we follow may be newer than our membership.
  if (registered_at(source_) > membership->revision) chosen.push_back(source_);
  if (orphaned()) {
    choose_unlisted(chosen);
    beat.hears = sites_heard();
  }
  reply_to_others(chosen, beat);
  for (const NodeId id : chosen) {
    Peer* monitor = node_.peers.find(id);
    if (monitor == nullptr) continue;
    send_to(*monitor);
    plead(*monitor);
  }
}

void Member::plead(Peer& forwarder) {
  if (!pleads_) return;
  node_.transport.send(
      forwarder, msg::Plea{to_wire(node_.now()), node_.peers.roll_call(), ReprieveGrounds::sites_of(node_)});
}

// What came before a pause is still in the socket.
bool Member::lacks_local_views() const {
  return node_.now() - local_view_at_ >= kMissedTwoViews && node_.clocks.since_pause() > Duration{};
}

msg::Hearing Member::hearing_of(SiteId site) const {
  if (node_.peers.hears_site(site)) return msg::Hearing::kHears;
  return site == node_.self.site || lacks_local_views() ? msg::Hearing::kNothing : msg::Hearing::kCutOff;
}

SiteSet Member::sites_heard() const {
  SiteSet sites;
  for (const auto& [id, answered] : monitors_) {
    const Peer* monitor = node_.peers.find(id);
    if (monitor != nullptr && node_.clocks.awake() - answered < kMissedTwoViews)
      sites.add(monitor->info.site);
  }
  return sites;
}

// A monitor judges its whole site, also the nodes that have not chosen it, and its report may be the only one
// to reach another site.
void Member::reply_to_others(const Chosen& chosen, msg::Beat beat) {
  beat.reply = true;
  for (const auto& [id, answered] : monitors_) {
    if (node_.clocks.awake() - answered >= kAnswersWithin || std::ranges::count(chosen, id) > 0) continue;
    Peer* monitor = node_.peers.find(id);
    if (monitor == nullptr || monitor->info.site != node_.self.site) continue;
    node_.transport.send(*monitor, beat);
  }
}

// Walks the forwarders in order until three answer, or have only just been tried. The silent ones on the way
// take turns, but for the first three. Until any answers, each step is twice as long as the last.
void Member::choose_monitors(const std::vector<ForwarderRecord>& forwarders, Chosen& chosen) {
  const Time now = node_.clocks.awake();
  Chosen silent;
  size_t rank = 0;
  size_t hopeful = 0;
  const bool is_answered = std::ranges::any_of(
      forwarders, [&](const ForwarderRecord& forwarder) { return answers(forwarder.node.id); });
  for (; rank < forwarders.size() && hopeful < kMonitors + (is_answered ? 0 : rank - hopeful); ++rank) {
    const NodeId id = forwarders[rank].node.id;
    const bool may_answer = now - tried_.try_emplace(id, now).first->second < kAnswersWithin || answers(id);
    hopeful += may_answer ? 1 : 0;
    (may_answer || rank < kMonitors ? chosen : silent).push_back(id);
  }
  if (!silent.empty()) chosen.push_back(silent[beats_ % silent.size()]);
  // The next walk that goes further gives each forwarder its full time again.
  while (rank < forwarders.size() && tried_.erase(forwarders[rank].node.id) > 0) ++rank;
}

// Every forwarder in our membership may have been replaced, and the new ones would take us for dead.
void Member::choose_unlisted(Chosen& chosen) const {
  std::vector<const Peer*> forwarders;
  for (const NodeId id : node_.peers.unlisted()) {
    if (const Peer* peer = node_.peers.find(id)) forwarders.push_back(peer);
  }
  std::ranges::sort(forwarders, std::greater{}, [&](const Peer* peer) {
    return std::tuple(answers(peer->info.id), peer->heard_at, peer->info.id);
  });
  std::array<size_t, kMaxSites> taken{};
  for (const Peer* peer : forwarders) {
    if (taken[peer->info.site]++ < kMonitors && std::ranges::count(chosen, peer->info.id) == 0)
      chosen.push_back(peer->info.id);
  }
}

}  // namespace ff
