#include "fabric/lookup/lookup.h"

#include "fabric/base/invariant.h"

namespace ff {
namespace {

constexpr Duration kLongestRest = 400ms;      // A lookup that lacks only a verdict is woken by it.
constexpr Duration kLongestPatience = 100ms;  // Beyond the first, which follows the links.
constexpr Duration kBetweenPings = 20ms;

// A site's new monitors may speak a moment before they hear its hosts, which then still have its verdict.
size_t sites_lost_with(const Node& node, const Peer& host) {
  const SiteId lost = host.info.site;
  const bool has_sites_verdict =
      host.verdict == Health::kDead && (!host.excepted || host.contact == Contact::kUnheard);
  if (node.peers.site_alive(lost) && !has_sites_verdict) return 0;
  // One that is off the roll may serve players behind a cut like any other.
  return SiteSet::first(node.settings.sites).count([&](SiteId site) {
    const Duration apart = std::chrono::abs(node.peers.site_trouble(site) - node.peers.site_trouble(lost));
    // The sites beyond a split are heard again one by one.
    const bool silent =
        !node.peers.site_alive(site) || node.clocks.awake() < node.peers.site(site).reacquainted_at;
    return silent && apart < kFailureKnownWithin;
  });
}

bool is_storm(const Node& node) { return node.load.open_lookups() >= node.settings.storm_clients; }

bool silent_together(const Node& node) {
  Duration shortest = Duration::max();
  Duration longest{};
  for (SiteId site = 0; site < node.settings.sites; ++site) {
    if (node.peers.site_alive(site) || !node.settings.roll().has(site)) continue;
    shortest = std::min(shortest, node.peers.site_trouble(site));
    longest = std::max(longest, node.peers.site_trouble(site));
  }
  return longest - shortest <= kLongestTrip + 2 * kBeat;
}

// Whether half of an even panel can become a quorum without the other half. With fewer copies, a place may
// move to a site beside it. And while the operator's wish is still to be carried out, a seat may be struck or
// added. A membership that lags may lack that wish.
bool half_may_go_on_alone(const Node& node) {
  const Membership& membership = *node.peers.membership();
  const SiteRecord& record = membership.site_record;
  return membership.panels->are_partial || record.members != record.roll.sites || !record.is_in_force() ||
         (record.terms && record.terms->copies < record.roll.size()) ||
         membership.revision < node.peers.newest_revision();
}

}  // namespace

// Until the lookup is wide it has no epoch, which asks for a hint.
void Lookup::ask_local_home(Node& node, const Seats& seats) const {
  Peer* home = node.peers.find(seats.hinter(key.shard));
  if (home == nullptr) return;
  home->owes_hint_since = std::min(home->owes_hint_since, node.clocks.awake());
  node.transport.send(*home, read(node));
}

void Lookup::go_wide(Node& node, Seats& seats, bool bars, msg::Numbers numbers) {
  numbers_ = numbers;
  node.counters.add(Counter::kLookupWide);
  if (!is_wide()) waiting_since_ = node.now();
  wide_at_ = node.now();
  barred_until_ = {};
  if (bars) {
    // A bar also holds up the client's next try, so it is short unless the last one ended too soon.
    const Duration length = answers_take(node) * ++bars_raised_;
    // On very slow links the answers would otherwise never come while it stands.
    barred_until_ = node.now() + std::min(length, std::clamp(answers_take(node), kLongestBar, kCaseLasts));
  }
  key = node.hasher.key(key.flow);
  if (!bars || has_other_homes(node, seats)) epoch_check_ = {};
  const std::vector<NodeId> earlier = std::exchange(former_deniers_, {});
  if (rebuild_waits_ && !has_other_homes(node, seats))
    std::ranges::set_union(earlier, deniers_, std::back_inserter(former_deniers_));
  step_ = node.hasher.mapping().step;
  epoch_ = seats.epoch(key.shard);
  count_by_panel(seats);
  answered_ = {};
  searched_at_.reset();
  deniers_.clear();
  patience_ = patience_for(seats.panel_round_trip(key.shard));
  for (Named& named : named_) named = {.route = named.route, .silent = named.silent};
  read_homes(node, seats, /*overdue=*/bars);
}

// A named host may be heard again before its site is.
Duration Lookup::answers_take(const Node& node) const {
  Duration longest = node.peers.longest_round_trip();
  for (const Named& named : named_) {
    const Peer* host = node.peers.find(named.route.host);
    if (host != nullptr && node.peers.health(*host) != Health::kDead)
      longest = std::max(longest, node.peers.round_trip(*host));
  }
  return patience_for(longest);
}

uint16_t Lookup::bar_ms(const Node& node) const {
  return node.now() < barred_until_ ? static_cast<uint16_t>(to_ms(barred_until_ - node.now()) + 1) : 0;
}

msg::Read Lookup::read(const Node& node) const {
  return {id, key.flow, epoch_, bar_ms(node), node.hasher.shift_of(key)};
}

msg::Query Lookup::query(const Node& node, msg::Asker asker) const {
  return {id, key.flow, asker, bar_ms(node), Revision::kNone, numbers_};
}

bool Lookup::observe(Node& node, Seats& seats) {
  // The far sites are heard last, and a host that is back has its packets with no question.
  const bool awaits_its_site = lacks_quorum_ && is_storm(node) && has_route() &&
                               node.peers.since_quorum() < kLongestTrip + kBeat &&
                               candidates(node) != Candidates::kDead;
  const bool has_quorum =
      node.peers.has_quorum() && node.peers.voters_in_sight(panel_) >= panel_.majority() && !awaits_its_site;
  bool came_back = std::exchange(lacks_quorum_, !has_quorum) && !lacks_quorum_;
  if (came_back) {
    waiting_since_ = node.now();
    read_homes(node, seats);
  }
  for (Named& named : named_) {
    if (!std::exchange(named.silent, !node.peers.alive(named.route.host)) || named.silent) continue;
    named.asked_at.reset();
    came_back = true;
  }
  return came_back;
}

void Lookup::read_again(Node& node, Seats& seats) {
  if (node.now() - read_at_ < patience_ || !node.load.may_resend()) return;
  patience_ = std::max(patience_, std::min(patience_ * 3 / 2, kLongestPatience));
  seats.ask_for_news(key.shard);
  read_homes(node, seats, /*overdue=*/true);
}

void Lookup::read_homes(Node& node, Seats& seats, bool overdue) {
  invariant(is_wide(), "only a wide lookup has an epoch to read at");
  read_at_ = node.now();
  // Those that are repeated have a pace, and are the first to show that a silent site is back.
  const SiteSet spared = overdue ? SiteSet{} : sites_spared(node);
  lacks_quorum_ |= !spared.empty();
  seats.send(key.shard, read(node), answered_ | ~panel_.voters | spared, overdue);
}

SiteSet sites_spared(const Node& node) {
  if (node.peers.has_quorum() || !is_storm(node)) return {};
  return SiteSet::first(node.settings.sites).where([&](SiteId site) { return !node.peers.site_alive(site); });
}

bool take_turn_to_ask(const Node& node, Peer& host) {
  if (node.clocks.awake() - host.asked_at < kBetweenPings) return false;
  host.asked_at = node.clocks.awake();
  return true;
}

void Lookup::ask_hosts(Node& node) {
  const Time now = node.clocks.awake();
  for (Named& named : named_) {
    Peer* host = named.absent ? nullptr : node.peers.find(named.route.host);
    if (host == nullptr) continue;
    const Duration patience = patience_for(node.peers.round_trip(*host));
    if (named.asked_at && now - *named.asked_at < patience) continue;
    if (!node.peers.alive(*host) && !take_turn_to_ask(node, *host)) continue;
    named.asked_at = now;
    node.transport.send(*host, query(node, msg::Asker::kLookup));
  }
  if (!answered_.empty() && !has_route())
    epoch_check_.ask(
        node, key, epoch_,
        {.id = id, .flow = key.flow, .asker = msg::Asker::kEpochCheck, .numbers = numbers_, .step = step_});
}

// The hosts are asked on another channel than the homes, so they answer even while those lag.
void Lookup::search(Node& node, TokenBucket& questions) {
  if (searched_at_ && node.now() - *searched_at_ < patience_for(node.peers.longest_round_trip())) return;
  if (node.load.behind() || node.clocks.starved() || !questions.open(node.now())) return;
  searched_at_ = node.now();
  if (!asked_the_dead_at_ && doubts_homes(node)) asked_the_dead_at_ = node.now();
  for (SiteId site = 0; site < node.settings.sites; ++site) search_site(node, site, questions);
}

void Lookup::search_site(Node& node, SiteId site, TokenBucket& questions) const {
  const bool asks_the_dead = doubts_homes(node);
  for (const HostRecord& host : *node.peers.membership()->sites[site].hosts) {
    if ((!asks_the_dead && node.peers.health(host.node.id) == Health::kDead) || has_denied(host.node.id))
      continue;
    questions.spend(node.now(), 1);
    node.transport.send(host.node.id, query(node, msg::Asker::kSearch));
  }
}

void Lookup::hear_denial(NodeId host) {
  const auto place = std::ranges::lower_bound(deniers_, host);
  if (place == deniers_.end() || *place != host) deniers_.insert(place, host);
  for (Named& named : named_) named.absent |= named.route.host == host;
}

Lookup::Named& Lookup::name(Route route) {
  auto* found = std::ranges::find(named_, route.host, [](const Named& known) { return known.route.host; });
  if (found == named_.end()) return named_.emplace_back(Named{route, has_denied(route.host)});
  if (route.hold == HoldId::kNone || route == found->route) return *found;
  // The host may have admitted a connection since it denied the tuple.
  *found = {.route = route, .by = found->by};
  return *found;
}

bool Lookup::hear(Node& node, Peer& home, const msg::Votes& votes) {
  const bool counts = is_wide() && votes.sure;
  bool news = votes.votes.size() != 1 || votes.behind;
  for (const Route& vote : votes.votes) {
    news |= named_.size() != 1 || named_.front().route != vote;
    news |= node.peers.health(vote.host) == Health::kDead;  // Its reset is due, and may need no quorum.
    Named& named = name(vote);
    if (counts) named.by.add(home.info.site);
    node.ask_about(vote.host, home);
  }
  if (!node.peers.site_alive(home.info.site)) crossed_at_ = node.now();
  if (votes.isns.known) isns_ = votes.isns;
  if (votes.proposed_ms > 0)
    proposed_at_ = std::min(proposed_at_.value_or(Time::max()), node.now() - votes.proposed_ms * 1ms);
  if (counts) answered_.add(home.info.site);
  rebuild_waits_ |= counts && votes.behind;
  // Of the homes that agree, only the one that completes the quorum changes anything, if there can be one.
  return news || answered_.size() == answers_needed(node) || lacks_quorum_;
}

// If our membership lags, a quorum of its seats may have been replaced or passed over without knowing. Any
// home that took part in that will tell us, so "nobody has it" needs every voter in sight.
size_t Lookup::answers_needed(const Node& node) const {
  const bool lags = node.peers.membership()->revision < node.peers.newest_revision();
  const bool needs_all = lags && candidates(node) == Candidates::kNone;
  return std::max(panel_.majority(), needs_all ? node.peers.voters_in_sight(panel_) : 0);
}

bool Lookup::homes_in_sight_answered(const Node& node) const {
  return answered_.size() >= std::min(node.peers.voters_in_sight(panel_), answers_needed(node));
}

// Half of an even panel are witnesses, but so is the other half.
bool Lookup::homes_answered(const Node& node) const {
  if (!homes_in_sight_answered(node) || answered_.size() < panel_.witnesses()) return false;
  return answered_.size() >= panel_.majority() || !half_may_go_on_alone(node) ||
         candidates(node) != Candidates::kNone;
}

bool Lookup::doubts_homes(const Node& node) const {
  return (node.peers.may_be_outvoted(panel_) || epoch_check_.is_in_doubt()) &&
         candidates(node) == Candidates::kNone;
}

bool Lookup::awaits_epoch_check(const Node& node) const {
  return candidates(node) == Candidates::kNone && homes_answered(node) && !epoch_check_.stands(node, key);
}

bool Lookup::checks_homes(const Node& node) const {
  return doubts_homes(node) && (asked_the_dead_at_ || quorum_answered(node));
}

// If the membership is known to lag, no answer can cover the newer hosts. The others must deny it all the
// same.
bool Lookup::awaits_hosts(const Node& node) const {
  if (!doubts_homes(node)) return false;
  const Duration farthest = node.peers.site(node.peers.sites_nearest_first().back()).round_trip;
  // One lost datagram must not end a connection. A UDP flow may be new, and has no time to ask again.
  const Duration patience = patience_for(farthest) + (key.flow.is_tcp() ? kBypassedWithin : Duration{});
  if (!asked_the_dead_at_ || node.now() - *asked_the_dead_at_ < patience) return true;
  return !denied_by_listed(node, Health::kSuspect);
}

bool Lookup::homes_fail(const Node& node, const Seats& seats) const {
  if (homes_in_sight_answered(node))
    return !homes_answered(node) && (!has_route() || candidates(node) == Candidates::kDead);
  if (seats.live_voters(key.shard).size() < std::min(node.peers.voters_in_sight(panel_), panel_.majority()))
    return true;
  return node.now() >= homes_overdue_at(node);
}

Time Lookup::homes_overdue_at(const Node& node) const {
  // A dead host's clients have no time to spare.
  const Duration spare = candidates(node) == Candidates::kDead ? Duration{} : kHomesLagAfter;
  return waiting_since_ + patience_for(node.peers.round_trip_to(panel_)) + spare;
}

Candidates Lookup::candidates(const Node& node) const {
  constexpr std::array kByHealth{Candidates::kAlive, Candidates::kSilent, Candidates::kDead};
  Candidates found = Candidates::kNone;
  for (const Named& named : named_) {
    if (named.absent) continue;
    const Health health = node.peers.proven_health(named.route.host);
    found = std::max(found, kByHealth[static_cast<size_t>(health)]);
  }
  return found;
}

Route Lookup::likeliest() const {
  Route route;
  for (const Named& named : named_) {
    if (!named.absent && route.hold == HoldId::kNone) route = named.route;
  }
  return route;
}

std::optional<Route> Lookup::agreed_route() const {
  const auto is_routed = [](const Named& named) {
    return !named.absent && named.route.hold != HoldId::kNone;
  };
  return std::ranges::count_if(named_, is_routed) == 1 ? std::optional(likeliest()) : std::nullopt;
}

// Once a quorum has named no other host, the seats of dead sites count against any other round as well.
bool Lookup::ties(const Node& node, const Named& named) const {
  if (named.absent || named.by.empty()) return false;
  const size_t dead_sites = panel_.voters.count(
      [&](SiteId site) { return node.peers.site_health(site) == Health::kDead && !named.by.has(site); });
  // A UDP flow may yet open if the witnesses are free to grant it, and an ICMP error would then end it.
  if (!key.flow.is_tcp() && named.by.size() + dead_sites < panel_.majority()) return false;
  return named.by.size() + (quorum_answered(node) ? dead_sites : 0) >= panel_.witnesses();
}

bool Lookup::denied_by_all(const Node& node, Health excused) const {
  // A membership that lags may lack the very host that has the connection.
  if (node.peers.membership()->revision < node.peers.newest_revision()) return false;
  return (excused != Health::kDead || node.peers.knows_every_host()) && denied_by_listed(node, excused);
}

bool Lookup::denied_by_listed(const Node& node, Health excused) const {
  if (!searched_at_) return false;
  const size_t closed_seats = panel_.voters.count(
      [&](SiteId site) { return answered_.has(site) || node.peers.site_health(site) == Health::kDead; });
  const auto is_settled = [&](const HostRecord& host) {
    // Nobody chooses a host that its monitors do not know yet, and the homes' bars cover the moment after.
    const bool unborn = registered_at(host.node.id) > node.peers.site(host.node.site).view.covers &&
                        node.peers.site_alive(host.node.site) && closed_seats >= panel_.witnesses();
    return has_denied(host.node.id) || node.peers.health(host.node.id) >= excused || unborn;
  };
  const Membership& membership = *node.peers.membership();
  // This is asked after each host's answer, so it goes on from the host that was lacking last time.
  auto& [site, place] = lacking_[excused == Health::kDead ? 0 : 1];
  for (size_t step = 0; step <= node.settings.sites;
       ++step, place = 0, site = (site + 1) % node.settings.sites) {
    for (const auto& hosts = *membership.sites[site].hosts; place < hosts.size(); ++place) {
      if (!is_settled(hosts[place])) return false;
    }
  }
  return true;
}

bool Lookup::search_goes_on(const Node& node, NodeId denier) const {
  const auto is_denier = [&](const Named& named) { return named.route.host == denier; };
  return searched_at_ && std::ranges::none_of(named_, is_denier) && !denied_by_listed(node, Health::kSuspect);
}

std::optional<Silence> Lookup::silence(const Node& node) const {
  std::optional<Silence> found;
  const auto add = [&](Duration trouble, SiteId site) {
    const Silence more{trouble + kSuspectAfter, node.peers.site(site).round_trip / 2};
    found =
        found ? Silence{std::min(found->length, more.length), std::max(found->one_way, more.one_way)} : more;
  };
  for (const Named& named : named_) {
    if (named.absent) continue;
    const Peer* host = node.peers.find(named.route.host);
    host != nullptr ? add(node.peers.trouble(*host), host->info.site) : add(kDeadAfter, node.self.site);
  }
  for (SiteId site = 0; !has_route() && site < node.settings.sites; ++site) {
    if (node.peers.site_alive(site) || node.peers.membership()->is_closed(site)) continue;
    add(node.peers.site_trouble(site), site);
    if (node.peers.has_quorum()) continue;
    // A site that has only lost its forwarders is silent long before the way to its hosts is cut.
    for (const HostRecord& host : *node.peers.membership()->sites[site].hosts) {
      if (!has_denied(host.node.id)) add(node.peers.trouble(*node.peers.find(host.node.id)), site);
    }
  }
  return found;
}

bool Lookup::lacks_a_live_hosts_denial(const Node& node) const {
  if (has_route() || node.peers.has_quorum()) return false;
  const auto may_have_it = [&](const HostRecord& host) {
    return node.peers.alive(host.node.id) && !has_denied(host.node.id);
  };
  return node.settings.any_site([&](SiteId site) {
    return !node.peers.site_alive(site) &&
           std::ranges::any_of(*node.peers.membership()->sites[site].hosts, may_have_it);
  });
}

Facts Lookup::facts(const Node& node) const {
  invariant(is_wide(), "a hint proves nothing");
  const Peer* host = node.peers.find(likeliest().host);
  const bool counts = !awaits_hosts(node);
  return {
      .tcp = key.flow.is_tcp(),
      .since_own_pause = node.clocks.since_pause(),
      .quorum_in_sight = node.peers.has_quorum(),
      .isolated = node.peers.isolated(),
      .silent_together = !node.peers.has_quorum() && silent_together(node),
      .longest_trip = node.peers.longest_round_trip() / 2,
      .since_quorum = node.peers.since_quorum(),
      .since_quorum_lost = node.peers.since_quorum_lost(),
      .since_crossed = crossed_at_ ? node.now() - *crossed_at_ : Duration::max(),
      .since_asked = since_asked(node),
      .candidates = candidates(node),
      .routed = has_route(),
      .sites_lost = host != nullptr ? sites_lost_with(node, *host) : 0,
      .stalled = host != nullptr && node.peers.stalled(*host),
      .tied = std::ranges::any_of(named_, [&](const Named& named) { return ties(node, named); }),
      .homes_answered = counts && homes_answered(node),
      .hosts_answered = counts && denied_by_all(node, Health::kDead),
      .sight_answered = homes_answered(node) || denied_by_all(node, Health::kSuspect),
      .epoch_stands = !awaits_epoch_check(node),
      .barred = node.now() < barred_until_ ? std::optional(barred_until_ - node.now()) : std::nullopt,
      .silence = silence(node),
  };
}

Duration Lookup::rest(const Node& node) const {
  const bool lacks_only_news =
      is_storm(node) && has_route() && !node.peers.has_quorum() && homes_in_sight_answered(node);
  Duration rest = quorum_answered(node) || lacks_only_news ? kLongestRest : patience_;
  if (awaits_epoch_check(node)) rest = std::min(rest, epoch_check_.rest(node.now()));
  if (awaits_hosts(node)) rest = std::min(rest, kBetweenPings);
  if (const Time overdue_at = homes_overdue_at(node); !quorum_answered(node) && overdue_at > node.now())
    rest = std::min(rest, overdue_at - node.now());
  for (const Named& named : named_) {
    const Peer* host = named.absent ? nullptr : node.peers.find(named.route.host);
    if (host != nullptr && node.peers.alive(*host))
      rest = std::min(rest, patience_for(node.peers.round_trip(*host)));
  }
  return rest;
}

}  // namespace ff
