#include "fabric/lookup/pending_resets.h"

#include "fabric/lookup/grace.h"
#include "fabric/lookup/lookup.h"

namespace ff {
namespace {

constexpr size_t kMostClients = size_t{1} << 22;
constexpr size_t kDroppedPerTick = 1024;
constexpr Duration kBetweenReviews = kBeat / 2;
constexpr size_t kCrowd = 1000;  // With more resets due, the first RSTs matter more than their copies.
constexpr uint8_t kMostTries = 8;

}  // namespace

// Cases that begin after a hitch still probe in time. Too many could not, and would overload the forwarder
// just as the way comes back.
bool PendingResets::may_expect_quorum() const {
  if (node_.peers.has_quorum()) return true;
  const Duration waited = node_.peers.since_quorum_lost();
  return is_crowd() ? waited < kOutageAllowed : has_many_players_ && waited < kHitchAwaitedFor;
}

bool PendingResets::is_worth_waiting_for(NodeId host) const {
  const Health health = node_.peers.health(host);
  return health == Health::kDead || (health == Health::kSuspect && may_expect_quorum());
}

// Only a stay at its ingress can end such a host's client, and that takes a case.
bool PendingResets::lacks_verdict(NodeId id) const {
  const Peer* host = node_.peers.find(id);
  return host != nullptr && node_.peers.health(*host) == Health::kSuspect && !node_.peers.stalled(*host) &&
         node_.peers.trouble(*host) + kSuspectAfter >= kVerdictOverdueAfter;
}

// 0 if there is none.
uint64_t PendingResets::id_of(const Key& key, std::optional<uint32_t> ack) {
  const uint64_t id = newest_id(key);
  const Client* client = find(id);
  return client != nullptr && client->flow == key.flow && client->ack == ack.value_or(client->ack) ? id : 0;
}

uint64_t PendingResets::append(const Key& key, const Client& client) {
  if (const uint64_t older = newest_id(key)) ids_.erase(key.hash, older);
  const uint64_t id = clients_.end_id();
  clients_.push_back(client);
  ids_.add(key.hash, id);
  Host& host = hosts_[client.host];
  host.clients.push_back(id);
  host.health = std::max(host.health, Health::kSuspect);
  return id;
}

NodeId PendingResets::see_again(const Key& key, uint32_t ack, Time seen_at, bool has_bytes) {
  const uint64_t id = id_of(key, ack);
  Client* client = find(id);
  if (client == nullptr || !is_worth_waiting_for(client->host) || lacks_verdict(client->host))
    return NodeId::kNone;
  client->seen_at = std::max(client->seen_at, seen_at);
  switch (client->state) {
    case State::kKept:
      // A packet with no bytes may answer the probe of that home, whose own sight of the client is too old.
      if (has_bytes && node_.now() - client->added_at < kDeadline) break;
      client->state = State::kAsked;
      ask_or_wait(id, *client, key.shard);
      break;
    case State::kAsked:
      break;
    case State::kReset:
      if (!keeps_tuples_closed(client->host)) return NodeId::kNone;
      [[fallthrough]];
    case State::kProved:
      if (!settle(id, *client)) due_.push_back(id);
      break;
    case State::kVoid:
    case State::kDone:
      client->state = State::kDone;
      return NodeId::kNone;
  }
  return client->host;
}

bool PendingResets::add(const Key& key, const Sighting& sighting) {
  if (!node_.settings.takes(Shortcut::kPendingResets)) return false;
  if (clients_.size() >= kMostClients || lacks_verdict(sighting.host)) return false;
  const uint64_t id = append(key, {sighting, node_.now(), {}, NodeId::kNone, State::kAsked});
  ask_or_wait(id, clients_.back(), key.shard);
  return true;
}

void PendingResets::add_kept(const Key& key, const Sighting& sighting) {
  if (is_in_grace(node_, key.flow, sighting.host)) return;
  const Client* known = find(id_of(key, sighting.ack));
  if ((known == nullptr || known->state == State::kDone) && clients_.size() < kMostClients)
    append(key, {sighting, node_.now(), {}, NodeId::kNone, State::kKept});
}

void PendingResets::on_seen_elsewhere(const Key& key, uint32_t ack) {
  Client* client = probed_.empty() ? nullptr : find(id_of(key, ack));
  if (client != nullptr && client->tries > 0 &&
      (client->state == State::kProved || client->state == State::kVoid))
    client->tries = kMostTries;
}

void PendingResets::on_closed(const msg::Closed& closed) {
  Client* client = probed_.empty() ? nullptr : find(id_of(node_.hasher.key(closed.flow), std::nullopt));
  if (client != nullptr && client->state == State::kProved && client->tries > 0 && client->isns.known &&
      closed.seq == client->isns.client)
    client->tries = kMostTries;
}

// After a hitch the far sites are heard last, and their hosts' clients need no question.
bool PendingResets::may_ask_about(NodeId id) const {
  const Peer* host = node_.peers.find(id);
  if (host == nullptr || node_.peers.health(*host) == Health::kDead) return true;
  return node_.peers.has_quorum() && (node_.peers.since_quorum() >= kLongestTrip + kBeat ||
                                      node_.peers.trouble(*host) >= kTroubleAtVerdict);
}

void PendingResets::ask_or_wait(uint64_t id, Client& client, ShardId shard) {
  if (!may_ask_about(client.host)) {
    hosts_.at(client.host).has_unasked = true;
    return;
  }
  asked_.emplace_back(id, node_.clocks.awake());
  ask(id, client, shard);
}

// The local home lies on the way to the voters, whether or not it is one.
void PendingResets::ask(uint64_t id, Client& client, ShardId shard) {
  client.home = seats_.first_live_home(shard, node_.self.site);
  client.tried_at = node_.clocks.awake();
  node_.counters.add(Counter::kLookupLocal);
  node_.transport.send(client.home, msg::Lost{id, ++client.tries, client.flow, client.ack, client.host});
}

void PendingResets::on_finding(const Peer& home, const msg::Finding& finding) {
  Client* client = find(finding.id);
  if (client == nullptr || client->state != State::kAsked) return;
  Progress& progress = homes_[home.info.id];
  progress.answered_at = node_.clocks.awake();
  if (finding.tries == client->tries)
    progress.answered_up_to = std::max(progress.answered_up_to, client->tried_at);
  if (!finding.is_proved) return hand_to_lookup(*client);
  client->state = State::kProved;
  client->tries = 0;
  client->isns = finding.isns;
  if (node_.peers.proven_health(client->host) == Health::kDead) due_.push_back(finding.id);
}

void PendingResets::hand_to_lookup(Client& client) {
  client.state = State::kDone;
  look_up_(client);
}

bool PendingResets::keeps_tuples_closed(NodeId host) const {
  return !node_.peers.alive(host) && !node_.peers.stopped(host);
}

bool PendingResets::settle(uint64_t id, Client& client) {
  if (node_.peers.proven_health(client.host) != Health::kDead) return true;
  if (const Duration left = spared_for(node_, client.flow, client.host); left > Duration{}) {
    Time& until = hosts_.at(client.host).spared_until;
    until = std::min(until, node_.now() + left);
    return true;
  }
  const Duration age = client.state == State::kVoid ? Duration::max() : node_.now() - client.seen_at;
  const Decision decision = decide({.since_own_pause = node_.clocks.since_pause(),
                                    .since_asked = age,
                                    .candidates = Candidates::kDead,
                                    .tied = true});
  if (decision.action == Action::kProbe) {
    if (client.tries == 0 && follow_probe(id)) probed_.push_back(id);
    return true;
  }
  if (decision.action != Action::kEnd) return false;
  if (std::exchange(client.state, State::kReset) == State::kReset) {
    node_.notifier.repeat(client.flow, client.ack);
  } else {
    const bool spares_copies = due_.size() > kCrowd && keeps_tuples_closed(client.host);
    node_.notifier.reset_uncounted(client.flow, client.ack, decision.proof, client.host, spares_copies);
  }
  return true;
}

void PendingResets::follow_hosts() {
  for (auto& [id, host] : hosts_) {
    const Health health = is_worth_waiting_for(id) ? node_.peers.proven_health(id) : Health::kAlive;
    if (Peer* silent = health == Health::kSuspect ? node_.peers.find(id) : nullptr;
        silent != nullptr && take_turn_to_ask(node_, *silent))
      node_.transport.send(*silent, msg::Query{0, find(host.clients.back())->flow, msg::Asker::kHome});
    if (std::exchange(host.health, health) == health && node_.now() < host.spared_until) continue;
    host.spared_until = Time::max();
    if (health == Health::kDead) host.clients.each([this](uint64_t one) { due_.push_back(one); });
    if (health != Health::kAlive) continue;
    host.clients.each([this](uint64_t one) {
      Client& client = *find(one);
      const bool is_owed = (client.state == State::kAsked && client.tries > 0) ||
                           client.state == State::kProved || client.state == State::kVoid;
      client.state = is_owed ? State::kVoid : State::kDone;
      client.tries = 0;
    });
  }
}

void PendingResets::find_unasked() {
  for (auto& [id, host] : hosts_) {
    if (host.health == Health::kAlive) host.has_unasked = false;
    if (!host.has_unasked || !may_ask_about(id)) continue;
    host.has_unasked = false;
    host.clients.each([this](uint64_t one) { unasked_.push_back(one); });
  }
}

Time PendingResets::ask_unasked() {
  for (; !unasked_.empty(); unasked_.pop_front()) {
    Client* client = find(unasked_.front());
    if (client == nullptr || client->state != State::kAsked || client->tries > 0) continue;
    if (!pace_.take(node_.now())) return pace_.opens_at() + 1ms;
    ask_or_wait(unasked_.front(), *client, node_.hasher.key(client->flow).shard);
  }
  return Time::max();
}

Time PendingResets::settle_due() {
  constexpr size_t kAhead = 8;
  for (; !due_.empty(); due_.pop_front()) {
    if (const uint64_t* later = due_.find(due_.first_id() + kAhead)) clients_.prefetch(*later);
    Client* client = find(due_.front());
    if (client == nullptr || (client->state != State::kProved && client->state != State::kVoid)) continue;
    if (!pace_.take(node_.now())) return pace_.opens_at() + 1ms;
    if (!settle(due_.front(), *client)) return node_.now() + kBeat;
  }
  return Time::max();
}

bool PendingResets::follow_question(uint64_t id, Duration patience) {
  Client* client = find(id);
  if (client == nullptr || client->state != State::kAsked) return false;
  const Time now = node_.clocks.awake();
  const Duration waited = now - client->tried_at;
  const bool has_failed = !node_.peers.alive(client->home);
  if (node_.peers.health(client->host) != Health::kDead) patience = std::max(patience, kDeadline / 2);
  if (waited < patience && !has_failed) return true;

  // A lookup costs several times as much, but has other ways to find the answer.
  Progress& home = homes_[client->home];
  const bool is_stuck = std::min(now - home.answered_at, node_.now() - client->added_at) >= kCaseLasts;
  if (lookups_.take(node_.now()) || ((is_stuck || client->tries >= kMostTries) && node_.load.may_resend())) {
    hand_to_lookup(*client);
    return false;
  }
  limits_.note_backlog();
  if (client->tries >= kMostTries) return true;
  // Shards have different voters, so answers may pass each other by a round trip.
  const bool is_lost = home.answered_up_to > client->tried_at + node_.peers.longest_round_trip();
  // If the last questions were lost, only the answer to a new one can show it.
  const bool prods = now - std::max(home.answered_at, home.prodded_at) >= kBetweenReviews;
  const bool is_due = waited >= patience * (1 << client->tries) / 2;
  if ((has_failed || (is_due && (is_lost || prods))) && node_.peers.has_quorum()) {
    home.prodded_at = now;
    ask(id, *client, node_.hasher.key(client->flow).shard);
  }
  return true;
}

// The last sight of this client is too old to show where it is.
bool PendingResets::follow_probe(uint64_t id) {
  Client* client = find(id);
  if (client == nullptr || (client->state != State::kProved && client->state != State::kVoid) ||
      client->tries >= kMostTries)
    return false;
  if (node_.peers.health(client->host) != Health::kDead) {
    client->tries = 0;
    return false;
  }
  const Time now = node_.clocks.awake();
  if (client->tries > 0 &&
      (now - client->tried_at < kBetweenProbes * (1 << client->tries) / 2 || node_.load.behind()))
    return true;
  ++client->tries;
  client->tried_at = now;
  node_.notifier.probe(client->flow, client->isns, Counter::kProbeDyingHost);
  return true;
}

void PendingResets::review() {
  review_at_ = node_.now() + kBetweenReviews;
  // Beside a dark voter, a small panel's other two may be far away.
  const bool are_partial = node_.peers.membership()->panels->are_partial;
  const Duration patience =
      patience_for(are_partial ? node_.peers.longest_round_trip() : node_.peers.roll_round_trip());
  const bool has_failures = std::exchange(failures_seen_, node_.peers.failures()) != node_.peers.failures();
  const Time asked_by = node_.clocks.awake() - (has_failures ? Duration{} : patience);
  std::erase_if(asked_, [&](const auto& one) {
    return one.second <= asked_by && !follow_question(one.first, patience);
  });
  std::erase_if(probed_, [&](uint64_t id) { return !follow_probe(id); });
}

void PendingResets::drop_old() {
  for (size_t done = 0; done < kDroppedPerTick && !clients_.empty(); ++done) {
    Client& oldest = clients_.front();
    if (node_.now() - oldest.added_at < kClientKeptFor) return;
    if (oldest.state == State::kAsked) hand_to_lookup(oldest);
    const Key key = node_.hasher.key(oldest.flow);
    if (newest_id(key) == clients_.first_id()) ids_.erase(key.hash, clients_.first_id());
    const auto host = hosts_.find(oldest.host);
    host->second.clients.pop_front();
    if (host->second.clients.empty()) hosts_.erase(host);
    clients_.pop_front();
  }
  if (!clients_.empty()) return;
  ids_ = {};
  homes_.clear();
}

Time PendingResets::tick() {
  const Time now = node_.now();
  Time due = Time::max();
  if (!clients_.empty()) {
    follow_hosts();
    find_unasked();
    due = std::min(settle_due(), ask_unasked());
    if (now >= review_at_ && !node_.load.inbox_behind()) review();
    if (!asked_.empty() || !probed_.empty()) due = std::min(due, std::max(review_at_, now + 1ms));
    drop_old();
  }
  // After a pause, the news that a host has returned or stopped may still be unread.
  if (node_.clocks.since_pause() < kSuspectAfter) return std::min(due, now + kBeat);
  return std::min(due,
                  node_.notifier.repeat_resets(std::bind_front(&PendingResets::keeps_tuples_closed, this)));
}

void PendingResets::serialize(Archive& archive) {
  uint64_t first_id = clients_.first_id();
  archive(first_id);
  if (archive.loading()) clients_ = LongQueue<Client>(first_id);
  for (size_t index = 0, count = archive.count(clients_.size()); index < count; ++index) {
    Client client = archive.loading() ? Client{} : *find(first_id + index);
    archive(client);
    if (client.state != State::kAsked) client.tries = 0;
    if (!archive.loading()) continue;
    const uint64_t id = append(node_.hasher.key(client.flow), client);
    if (client.state != State::kAsked) continue;
    if (client.tries > 0) asked_.emplace_back(id, node_.clocks.awake());
    if (client.tries == 0) unasked_.push_back(id);
  }
}

}  // namespace ff
