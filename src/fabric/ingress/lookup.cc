#include "fabric/ingress/lookup.h"

namespace ff {
namespace {

constexpr Duration kLongestWait = 400ms;      // A lookup that lacks only a verdict is woken by it.
constexpr Duration kLongestPatience = 100ms;  // Beyond the first, which follows the links.
constexpr Duration kBetweenPings = 20ms;
constexpr Duration kBetweenAsks = 30ms;
constexpr Duration kHomesLagAfter = 300ms;  // Beyond their usual time.

// No round for another host can win while these votes stand. A dead host's stand for minutes, so the seats of
// dead sites count against such a round as well.
bool blocks_rounds(const Node& node, const Lookup::Named& named) {
  if (named.by.empty()) return false;
  size_t against = named.by.size();
  if (node.peers.health(named.route.host) == Health::kDead) {
    for (SiteId site = 0; site < node.settings.sites; ++site)
      against += node.peers.site_health(site) == Health::kDead && !named.by.has(site) ? 1 : 0;
  }
  return against >= node.settings.witnesses();
}

// A host that has rebooted is retired at once, and its clients' resets are due as for one that has just died.
Duration trouble_of(const Node& node, NodeId host) {
  if (const Peer* peer = node.peers.find(host)) return node.peers.trouble(*peer);
  if (node.peers.forgotten(host)) return kRetirementWait;
  return node.peers.retired(host) ? kStrandedAfter : Duration{};
}

}  // namespace

void Lookup::go_wide(Node& node, Seats& seats, bool bars) {
  node.counters.add(Counter::kLookupWide);
  if (!is_wide()) waiting_since_ = node.now();
  wide_at_ = node.now();
  bar_ = bars ? std::optional(next_bar(node)) : std::nullopt;
  search_skipped_ = false;
  epoch_ = seats.epoch(key.shard);
  replied_ = answered_ = {};
  deniers_.clear();
  patience_ = patience_for(node.peers.quorum_round_trip());
  for (Named& named : named_) named = {named.route};
  read_homes(node, seats);
}

// A bar also holds up the client's next try, so it is short unless the last one ended too soon.
Lookup::Bar Lookup::next_bar(const Node& node) {
  const Duration look_takes = patience_for(node.peers.longest_round_trip());
  const Duration length = std::min(look_takes * ++bars_raised_, kLongestBar);
  return {node.now() + length, node.clocks.ballot() + length};
}

QuestionId Lookup::question() const {
  const QuestionId plain(id);
  if (seq_) return plain.with_seq(*seq_);
  return bar_ ? plain.with_bar(bar_->ballot) : plain;
}

void Lookup::observe(Node& node, Seats& seats) {
  homes_alive_ = static_cast<uint8_t>(seats.homes_alive(key.shard));
  if (std::exchange(lacks_quorum_, !node.peers.has_quorum()) && !lacks_quorum_) {
    waiting_since_ = node.now();
    read_homes(node, seats);
  }
}

bool Lookup::read_again(Node& node, Seats& seats) {
  if (node.now() - read_at_ < patience_ || !node.load.may_resend()) return false;
  patience_ = std::max(patience_, std::min(patience_ * 3 / 2, kLongestPatience));
  seats.ask_for_news(key.shard);
  read_homes(node, seats);
  return true;
}

void Lookup::read_homes(Node& node, Seats& seats) {
  read_at_ = node.now();
  seats.send(key.shard, msg::Read{question().value(), key.flow, epoch_}, answered_);
}

// Until the lookup is wide it has no epoch, which asks for a hint.
void Lookup::ask_local_home(Node& node, const Seats& seats) const {
  Peer* home = node.peers.find(seats.hinter(key.shard));
  if (home == nullptr) return;
  home->owes_hint_since = std::min(home->owes_hint_since, node.clocks.awake());
  node.post.send(*home, msg::Read{question().value(), key.flow, epoch_});
}

bool Lookup::local_home_consents(Node& node, const Seats& seats, bool may_object) {
  if (!seats.alive(key.shard, node.self.site)) return true;
  if (local_.spoke_at == node.now() && !(may_object && local_.objects)) return true;
  local_.awaited = true;
  if (node.now() - local_.asked_at >= kBetweenAsks) {
    local_.asked_at = node.now();
    ask_local_home(node, seats);
  }
  return false;
}

// One answer from a host in trouble clears it for all its tuples, so it is asked about few of them.
void Lookup::ask_hosts(Node& node) {
  const Time now = node.clocks.awake();
  for (Named& named : named_) {
    Peer* host = named.absent ? nullptr : node.peers.find(named.route.host);
    if (host == nullptr) continue;
    const Duration patience = patience_for(node.peers.round_trip(*host));
    if (named.asked_at && now - *named.asked_at < patience) continue;
    if (!node.peers.alive(*host)) {
      if (now - host->asked_at < kBetweenPings) continue;
      host->asked_at = now;
    }
    named.asked_at = now;
    node.post.send(*host, msg::Query{question().value(), key.flow});
  }
}

void Lookup::search(Node& node, Allowance& questions) {
  searched_at_ = node.now();
  search_skipped_ = node.load.behind() || !questions.open(node.now());
  if (search_skipped_) return;
  const msg::Query query{bar_ ? question().for_search().value() : 0, key.flow};
  for (const SiteMembers& site : node.peers.membership()->sites) {
    questions.spend(node.now(), site.hosts->size());
    for (const HostRecord& host : *site.hosts) {
      if (node.peers.alive(host.node.id) && !has_denied(host.node.id)) node.post.send(host.node.id, query);
    }
  }
}

void Lookup::hear_denial(NodeId host, QuestionId asked) {
  if (!bar_ || asked.value() != question().for_search().value()) return;
  const auto place = std::ranges::lower_bound(deniers_, host);
  if (place == deniers_.end() || *place != host) deniers_.insert(place, host);
}

Lookup::Named& Lookup::name(Route route) {
  auto* found = std::ranges::find(named_, route.host, [](const Named& known) { return known.route.host; });
  if (found == named_.end()) return named_.emplace_back(Named{route});
  if (route.hold == HoldId::kNone || route == found->route) return *found;
  found->route = route;
  // The host may have admitted a UDP flow since it denied it, and an ICMP error would end that flow too.
  if (!key.flow.is_tcp() && std::exchange(found->absent, false)) {
    found->asked_at.reset();
    distrust_hints();
  }
  return *found;
}

bool Lookup::hear(Node& node, Peer& home, const msg::Votes& votes) {
  const bool counts = is_wide() && votes.sure;
  bool news = votes.votes.size() != 1 || votes.behind;
  for (const Route& vote : votes.votes) {
    news |= named_.size() != 1 || named_.front().route != vote;
    news |= node.peers.health(vote.host) == Health::kDead;  // Its reset is due, and may need no quorum.
    const size_t known = named_.size();
    Named& named = name(vote);
    if (named_.size() > known) last_named_at_ = node.now();
    if (counts) named.by.add(home.info.site);
    node.ask_about(vote.host, home);
  }
  replied_.add(home.info.site);
  if (counts) answered_.add(home.info.site);
  rebuild_waits_ |= counts && votes.behind;
  if (home.info.site == node.self.site) {
    news |= std::exchange(local_.awaited, false);
    local_.spoke_at = node.now();
    local_.objects = votes.elsewhere;
  }
  // Of the homes that agree, only the one that completes the quorum changes anything, if there can be one.
  return news || answers() == node.settings.quorum() || lacks_quorum_;
}

bool Lookup::is_witnessed(const Node& node) const {
  const size_t within_reach = std::min(node.peers.sites_alive(), node.settings.quorum());
  return answers() >= std::max(node.settings.witnesses(), within_reach);
}

bool Lookup::lacks_homes(const Node& node) const {
  return node.peers.has_quorum() && homes_alive_ < node.settings.quorum();
}

bool Lookup::awaits_new_homes(const Node& node) const {
  const size_t unsure = replied_.size() - answers();
  return is_wide() && homes_alive_ < node.settings.quorum() + unsure;
}

// The hosts are asked on another channel than the homes, so they answer even while those lag.
bool Lookup::needs_search(const Node& node) const {
  if (!node.peers.has_quorum() || answers() >= node.settings.witnesses() || agreed_route()) return false;
  if (node.now() - searched_at_ < patience_for(node.peers.longest_round_trip())) return false;
  return homes_alive_ < node.settings.witnesses() ||
         node.now() - waiting_since_ >= node.peers.quorum_round_trip() + kHomesLagAfter;
}

bool Lookup::denied_by_all(const Node& node, Duration given_up_after) const {
  const auto is_settled = [&](const HostRecord& host) {
    const NodeId other = host.node.id;
    const Health health = node.peers.health(other);
    return has_denied(other) || health == Health::kDead ||
           (health == Health::kSuspect && trouble_of(node, other) >= given_up_after);
  };
  const Membership& membership = *node.peers.membership();
  for (SiteId site = 0; site < node.settings.sites; ++site) {
    // A membership that lags may lack the very host that has the flow.
    if (node.peers.has_quorum() && membership.revision < node.peers.site(site).view.covers) return false;
    if (!std::ranges::all_of(*membership.sites[site].hosts, is_settled)) return false;
  }
  return true;
}

bool Lookup::has_route() const {
  return any_candidate([](const Named& named) { return named.route.hold != HoldId::kNone; });
}

std::optional<Route> Lookup::agreed_route() const {
  std::optional<Route> route;
  for (const Named& named : named_) {
    if (named.absent || named.route.hold == HoldId::kNone) continue;
    if (route) return std::nullopt;
    route = named.route;
  }
  return route;
}

bool Lookup::names_host_in_trouble(const Node& node) const {
  return any_candidate([&](const Named& named) { return !node.peers.alive(named.route.host); });
}

std::optional<Duration> Lookup::least_trouble(const Node& node) const {
  std::optional<Duration> least;
  for (const Named& named : named_) {
    if (!named.absent) least = std::min(least.value_or(Duration::max()), trouble_of(node, named.route.host));
  }
  return least;
}

Holder Lookup::holder(const Node& node, bool client_waits, bool may_open) const {
  if (!quorum_answered(node)) return Holder::kUndecided;
  Holder holder = Holder::kNobody;
  for (const Named& named : named_) {
    if (named.absent) continue;
    if (node.peers.health(named.route.host) != Health::kDead) {
      if (client_waits) return Holder::kUndecided;
    } else if (named.route.hold != HoldId::kNone || !may_open || blocks_rounds(node, named)) {
      holder = Holder::kDead;
    }
  }
  return holder;
}

bool Lookup::is_tied(const Node& node) const {
  return any_candidate([&](const Named& named) { return blocks_rounds(node, named); });
}

Duration Lookup::rest(const Node& node) const {
  Duration rest = quorum_answered(node) ? kLongestWait : patience_;
  if (local_.awaited) rest = std::min(rest, kBetweenAsks);
  for (const Named& named : named_) {
    const Peer* host = named.absent ? nullptr : node.peers.find(named.route.host);
    if (host != nullptr && node.peers.alive(*host))
      rest = std::min(rest, patience_for(node.peers.round_trip(*host)));
  }
  return rest;
}

}  // namespace ff
