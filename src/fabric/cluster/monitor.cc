#include "fabric/cluster/monitor.h"

#include "fabric/cluster/member.h"
#include "fabric/cluster/roster.h"
#include "fabric/cluster/service_reports.h"
#include "fabric/peers/epochs.h"
namespace ff {
namespace {

constexpr Duration kReadsBacklogWithin = 10ms;  // After a pause. Until then it would vouch for everybody.
constexpr Duration kLongestRoundTrip = 2s;

constexpr size_t kOrphansCalledInASite = 128;  // With each beat.

std::vector<NodeId> forwarders_of(const SiteMembers& site) {
  std::vector<NodeId> ids;
  for (const ForwarderRecord& seated : site.seating->forwarders) ids.push_back(seated.node.id);
  for (const ForwarderRecord& registered : *site.forwarders) ids.push_back(registered.node.id);
  return ids;
}

// It goes before the view, which may make the host confirm that claim.
void send_last_claim(Node& node, Peer& host) {
  const Membership& membership = *node.peers.membership();
  if (!membership.last_claims || membership.claims.read_to() == EtcdRevision::kNone) return;
  const auto last = membership.last_claims->find(host.info.id);
  node.transport.send(
      host, msg::LastClaim{last != membership.last_claims->end() ? last->second : EtcdRevision::kNone,
                           membership.claims.read_to()});
}

}  // namespace

void Monitor::start() {
  started_at_ = node_.clocks.awake();
  followed_ = Revision::kNone;
  watched_.clear();
  sites_.fill({started_at_});
}

void Monitor::on_beat(Peer& from, const msg::Beat& beat, bool serves) {
  note_word(from);
  node_.clocks.adopt(beat.clock);
  if (beat.host) node_.peers.note_read_by_host(beat.known);
  if (serves) {
    if (!active()) start();
    last_beat_at_ = node_.clocks.awake();
  }
  const Time now = node_.clocks.awake();
  WatchedNode& watched = watched_.watch(from.info);
  if (beat.sent < watched.beat.sent) return;
  watched.beat = beat;
  watched.speaker.note(now);
  const bool deaf = beat.hearing == msg::Hearing::kCutOff ||
                    (beat.hearing == msg::Hearing::kNothing && from.info.id != node_.self.id &&
                     two_way_.has_had_time(watched.speaker, round_trip(from.info.site)));
  // Its first beats may tell of what it heard before it went deaf.
  watched.has_heard_us = now - watched.speaker.resumed_at >= kSuspectAfter &&
                         (watched.has_heard_us || beat.hearing == msg::Hearing::kHears);
  note_hearing(from, beat.hearing != msg::Hearing::kHears && from.info.id != node_.self.id);
  if (!deaf) watched.listened = hear(from, beat.clock);
}

// Its reports must say that the host lives, in a way that the host's own site cannot overrule.
void Monitor::on_plea(Peer& from, const msg::Plea& plea) {
  if (!active()) return;
  WatchedNode& host = watched_.watch(from.info);
  const bool is_heard = host.listened.contact(node_.clocks) == Contact::kDirect &&
                        (from.info.site == node_.self.site || host.has_heard_us);
  host.grounds.note(is_heard, node_.now());
  host.grounds.answer(node_, from, plea);
}

// A deaf node's datagrams must not overrule the verdict that is to come.
void Monitor::note_hearing(Peer& from, bool deaf) const {
  const Time now = node_.clocks.awake();
  from.deaf_until = deaf ? now + kSuspectAfter : Time{};
  if (!deaf) from.heard_at = now;
}

// One monitor's word clears a node or a site, so what has waited through a pause must not pass for new.
Listened Monitor::hear(const Peer& from, Ballot sent) const {
  const Time now = node_.clocks.awake();
  if (is_recent(from, sent)) return {.heard_at = now, .arrived = node_.now()};
  const Duration waited = time_between(sent, node_.clocks.ballot()) - round_trip(from.info.site) / 2;
  const Time arrived = node_.now() - waited;
  if (node_.clocks.since_pause() < kSuspectAfter) return {.since = now, .waited = waited, .arrived = arrived};
  return {.heard_at = now, .arrived = node_.clocks.behind() ? arrived : node_.now()};
}

bool Monitor::is_recent(const Peer& from, Ballot sent) const {
  return sent + kSuspectAfter + round_trip(from.info.site) > node_.clocks.ballot();
}

bool Monitor::is_old(const Peer& from, const msg::Report& report) const {
  return time_between(report.clock, node_.clocks.ballot()) > kDeadAfter + round_trip(from.info.site);
}

// A queue that grows, in our socket or on the way, makes reports old with no silence between them.
bool Monitor::is_only_queued(const Peer& from) const {
  const auto colleague = colleagues_.find(from.info.id);
  return node_.clocks.behind() ||
         (colleague != colleagues_.end() && colleague->second.is_fresh(node_.clocks));
}

void Monitor::on_report(Peer& from, bool relayed, const msg::Report& report) {
  note_word(from);
  node_.peers.hear_of(report.roll, report.sites.size());
  if (report.sites.size() <= node_.self.site || report.sites.size() > node_.settings.sites || !active())
    return;
  node_.clocks.adopt(report.clock);
  const SiteId site = from.info.site;
  // It may tell of an earlier outage. What has waited through our own pause is aged by hear().
  if (is_old(from, report) && node_.clocks.since_pause() >= kSuspectAfter && !is_only_queued(from)) return;
  reported_at_[site] = node_.clocks.awake();
  if (report.hears_voucher) voucher_reported_at_ = node_.clocks.awake();
  if (report.strained && site != node_.self.site) strained_elsewhere_at_ = node_.clocks.awake();
  if (report.swamped && site != node_.self.site) swamped_at_ = node_.clocks.awake();
  // A report that waited while this process was paused does not show that the link is still whole.
  if (!relayed && is_recent(from, report.clock)) heard_directly_at_[site] = node_.now();
  relayed_.set(site, relayed && node_.now() - heard_directly_at_[site] >= kSuspectAfter);
  Colleague& colleague = colleagues_[from.info.id];
  if (report.sent > colleague.report.sent) keep(from, colleague, report);
  note_hearing(from, colleague.deaf);
  if (colleague.deaf) return;
  // The site's monitors report side by side, and the newest word counts.
  Listened& listened = sites_[site];
  const Listened heard = hear(from, report.clock);
  if (heard.last_word_at() > listened.last_word_at() ||
      !node_.clocks.may_have_waited(listened.silent_since()))
    listened = heard;
}

// A site's monitors take different partners, so that no one path speaks for a whole link.
void Monitor::survey_links() {
  std::array<absl::InlinedVector<Peer*, kMonitors>, kMaxSites> by_site;
  bool is_asked = false;
  for (const auto& [id, colleague] : colleagues_) {
    is_asked |= colleague.is_fresh(node_.clocks) && colleague.report.links.has_doubts;
    if (Peer* peer = node_.peers.find(id)) by_site[colleague.site].push_back(peer);
  }
  const auto rank = static_cast<size_t>(std::ranges::count_if(
      by_site[node_.self.site], [&](const Peer* sibling) { return sibling->info.id < node_.self.id; }));
  absl::InlinedVector<Peer*, kMaxSites> partners;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    if (site != node_.self.site && !by_site[site].empty())
      partners.push_back(by_site[site][rank % by_site[site].size()]);
  }
  survey_.run(partners, is_asked);
}

void Monitor::keep(Peer& from, Colleague& colleague, const msg::Report& report) {
  colleague.site = from.info.site;
  colleague.arrived = node_.now();
  colleague.speaker.note(node_.clocks.awake());
  colleague.deaf = report.misses.has(node_.self.site) &&
                   two_way_.has_had_time(colleague.speaker, round_trip(from.info.site));
  msg::Report before = std::exchange(colleague.report, report);
  const Exceptions* list = lists_.list_of(from, report);
  // It shows that its sender lives, but its verdicts may have been undone.
  if (is_old(from, report)) {
    list = nullptr;
    std::ranges::replace(colleague.report.sites, Contact::kDead, Contact::kSuspect);
  }
  if (list != nullptr && *list == before.exceptions) {
    colleague.report.exceptions = std::move(before.exceptions);
    return;
  }
  colleague.report.exceptions = list != nullptr ? *list : without_verdicts(before.exceptions);
  if (list == nullptr) colleague.report.covers = before.covers;
  if (colleague.report.exceptions != before.exceptions) ++colleague.list_version;
}

void Monitor::on_read(const Peer& from, const msg::ChangesRead& read) {
  for (ExceptionFeed* feed : {&to_monitors_, &to_forwarders_, &to_hosts_}) feed->on_read(from, read);
}

void Monitor::on_echo(Peer& from, const msg::Echo& echo) {
  const Duration sample = node_.now() - from_wire(echo.sent);
  if (sample <= Duration{} || sample > kLongestRoundTrip) return;
  if (node_.clocks.may_have_waited(node_.clocks.awake())) return;
  uint32_t& smoothed = round_trips_us_[from.info.site];
  const auto sample_us = static_cast<uint32_t>(sample.count());
  // One late sample may at most double it.
  smoothed = smoothed == 0 ? sample_us : (7 * smoothed + std::min(sample_us, 9 * smoothed)) / 8;
  // A relay's pause ends with a burst of them, and the first prompt sample must undo it.
  smoothed = std::min(smoothed, sample_us + sample_us / 2);
}

// The wait is in real time, and the next pause does not renew it: a monitor that runs must be heard.
bool Monitor::reads_backlog() {
  if (node_.clocks.since_pause() >= kReadsBacklogWithin) {
    reads_until_.reset();
  } else if (!reads_until_) {
    reads_until_ = node_.now() + kReadsBacklogWithin;
  }
  return reads_until_ && node_.now() < *reads_until_;
}

Time Monitor::tick() {
  if (!active()) return Time::max();
  if (reads_backlog()) return *reads_until_;
  if (!check_.due(node_.now())) return check_.next();
  follow_membership();
  const Time now = node_.clocks.awake();
  std::erase_if(colleagues_,
                [&](const auto& entry) { return now - entry.second.speaker.spoke_at > 2 * kDeadAfter; });
  lists_.forget_the_silent();

  ReportsBySite all;
  ReportsBySite heard;
  for (const auto& [id, colleague] : colleagues_) {
    if (colleague.is_fresh(node_.clocks)) all[colleague.site].push_back(&colleague.report);
    if (colleague.is_heard(node_.clocks)) heard[colleague.site].push_back(&colleague.report);
  }
  judge_self();
  survey_links();
  const bool report_changed = renew_report(all);
  for (ReportsBySite* reports : {&all, &heard}) (*reports)[node_.self.site].push_back(&report_);
  const bool view_changed = renew_view(all, heard);
  in_touch_ = node_.settings.roll().has(node_.self.site) &&
              sites_hearing_us(heard) >= node_.settings.roll().witnesses();

  const bool due = send_.due(node_.now());
  if ((due || report_changed) && !doubted_since_) sender_.send(to_monitors_);
  if ((due || view_changed) && warm()) send_views();
  if (due && warm()) call_orphans();
  if (due) watched_.ask_kernels(view_);
  return check_.next();
}

// These three return whether there is news.
bool Monitor::renew_report(const ReportsBySite& reports) {
  const msg::Report before = std::exchange(report_, own_report(reports));
  if (report_.swamped) swamped_at_ = node_.clocks.awake();
  return to_monitors_.set(report_.exceptions) || report_.sites != before.sites ||
         report_.reaches != before.reaches || report_.misses != before.misses ||
         report_.misses_directly != before.misses_directly ||
         LinkSurvey::is_news(before.links, report_.links);
}

bool Monitor::renew_view(const ReportsBySite& all, const ReportsBySite& heard) {
  Links links{.round_trips_us = round_trips_us_, .relayed = relayed_, .reaches = report_.reaches};
  std::ranges::transform(sites_, links.heard_at.begin(), &Listened::silent_since);
  for (const auto& [id, watched] : watched_.all()) {
    if (!watched.beat.hears.empty() && watched.listened.contact(node_.clocks) == Contact::kDirect)
      links.heard_by_hosts = links.heard_by_hosts | watched.beat.hears;
  }
  const msg::View before =
      std::exchange(view_, judge_sites(node_.settings, node_.self.site, all, heard, links));
  view_.services = service_versions(view_, heard);
  name_relays();
  view_.roll = report_.roll;
  return renew_exceptions(heard) ||
         !std::ranges::equal(view_.sites, before.sites, [](const auto& a, const auto& b) {
           return a.contact == b.contact && a.doubted == b.doubted && a.next_hop == b.next_hop;
         });
}

bool Monitor::renew_exceptions(const ReportsBySite& heard) {
  Grounds grounds{.lists = {{node_.self.id, followed_, to_monitors_.version()}},
                  .out_of_reach = sites_out_of_reach(view_, node_.self.site, heard),
                  .peers = node_.peers.count()};
  for (const auto& [id, colleague] : colleagues_) {
    if (colleague.is_heard(node_.clocks))
      grounds.lists.emplace_back(id, colleague.report.covers, colleague.list_version);
  }
  for (SiteId site = 0; site < node_.settings.sites; ++site)
    grounds.dead_sites.set(site, view_.sites[site].contact == Contact::kDead);
  if (std::exchange(grounds_, grounds) == grounds) return false;

  const auto site_of = [&](NodeId id) {
    const Peer* peer = node_.peers.find(id);
    return peer != nullptr ? std::optional(peer->info.site) : std::nullopt;
  };
  if (!to_forwarders_.set(judge_nodes(view_, node_.self.site, heard, site_of))) return false;
  Exceptions of_forwarders = to_forwarders_.list();
  std::erase_if(of_forwarders, [&](const msg::Exception& exception) {
    const Peer* peer = node_.peers.find(exception.node);
    return peer != nullptr && peer->is_host;
  });
  to_hosts_.set(std::move(of_forwarders));
  return true;
}

// Rule 10. A report that has straggled must not put off the fencing of hosts that are being retired.
size_t Monitor::sites_hearing_us(const ReportsBySite& reports) const {
  const auto hears_us = [&](const msg::Report* report) {
    return report->sites[node_.self.site] <= Contact::kRelayed &&
           report->clock + kReportVouchesFor > node_.clocks.ballot();
  };
  return node_.settings.count_sites(
      [&](SiteId site) { return std::ranges::any_of(reports[site], hears_us); });
}

void Monitor::follow_membership() {
  const Membership& membership = *node_.peers.membership();
  if (std::exchange(followed_, membership.revision) != membership.revision) {
    census_ = census_of(membership);
    std::vector<NodeId> forwarders = forwarders_of(membership.sites[node_.self.site]);
    if (forwarders != forwarders_) staffed_ = followed_;
    forwarders_ = std::move(forwarders);
    watched_.follow_members(membership);
    for (ExceptionFeed* feed : {&to_monitors_, &to_forwarders_, &to_hosts_}) feed->forget_the_retired();
  }
  watched_.follow_seats(membership);
  watched_.forget_dead_of_other_sites();
}

msg::Report Monitor::own_report(const ReportsBySite& reports) const {
  const SiteId self = node_.self.site;
  msg::Report report{.clock = node_.clocks.ballot(),
                     .covers = followed_,
                     .known = followed_,
                     .settled = followed_,
                     .staffed = staffed_};
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    Contact contact = site == self ? Contact::kDirect : sites_[site].contact(node_.clocks);
    for (const msg::Report* sibling : reports[self]) {
      if (site == self || site >= sibling->sites.size()) continue;
      contact = concurring(contact, contact_after(sites_[site].longest_silence(node_.clocks)),
                           sibling->sites[site]);
    }
    if (site != self && contact == Contact::kDirect &&
        node_.now() - heard_directly_at_[site] >= kSuspectAfter) {
      contact = Contact::kRelayed;
    }
    report.sites.push_back(contact);
    report.reaches.set(site, reaches(reports, site));
    const bool hears = site == self ? node_.peers.hears_site(self)
                                    : node_.clocks.awake() - reported_at_[site] < kSuspectAfter;
    report.misses.set(site, !hears);
    report.misses_directly.set(site, node_.now() - heard_directly_at_[site] >= kSuspectAfter);
  }
  report.roll = node_.peers.roll_call();
  report.hears_voucher = node_.clocks.awake() - node_.transport.voucher_heard_at() < kDeadAfter;
  report.whole = watched_.whole_up_to(followed_);
  report.links = survey_.losses();
  if (watched_.all_seats_vote()) report.voting = watched_.seating_revision();
  report.claims = node_.peers.membership()->claims.read_to();
  report.services = {node_.services.ready(), node_.settings.service_change.version};
  const bool others_are_strained = node_.clocks.awake() - strained_elsewhere_at_ < 2 * kDeadAfter;
  watched_.list_in(report, own_contact_, reports[self], others_are_strained);
  list_retired(reports, report);
  return report;
}

// A monitor always hears itself, which shows nothing. It takes its elders' word until they have first heard
// it, and for a verdict. A mere suspicion would only make its route flap.
void Monitor::judge_self() {
  const NodeId self = node_.self.id;
  std::optional<Contact> best;
  for (const auto& [id, colleague] : colleagues_) {
    if (colleague.site != node_.self.site || !colleague.is_heard(node_.clocks)) continue;
    const Contact contact = contact_in(colleague.report, self);
    if (id < self || contact != Contact::kUnheard) best = std::min(best.value_or(contact), contact);
  }
  has_been_heard_ |= best == Contact::kDirect || best == Contact::kSuspect;
  const bool is_dead = best == Contact::kDead && two_way_.has_had_time({});
  own_contact_ = is_dead ? Contact::kDead : best && !has_been_heard_ ? Contact::kUnheard : Contact::kDirect;
}

// Whether the site hears us directly. If it has no monitor left to say so, its hosts' beats do.
bool Monitor::reaches(const ReportsBySite& reports, SiteId site) const {
  if (site == node_.self.site) return true;
  if (!reports[site].empty()) {
    return std::ranges::any_of(reports[site], [&](const msg::Report* report) {
      return !report->misses_directly.has(node_.self.site);
    });
  }
  return std::ranges::any_of(watched_.all(), [&](const auto& entry) {
    const Peer* host =
        entry.second.site == site && entry.second.beat.reply ? node_.peers.find(entry.first) : nullptr;
    return host != nullptr && node_.peers.hears_directly(*host);
  });
}

// A site whose membership lags would otherwise take a retired host for alive, since nobody watches it now.
// A host that leaves with no connection has no tombstone, and any other loses it in the end.
void Monitor::list_retired(const ReportsBySite& reports, msg::Report& report) const {
  Revision known_to_all = report.known;
  for (const auto& site : reports) {
    for (const msg::Report* other : site) known_to_all = std::min(known_to_all, other->known);
  }
  std::set<NodeId> unread;
  for (const Retirement& retirement : node_.peers.membership()->retired) {
    if (retirement.at > known_to_all) unread.insert(retirement.host);
  }
  const auto& departures = node_.peers.departures();
  for (auto one = departures.rbegin(); one != departures.rend() && one->second > known_to_all; ++one)
    unread.insert(one->first);
  for (const NodeId host : unread)
    report.exceptions.push_back({.node = host, .contact = Contact::kDead, .retired = true});
  if (!unread.empty()) std::ranges::sort(report.exceptions, {}, &msg::Exception::node);
}

// A node whose membership lags may know none of the forwarders that now run in the site of a bypass.
void Monitor::name_relays() {
  SiteSet hops;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    if (view_.sites[site].next_hop != site) hops.add(view_.sites[site].next_hop);
  }
  for (const auto& [id, colleague] : colleagues_) {
    if (!hops.has(colleague.site) || !colleague.is_fresh(node_.clocks)) continue;
    if (const Peer* peer = node_.peers.find(id)) view_.relays.push_back(peer->info);
  }
}

// Silent nodes get views too: an agent that restarts finds its monitors by them.
void Monitor::send_views() {
  view_.clock = node_.clocks.ballot();
  view_.census = census_;
  view_.large_fabric = node_.lanes.in_use();
  view_.hears_nobody = !node_.peers.hears_anybody();
  view_.swamped = node_.clocks.awake() - swamped_at_ < kSuspectAfter;
  two_way_.note_sent();
  for (const auto& [id, watched] : watched_.all()) {
    Peer* peer = node_.peers.find(id);
    if (peer == nullptr || (doubted_since_ && !peer->is_host && id != node_.self.id)) continue;
    view_.touched = in_touch_ ? watched.beat.sent : 0;
    if (watched.site != node_.self.site) {
      node_.transport.send(*peer, view_);
    } else {
      if (peer->is_host) send_last_claim(node_, *peer);
      (peer->is_host || watched.beat.host ? to_hosts_ : to_forwarders_).send(*peer, view_);
    }
  }
}

// The hosts of a silent site may know none of the forwarders that now run, or not of a bypass. Their beats
// cannot reach us until they do.
void Monitor::call_orphans() {
  view_.touched = 0;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    if (view_.sites[site].contact == Contact::kDirect) continue;
    const std::vector<HostRecord>& hosts = *node_.peers.membership()->sites[site].hosts;
    const bool is_bypassed = view_.sites[site].next_hop != site;
    const size_t calls = is_bypassed ? hosts.size() : std::min(hosts.size(), kOrphansCalledInASite);
    for (size_t call = 0; call < calls; ++call) {
      const NodeId id = hosts[(calls_ + call) % hosts.size()].node.id;
      Peer* host = node_.peers.find(id);
      if (host == nullptr || watched_.all().contains(id)) continue;
      node_.transport.send(*host, view_);
      watched_.ask_orphans_kernel(*host);
    }
  }
  calls_ += kOrphansCalledInASite;
}

// A monitor that has only just begun would make the far sites look suspect.
bool Monitor::warm() const {
  const Duration age = node_.clocks.awake() - started_at_;
  const auto is_missed = [&](SiteId site) { return report_.sites[site] > Contact::kRelayed; };
  return age >= kMonitorWarmUp || (age > kBeat && node_.settings.count_sites(is_missed) == 0);
}

}  // namespace ff
