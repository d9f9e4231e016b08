#include "fabric/ingress/openings.h"

#include "fabric/home/collector.h"

namespace ff {
namespace {

constexpr size_t kMaxOpenings = 262144;
constexpr Duration kAddressWait = 2ms;
constexpr size_t kStartsPerTick = 32;
// From the suspicion of a forwarder: the rest of the router's gap, and the client's second.
constexpr Duration kResendsFollowFor = 1750ms;

// An agent in another site if there is one, since a site's nodes may fail together.
const Peer* choose_backstop(const Node& node, const Key& key, NodeId silent_host) {
  const Peer* silent = node.peers.find(silent_host);
  const Peer* local = nullptr;
  for (size_t step = 0; step < node.settings.sites; ++step) {
    const auto site = static_cast<SiteId>((key.shard + step) % node.settings.sites);
    const std::vector<HostRecord>& hosts = *node.peers.membership()->sites[site].hosts;
    if (hosts.empty() || (silent != nullptr && silent->info.site == site)) continue;
    const Peer* host = node.peers.find(hosts[key.position() % hosts.size()].node.id);
    if (node.peers.health(*host) != Health::kAlive) continue;
    if (site != node.self.site) return host;
    local = host;
  }
  return local;
}

}  // namespace

Openings::Openings(const IngressParts& parts, AddressProof& proof, HandBack hand_back)
    : node_(parts.node),
      seats_(parts.seats),
      cache_(parts.cache),
      resets_(parts.resets),
      proof_(proof),
      budget_(parts.budget),
      hand_back_(std::move(hand_back)),
      running_since_(node_.clocks.awake()) {}

bool Openings::has_room() const { return openings_.size() < kMaxOpenings; }

void Openings::on_syn(const Key& key, const Packet& syn, Time received) {
  if (Opening* earlier = openings_.find(key.flow)) {
    if (earlier->isn == syn.seq) return on_copy(*earlier);
    end(*earlier);
  }
  if (!proof_.admits(key, syn.bytes, received)) return;
  Backlog backlog;
  if (has_room() && backlog.keep(node_, budget_, syn.bytes, received)) {
    begin(key, std::move(backlog), syn.seq, true);
  } else {
    resets_.refuse(key.flow, syn.seq, msg::Refusal::kBusy);
  }
}

// Once the first copy has gone, the server may have turned it away, and this one is the client's answer to
// that.
void Openings::on_copy(Opening& opening) {
  if (std::exchange(opening.copy_expected, false) || node_.now() >= opening.deadline) return;
  if (opening.chosen) return admit(opening);
  opening.copy_waiting = opening.offered_to != NodeId::kNone;
}

bool Openings::on_reset(const Key& key, uint32_t seq) {
  const std::optional<AddressProof::Answer> answer = proof_.take_answer(key, seq);
  if (!answer) return false;
  const Packet syn = parse_packet(answer->syn, Direction::kToServer);
  if (!syn.is_syn() || syn.flow != key.flow) return true;
  on_syn(key, syn, answer->received);
  if (Opening* opening = openings_.find(key.flow)) opening->copy_expected = true;
  return true;
}

void Openings::open_udp(const Key& key, Backlog backlog, bool looked_up, std::optional<Time> new_since) {
  if (openings_.find(key.flow) != nullptr) return;
  backlog.drop_expired(node_);
  if (backlog.empty() || !has_room()) {
    hand_back_(key, {},
               {backlog.empty() ? msg::Refusal::kTimeout : msg::Refusal::kBusy, NodeId::kNone, looked_up,
                node_.now(), new_since});
  } else {
    begin(key, std::move(backlog), 0, looked_up).new_since = new_since;
  }
}

bool Openings::keep(const Key& key, Bytes packet, Time received) {
  Opening* opening = openings_.find(key.flow);
  if (opening != nullptr) opening->backlog.keep(node_, budget_, packet, received);
  return opening != nullptr;
}

Openings::Opening& Openings::begin(const Key& key, Backlog backlog, uint32_t isn, bool persist) {
  Opening& opening = openings_.add(key);
  opening.answer_by = opening.deadline = backlog.front().received + kDeadline;
  opening.backlog = std::move(backlog);
  opening.isn = isn;
  opening.persist = persist;
  opening.put_off = node_.load.behind() || !put_off_.empty();
  if (opening.put_off) {
    put_off_.push_back(opening.id);
    openings_.schedule(opening, opening.deadline);
  } else {
    start(opening);
  }
  return opening;
}

void Openings::start(Opening& opening) {
  opening.put_off = false;
  opening.direct = seats_.health(opening.key.shard, node_.self.site) != Health::kAlive;
  ask_for_round(opening);
}

// New connections get the time that open ones leave. A short queue is served in order, so that nobody starves
// who could have been served. In a long one the newest go first, since their rounds can still end in time.
// The rest are refused only at their deadline: a client that is refused at once comes back at once.
void Openings::start_some() {
  if (serving_.due(node_.now())) served_before_ = std::exchange(served_, 0);
  while (!put_off_.empty() && openings_.find(put_off_.front()) == nullptr) put_off_.pop_front();
  for (size_t count = 0; count < kStartsPerTick && !put_off_.empty() && !node_.load.behind(); ++count) {
    Opening* opening = openings_.find(put_off_.front());
    if (opening == nullptr || !is_long_queue(*opening)) {
      put_off_.pop_front();
    } else {
      opening = openings_.find(put_off_.back());
      put_off_.pop_back();
    }

    ++served_;
    if (opening != nullptr && node_.now() < opening->deadline) start(*opening);
  }
}

// Its oldest's age alone would not do: while the newest go first, the oldest only grow older.
bool Openings::is_long_queue(const Opening& oldest) const {
  return node_.now() + kDeadline - oldest.deadline >= kLongQueue &&
         put_off_.size() > std::max(served_, served_before_);
}

// The queue is mostly the flood's own SYNs, which came before it was noticed.
void Openings::challenge_put_off() {
  std::erase_if(put_off_, [&](uint64_t id) {
    Opening* opening = openings_.find(id);
    if (opening == nullptr) return true;
    const Backlog::Kept& first = opening->backlog.front();
    if (!opening->key.flow.is_tcp() || proof_.admits(opening->key, first.bytes, first.received)) return false;
    end(*opening);
    return true;
  });
}

void Openings::ask_for_round(Opening& opening) {
  const ShardId shard = opening.key.shard;
  if (opening.direct && !seats_.mine(shard)) node_.counters.add(Counter::kRoundDirect);
  const NodeId runner = opening.direct ? node_.self.id : seats_.holder(shard, node_.self.site);
  node_.post.send(runner, msg::Open{opening.id, opening.key.flow, opening.isn, opening.persist});
  opening.direct = runner == node_.self.id;
  await_round(opening);
}

void Openings::await_round(Opening& opening) {
  const Duration wait = patience_for(patience_for(node_.peers.quorum_round_trip()));
  openings_.schedule(opening, std::min(node_.now() + wait, opening.deadline));
}

void Openings::on_proposed(Peer& from, const msg::Proposed& proposed) {
  Opening* opening = openings_.find(proposed.id);
  if (opening == nullptr || opening->chosen || node_.now() + kOfferWaits >= opening->deadline) return;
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
  const bool lapsed = node_.now() + kDeadline - opening->deadline >= kOfferWaits;
  if (host == nullptr || !offered || lapsed || opening->copy_waiting) return retry(*opening);
  await_mine(*opening, *host);  // The collector has most likely admitted it already.
}

void Openings::admit(Opening& opening) {
  const msg::Chosen& chosen = *opening.chosen;
  Peer* host = node_.peers.find(chosen.host);
  if (host == nullptr) return openings_.schedule(opening, node_.now() + kAddressWait);
  // A SYN's refusal would cross the host's answer, and leave the server with a socket in the next SYN's way.
  const Duration round_trip = node_.peers.site(host->info.site).round_trip;
  if (opening.key.flow.is_tcp() && node_.now() + round_trip >= opening.answer_by) {
    if (node_.peers.health(*host) == Health::kAlive && !may_be_resend(opening)) {
      opening.answer_by = node_.now() + patience_for(round_trip);
      release_backstop(opening);
    } else if (opening.admitted_to == NodeId::kNone) {
      return openings_.schedule(opening, opening.answer_by);
    }
  }
  node_.post.send(*host, msg::Admit{node_.self.id, opening.id, chosen.ballot, chosen.epoch,
                                    opening.backlog.front().bytes});
  await_mine(opening, *host);
}

// A SYN does not say whether it is the first. If no forwarder that may have had the one before has failed,
// only chance can have lost that, and a late answer is far less likely than a needless refusal.
bool Openings::may_be_resend(const Opening& opening) const {
  const Peers& peers = node_.peers;
  const Time since =
      node_.clocks.awake() - (node_.now() - opening.backlog.front().received) - kResendsFollowFor;
  if (running_since_ > since || node_.last_resort()) return true;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    if (peers.site(site).troubled_since > since) return true;
  }
  return std::ranges::any_of(
      *peers.membership()->sites[node_.self.site].forwarders,
      [&](const ForwarderRecord& other) { return peers.find(other.node.id)->troubled_since > since; });
}

void Openings::await_mine(Opening& opening, const Peer& host) {
  node_.counters.add(Counter::kTunnelled);
  opening.admitted_to = host.info.id;
  const Duration wait = patience_for(node_.peers.site(host.info.site).round_trip) + kBeat;
  openings_.schedule(opening, std::min(node_.now() + wait, opening.answer_by));
}

void Openings::on_timer(Opening& opening) {
  if (opening.key.flow.is_tcp() && node_.now() < opening.deadline) tell_backstop(opening);
  retry(opening);
}

// Only slow openings pay for it. A quick one that dies with this forwarder leaves the router most of a second
// to move the client's next SYN.
void Openings::tell_backstop(Opening& opening) {
  if (node_.load.behind() || !backstops_.open(node_.now())) return;
  const Peer* agent = choose_backstop(node_, opening.key, opening.admitted_to);
  if (agent == nullptr || agent->info.id == opening.backstop) return;
  release_backstop(opening);
  backstops_.spend(node_.now(), 1);
  opening.backstop = agent->info.id;
  const Time leaves_agent = opening.answer_by - node_.peers.site(agent->info.site).round_trip / 2;
  const auto within_ms = static_cast<uint16_t>(to_ms(std::max(leaves_agent - node_.now(), Duration{})));
  node_.post.send(opening.backstop, msg::Owed{opening.key.flow, opening.isn, within_ms, false});
}

void Openings::release_backstop(Opening& opening) {
  if (const NodeId agent = std::exchange(opening.backstop, NodeId::kNone); agent != NodeId::kNone)
    node_.post.send(agent, msg::Owed{opening.key.flow, opening.isn, 0, true});
}

void Openings::end(Opening& opening) {
  release_backstop(opening);
  openings_.erase(opening);
}

void Openings::retry(Opening& opening) {
  if (node_.now() >= opening.answer_by)
    return fail(opening, opening.put_off ? msg::Refusal::kBusy : msg::Refusal::kTimeout);
  if (node_.now() >= opening.deadline) return openings_.schedule(opening, opening.answer_by);
  if (!opening.chosen)
    return std::exchange(opening.direct, true) ? await_round(opening) : ask_for_round(opening);
  if (node_.peers.health(opening.chosen->host) == Health::kDead)
    return fail(opening, msg::Refusal::kDeadHost);
  admit(opening);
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
  opening->direct = true;  // It is our clock that has just been put right.
  ask_for_round(*opening);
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

void Openings::fail(Opening& opening, msg::Refusal why) {
  const Key key = opening.key;
  const uint32_t isn = opening.isn;
  const Failure failure{why, opening.admitted_to, opening.persist, opening.deadline - kDeadline,
                        opening.new_since};
  Backlog backlog = std::move(opening.backlog);
  end(opening);
  if (key.flow.is_tcp()) {
    resets_.refuse(key.flow, isn, why);
    return;
  }
  if (failure.admitted_to != NodeId::kNone) backlog.pop_front();  // A tunnelled packet is never steered anew.
  hand_back_(key, std::move(backlog), failure);
}

Time Openings::tick() {
  start_some();
  const Time due = openings_.run(node_.now(), [this](Opening& opening) { on_timer(opening); });
  return put_off_.empty() ? due : std::min(due, node_.now() + (node_.load.behind() ? 1ms : 0ms));
}

void Openings::carry(Archive& archive) {
  archive(put_off_);
  openings_.carry(archive, [&](Opening& opening) {
    opening.backlog.carry(archive, budget_);
    archive(opening.put_off, opening.isn, opening.persist, opening.direct, opening.copy_expected,
            opening.copy_waiting, opening.deadline, opening.chosen, opening.admitted_to, opening.offered_to,
            opening.offered_at, opening.new_since, opening.backstop, opening.answer_by);
  });
}

}  // namespace ff
