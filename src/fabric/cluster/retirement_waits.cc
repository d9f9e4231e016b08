#include "fabric/cluster/retirement_waits.h"

#include "fabric/cluster/member.h"

namespace ff {
namespace {

// A monitor that restarts takes its verdicts with it, and its successor must listen before it repeats them.
constexpr Duration kVerdictReturnsWithin = 4 * kDeadAfter;
constexpr Duration kStandInForEachSite = 5s;
constexpr Duration kAsksForWaitsFor = 3 * kVerdictReturnsWithin;
constexpr size_t kWaitsInAMessage = 24;  // They fit the smallest datagram.
constexpr size_t kWritesPerSecond = 256;

}  // namespace

void RetirementWaits::stop() {
  absences_.clear();
  dismissals_.clear();
  timing_since_.reset();
}

void RetirementWaits::follow_health() {
  if (std::exchange(changes_seen_, node_.peers.changes()) == node_.peers.changes()) return;
  end_absences();
  time_dismissals();
}

// The forwarders that we do not hear may hear each other. If they are in a majority of the sites, they can
// keep a host in touch, and so count as vouchers.
bool RetirementWaits::may_be_split() const {
  const std::vector<SiteMembers>& sites = node_.peers.membership()->sites;
  const auto is_unheard = [&](const ForwarderRecord& one) {
    return node_.peers.health(one.node.id) == Health::kDead;
  };
  return node_.settings.count_sites([&](SiteId site) {
    return site < sites.size() && std::ranges::any_of(*sites[site].forwarders, is_unheard);
  }) >= node_.settings.roll().majority();
}

void RetirementWaits::advance() {
  if (may_be_split()) note_voucher(node_.clocks.awake());
  time_absences();
  time_dismissals();
  time_retirements();
  ask_for_waits();
}

// Rule 12: a host's silence proves nothing unless one roll has been in force throughout.
void RetirementWaits::follow_roll() {
  const SiteRecord& record = node_.peers.membership()->site_record;
  const Revision heard = node_.settings.roll().since;
  if (std::exchange(timed_roll_, heard) == heard && record.roll.since == heard && record.is_in_force())
    return;
  absences_.clear();
  for (auto& [host, dismissal] : dismissals_) dismissal.untouched_since = node_.clocks.awake();
}

// Without a majority, we may be the ones who are cut off.
void RetirementWaits::end_absences() {
  if (!node_.peers.has_quorum()) absences_.clear();
  std::erase_if(absences_, [&](const auto& entry) {
    return node_.peers.retired(entry.first) || node_.peers.alive(entry.first) ||
           node_.clocks.awake() - entry.second.last_seen_dead > kVerdictReturnsWithin;
  });
}

void RetirementWaits::time_absences() {
  const Time now = node_.clocks.awake();
  for (const SiteMembers& site : node_.peers.membership()->sites) {
    for (const HostRecord& host : *site.hosts) {
      if (node_.peers.health(host.node.id) == Health::kDead)
        absences_.try_emplace(host.node.id, Absence{now, now, host.lease}).first->second.last_seen_dead = now;
    }
  }
  end_absences();
}

// Such a host stops itself once nobody keeps it in touch. A site may do so until it has read of the
// retirement, and sites with no monitor may reprieve it while we have no quorum.
void RetirementWaits::time_dismissals() {
  const Peers& peers = node_.peers;
  const Time now = node_.clocks.awake();
  const std::map<NodeId, Dismissal> before = std::exchange(dismissals_, {});
  for (const Retirement& retirement : peers.membership()->retired) {
    if (!retirement.may_run_at) continue;
    const auto known = before.find(retirement.host);
    Dismissal& dismissal = dismissals_[retirement.host] =
        known != before.end() ? known->second : Dismissal{now, {}};
    if (!peers.has_quorum() && peers.since_quorum_lost() >= kDeadAfter) dismissal.untouched_since = now;
    for (SiteId site = 0; site < node_.settings.sites; ++site) {
      const bool is_out = peers.has_quorum() && peers.site_health(site) == Health::kDead;
      if (!is_out && !dismissal.known_in.has(site)) dismissal.untouched_since = now;
      if (peers.site(site).view.known >= retirement.at) dismissal.known_in.add(site);
    }
  }
}

bool RetirementWaits::has_successor(const Retirement& retirement) const {
  return std::ranges::any_of(node_.peers.membership()->sites, [&](const SiteMembers& site) {
    return std::ranges::any_of(*site.hosts, [&](const HostRecord& host) {
      return host.node.id > retirement.host && host.node.wan_address == retirement.may_run_at;
    });
  });
}

void RetirementWaits::time_retirements() {
  const Membership& membership = *node_.peers.membership();
  const Time now = node_.clocks.awake();
  std::map<NodeId, Time> known;
  for (const Retirement& retirement : membership.retired) {
    if (retirement.may_run_at) continue;
    const SiteSet knowing = SiteSet::first(node_.settings.sites).where([&](SiteId site) {
      return node_.peers.site(site).view.known >= retirement.at;
    });
    if ((Panel::of(node_.settings.roll().sites).has_majority_in(knowing) &&
         membership.panels->each_has_majority_in(knowing)) ||
        known_retired_since_.contains(retirement.host)) {
      const Time at_latest = now - stopped_for_at_least(retirement);
      known[retirement.host] = known_retired_since_.try_emplace(retirement.host, at_latest).first->second;
    }
  }
  known_retired_since_ = std::move(known);
}

void RetirementWaits::ask_for_waits() {
  const Time now = node_.clocks.awake();
  if (!timing_since_) timing_since_ = now;
  const bool waits = !absences_.empty() || !dismissals_.empty() || !known_retired_since_.empty();
  if (!waits || now - *timing_since_ > kAsksForWaitsFor) return;
  for (const SiteMembers& site : node_.peers.membership()->sites) {
    size_t asked = 0;
    for (const ForwarderRecord& forwarder : *site.forwarders) {
      if (forwarder.node.id == node_.self.id || !node_.peers.alive(forwarder.node.id)) continue;
      node_.transport.send(forwarder.node.id, msg::GetWaits{to_wire(now)});
      if (++asked == kMonitors) break;
    }
  }
}

void RetirementWaits::on_get_waits(Peer& from, const msg::GetWaits& question) {
  follow_roll();
  end_absences();
  if (timing_since_) time_dismissals();
  msg::Waits answer{.asked = question.sent, .roll = timed_roll_};
  const auto add = [&](NodeId host, msg::WaitFor end, Time since, Lease lease = {}) {
    const Duration waited = std::min(node_.clocks.awake() - since, kUdpIdle);
    answer.waits.push_back({host, end, static_cast<uint32_t>(waited / 1ms), lease.turns});
    if (answer.waits.size() < kWaitsInAMessage) return;
    node_.transport.send(from, answer);
    answer.waits.clear();
  };
  for (const auto& [host, absence] : absences_)
    add(host, msg::WaitFor::kSilence, std::max(absence.since, vouched_at_), absence.lease);
  for (const auto& [host, dismissal] : dismissals_)
    add(host, msg::WaitFor::kFence, std::max(dismissal.untouched_since, vouched_at_));
  for (const auto& [host, since] : known_retired_since_) add(host, msg::WaitFor::kLastPackets, since);
  if (!answer.waits.empty()) node_.transport.send(from, answer);
}

// A wait of ours that had begun when we asked overlaps the other's, so nothing can have happened in between.
// The time of the answer's way is lost.
void RetirementWaits::on_waits(const msg::Waits& answer) {
  follow_roll();
  for (const msg::Wait& wait : answer.waits) {
    if (answer.roll != timed_roll_ && wait.end != msg::WaitFor::kLastPackets) continue;
    const Time theirs = node_.clocks.awake() - 1ms * wait.waited_ms;
    const auto extend = [&](Time& since) {
      const bool joins = theirs < since && since <= from_wire(answer.asked);
      if (joins) since = theirs;
      return joins;
    };
    if (wait.end == msg::WaitFor::kSilence) {
      const auto own = absences_.find(wait.host);
      if (own != absences_.end() && extend(own->second.since)) own->second.lease = {wait.lease_turns};
    } else if (wait.end == msg::WaitFor::kFence) {
      if (const auto own = dismissals_.find(wait.host); own != dismissals_.end())
        extend(own->second.untouched_since);
    } else if (const auto own = known_retired_since_.find(wait.host); own != known_retired_since_.end()) {
      extend(own->second);
    }
  }
}

// Dead forwarders may stay for good. So while they may be keeping a host running, it is retired with no
// proof, as if by an operator.
size_t RetirementWaits::retire_the_silent(Time now) {
  const bool has_no_proof = may_be_split();
  size_t writes = 0;
  for (const auto& [host, absence] : absences_) {
    const Time since = has_no_proof ? absence.since : std::max(absence.since, vouched_at_);
    if (now - since < kRetireAfter || node_.peers.health(host) != Health::kDead) continue;
    if (writes++ >= kWritesPerSecond) break;
    const RetireHost with_proof{.host = host, .silent_since = absence.lease, .roll = timed_roll_};
    ports_.change_membership(has_no_proof ? RetireHost{.host = host} : with_proof);
  }
  return writes;
}

// A leader that keeps restarting never sees a wait end, so the other sites stand in for it in turn.
void RetirementWaits::retire_and_forget(bool leads_fabric) {
  const Time now = node_.clocks.awake() - kStandInForEachSite * (leads_fabric ? 0 : node_.self.site);

  size_t writes = retire_the_silent(now);
  for (const Retirement& retirement : node_.peers.membership()->retired) {
    if (!retirement.may_run_at) continue;
    const Time untouched_since = dismissals_.at(retirement.host).untouched_since;
    // It should have stopped by now, but forwarders that run on after their removal may keep it in touch.
    if (node_.clocks.awake() - untouched_since >= kFenceAfter)
      node_.transport.tell_retired(retirement.host, *retirement.may_run_at);
    const bool is_fenced = now - std::max(untouched_since, vouched_at_) >= kRetireAfter;
    if ((is_fenced || has_successor(retirement)) && writes++ < kWritesPerSecond)
      ports_.change_membership(RetireHost{.host = retirement.host, .has_stopped = true, .roll = timed_roll_});
  }
  const Duration remembered = has_untimed_flows(node_.settings.services) ? kUdpIdle : kRetirementWait;
  for (const Retirement& retirement : node_.peers.membership()->retired) {
    const auto known = known_retired_since_.find(retirement.host);
    const bool lapses = known != known_retired_since_.end() && now - known->second >= kRetirementWait;
    const bool forgets = lapses && now - known->second >= remembered;
    if ((forgets || (lapses && !retirement.has_lapsed)) && writes++ < kWritesPerSecond)
      ports_.change_membership(ForgetHost{retirement.host, /*only_lapses=*/!forgets});
  }
}

}  // namespace ff
