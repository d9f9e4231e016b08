#include "fabric/cluster/watched_nodes.h"

#include "fabric/cluster/roster.h"
#include "fabric/cluster/service_reports.h"
#include "fabric/peers/epochs.h"

namespace ff {

// A monitor that has never heard the agent does not overrule another's verdict, which may be old.
Contact WatchedNode::contact(const Clocks& clocks) const {
  const Contact of_agent = listened.contact(clocks);
  if (of_agent == Contact::kDirect || !stall.goes_on(listened.silent_since(), clocks)) return of_agent;
  if (listened.silence(clocks) >= kStalledIsDeadAfter) return Contact::kDead;
  return beat.host ? Contact::kStalled : Contact::kUnheard;
}

Contact WatchedNode::at_worst(const Clocks& clocks) const {
  const Duration silence = listened.longest_silence(clocks);
  const bool has_stalled = stall.goes_on(listened.silent_since(), clocks) && !stall.may_be_over(clocks) &&
                           silence < kStalledIsDeadAfter;
  return std::min(contact_after(silence), has_stalled ? Contact::kStalled : Contact::kDead);
}

Contact contact_in(const msg::Report& report, NodeId node) {
  const auto listed = std::ranges::lower_bound(report.exceptions, node, {}, &msg::Exception::node);
  if (listed != report.exceptions.end() && listed->node == node) return listed->contact;
  return registered_at(node) <= report.covers ? Contact::kDirect : Contact::kUnheard;
}

WatchedNode& WatchedNodes::watch(const NodeInfo& node) {
  return watched_.try_emplace(node.id, WatchedNode{{node_.clocks.awake()}, node.site}).first->second;
}

void WatchedNodes::follow_members(const Membership& membership) {
  each_node(membership.sites[node_.self.site], [&](const NodeInfo& node) { watch(node); });
  const auto is_retired = [&](const auto& entry) { return node_.peers.retired(entry.first); };
  std::erase_if(watched_, is_retired);
  std::erase_if(orphans_, is_retired);
}

void WatchedNodes::follow_seats(const Membership& membership) {
  if (seating_ == membership.sites[node_.self.site].seating) return;
  seating_ = membership.sites[node_.self.site].seating;
  tenures_.clear();
  for (ShardId shard = 0; const Seat seat : seating_->seats)
    tenures_[seat.holder] += digest_of_tenure(shard++, seat);
}

void WatchedNodes::forget_dead_of_other_sites() {
  const Time now = node_.clocks.awake();
  std::erase_if(watched_, [&](const auto& entry) {
    return entry.second.site != node_.self.site && !entry.second.speaker.speaks(now) &&
           entry.second.contact(node_.clocks) == Contact::kDead;
  });
}

void WatchedNodes::ask_orphans_kernel(const Peer& host) {
  if (node_.peers.doubted(host) && host.verdict != Health::kDead)
    orphans_[host.info.id].ask(node_, host.info);
}

// Its silence counts from when the views first told of it, so that new monitors do not put off its verdict.
void WatchedNodes::adopt_orphan(const KernelEcho& echo) {
  const auto orphan = orphans_.find(echo.host);
  const Peer* host = node_.peers.find(echo.host);
  if (orphan == orphans_.end() || host == nullptr) return;
  Stall& stall = orphan->second;
  stall.on_answer(echo, node_.clocks);
  if (!stall.has_answered()) return;
  const Time heard_at = node_.clocks.awake() - node_.peers.trouble(*host) - kSuspectAfter;
  watch(host->info) = {
      .listened = {.heard_at = heard_at}, .site = host->info.site, .beat = {.host = true}, .stall = stall};
  orphans_.erase(orphan);
}

void WatchedNodes::on_kernel_echo(const KernelEcho& echo) {
  const auto watched = watched_.find(echo.host);
  if (watched == watched_.end()) return adopt_orphan(echo);
  if (watched->second.contact(node_.clocks) != Contact::kDead)
    watched->second.stall.on_answer(echo, node_.clocks);
}

// An agent that speaks and cannot hear has not stalled. Nor has one that has gone back to its own site's
// monitors. The kernel is asked before the suspicion, so that no ingress turns away from it in between.
void WatchedNodes::ask_kernels(const msg::View& view) {
  const Time now = node_.clocks.awake();
  for (auto& [id, watched] : watched_) {
    if (now - std::max(watched.speaker.spoke_at, watched.listened.silent_since()) < kSuspectAfter / 2)
      continue;
    if (watched.site != node_.self.site && view.sites[watched.site].contact <= Contact::kRelayed) continue;
    const Peer* peer = node_.peers.find(id);
    if (peer != nullptr && (peer->is_host || watched.beat.host) &&
        watched.contact(node_.clocks) != Contact::kDead)
      watched.stall.ask(node_, peer->info);
  }
}

bool WatchedNodes::all_seats_vote() const {
  return !tenures_.empty() && std::ranges::all_of(tenures_, [&](const auto& holder) {
    const auto watched = watched_.find(holder.first);
    return watched != watched_.end() && watched->second.beat.tenures == holder.second;
  });
}

// Rule 11 rests on this, so a silent holder is not left out. What it has said of an epoch stays true.
Revision WatchedNodes::whole_up_to(Revision followed) const {
  Revision whole = tenures_.empty() ? Revision::kNone : followed;
  for (const auto& [holder, sum] : tenures_) {
    const auto watched = watched_.find(holder);
    if (watched == watched_.end() || watched->second.beat.lacks_copies) return Revision::kNone;
    whole = std::min(whole, watched->second.beat.settled);
  }
  return whole;
}

// A forwarder that is only believed to hear gets no seats, and such a host of another site is not cleared.
bool WatchedNodes::is_deaf(const WatchedNode& watched, bool lives) const {
  if (watched.site != node_.self.site) return !watched.has_heard_us;
  const bool says_deaf =
      watched.beat.hearing != msg::Hearing::kHears && watched.speaker.speaks(node_.clocks.awake());
  return says_deaf && !(lives && watched.beat.host);
}

Contact WatchedNodes::judge(NodeId id, const WatchedNode& watched, Siblings siblings) const {
  Contact contact = watched.contact(node_.clocks);
  const Contact at_worst = watched.at_worst(node_.clocks);
  if (at_worst <= contact || id == node_.self.id) return contact;
  for (const msg::Report* sibling : siblings) {
    // A monitor leaves out another site's host that it takes for dead.
    const bool is_given_up = watched.site != node_.self.site &&
                             !std::ranges::binary_search(sibling->exceptions, id, {}, &msg::Exception::node);
    contact = concurring(contact, at_worst, is_given_up ? Contact::kDead : contact_in(*sibling, id));
  }
  return contact;
}

// A forwarder that takes no players can stand in for no other.
StrainTally WatchedNodes::tally_strain(bool of_hosts) const {
  StrainTally tally;
  for (const auto& [id, watched] : watched_) {
    const msg::Beat& beat = watched.beat;
    if (watched.site != node_.self.site || beat.host != of_hosts || !watched.listened.heard_at) continue;
    if (!of_hosts && (beat.closed & msg::kTakesNoPlayers) != 0) continue;
    if (watched.contact(node_.clocks) != Contact::kDead) tally.add(beat.strain, beat.flooded);
  }
  return tally;
}

bool WatchedNodes::relieves(NodeId id, const WatchedNode& watched, const StrainTally& forwarders,
                            const StrainTally& hosts) const {
  return node_.settings.takes(Shortcut::kRelief) && watched.beat.strain >= msg::Strain::kStarved &&
         (watched.beat.host ? hosts : forwarders).can_spare_the_starved(node_.peers.is_relieved(id));
}

void WatchedNodes::list_in(msg::Report& report, Contact own_contact, Siblings siblings,
                           bool other_sites_are_strained) const {
  StrainTally forwarders = tally_strain(/*of_hosts=*/false);
  forwarders.outsiders_are_strained = other_sites_are_strained;
  report.strained = forwarders.strained > 0;
  report.swamped = 2 * forwarders.swamped > forwarders.all;
  const StrainTally hosts = tally_strain(/*of_hosts=*/true);
  uint32_t tenures = 0;
  bool lags = false;
  for (const auto& [id, watched] : watched_) {
    const bool is_local = watched.site == node_.self.site;
    const Contact contact =
        std::max(judge(id, watched, siblings), id == node_.self.id ? own_contact : Contact::kDirect);
    if (!is_local && !watched.may_have_lived_lately(contact)) continue;
    const bool lives = contact == Contact::kDirect;
    const msg::Beat& beat = watched.beat;
    const bool deaf = is_deaf(watched, lives);
    const bool relieved = relieves(id, watched, forwarders, hosts);
    const bool echoes = !lives && contact != Contact::kDead &&
                        watched.stall.goes_on(watched.listened.silent_since(), node_.clocks);
    if (!lives || deaf || relieved || (beat.closed | beat.filtered) != 0 || !is_local ||
        registered_at(id) > report.covers)
      report.exceptions.push_back(lives ? msg::Exception{id, contact, beat.closed, deaf, beat.weightless,
                                                         false, false, relieved, beat.filtered}
                                        : msg::Exception{.node = id,
                                                         .contact = contact,
                                                         .deaf = deaf,
                                                         .echoes = echoes,
                                                         .relieved = relieved && !beat.host});
    if (contact != Contact::kDead) add_to(report.services, {beat.services, beat.services});
    if (lives && !beat.host) {
      report.known = std::min(report.known, beat.known);
      report.claims = std::min(report.claims, beat.claims);
      report.settled = std::min(report.settled, beat.settled);
      tenures += beat.tenures;
      lags |= beat.known > report.covers;
    }
  }
  if (lags) report.tenures = tenures;
}

}  // namespace ff
