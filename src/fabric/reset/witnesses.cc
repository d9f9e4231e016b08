#include "fabric/reset/witnesses.h"

#include "fabric/base/invariant.h"

namespace ff {
namespace {

constexpr size_t kMostEntries = size_t{1} << 22;

// A client that was last seen in a site that is silent with its host's may have a whole path there, should
// they be only cut off, and the host only have stalled.
bool may_be_served_unseen(const Node& node, NodeId seen_by, NodeId host_id) {
  const Peer* ingress = node.peers.find(seen_by);
  const Peer* host = node.peers.find(host_id);
  if (ingress == nullptr || host == nullptr || node.peers.site_alive(ingress->info.site)) return false;
  return !node.peers.site_alive(host->info.site) && node.peers.health(*host) != Health::kDead &&
         node.peers.trouble(*host) - node.peers.site_trouble(ingress->info.site) <= kOutageAllowed;
}

}  // namespace

// Null unless this home can witness that only a host in trouble has a vote for the tuple, and had admitted
// it.
Vote* Witnesses::sole_vote(const Key& key) const {
  Vote* sole = nullptr;
  const Vote* second =
      home_.votes().table().find(key, [&](Vote& vote) { return std::exchange(sole, &vote) != nullptr; });
  if (second != nullptr || sole == nullptr || sole->route().hold == HoldId::kNone) return nullptr;
  const bool may_be_lost = !node_.peers.alive(sole->host) && lookups_.resets().may_expect_quorum();
  return may_be_lost && home_.is_witness(key) ? sole : nullptr;
}

bool Witnesses::take(const msg::Moved& moved) {
  if (moved.host != NodeId::kNone || moved.is_copy) return false;
  const Packet packet = parse_packet(moved.packet, Direction::kToServer);
  if (packet.kind != PacketKind::kTcp || !packet.has(tcp::kAck | tcp::kRst)) return false;
  const Key key = node_.hasher.key(packet.flow);
  const Vote* vote = sole_vote(key);
  if (vote == nullptr) return false;
  if (packet.has(tcp::kRst)) {
    if (is_too_old(node_, moved.received)) return false;
    if (vote->finished || !pass_reset_to_silent_host(node_, vote->route(), packet))
      node_.counters.add(Counter::kDropNoRoute);
    on_closed({key.flow, packet.seq});
    return true;
  }
  const Time seen_at = node_.now() - time_between(moved.received, node_.clocks.ballot());
  if (!look_after(key, vote->host, packet.ack, seen_at)) return false;
  node_.transport.send(moved.ingress, msg::Kept{moved.id, vote->host});
  return true;
}

void Witnesses::on_closed(const msg::Closed& closed) {
  home_.on_closed(closed);
  lookups_.resets().on_closed(closed);
}

bool Witnesses::look_after(const Key& key, NodeId host, uint32_t ack, Time seen_at) {
  PendingResets& resets = lookups_.resets();
  return is_in_grace(node_, key.flow, host) ||
         resets.see_again(key, ack, seen_at, /*has_bytes=*/false) == host ||
         resets.add(key, {key.flow, ack, host, seen_at});
}

// A storm's first questions go only to the minders, for as long as the farthest can answer before the
// verdict. Any others go to every voter that may be there.
SiteSet Witnesses::whom_to_ask(const msg::Lost& lost, ShardId shard, const Minders& minders) const {
  const Seats& seats = home_.seats();
  const Panel panel = seats.panel(shard);
  const Peer* host = node_.peers.find(lost.host);
  if (copies_ >= node_.settings.storm_clients && node_.settings.takes(Shortcut::kFewWitnesses) &&
      lost.tries == 1 && host != nullptr &&
      node_.peers.trouble(*host) + 2 * kLongestTrip < kTroubleAtVerdict) {
    if (const SiteSet few = minders.first(panel.witnesses()); few.size() == panel.witnesses()) return few;
  }
  return panel.voters.where([&](SiteId site) {
    const Health health = seats.health(shard, site);
    return health == Health::kAlive || (health == Health::kSuspect && node_.peers.site_alive(site));
  });
}

void Witnesses::on_lost(Peer& owner, const msg::Lost& lost) {
  const Key key = node_.hasher.key(lost.flow);
  Seats& seats = home_.seats();
  const msg::Finding unproved{lost.id, lost.tries};
  const Panel panel = seats.panel(key.shard);
  const Minders minders(node_.peers, seats, key.shard);
  SiteSet asked = whom_to_ask(lost, key.shard, minders);
  if (!lost.flow.is_tcp() || questions_.size() >= kMostEntries || asked.size() < panel.witnesses())
    return node_.transport.send(owner, unproved);

  const msg::Witness witness{questions_.end_id(),
                             key.flow,
                             lost.host,
                             seats.epoch(key.shard),
                             lost.ack,
                             owner.info.id,
                             minders.first(1),
                             node_.hasher.shift_of(key)};
  Question& question = questions_.push_back({unproved, node_.now(), owner.info.id, {}, {}, panel});
  if (seats.votes(key.shard) && home_.is_witness(key))
    count(question, node_.self.site, testify(key, witness, /*minds=*/asked.has(node_.self.site)));
  if (question.owner == NodeId::kNone) return;
  if (seats.mine(key.shard)) asked.remove(node_.self.site);
  node_.counters.add(Counter::kLookupWitnesses);
  seats.send(key.shard, witness, ~asked);
}

void Witnesses::on_witness(Peer& home, const msg::Witness& witness) {
  const Key key = node_.hasher.key(witness.flow, witness.shift);
  const msg::Witnessed answer = testify(key, witness, /*minds=*/true);
  if (home_.seats().agree(home, key.shard, witness.epoch) && home_.is_witness(key))
    node_.transport.send(home, answer);
}

msg::Witnessed Witnesses::testify(const Key& key, const msg::Witness& witness, bool minds) {
  msg::Witnessed answer{witness.id};
  Vote* own = nullptr;
  home_.votes().table().each(key, [&](Vote& vote) {
    if (vote.host == witness.host) own = &vote;
    (vote.host == witness.host ? answer.voted : answer.rival) = true;
  });
  if (own == nullptr) return answer;
  answer.isns = own->isns();
  if (Host* host = minds ? keeper_for(witness.host, witness.owner) : nullptr) {
    const bool counts = !answer.rival && !own->counted && witness.counter.has(node_.self.site);
    host->witnessed.push_back({key.flow, counts, witness.ack, witness.owner, node_.now()});
    if (counts) ++host->uncounted[node_.services.find(key.flow).value_or(0)];
    own->counted |= counts;
    own->heard = true;
    host->spared_until =
        std::max(host->spared_until, node_.now() + spared_for(node_, key.flow, witness.host));
  }
  if (witness.owner != node_.self.id) lookups_.resets().on_seen_elsewhere(key, witness.ack);
  return answer;
}

void Witnesses::on_witnessed(const Peer& home, const msg::Witnessed& witnessed) {
  Question* question = questions_.find(witnessed.id);
  if (question != nullptr && question->owner != NodeId::kNone) count(*question, home.info.site, witnessed);
}

void Witnesses::count(Question& question, SiteId site, const msg::Witnessed& witnessed) {
  msg::Finding& finding = question.finding;
  if (!witnessed.rival) {
    question.answered.add(site);
    if (witnessed.voted) question.voted.add(site);
    if (witnessed.voted && !finding.isns.known) finding.isns = witnessed.isns;
    finding.is_proved = question.voted.size() >= question.panel.witnesses() ||
                        question.answered.size() >= question.panel.majority();
    if (!finding.is_proved) return;
  }
  node_.transport.send(std::exchange(question.owner, NodeId::kNone), finding);
}

void Witnesses::on_brief(const Peer& ingress, const msg::Brief& brief) {
  Host* host = keeper_for(brief.route.host, ingress.info.id);
  if (host == nullptr) return;
  host->briefed.push_back({brief.flow, false, brief.ack, ingress.info.id, node_.now()});
  const Key key = node_.hasher.key(brief.flow);
  if (Vote* vote = home_.votes().find(key, brief.route.host)) vote->heard = true;
  home_.votes().unsettle(key.shard);  // The auditor takes that back if the host is well.
}

Witnesses::Host* Witnesses::keeper_for(NodeId host, NodeId owner) {
  if (copies_ >= kMostEntries || node_.peers.alive(host)) return nullptr;
  ++copies_;
  owners_.insert(owner);
  return &hosts_[host];
}

void Witnesses::take_over(NodeId host, const Copy& copy) {
  if (may_be_served_unseen(node_, copy.owner, host)) return probe_again(copy.flow, host);
  const Key key = node_.hasher.key(copy.flow);
  const Vote* sole = key.flow.is_tcp() ? sole_vote(key) : nullptr;
  if (sole != nullptr && sole->host == host && look_after(key, host, copy.ack, copy.at)) return;
  // The lookup may need the client to speak again.
  if (Vote* vote = home_.votes().find(key, host)) forget(key, *vote);
  lookups_.on_silent_client(key, {host}, {.ack = copy.ack});
}

void Witnesses::take_over_from_failed() {
  if (absl::erase_if(owners_, [&](NodeId owner) { return !node_.peers.alive(owner); }) == 0) return;
  for (auto& [id, host] : hosts_) {
    for (LongQueue<Copy>* copies : {&host.witnessed, &host.briefed}) {
      for (size_t left = copies->size(); left > 0; --left, copies->pop_front()) {
        if (const Copy& copy = copies->front(); node_.peers.alive(copy.owner)) {
          copies->push_back(copy);
        } else {
          --copies_;
          take_over(id, copy);
        }
      }
    }
  }
}

void Witnesses::probe_again(const Flow& flow, NodeId host) {
  if (node_.peers.health(host) == Health::kDead) return;
  const Key key = node_.hasher.key(flow);
  home_.votes().table().each(key, [&](Vote& vote) { forget(key, vote); });
}

void Witnesses::forget(const Key& key, Vote& vote) {
  vote.heard = false;
  ++forgotten_[key.shard];
}

bool Witnesses::drop_old(NodeId id, Host& host, LongQueue<Copy>& copies, Duration kept_for) {
  const bool gives_up = !lookups_.resets().is_worth_waiting_for(id);
  for (; !copies.empty(); --copies_, copies.pop_front()) {
    const Copy& copy = copies.front();
    // One that came with no quorum in sight is of a case, which goes on without.
    const bool is_void = gives_up && (node_.peers.alive(id) || copy.at <= quorum_seen_at_);
    if (!is_void && node_.now() - copy.at < kept_for) break;
    if (is_void && !pace_.take(node_.now())) return false;
    probe_again(copy.flow, id);
    const auto uncounted = host.uncounted.find(node_.services.find(copy.flow).value_or(0));
    if (!copy.counts || uncounted == host.uncounted.end()) continue;
    if (--uncounted->second == 0) host.uncounted.erase(uncounted);
    if (Vote* vote = home_.votes().find(node_.hasher.key(copy.flow), id)) vote->counted = false;
  }
  return true;
}

Time Witnesses::tick() {
  const Time now = node_.now();
  for (; !questions_.empty(); questions_.pop_front()) {
    if (questions_.front().owner != NodeId::kNone && now - questions_.front().at < kClientKeptFor) break;
  }
  const bool has_news = std::exchange(changes_seen_, node_.peers.changes()) != node_.peers.changes();
  if (has_news) take_over_from_failed();
  if (node_.peers.has_quorum()) quorum_seen_at_ = now;
  if (hosts_.empty()) return Time::max();
  if (!has_news && now < review_at_) return review_at_;
  review_at_ = now + kBeat / 2;
  for (auto& [id, host] : hosts_) {
    if (node_.peers.health(id) == Health::kDead && now >= host.spared_until) {
      for (const auto& [service, count] : std::exchange(host.uncounted, {}))
        node_.counters.add(service, Counter::kResetDead, count);
    } else {
      host.undecided_at = now;
    }
    const Duration kept_for = now - host.undecided_at > kFailureKnownWithin ? kAnswerDue : kNumberCopiedFor;
    if (!drop_old(id, host, host.witnessed, kept_for) || !drop_old(id, host, host.briefed, kAnswerDue))
      review_at_ = pace_.opens_at() + 1ms;
  }
  const auto done = std::ranges::remove_if(hosts_, [&](const auto& one) {
    const auto& [id, host] = one;
    return host.witnessed.empty() && host.briefed.empty() &&
           (host.uncounted.empty() || node_.peers.alive(id));
  });
  hosts_.erase(done.begin(), done.end());
  invariant(!hosts_.empty() || copies_ == 0, "no client waits, so none is counted");
  return review_at_;
}

void Witnesses::serialize(Archive& archive) {
  std::vector<NodeId> ids;
  for (const auto& [id, host] : hosts_) ids.push_back(id);
  std::vector<NodeId> owners(owners_.begin(), owners_.end());
  archive(questions_, ids, owners, copies_, changes_seen_);
  owners_.insert(owners.begin(), owners.end());
  for (const NodeId id : ids) archive(hosts_[id]);
}

}  // namespace ff
