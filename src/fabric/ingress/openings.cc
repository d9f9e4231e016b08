#include "fabric/ingress/openings.h"

#include "fabric/home/collector.h"

namespace ff {
namespace {

constexpr size_t kMaxOpenings = 262144;
constexpr Duration kAddressWait = 2ms;
constexpr size_t kStartsPerTick = 32;

}  // namespace

Openings::Openings(const IngressParts& parts, AddressProof& proof, const Recall& recall, HandBack hand_back)
    : node_(parts.node),
      seats_(parts.seats),
      cache_(parts.cache),
      proof_(proof),
      budget_(parts.budget),
      hand_back_(std::move(hand_back)),
      answers_(parts.node, recall) {}

bool Openings::has_room() const { return openings_.size() < kMaxOpenings; }

void Openings::on_syn(const Key& key, const Packet& syn, Time received) {
  if (Opening* earlier = openings_.find(key.flow)) {
    // The first copy has gone to its host, and may go no more. If the server turns it down, it needs this
    // one.
    const bool spent = node_.now() >= earlier->deadline() && node_.now() < earlier->answer.due;
    if (earlier->answer.isn == syn.seq && !spent) return on_copy(*earlier);
    end(*earlier);
  }
  if (!proof_.admits(key, syn.bytes, received)) return;
  Backlog backlog;
  if (has_room() && backlog.keep(node_, budget_, syn.bytes, received)) {
    begin(key, std::move(backlog), syn.seq, true);
  } else {
    node_.notifier.refuse(key.flow, syn.seq, msg::Refusal::kBusy);
  }
}

// Once the first copy has gone, the server may have turned it away, and this is the client's answer.
void Openings::on_copy(Opening& opening) {
  if (std::exchange(opening.copy_expected, false) || node_.now() >= opening.deadline()) return;
  if (opening.chosen) return pursue(opening);
  opening.copy_waiting = opening.offered_to != NodeId::kNone;
}

bool Openings::on_reset(const Key& key, uint32_t seq) {
  const Opening* waiting = openings_.find(key.flow);
  if (waiting != nullptr && waiting->answer.prompted && waiting->answer.isn == seq) return true;
  const std::optional<KeptSyns::Syn> answer = proof_.take_answer(key, seq);
  if (!answer) return false;
  const Packet syn = parse_packet(answer->bytes, Direction::kToServer);
  if (!syn.is_syn() || syn.flow != key.flow) return true;
  on_syn(key, syn, answer->received);
  if (Opening* opening = openings_.find(key.flow)) opening->copy_expected = true;
  return true;
}

void Openings::open_udp(const Key& key, Backlog backlog, bool looked_up, Time since) {
  if (openings_.find(key.flow) != nullptr) return;
  backlog.drop_expired(node_);
  if (backlog.empty() || !has_room()) {
    hand_back_(key, {},
               {backlog.empty() ? msg::Refusal::kTimeout : msg::Refusal::kBusy, NodeId::kNone, looked_up,
                node_.now(), since});
  } else {
    begin(key, std::move(backlog), 0, looked_up).since = since;
  }
}

bool Openings::keep(const Key& key, Bytes packet, Time received) {
  Opening* opening = openings_.find(key.flow);
  if (opening != nullptr) opening->backlog.keep(node_, budget_, packet, received);
  return opening != nullptr;
}

Openings::Opening& Openings::begin(const Key& key, Backlog backlog, uint32_t isn, bool persist) {
  Opening& opening = openings_.add(key);
  const Time received = backlog.front().received;
  opening.answer = {.isn = isn, .received = received, .due = received + kDeadline};
  opening.backlog = std::move(backlog);
  opening.persist = persist;
  opening.put_off = node_.load.behind() || !put_off_.empty();
  if (opening.put_off) {
    put_off_.join(opening.id, received);
    openings_.schedule(opening, opening.deadline());
  } else {
    start(opening);
  }
  return opening;
}

void Openings::start(Opening& opening) {
  opening.put_off = false;
  const ShardId shard = opening.key.shard;
  const bool home_lives = seats_.alive(shard, node_.self.site);
  ask_for_round(opening, home_lives ? seats_.holder(shard, node_.self.site) : node_.self.id);
}

// New connections get the time that open ones leave.
void Openings::start_some() {
  put_off_.tick(node_.now());
  for (size_t count = 0; count < kStartsPerTick && !put_off_.empty() && !node_.load.behind(); ++count) {
    Opening* opening = openings_.find(put_off_.take_next(node_.now()));
    if (opening != nullptr && node_.now() < opening->deadline()) start(*opening);
  }
}

// The queue is mostly the flood's own SYNs, which came before it was noticed.
void Openings::challenge_put_off() {
  put_off_.erase_if([&](uint64_t id) {
    Opening* opening = openings_.find(id);
    if (opening == nullptr) return true;
    const Backlog::Kept& first = opening->backlog.front();
    if (!opening->key.flow.is_tcp() || proof_.admits(opening->key, first.bytes, first.received)) return false;
    end(*opening);
    return true;
  });
}

void Openings::ask_for_round(Opening& opening, NodeId runner) {
  opening.last_round = runner == node_.self.id;
  if (opening.last_round && !seats_.mine(opening.key.shard)) node_.counters.add(Counter::kRoundDirect);
  node_.post.send(runner, msg::Open{opening.id, opening.key.flow, opening.answer.isn, opening.persist});
  await_round(opening, opening.answer.due);
}

void Openings::await_round(Opening& opening, Time at_latest) {
  const Duration wait = patience_for(patience_for(node_.peers.quorum_round_trip()));
  openings_.schedule(opening, std::min(node_.now() + wait, at_latest));
}

void Openings::on_proposed(Peer& from, const msg::Proposed& proposed) {
  Opening* opening = openings_.find(proposed.id);
  if (opening == nullptr || opening->chosen) return;
  // A second round, knowing no vote, might renew the other side of a tie, and then neither would be released.
  if (proposed.host == NodeId::kNone) {
    opening->last_round = true;
    return;
  }
  if (node_.now() + kOfferWaits >= opening->deadline()) return;
  opening->offered_to = proposed.host;
  opening->offered_at = proposed.ballot;
  node_.post.send(proposed.collector,
                  msg::Offer{opening->id, from.info.id, proposed.round, proposed.host, proposed.ballot,
                             proposed.epoch, proposed.stamp, opening->backlog.front().bytes});
}

void Openings::on_chosen(Peer& from, const msg::Chosen& chosen) {
  Opening* opening = openings_.find(chosen.id);
  if (opening == nullptr || opening->chosen) return;
  opening->chosen = chosen;
  node_.ask_about(chosen.host, from);
  const Peer* host = node_.peers.find(chosen.host);
  // A round that began again may have won with no collector.
  const bool offered = opening->offered_to == chosen.host && opening->offered_at == chosen.ballot;
  const bool lapsed = node_.now() - opening->answer.received >= kOfferWaits;
  if (host == nullptr || !offered || lapsed || opening->copy_waiting) return retry(*opening);
  await_mine(*opening, *host);  // The collector has most likely admitted it already.
}

void Openings::admit(Opening& opening) {
  const msg::Chosen& chosen = *opening.chosen;
  Peer* host = node_.peers.find(chosen.host);
  if (host == nullptr) return openings_.schedule(opening, node_.now() + kAddressWait);
  // A SYN's refusal would cross the host's answer, and leave the server with a socket in the next SYN's way.
  if (opening.key.flow.is_tcp() && !answers_.make_time_for(*host, opening.key, opening.answer) &&
      opening.admitted_to == NodeId::kNone)
    return openings_.schedule(opening, opening.answer.due);
  node_.post.send(*host, msg::Admit{node_.self.id, opening.id, chosen.ballot, chosen.epoch,
                                    opening.backlog.front().bytes});
  await_mine(opening, *host);
}

void Openings::await_mine(Opening& opening, const Peer& host) {
  node_.counters.add(Counter::kTunnelled);
  opening.admitted_to = host.info.id;
  const Duration wait = patience_for(node_.peers.round_trip(host)) + kBeat;
  openings_.schedule(opening, std::min(node_.now() + wait, opening.answer.due));
}

void Openings::pursue(Opening& opening) {
  Answer& answer = opening.answer;
  if (!opening.key.flow.is_tcp() || node_.now() >= opening.deadline()) return retry(opening);
  const Time again = opening.chosen ? answer.due : answers_.while_voting(opening.key, answer);
  answers_.leave_with_backstop(opening.key, answer, opening.admitted_to);
  if (opening.chosen || !opening.last_round || node_.now() >= again) return retry(opening);
  await_round(opening, again);
}

void Openings::retry(Opening& opening) {
  if (node_.now() >= opening.answer.due)
    return fail(opening, opening.put_off ? msg::Refusal::kBusy : msg::Refusal::kTimeout);
  if (node_.now() >= opening.deadline() || (!opening.chosen && opening.last_round))
    return openings_.schedule(opening, opening.answer.due);
  if (!opening.chosen) return ask_for_round(opening, node_.self.id);
  if (node_.peers.health(opening.chosen->host) == Health::kDead)
    return fail(opening, msg::Refusal::kDeadHost);
  admit(opening);
}

void Openings::end(Opening& opening) {
  answers_.release(opening.key, opening.answer);
  openings_.erase(opening);
}

void Openings::on_refused(const msg::Refused& refused) {
  Opening* opening = openings_.find(refused.id);
  if (opening != nullptr && !opening->chosen) fail(*opening, refused.why);
}

void Openings::on_rejected(Peer& from, const msg::Rejected& rejected) {
  node_.clocks.adopt(rejected.floor + kFloorLag);
  Opening* opening = openings_.find(rejected.flow);
  if (opening == nullptr || !opening->chosen || opening->chosen->host != from.info.id) return;
  opening->chosen.reset();
  opening->offered_to = NodeId::kNone;
  openings_.renew(*opening);
  ask_for_round(*opening, node_.self.id);  // It is our clock that has just been put right.
}

void Openings::on_mine(uint64_t id, Route route) {
  Opening* opening = openings_.find(id);
  if (opening == nullptr) return;
  const Key& key = opening->key;
  if (opening->copy_waiting && !opening->chosen) return cache_.put(key, route);
  node_.counters.add(Counter::kOpened);
  cache_.put(key, route, key.flow.is_tcp() ? proof_.handshake_begun() : 0);
  opening->backlog.pop_front();
  opening->backlog.tunnel(node_, route);
  end(*opening);
}

void Openings::on_open_already(const Key& key, Route route) {
  Opening* opening = openings_.find(key.flow);
  if (opening == nullptr || opening->admitted_to != NodeId::kNone) return;  // The Admit has its own answer.
  cache_.put(key, route);
  opening->backlog.tunnel(node_, route);
  end(*opening);
}

void Openings::fail(Opening& opening, msg::Refusal why) {
  const Key key = opening.key;
  const uint32_t isn = opening.answer.isn;
  const Failure failure{why,           opening.admitted_to, opening.persist, opening.answer.received,
                        opening.since, opening.offered_to};
  Backlog backlog = std::move(opening.backlog);
  end(opening);
  if (key.flow.is_tcp()) {
    node_.notifier.refuse(key.flow, isn, why);
    return;
  }
  if (failure.admitted_to != NodeId::kNone) backlog.pop_front();  // A tunnelled packet is never steered anew.
  hand_back_(key, std::move(backlog), failure);
}

Time Openings::tick() {
  start_some();
  const Time due = openings_.run(node_.now(), [this](Opening& opening) { pursue(opening); });
  return put_off_.empty() ? due : std::min(due, node_.now() + (node_.load.behind() ? 1ms : 0ms));
}

void Openings::carry(Archive& archive) {
  archive(put_off_);
  openings_.carry(archive, [&](Opening& opening) {
    opening.backlog.carry(archive, budget_);
    archive(opening.put_off, opening.answer, opening.persist, opening.last_round, opening.copy_expected,
            opening.copy_waiting, opening.chosen, opening.admitted_to, opening.offered_to, opening.offered_at,
            opening.since);
  });
}

}  // namespace ff
