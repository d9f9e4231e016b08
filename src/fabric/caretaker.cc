#include "fabric/caretaker.h"

#include <map>

#include "fabric/common/epochs.h"
#include "fabric/home/recall.h"
#include "fabric/home/route_waiters.h"
#include "fabric/ingress/route_cache.h"

namespace ff {
namespace {

constexpr size_t kMaxWaiting = 16384;
constexpr size_t kMaxDatagrams = 4096;
// Long enough for etcd to elect a leader.
constexpr Duration kRegistersWithin = 4s;
constexpr Duration kMonitorsSpeakWithin = kBeat + 10ms;
// Until then, word from another site may be a dead forwarder's last, and the registration is likely to come
// sooner than a detour would end.
constexpr Duration kOtherSitesCountAfter = 200ms;
constexpr Duration kBetweenRecalls = 3s;
constexpr Duration kBetweenAsks = 30ms;

}  // namespace

// All that needs an id.
struct Caretaker::Speaker {
  // A forwarder that has just spoken, and its clock at that time.
  struct Heard {
    SiteId site = 0;
    Ballot clock{};
    Time at{};
  };

  Speaker(Settings settings, const NodeInfo& self, Ports& ports, Time started)
      : node(std::move(settings), self, 0, ports, started), started_at(started) {}

  void read(std::span<const Letter> letters) {
    for (const Letter& letter : letters) node.read(letter, *this);
  }
  void on(const Peer& /*from*/, const msg::Beat& beat) { node.clocks.adopt(beat.clock); }
  void on(const Peer& from, const msg::View& view) { hear(from, view.clock); }
  void on(const Peer& from, const msg::Report& report) { hear(from, report.clock); }
  void on(const Peer& /*from*/, const msg::Page& page) {
    for (const msg::Listed& listed : page.entries) learn(listed.flow, listed.route);
  }
  void on(const Peer& /*from*/, const msg::Found& found) { learn(found.flow, found.route); }
  void on(const Peer& from, const msg::NotMine& not_mine) {
    routes.erase(node.hasher.key(not_mine.flow), {from.info.id, not_mine.hold});
  }
  void on(Peer& from, const msg::Read& read) {
    const CachedRoute* route = uses_routes() ? routes.find(node.hasher.key(read.flow)) : nullptr;
    if (route == nullptr) return waiters.add(from, read.flow);
    node.post.send(from, msg::Found{read.flow, {route->host, route->hold}});
  }

  void hear(const Peer& monitor, Ballot clock) {
    node.clocks.adopt(clock);
    // One that has just started has yet to adopt the fabric's clock. After that, our packets would seem old.
    if (clock + kDeadline / 2 < node.clocks.ballot()) return;
    if (monitor.info.site != node.self.site && !has_run_for(kOtherSitesCountAfter)) return;
    news |= monitors.insert_or_assign(monitor.info.id, Heard{monitor.info.site, clock, node.now()}).second;
  }

  void learn(const Flow& flow, Route route) {
    if (route.hold == HoldId::kNone) return;
    routes.put(node.hasher.key(flow), route);
    waiters.tell(flow, route);
    news = true;
  }

  bool has_run_for(Duration span) const { return node.now() - started_at >= span; }
  bool is_alone() const { return monitors.empty() && node.peers.membership() != nullptr; }
  // While other forwarders run, tuples change hands without our knowing.
  bool uses_routes() const { return is_alone() || !has_run_for(kRegistersWithin); }

  // False if the packet has to wait.
  bool send(Bytes bytes, Time received, bool may_ask) {
    if (node.now() - received >= kDeadline) return false;
    const Packet packet = parse_packet(bytes, Direction::kToServer);
    const Key key = node.hasher.key(packet.flow);
    const bool may_be_open = packet.kind <= PacketKind::kIcmpError && !packet.is_syn();
    // A SYN that came too late there would go unanswered.
    const bool may_pass = !packet.is_syn() || node.now() - received < kDeadline / 2;
    if ((may_be_open && tunnel(packet, key)) || (may_pass && pass_on(bytes, key, received))) {
      node.counters.add(Counter::kPlayerPackets);
      return true;
    }
    if (may_be_open && may_ask && is_alone()) ask_sibling(key);
    return false;
  }

  bool tunnel(const Packet& packet, const Key& key) {
    CachedRoute* route = uses_routes() ? routes.find(key) : nullptr;
    if (route == nullptr) return false;
    node.post.send(route->host, msg::Data{route->hold, packet.bytes});
    node.counters.add(Counter::kTunnelled);
    if (!packet.has(tcp::kRst)) routes.renew(*route);
    return true;
  }

  // The packet's time is given on the monitor's own clock, which can only make it seem older.
  bool pass_on(Bytes packet, const Key& key, Time received) {
    absl::InlinedVector<NodeId, kMaxSites> near;
    absl::InlinedVector<NodeId, kMaxSites> far;
    for (const auto& [id, heard] : monitors) (heard.site == node.self.site ? near : far).push_back(id);
    const auto& choices = near.empty() ? far : near;
    if (choices.empty()) return false;
    const NodeId monitor = choices[key.position() % choices.size()];
    const Heard& heard = monitors.at(monitor);
    const Ballot on_its_clock =
        heard.clock + std::chrono::floor<std::chrono::milliseconds>(received - heard.at);
    node.post.send(monitor, msg::Passed{on_its_clock, packet});
    node.counters.add(Counter::kLookupPassedOn);
    return true;
  }

  // The process that was last registered with the number of the shard's local home.
  NodeId recaller_of(ShardId shard) const {
    const SiteMembers& site = node.peers.membership()->sites[node.self.site];
    if (site.seating->seats.empty()) return NodeId::kNone;
    const NodeId holder = site.seating->seats[shard].holder;
    const NodeId successor = successor_of(site, holder);
    return successor != NodeId::kNone ? successor : holder;
  }

  bool recalls(ShardId shard) const {
    const Peer* recaller = node.peers.find(recaller_of(shard));
    return recaller != nullptr && recaller->info.address == node.self.address;
  }

  void ask_sibling(const Key& key) {
    if (!recalls(key.shard)) node.post.send(recaller_of(key.shard), msg::Read{0, key.flow, Revision::kNone});
  }

  std::vector<std::pair<Flow, Route>> list_routes() const {
    std::vector<std::pair<Flow, Route>> listed;
    for (uint32_t shard = 0; uses_routes() && shard < node.settings.shards; ++shard) {
      routes.table().select(
          static_cast<ShardId>(shard), [](const CachedRoute&) { return true; },
          [&](const auto& flow, const CachedRoute& cached) {
            listed.emplace_back(flow.unpack(), Route{cached.host, cached.hold});
          });
    }
    return listed;
  }

  Time tick() {
    std::erase_if(monitors, [&](const auto& entry) {
      return node.now() - entry.second.at >= 2 * kMonitorsSpeakWithin;
    });
    waiters.tick();
    routes.tick();
    if (!is_alone()) return Time::max();
    if (!has_run_for(kMonitorsSpeakWithin)) return started_at + kMonitorsSpeakWithin;
    if (recall_timer.due(node.now())) recall = {};
    return recall.run(node, [this](ShardId shard) { return recalls(shard); });
  }

  void refuse_if_syn(Bytes bytes) {
    const Packet packet = parse_packet(bytes, Direction::kToServer);
    node.counters.add(Counter::kPlayerPackets);
    if (!packet.is_syn() || !node.is_genuine(packet) || !find_service(node.settings.services, packet.flow))
      return node.counters.add(Counter::kDropTooOld);
    node.counters.add(Counter::kRefusedTimeout);
    node.refuse_player(packet.flow, packet.seq);
  }

  Node node;
  Time started_at;
  std::map<NodeId, Heard> monitors;
  RouteCache routes{node};
  RouteWaiters waiters{node};
  RecallSweep recall;
  Periodic recall_timer{kBetweenRecalls};
  bool news = false;  // Waiting packets may have a way now.
};

Caretaker::Caretaker(Settings settings, const NodeInfo& self, Ports& ports, Duration wall_clock, Time now)
    : wall_clock_(wall_clock),
      started_at_(now),
      speaker_(std::make_unique<Speaker>(std::move(settings), self, ports, now)) {}

Caretaker::~Caretaker() = default;

// Once this process is registered, the others soon retire its predecessor, and may know of that before we do.
void Caretaker::speak_as(NodeId id) {
  Node& before = speaker_->node;
  if (id <= before.self.id) return;
  before.post.flush_all();
  NodeInfo self = before.self;
  self.id = id;
  auto next = std::make_unique<Speaker>(before.settings, self, before.ports, started_at_);
  next->node.clocks.advance(before.now());
  next->node.clocks.adopt(before.clocks.ballot());
  next->node.counters = before.counters;
  next->node.post.number_from(unused_sequence());
  if (membership_) next->node.peers.on_membership(membership_);
  for (const auto& [flow, route] : speaker_->list_routes()) next->learn(flow, route);
  speaker_ = std::move(next);
}

uint64_t Caretaker::unused_sequence() const {
  return Post::sequence_at(wall_clock_ + (speaker_->node.now() - started_at_) + 1ms);
}

void Caretaker::on_player_packets(std::span<const Bytes> packets, Time received, Time now) {
  speaker_->node.clocks.advance(now);
  release_waiting();
  for (const Bytes packet : packets) {
    if (speaker_->send(packet, received, /*may_ask=*/true)) continue;
    if (waiting_.size() == kMaxWaiting) {
      speaker_->node.counters.add(Counter::kDropBacklogFull);
    } else {
      waiting_.push_back({{packet.begin(), packet.end()}, received});
    }
  }
}

void Caretaker::on_datagrams(std::span<const Bytes> datagrams, Time now) {
  speaker_->node.clocks.advance(now);
  for (const Bytes datagram : datagrams) {
    speak_as(speaker_->node.post.receiver_of(datagram));
    if (datagrams_.size() == kMaxDatagrams) datagrams_.pop_front();
    datagrams_.emplace_back(datagram.begin(), datagram.end());
  }
  speaker_->node.receive(datagrams, *speaker_);
}

void Caretaker::on_membership(std::shared_ptr<const Membership> membership, Time now) {
  speaker_->node.clocks.advance(now);
  const NodeInfo self = speaker_->node.self;
  for (const ForwarderRecord& record : *membership->sites[self.site].forwarders) {
    if (record.node.address == self.address) speak_as(record.node.id);
  }
  if (speaker_->node.self.id == NodeId::kNone) return;
  speaker_->node.post.flush_all();
  membership_ = std::move(membership);
  speaker_->node.peers.on_membership(membership_);
}

void Caretaker::release_waiting() {
  const Time now = speaker_->node.now();
  const bool may_ask = now >= ask_again_at_;
  if (!std::exchange(speaker_->news, false) && !may_ask) return;
  if (may_ask) ask_again_at_ = now + kBetweenAsks;
  std::erase_if(waiting_, [&](const Waiting& packet) {
    return speaker_->send(packet.bytes, packet.received, may_ask);
  });
}

void Caretaker::expire_waiting() {
  for (; !waiting_.empty() && speaker_->node.now() - waiting_.front().received >= kDeadline;
       waiting_.pop_front())
    speaker_->refuse_if_syn(waiting_.front().bytes);
}

Time Caretaker::tick(Time now) {
  speaker_->node.clocks.advance(now);
  const Time recall_due = speaker_->tick();
  expire_waiting();
  release_waiting();
  speaker_->node.post.flush_all();
  return std::min(
      {recall_due, ask_again_at_, waiting_.empty() ? Time::max() : waiting_.front().received + kDeadline});
}

// The router takes longer to return than etcd to answer. A last resort draws players only if they have no
// other way in, and after a while a forwarder that is merely cut off serves them better.
Announcement Caretaker::announcement() const {
  return !speaker_->has_run_for(kRegistersWithin) || speaker_->is_alone() ? Announcement::kLastResort
                                                                          : Announcement::kWithdrawn;
}

void Caretaker::hand_over(Forwarder& forwarder, Time now) {
  Node& node = speaker_->node;
  node.clocks.advance(now);
  expire_waiting();
  node.post.flush_all();
  Forwarder::Legacy legacy{.spoke_as = node.post.has_sent() ? node.self.id : NodeId::kNone,
                           .unused_sequence = unused_sequence(),
                           .counters = node.counters,
                           .routes = speaker_->list_routes()};
  forwarder.inherit(legacy);
  for (const std::vector<uint8_t>& datagram : std::exchange(datagrams_, {}))
    forwarder.on_datagram(datagram, now);
  for (const Waiting& packet : std::exchange(waiting_, {})) {
    const Bytes bytes = packet.bytes;
    forwarder.on_player_packets({&bytes, 1}, packet.received, now);
  }
}

}  // namespace ff
