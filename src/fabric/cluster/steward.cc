#include "fabric/cluster/steward.h"

#include "fabric/base/invariant.h"
#include "fabric/cluster/member.h"
#include "fabric/peers/epochs.h"

namespace ff {
namespace {

constexpr Duration kAskAgainAfter = 500ms;
constexpr Duration kSiblingsRegisterWithin = 150ms;
constexpr Duration kGatheringForEach = 10ms;
// Any sooner, a new epoch would hold up the resets of a dark site's clients.
constexpr Duration kEmptyAfter = kDoubtIsDeathAfter;
// The site's leader may be the only one that cannot reach etcd.
constexpr Duration kStandInForSiblingAfter = 1s;
// So may all of its monitors.
constexpr Duration kStandInForMonitorsAfter = 2 * kStandInForSiblingAfter;
constexpr double kRoomToRelieve = 0.75;  // How full the siblings' tables may get.
constexpr double kRoomToGoOnRelieving = 0.9;

bool has_hosts(const Membership& membership) {
  return !membership.retired.empty() ||
         std::ranges::any_of(membership.sites, [](const SiteMembers& site) { return !site.hosts->empty(); });
}

// Only one of them can be written. The second would cost a round trip to etcd, and hold up the one after it.
bool is_rival(const Reseat& a, const Reseat& b) {
  return a == b || (a.urgent && b.urgent && a.based_on == b.based_on);
}

// Rule 11. While every site votes, half of them take their own "nobody has it" for a proof, unless they know
// that the operator wants a change. A split may have begun that this steward has yet to notice.
bool half_may_expect_no_change(const Node& node) {
  const Membership& membership = *node.peers.membership();
  const SiteRecord& record = membership.site_record;
  const auto lacks_record = [&](SiteId site) { return node.peers.site(site).view.known < record.revision; };
  return !membership.panels->are_partial && record.roll.size() % 2 == 0 &&
         record.roll.sites.count(lacks_record) >= record.roll.witnesses();
}

}  // namespace

Time Steward::tick() {
  // A restarted forwarder need not wait to hear who is alive before it takes its own seats back.
  if (!node_.peers.has_view() && !awaits_siblings() && seats_timer_.due(node_.now()) && succeeds_seated())
    move_seats({});
  // If every host has died, the forwarders must still make room for their replacements.
  const bool is_fit =
      node_.peers.has_view() && is_heard() && (!node_.peers.is_outsider() || node_.peers.belongs());
  if (!monitor_.active() || !is_fit) {
    waits_.stop();
    if (!is_fit || node_.peers.is_outsider()) {
      wanted_since_.reset();
    } else if (stand_in_timer_.due(node_.now())) {
      move_seats(kStandInForMonitorsAfter);
    }
    return Time::max();
  }
  waits_.follow_roll();
  waits_.note_voucher(monitor_.voucher_heard_at());
  if (seats_timer_.due(node_.now()) && !node_.peers.is_outsider()) {
    change_roll_and_panels();
    if (node_.peers.has_quorum()) move_.tick(node_.now(), stands_back());
    move_seats(leads_site() ? Duration{} : kStandInForSiblingAfter);
  }
  waits_.follow_health();
  if (hosts_timer_.due(node_.now())) {
    waits_.advance();
    if (leads_site()) waits_.retire_and_forget(leads_fabric());
  }
  return std::min(seats_timer_.next(), hosts_timer_.next());
}

bool Steward::is_heard() const { return node_.peers.find(node_.self.id)->verdict == Health::kAlive; }

bool Steward::succeeds_seated() const {
  return seated_predecessor(*node_.peers.membership(), node_.self) != NodeId::kNone;
}

// If they have restarted too, one write can seat them all. A second would have to wait for the first.
bool Steward::awaits_siblings() const {
  const Seating& seating = *node_.peers.membership()->sites[node_.self.site].seating;
  return node_.now() - started_at_ < kSiblingsRegisterWithin &&
         !std::ranges::all_of(
             seating.forwarders,
             [&](const ForwarderRecord& seated) { return node_.peers.find(seated.node.id)->replaced; });
}

bool Steward::leads_site() const {
  for (const ForwarderRecord& forwarder : *node_.peers.membership()->sites[node_.self.site].forwarders) {
    if (forwarder.node.id == node_.self.id) return true;
    if (node_.peers.alive(forwarder.node.id) && !node_.peers.is_relieved(forwarder.node.id)) return false;
  }
  return false;
}

bool Steward::leads_fabric() const {
  for (SiteId site = 0; site < node_.self.site; ++site) {
    if (node_.peers.site_alive(site) && node_.settings.roll().has(site)) return false;
  }
  return true;
}

// From a change that concerns the whole fabric.
Duration Steward::stands_back() const {
  return (leads_site() ? Duration{} : kStandInForSiblingAfter) +
         (leads_fabric() ? Duration{} : kStandInForMonitorsAfter);
}

bool Steward::intact(SiteId site) const {
  const std::vector<ForwarderRecord>& seated = node_.peers.membership()->sites[site].seating->forwarders;
  return std::ranges::all_of(seated, [&](const ForwarderRecord& forwarder) {
    const Peer& home = *node_.peers.find(forwarder.node.id);
    return !home.replaced && node_.peers.alive(home);
  });
}

// A silent or replaced home reports nothing, and its shards are about to lose it.
bool Steward::all_settled() const {
  const Revision newest = newest_seating(*node_.peers.membership());
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    if (node_.peers.site_health(site) == Health::kDead || !node_.settings.roll().has(site)) continue;
    // The reports leave a home out at its suspicion, though its own last word still keeps it alive here.
    const auto is_reported = [&](const ForwarderRecord& seated) {
      return node_.peers.find(seated.node.id)->verdict == Health::kAlive;
    };
    if (node_.peers.site(site).view.settled < newest || !intact(site) ||
        !std::ranges::all_of(node_.peers.membership()->sites[site].seating->forwarders, is_reported))
      return false;
  }
  return true;
}

bool Steward::heard_by_quorum() const {
  const size_t hearers =
      node_.settings.count_sites([&](SiteId site) { return node_.peers.site(site).view.hears_us; });
  return hearers >= node_.settings.roll().majority();
}

// Every node reads every seating, so while a new fabric starts, a site waits for a lull among its arrivals.
bool Steward::is_gathering(size_t registered) {
  if (std::exchange(registered_, registered) != registered) last_arrival_ = node_.now();
  return node_.now() < last_arrival_ + kGatheringForEach * static_cast<int64_t>(registered);
}

bool Steward::other_sites_are_a_quorum(size_t with_spare) const {
  const SiteSet others = SiteSet::first(node_.settings.sites).where([&](SiteId site) {
    return site != node_.self.site && node_.peers.site_alive(site) && intact(site);
  });
  const auto is_so = [&](Panel panel) {
    return !panel.voters.has(node_.self.site) ||
           (panel.voters & others).size() >= panel.majority() + with_spare;
  };
  return std::ranges::all_of(node_.peers.membership()->panels->distinct, is_so);
}

// A forwarder that comes back soon saves two moves. That is worth a wait if its shards can spare a home.
Duration Steward::grace_for_the_dead() const {
  return other_sites_are_a_quorum(/*with_spare=*/1) ? kUnseatAfter : Duration{};
}

// A slow home is better than one that is full, or that every quorum must wait for while it catches up.
void Steward::leave_out_the_relieved(std::vector<ForwarderRecord>& wanted) const {
  const auto is_relieved = [&](const ForwarderRecord& one) { return node_.peers.is_relieved(one.node.id); };
  const auto can_stand_in = [&](const ForwarderRecord& one) {
    return !is_relieved(one) && !node_.peers.find(one.node.id)->draining();
  };
  if (std::ranges::none_of(wanted, is_relieved) || std::ranges::none_of(wanted, can_stand_in)) return;
  const std::vector<ForwarderRecord>& seated =
      node_.peers.membership()->sites[node_.self.site].seating->forwarders;
  const auto others = static_cast<double>(std::ranges::count_if(wanted, std::not_fn(is_relieved)));
  const double their_use = table_use_() * static_cast<double>(seated.size()) / others;
  const bool may_unseat = their_use <= kRoomToRelieve && other_sites_are_a_quorum(/*with_spare=*/0);
  std::erase_if(wanted, [&](const ForwarderRecord& one) {
    const bool has_seats = std::ranges::binary_search(seated, one.number, {}, &ForwarderRecord::number);
    return is_relieved(one) && (has_seats ? may_unseat : their_use <= kRoomToGoOnRelieving);
  });
}

// The monitors hear it, and it says that it hears them.
bool Steward::has_proved_itself(const Peer& forwarder) const {
  const Peers& peers = node_.peers;
  if (!peers.has_view()) return false;
  if (forwarder.info.id == node_.self.id) return is_heard();
  if (forwarder.excepted) return forwarder.verdict == Health::kAlive && !forwarder.deaf;
  return registered_at(forwarder.info.id) <= peers.site(node_.self.site).view.covers;
}

// Replacing a dead forwarder loses nothing, so it is done at once. Seating a new one, or relieving a starved
// one, takes shards from homes that have caught up, so it waits until the whole fabric has settled, and sites
// take turns.
std::optional<Reseat> Steward::own_reseat() {
  const Membership& membership = *node_.peers.membership();
  const SiteMembers& site = membership.sites[node_.self.site];
  const std::vector<ForwarderRecord>& seated = site.seating->forwarders;
  const bool emptied = seated.empty() && site.seating->revision != Revision::kNone;
  if (emptied && !heard_by_quorum()) return std::nullopt;  // The others would only empty them again.
  std::vector<ForwarderRecord> staying;
  std::vector<ForwarderRecord> wanted;
  for (const ForwarderRecord& forwarder : *site.forwarders) {
    const Peer& peer = *node_.peers.find(forwarder.node.id);
    const Health health = node_.peers.health(peer);
    // Two forwarders that a quorum hears also hear of each other, so they do not take each other's seats.
    if (health == Health::kDead && heard_by_quorum() && node_.peers.trouble(peer) >= grace_for_the_dead())
      continue;
    const bool has_seats = std::ranges::binary_search(seated, forwarder.number, {}, &ForwarderRecord::number);
    if (has_seats) staying.push_back(forwarder);
    if (has_seats || has_proved_itself(peer)) wanted.push_back(forwarder);
  }
  leave_out_the_relieved(wanted);
  if (wanted.empty() || (!has_hosts(membership) && is_gathering(site.forwarders->size())))
    return std::nullopt;
  if (staying.empty() || !has_hosts(membership)) staying = wanted;

  const bool urgent = staying != seated;
  if (!urgent && (wanted == seated || !all_settled())) return std::nullopt;
  if (urgent) return Reseat{node_.self.site, staying, site.seating->revision, true};
  return Reseat{node_.self.site, wanted, newest_seating(membership), false};
}

// With so few sites left, a new home would find too few witnesses, and a rebuild would wait minutes for the
// dark sites' hosts. Once their seats are empty, every other home grows whole. A home that is behind may
// still need them.
std::optional<Reseat> Steward::dark_site_to_empty() const {
  const Peers& peers = node_.peers;
  if (peers.sites_alive() > node_.settings.roll().witnesses() || !all_settled()) return std::nullopt;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    const bool dark = peers.site_health(site) == Health::kDead && peers.site_trouble(site) >= kEmptyAfter;
    if (dark && !peers.membership()->sites[site].seating->forwarders.empty())
      return Reseat{.site = site, .based_on = newest_seating(*peers.membership())};
  }
  return std::nullopt;
}

// Otherwise every node would keep its last forwarders for peers.
std::optional<Reseat> Steward::closed_site_to_empty() const {
  const Membership& membership = *node_.peers.membership();
  for (SiteId site = 0; site < membership.sites.size(); ++site) {
    const SiteMembers& members = membership.sites[site];
    if (membership.is_closed(site) && members.forwarders->empty() && !members.seating->forwarders.empty() &&
        leads_fabric() && all_settled())
      return Reseat{.site = site, .based_on = newest_seating(membership)};
  }
  return std::nullopt;
}

// Not while a home of the site may still need its predecessor's deposit.
bool Steward::may_rewrite_own_seating() const {
  const SiteId site = node_.self.site;
  return intact(site) &&
         node_.peers.site(site).view.settled >= node_.peers.membership()->sites[site].seating->revision;
}

std::optional<Reseat> Steward::round_trips_to_record() const {
  const Seating& seating = *node_.peers.membership()->sites[node_.self.site].seating;
  std::vector<uint16_t> round_trips = panel_watch_.round_trips_to_record();
  if (round_trips.empty() || seating.forwarders.empty() || !may_rewrite_own_seating()) return std::nullopt;
  return Reseat{.site = node_.self.site,
                .forwarders = seating.forwarders,
                .based_on = seating.revision,
                .urgent = true,
                .round_trips_ms = std::move(round_trips)};
}

void Steward::move_seats(Duration after) {
  std::optional<Reseat> change = own_reseat();
  if (!change) change = dark_site_to_empty();
  if (!change) change = closed_site_to_empty();
  if (!change) change = round_trips_to_record();
  if (!change) return wanted_since_.reset();
  if (!wanted_since_) wanted_since_ = node_.clocks.awake();
  if (node_.clocks.awake() - *wanted_since_ >= after) ask_for(*change);
}

SiteSet Steward::staffed_sites() const {
  return SiteSet::first(node_.settings.sites).where([&](SiteId site) {
    return node_.peers.site_alive(site) &&
           !node_.peers.membership()->sites[site].seating->forwarders.empty() && intact(site);
  });
}

void Steward::change_roll_and_panels() {
  panel_watch_.observe();
  if (!node_.peers.has_quorum() || !heard_by_quorum() || node_.peers.membership()->panels->table.empty() ||
      half_may_expect_no_change(node_))
    return panels_wanted_since_.reset();
  const SiteSet live = staffed_sites();
  const std::optional<ChangeRoll> roll = panel_watch_.next_roll(live);
  const PanelTable* table = panel_watch_.next_panels(live, all_settled());
  if (!roll && table == nullptr) return panels_wanted_since_.reset();
  if (!panels_wanted_since_) panels_wanted_since_ = node_.clocks.awake();
  if (node_.clocks.awake() - *panels_wanted_since_ < stands_back()) return;
  const SiteSet now = node_.peers.membership()->site_record.roll.sites;
  invariant(!roll || (roll->sites | now).size() <= (roll->sites & now).size() + 1,
            "rule 12: the roll changes by one site at a time");
  if (roll && roll_asked_.is_due(roll->based_on, node_.now())) ports_.change_membership(*roll);
  if (table != nullptr) ask_for(*table, panel_watch_.terms());
}

bool Steward::Asked::is_due(Revision wanted_on, Time now) {
  if (based_on == wanted_on && now - at < kAskAgainAfter) return false;
  *this = {wanted_on, now};
  return true;
}

void Steward::renew_tenures() {
  const SiteId site = node_.self.site;
  const Seating& seating = *node_.peers.membership()->sites[site].seating;
  if (may_rewrite_own_seating())
    ask_for({site, seating.forwarders, seating.revision, /*urgent=*/true, /*anew=*/true});
}

void Steward::ask_for(const PanelTable& table, PanelTerms terms) {
  const Revision based_on = newest_seating(*node_.peers.membership());
  if (panels_asked_.is_due(based_on, node_.now()))
    ports_.change_membership(DealPanels{table, based_on, terms});
}

// A fabric's first write to its seats decides how many sites vote, whatever other nodes' files may say.
void Steward::ask_for(const Reseat& change) {
  const Settings& settings = node_.settings;
  const PanelTerms terms = settings.founding_panels();
  if (terms.copies < settings.sites && newest_seating(*node_.peers.membership()) == Revision::kNone) {
    const Seating first = change.applied_to({}, settings.shards, Revision::kNone);
    return ask_for(first_panels(settings.sites, terms, first.seats, node_.hasher.networks()), terms);
  }
  if (is_rival(change, asked_for_) && node_.now() - asked_at_ < kAskAgainAfter) return;
  asked_for_ = change;
  asked_at_ = node_.now();
  ports_.change_membership(change);
}

bool Steward::panels_are_in_place() const {
  const Membership& membership = *node_.peers.membership();
  const SiteRecord& record = membership.site_record;
  const SiteSet live = staffed_sites();
  const PanelTerms terms = panel_watch_.terms();
  if (!record.is_in_force() || next_roll(membership, {.live = live})) return false;
  const bool must_choose = terms.copies < record.electors().size();
  if (!must_choose && !membership.panels->are_partial) return record.members.includes(record.roll.sites);
  const PanelFacts facts{.live = live,
                         .steady = live,
                         .dark = ~live,
                         .long_dark = ~live,
                         .settled = true,
                         .whole = live,
                         .terms = terms,
                         .networks = node_.hasher.networks()};
  return (!must_choose || are_measured(membership, live & record.electors())) &&
         next_panels(membership, facts) == membership.panels->table;
}

}  // namespace ff
