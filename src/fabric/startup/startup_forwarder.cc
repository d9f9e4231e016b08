#include "fabric/startup/startup_forwarder.h"

#include <set>

#include "fabric/cluster/reprieve.h"
#include "fabric/cluster/roster.h"
#include "fabric/connection/joiner.h"
#include "fabric/connection/moved_packets.h"
#include "fabric/dispatcher.h"
#include "fabric/replies/reply_relay.h"
#include "fabric/startup/fetched_routes.h"
#include "fabric/startup/meeting_places.h"
#include "fabric/startup/messages.h"
#include "fabric/startup/passer.h"
#include "fabric/startup/stuck_clients.h"
#include "fabric/startup/udp_refusals.h"

namespace ff {
namespace {

constexpr size_t kMaxWaiting = 16384;
constexpr size_t kMaxDatagrams = 4096;
// Long enough for etcd to elect a leader.
constexpr Duration kRegistersWithin = 4s;
constexpr Duration kBetweenAsks = 30ms;

bool is_missed(Contact contact) { return contact == Contact::kSuspect || contact == Contact::kDead; }

// The forwarder reads the kept datagrams too, and would relay a player's packet a second time.
bool has_been_relayed(const Opened& datagram, NodeId relay) {
  bool has_packets = false;
  msg::read_all(datagram.body, [&]<typename Message>([[maybe_unused]] const Message& message) {
    has_packets |= msg::kIn<Message, msg::mp_list<msg::Reply, msg::Fragment>>;
  });
  return has_packets && datagram.header.to == relay;
}

std::optional<std::pair<Flow, uint32_t>> syn_in(Bytes bytes) {
  const Packet packet = parse_packet(bytes, Direction::kToServer);
  return packet.is_syn() ? std::optional(std::pair(packet.flow, packet.seq)) : std::nullopt;
}

void give_up_on(Node& node, Bytes bytes) {
  const Packet packet = parse_packet(bytes, Direction::kToServer);
  node.counters.add(Counter::kPlayerPackets);
  if (!packet.is_syn() || !node.is_genuine(packet) || !find_service(node.settings.services, packet.flow))
    return node.counters.add(Counter::kDropTooOld);
  node.notifier.refuse(packet.flow, packet.seq, Counter::kRefusedTimeout);
}

uint64_t numbers_of_a_millisecond() { return Transport::sequence_at(1ms) - Transport::sequence_at(0ms); }

}  // namespace

// The parts that need an id, and which of them takes each message and packet.
struct StartupForwarder::Speaker {
  Speaker(Settings settings, const NodeInfo& self, Ports& ports, Time started)
      : node(std::move(settings), self, 0, ports, started), started_at(started) {
    node.transport.speak_as_startup_forwarder();
    replies.set_fit(false);  // Its id is about to be retired, so any registered exit is better.
  }

  void on(Peer& from, const msg::Beat& beat) {
    node.clocks.adopt(beat.clock);
    heard = std::max(heard, beat.known);
    const bool is_stranded = lacks_help() && !has_read_etcd() && has_run_for(kMonitorsSpeakWithin);
    if (is_stranded && beat.host) roster.on_heartbeat(from, /*has_membership=*/beat.known != Revision::kNone);
  }
  void on(Peer& from, const msg::Plea& plea) {
    if (node.peers.membership() == nullptr) return;
    vacancy.note(true, node.now());
    vacancy.answer(node, from, plea);
  }
  void on(Peer& from, const msg::Roster& piece) { roster.on_piece(from, piece); }
  void on(const Peer& from, const msg::View& view) {
    hear_monitor(from, view.clock, sites_missed(view, &msg::SiteView::contact));
    for (const msg::SiteView& site : view.sites) heard = std::max(heard, site.covers);
  }
  void on(const Peer& from, const msg::Report& report) {
    hear_monitor(from, report.clock, sites_missed(report, std::identity()));
    heard = std::max({heard, report.covers, report.known});
  }
  void on(const Peer& /*from*/, const msg::Page& page) {
    for (const msg::Listed& listed : page.entries) news |= routes.learn(listed.flow, listed.route, page.id);
    routes.share(page);
  }
  void on(const Peer& /*from*/, const msg::Found& found) { routes.check(found.flow, found.route); }
  void on(const Peer& from, const msg::Mine& mine) {
    news |= routes.learn(mine.flow, {from.info.id, mine.hold}, mine.id);
  }
  void on(const Peer& from, const msg::Absent& absent) { news |= refusals.on_absent(from, absent); }
  void on(const Peer& from, const msg::NotMine& not_mine) {
    routes.forget(not_mine.flow, {from.info.id, not_mine.hold});
  }
  // If every site returned its copy, each would be sent to every site again.
  void on(Peer& from, const msg::Moved& moved) {
    if (moved.ingress == from.info.id && (moved.host != NodeId::kNone || from.info.site == node.self.site))
      node.transport.send(from,
                          msg::Returned{moved.received, moved.host, {}, moved.packet, moved.name, moved.id});
  }
  void on(Peer& from, const msg::Lost& lost) { node.transport.send(from, msg::Finding{lost.id, lost.tries}); }
  void on(Peer& from, const msg::Read& read) {
    if (uses_routes()) routes.tell(from, read.flow);
  }
  void on(Peer& from, const msg::GetPass& question) { replies.on_get_pass(from, question); }
  void on(const Peer& from, const msg::Reply& reply) { replies.on_reply(from.info.id, reply); }
  // The predecessor's program may still take the tunnels for this id, and hand them to a device that is gone.
  // So an empty one, which tries that way, gets no answer, and its host turns to sealed datagrams.
  void on_reply_tunnel(Bytes datagram) {
    if (datagram.size() > ReplyHeader::kBytes) replies.on_tunnel(datagram);
  }
  void on(const Peer& /*from*/, const msg::Fragment& piece) { send_joined(joiner.join(piece), node.now()); }
  // Startup forwarders relay no packets, so only the direct way counts.
  void on(const Letter& letter, const msg::Present& present) {
    if (!letter.relayed) places.on_present(*letter.from, present);
  }
  void on(const Peer& from, const msg::Outdated& outdated) {
    skips_to = std::max(skips_to, node.transport.sequence_after(from, outdated));
  }
  void on(const KernelEcho& echo) { stuck.on_kernel_echo(echo); }

  void hear_monitor(const Peer& monitor, Ballot clock, size_t missed) {
    news |= passer.hear(monitor, clock, missed);
    if (monitor.info.site == node.self.site) vacancy.note(false, node.now());
  }
  size_t sites_missed(const auto& word, auto contact_of) {
    node.peers.hear_of(word.roll, word.sites.size());
    return node.settings.count_sites([&](SiteId site) {
      return site < word.sites.size() && is_missed(std::invoke(contact_of, word.sites[site]));
    });
  }
  bool has_run_for(Duration span) const { return node.now() - started_at >= span; }
  // kNone if its membership is a roster, and may lack hosts.
  Revision hosts_known_at() const {
    return has_read_etcd() ? node.peers.membership()->revision : roster.complete_at();
  }
  bool knows_every_host() const { return hosts_known_at() != Revision::kNone && hosts_known_at() >= heard; }
  bool has_read_etcd() const {
    return node.peers.membership() != nullptr && node.peers.membership()->revision != Revision::kNone;
  }
  bool is_alone() const { return passer.hears_nobody() && node.peers.membership() != nullptr; }
  // While other forwarders run, tuples change hands without our knowing, and our routes go stale.
  bool is_useful() const { return is_alone() || !has_run_for(kRegistersWithin); }
  bool lacks_help() const { return passer.hears_nobody() || passer.may_strand(); }
  bool fetches_routes() const { return lacks_help() && node.peers.membership() != nullptr; }
  bool uses_routes() const { return is_useful() || fetches_routes(); }
  std::vector<std::pair<Flow, Route>> routes_to_keep() const {
    if (!is_useful()) return {};
    return routes.list();
  }

  // False if the packet has to wait.
  bool send(Bytes bytes, Time received, bool may_ask) {
    if (node.now() - received >= kDeadline) return false;
    const Packet packet = parse_packet(bytes, Direction::kToServer);
    switch (packet.kind) {
      case PacketKind::kTcp:
      case PacketKind::kUdp:
      case PacketKind::kIcmpError:
        return steer(packet, /*may_be_open=*/!packet.is_syn(), received, may_ask);
      case PacketKind::kFragment:
        if (!fetches_routes()) break;
        send_joined(joiner.take(packet, received), received);
        return true;
      case PacketKind::kEchoRequest:
      case PacketKind::kUnsupported:
      case PacketKind::kTruncated:
      case PacketKind::kMalformed:
        break;
    }
    return steer(packet, /*may_be_open=*/false, received, may_ask);
  }

  void send_joined(std::optional<Bytes> whole, Time received) {
    if (!whole) return;
    const Packet packet = parse_packet(*whole, Direction::kToServer);
    if (!packet.has_tuple()) return node.counters.add(Counter::kDropUnsupported);
    if (!steer(packet, /*may_be_open=*/!packet.is_syn(), received, /*may_ask=*/true))
      joined.push_back({{whole->begin(), whole->end()}, received});
  }

  bool steer(const Packet& packet, bool may_be_open, Time received, bool may_ask) {
    const Key key = node.hasher.key(packet.flow);
    // A SYN that came too late there would go unanswered.
    const bool may_pass = !packet.is_syn() || node.now() - received < kDeadline / 2;
    const bool is_done = refusals.has_answered(packet.flow, received) ||
                         (may_be_open && may_reset && stuck.resets(packet, key, received)) ||
                         (may_be_open && uses_routes() && routes.tunnel(packet, key));
    const bool asks = !is_done && may_be_open && may_ask;
    if (asks && fetches_routes()) routes.ask_about(key);
    // A fetch may have been lost, and the site that gets the packet would reset its client before the next.
    if (asks && packet.kind == PacketKind::kTcp && fetches_routes() && passer.may_strand())
      routes.ask_every_host(packet.flow);
    if (is_done || (may_pass && passer.pass_on(packet.bytes, key, received))) {
      node.counters.add(Counter::kPlayerPackets);
      return true;
    }
    if (asks && is_alone()) refusals.pursue(packet, received, hosts_known_at());
    return false;
  }

  Time tick() {
    passer.tick();
    routes.tick();
    refusals.tick();
    may_reset = is_alone() && places.hears_every_site();
    may_reset ? stuck.tick(knows_every_host()) : stuck.forget_all();
    const bool reprieves = vacancy.hold(node.now());
    const bool asks = reprieves || (fetches_routes() && has_run_for(kMonitorsSpeakWithin));
    asks ? places.ask_around(reprieves) : places.forget_all();
    const Time pieces_due = move_pieces();
    if (!fetches_routes()) return pieces_due;
    return std::min(pieces_due, has_run_for(kMonitorsSpeakWithin) ? routes.ask_agents()
                                                                  : started_at + kMonitorsSpeakWithin);
  }

  // This forwarder may be their meeting place itself.
  Time move_pieces() {
    if (node.peers.find(node.self.id) == nullptr) return Time::max();  // It has no id to speak under.
    Time due = joiner.tick();
    for (; const std::optional<Letter> letter = node.transport.take_own(); due = node.now())
      dispatcher.read({&*letter, 1});
    return due;
  }

  Node node;
  Dispatcher<Speaker> dispatcher{node, *this};
  Time started_at;
  Passer passer{node, started_at};
  FetchedRoutes routes{node};
  UdpRefusals refusals{node};
  RosterFetch roster{node};
  ReplyRelay replies{node, node.transport, node.counters, node.ports};
  StuckClients stuck{node, routes};
  MeetingPlaces places{node};
  ReprieveGrounds vacancy;  // Its site has no monitor.
  Joiner joiner{node, std::bind_front(&MeetingPlaces::of, &places)};
  std::vector<Waiting> joined;  // They have no way yet.
  bool may_reset = false;       // Not beside a cut link, which registered forwarders would go round.
  uint64_t skips_to = 0;
  Revision heard = Revision::kNone;
  std::set<NodeId> earlier_ids;  // The process has sent under them.
  bool news = false;             // Waiting packets may have a way now.
};

StartupForwarder::StartupForwarder(Settings settings, const NodeInfo& self, Ports& ports, Duration wall_clock,
                                   Time now)
    : wall_clock_(wall_clock),
      started_at_(now),
      settings_(std::move(settings)),
      speaker_(std::make_unique<Speaker>(settings_, self, ports, now)) {}

StartupForwarder::~StartupForwarder() = default;

void StartupForwarder::set_cluster_keys(const std::vector<ClusterKey>& keys) {
  if (keys == settings_.keys.cluster) return;
  settings_.keys.cluster = keys;
  speaker_->node.transport.set_keys(keys);
}

// Once this process is registered, the others soon retire its predecessor, and may know of that before we do.
void StartupForwarder::follow_id() {
  Node& before = speaker_->node;
  if (id_.get() == before.self.id) return;
  before.transport.flush_all();
  NodeInfo self = before.self;
  self.id = id_.get();
  auto next = std::make_unique<Speaker>(settings_, self, before.ports, started_at_);
  next->node.clocks.advance(before.now());
  next->node.clocks.adopt(before.clocks.ballot());
  next->node.counters = before.counters;
  next->node.notifier.inherit(before.notifier);
  next->node.transport.number_from(unused_sequence());
  next->earlier_ids = std::move(speaker_->earlier_ids);
  if (before.transport.has_sent()) next->earlier_ids.insert(before.self.id);
  if (membership_) next->node.peers.on_membership(membership_);
  if (speaker_->is_useful()) next->routes.take_over(speaker_->routes);
  next->news = true;
  speaker_ = std::move(next);
}

uint64_t StartupForwarder::unused_sequence() const {
  return Transport::sequence_at(wall_clock_ + (speaker_->node.now() - started_at_) + 1ms) + numbers_skipped_;
}

// The wall clock has stepped back since an earlier start.
void StartupForwarder::skip_used_numbers() {
  const uint64_t next = std::exchange(speaker_->skips_to, 0);
  if (next == 0) return;
  numbers_skipped_ += next - std::min(next, unused_sequence());
  speaker_->node.transport.number_from(unused_sequence());
  speaker_->routes.ask_agents_again();
}

void StartupForwarder::on_player_packets(std::span<const Bytes> packets, Time received, Time now) {
  speaker_->node.clocks.advance(now);
  release_waiting();
  for (const Bytes packet : packets) {
    if (!send(packet, received, /*may_ask=*/true)) keep(packet, received);
    keep_joined();
  }
}

bool StartupForwarder::send(Bytes packet, Time received, bool may_ask) {
  if (!speaker_->send(packet, received, may_ask)) return false;
  if (const auto syn = waiting_syns_.empty() ? std::nullopt : syn_in(packet)) waiting_syns_.erase(*syn);
  return true;
}

// Another forwarder has a copy of this SYN, and answers it. Our refusal could cross the server's answer.
bool StartupForwarder::drops_as_overtaken(Bytes packet) {
  const auto syn = syn_in(packet);
  if (!syn || waiting_syns_.contains(*syn)) return false;
  for (const Counter counter : {Counter::kPlayerPackets, Counter::kDropTooOld})
    speaker_->node.counters.add(counter);
  return true;
}

void StartupForwarder::keep(Bytes packet, Time received) {
  if (waiting_.size() == kMaxWaiting) return speaker_->node.counters.add(Counter::kDropBacklogFull);
  if (const auto syn = syn_in(packet)) ++waiting_syns_[*syn];
  waiting_.insert(std::ranges::upper_bound(waiting_, received, {}, &Waiting::received),
                  {{packet.begin(), packet.end()}, received});
}

void StartupForwarder::keep_joined() {
  for (const Waiting& packet : std::exchange(speaker_->joined, {})) keep(packet.bytes, packet.received);
}

void StartupForwarder::on_datagrams(std::span<const Bytes> datagrams, Time now) {
  speaker_->node.clocks.advance(now);
  for (const Bytes datagram : datagrams) {
    if (speaker_->node.transport.receiver_of(datagram) != NodeId::kNone)
      id_.on_header(std::get<Opened>(read_unchecked(datagram)).header, now);
    follow_id();
  }
  for (const Bytes datagram : datagrams) {
    const std::variant<Opened, Unopened> read = read_unchecked(datagram);
    const Opened* opened = std::get_if<Opened>(&read);
    if (opened == nullptr || has_been_relayed(*opened, id_.get())) continue;
    if (datagrams_.size() == kMaxDatagrams) datagrams_.pop_front();
    datagrams_.emplace_back(datagram.begin(), datagram.end());
  }
  static_assert(handles_all<Speaker>(msg::ForStartup{}), "handle it, or list it in startup/messages.h");
  speaker_->dispatcher.receive(datagrams);
  skip_used_numbers();
  keep_joined();
  heard_ = std::max({heard_, speaker_->heard, registered_at(id_.get())});
  if (auto roster = speaker_->roster.take_news()) on_membership(std::move(roster), now);
}

void StartupForwarder::on_membership(std::shared_ptr<const Membership> membership, Time now) {
  speaker_->node.clocks.advance(now);
  if (membership_ && membership->revision < membership_->revision) return;
  id_.on_membership(*membership, speaker_->node.self);
  follow_id();
  if (speaker_->node.self.id == NodeId::kNone) return;
  speaker_->node.transport.flush_all();
  if (membership_) speaker_->routes.ask_agents_again();
  membership_ = std::move(membership);
  speaker_->node.peers.on_membership(membership_);
}

void StartupForwarder::release_waiting() {
  const Time now = speaker_->node.now();
  const bool may_ask = now >= ask_again_at_;
  if (!std::exchange(speaker_->news, false) && !may_ask) return;
  if (may_ask) ask_again_at_ = now + kBetweenAsks;
  std::erase_if(waiting_,
                [&](const Waiting& packet) { return send(packet.bytes, packet.received, may_ask); });
  keep_joined();
}

void StartupForwarder::expire_waiting() {
  for (; !waiting_.empty() && speaker_->node.now() - waiting_.front().received >= kDeadline;
       waiting_.pop_front()) {
    const Bytes packet = waiting_.front().bytes;
    if (drops_as_overtaken(packet)) continue;
    give_up_on(speaker_->node, packet);
    if (const auto syn = syn_in(packet); syn && --waiting_syns_[*syn] == 0) waiting_syns_.erase(*syn);
  }
}

Time StartupForwarder::tick(Time now) {
  speaker_->node.clocks.advance(now);
  const Time fetch_due = speaker_->tick();
  keep_joined();
  expire_waiting();
  release_waiting();
  speaker_->node.transport.flush_all();
  return std::min(
      {fetch_due, ask_again_at_, waiting_.empty() ? Time::max() : waiting_.front().received + kDeadline});
}

// The router takes longer to return than etcd to answer. A last resort draws players only if they have no
// other way in, and after a while a forwarder that is merely cut off serves them better.
Announcement StartupForwarder::announcement() const {
  return speaker_->is_useful() ? Announcement::kLastResort : Announcement::kWithdrawn;
}

bool StartupForwarder::has_waited_for_etcd() const { return speaker_->has_run_for(kResumeAfter); }

bool StartupForwarder::has_heard_beyond(const Membership& saved) const {
  return heard_ > saved.revision || (membership_ && membership_->revision > saved.revision);
}

void StartupForwarder::hand_over(Forwarder& forwarder, Time now, bool has_resumed) {
  Node& node = speaker_->node;
  node.clocks.advance(now);
  expire_waiting();
  node.transport.flush_all();
  // It may have gone back to its predecessor's id. Those that heard it under its own remember the numbers.
  const NodeId own = forwarder.status().self.id;
  const bool has_used_own = has_resumed || speaker_->earlier_ids.contains(own) ||
                            (node.self.id == own && node.transport.has_sent());
  Forwarder::Legacy legacy{.spoke_as = has_used_own ? own : NodeId::kNone,
                           // It may have begun with this very millisecond's numbers.
                           .unused_sequence = unused_sequence() + numbers_of_a_millisecond(),
                           .clock = node.clocks.ballot(),
                           .counters = node.counters,
                           .routes = speaker_->routes_to_keep(),
                           .notifier = &node.notifier};
  forwarder.inherit(legacy);
  if (has_resumed) datagrams_.clear();  // They were for this same id, and have been read.
  for (const std::vector<uint8_t>& datagram : std::exchange(datagrams_, {}))
    forwarder.on_datagram(datagram, now);
  for (const Waiting& packet : std::exchange(waiting_, {})) {
    const Bytes bytes = packet.bytes;
    if (!drops_as_overtaken(bytes)) forwarder.on_player_packets({&bytes, 1}, packet.received, now);
  }
}

}  // namespace ff
