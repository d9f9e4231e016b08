#include "fabric/offload/lent_routes.h"

#include <atomic>

namespace ff {
namespace {

// Health also changes with no news, as a silence grows.
constexpr Duration kReviewGap = kBeat / 5;
// Each ends with a ping, which has no datagram to ride on. A broken path is still left before TCP's second
// resend.
constexpr Duration kRound = 3 * kBeat;
// More of its stream is likely to be waiting, and must not be overtaken.
constexpr size_t kFullSegmentBytes = 1200;
constexpr Duration kBulkEndsAfter = 4 * kBeat;
constexpr Duration kFirstCardRest = 1s;
constexpr Duration kLongestCardRest = 1h;
constexpr int kTrialTunnelsInAReview = 4;  // They fill a round's sample.

bool has_counts(const PortCounts& counts) { return (load_once(counts.low) | load_once(counts.high)) != 0; }

}  // namespace

void LentRoutes::use(const RouteMemory& memory) {
  if (in_use()) {
    count();
    memory_.routes.lease_until(Time{});
  }
  take_back_all();
  memory_ = memory;
  if (!in_use()) return;
  *memory_.source = {node_.self.address.address, node_.self.site, node_.self.id,
                     static_cast<uint32_t>(node_.settings.max_datagram - TunnelHeader::kBytes),
                     memory_.source->ports};
  if (!free_tags_.empty()) return;
  for (uint32_t place = 1; place < memory_.hosts.size(); ++place) free_tags_.push_back(place);
}

// The programs go on with the old table meanwhile, since nothing is taken back before this returns. One that
// reads a table with the other's mask only misses its route.
void LentRoutes::move_to(const RouteTable& table) {
  const uint32_t now = SlotTime::of(node_.now());
  for (const LentRoute& route : std::exchange(memory_.routes.slots, table.slots)) {
    if (route.head.in_use() && !route.has_expired(now)) add(route);
  }
  store_once(memory_.routes.control->mask, memory_.routes.mask());
  store_once(memory_.routes.control->table, table.number);
  left_out_ = 0;
}

void LentRoutes::lend(const Flow& flow, Peer& host, HoldId hold, size_t payload_bytes) {
  const bool is_bulk = flow.is_tcp() && payload_bytes >= kFullSegmentBytes;
  const uint32_t tag = is_bulk ? LentRoute::kGivenBack : tag_of(host);
  if (tag == 0) return;
  SlotKey key = SlotKey::of(flow);
  // The kernel has not noted the flow's packets that are here.
  const auto note_left = [&](LeftAt& left_at) {
    if (!flow.is_tcp() && !left_at.is_set())
      left_at.set(memory_.routes.control->handling, SlotTime::ns_of(node_.now()));
  };
  const uint32_t now = SlotTime::of(node_.now());
  if (LentRoute* lent = memory_.routes.find(key)) {
    const uint32_t lent_tag = load_once(lent->host_tag);
    note_left(lent->head.key.left_at);
    if (lent_tag == tag && lent->hold == hold) return store_once(lent->head.heard_at, now);
    if (lent_tag == LentRoute::kGivenBack && lent->is_younger_than(kBulkEndsAfter, now)) return;
    SharedSlots<LentRoute>::remove(*lent);
  }
  note_left(key.left_at);
  add({{.heard_at = now, .key = key},
       node_.transport.tokens().make(flow, node_.self.id, host.info.id, hold),
       hold,
       tag});
}

void LentRoutes::lend(const Flow& flow, Route route) {
  if (Peer* host = in_use() ? node_.peers.find(route.host) : nullptr) lend(flow, *host, route.hold, 0);
}

void LentRoutes::add(const LentRoute& route) {
  const uint32_t now = SlotTime::of(node_.now());
  if (!memory_.routes.add(route, [&](const LentRoute& other) { return other.has_expired(now); })) ++left_out_;
}

void LentRoutes::take_back(const Flow& flow) const {
  if (!in_use()) return;
  if (LentRoute* lent = memory_.routes.find(SlotKey::of(flow))) SharedSlots<LentRoute>::remove(*lent);
}

void LentRoutes::take_back_all() {
  if (!in_use()) return;
  for (const auto& [id, host] : hosts_) release(host);
  hosts_.clear();
}

std::optional<Time> LentRoutes::last_use(const Flow& flow) const {
  LentRoute* lent = in_use() ? memory_.routes.find(SlotKey::of(flow)) : nullptr;
  if (lent == nullptr) return std::nullopt;
  // Left in its slot, it would seem young again when SlotTime has come round.
  if (lent->has_expired(SlotTime::of(node_.now()))) SharedSlots<LentRoute>::remove(*lent);
  return std::min(SlotTime::time_of(load_once(lent->head.heard_at), node_.now()), node_.now());
}

uint32_t LentRoutes::tag_of(Peer& peer) {
  if (const auto known = hosts_.find(peer.info.id); known != hosts_.end()) {
    known->second.is_wanted = true;
    return known->second.tag;
  }
  if (free_tags_.empty()) return 0;
  Host& host = hosts_[peer.info.id] = {.tag = free_tags_.front(), .is_wanted = true};
  free_tags_.pop_front();
  // The host may remember the rounds of an earlier tag, or of a predecessor.
  const auto round = static_cast<uint16_t>(node_.now().time_since_epoch() / kReviewGap);
  memory_.hosts[LentHost::place_of(host.tag)] = {.endpoint = node_.transport.endpoint_of(peer),
                                                 .round = round};
  std::atomic_thread_fence(std::memory_order_release);
  review(peer, host);
  return host.tag;
}

// The place's next tag matches none of the routes that still name it.
void LentRoutes::release(const Host& host) {
  store_once(memory_.hosts[LentHost::place_of(host.tag)].tag, uint32_t{0});
  free_tags_.push_back(host.tag + LentHost::kPlaces);
}

void LentRoutes::review(Peer& peer, Host& host) {
  LentHost& lent = memory_.hosts[LentHost::place_of(host.tag)];
  if (memory_.needs_socket(lent.endpoint)) return store_once(lent.tag, uint32_t{0});
  const bool is_direct = node_.peers.alive(peer) && node_.transport.paths().is_direct(peer);
  // While an agent is away, only a tunnel gets through, by the host's kernel.
  const uint32_t tag = is_direct || node_.peers.stalled(peer) ? host.tag : 0;
  if (lent.tag != tag) store_once(lent.tag, tag);
  if (const bool rests = node_.now() < host.card_rests_until; lent.skips_card != rests)
    store_once(lent.skips_card, rests);
  // The transport tries few broken paths a second, and after a burst of loss this thread would carry all the
  // others.
  if (!is_direct && node_.transport.paths().broken(peer)) host.is_wanted = true;
  check_ports(peer, host, lent);
  if (is_direct) try_widths(peer, host.widths, lent);
  if (is_direct && host.losses)
    fill_trials(peer, host.losses->on_trial(node_.now()) & lent.heard_ports, lent);
}

// Each source port may take another path, and none need take that of the sealed datagrams: tunnels skip
// netfilter, and have no checksum. So a port is used only for as long as the host hears it. The question
// waits a little for the round's last packets, and is a ping too.
void LentRoutes::check_ports(Peer& peer, Host& host, LentHost& lent) {
  if (node_.now() >= host.ask_at) {
    host.ask_at = Time::max();
    const uint16_t round = lent.round - 1;
    PortCounts& sent = lent.sent[round % 2];
    node_.transport.ping(
        peer, {round, {std::atomic_ref(sent.low).exchange(0), std::atomic_ref(sent.high).exchange(0)}});
    peer.sizes.note_sent(node_.settings.max_datagram);  // The kernel's may be of any size.
  } else if (node_.now() >= host.round_ends_at &&
             (host.is_wanted || std::ranges::any_of(lent.sent, has_counts))) {
    // Port 0 comes first, since every flow can use it.
    const uint16_t port = (lent.heard_ports & 1) == 0 ? 0 : lent.round % (kTunnelPorts - 1) + 1;
    if ((lent.heard_ports >> port & 1) == 0) try_port(peer, lent, port);
    store_once<uint16_t>(lent.round, lent.round + 1);
    host.is_wanted = false;
    host.round_ends_at = node_.now() + kRound;
    host.ask_at = node_.now() + kReviewGap;
  }
}

void LentRoutes::fill_trials(const Peer& peer, PortSet ports, LentHost& lent) {
  for (uint16_t port = 0; port < kTunnelPorts; ++port) {
    if ((ports >> port & 1) == 0) continue;
    for (int left = kTrialTunnelsInAReview;
         left > 0 && lent.counts(port, lent.round) && trial_tunnels_.take(node_.now()); --left)
      try_port(peer, lent, port);
  }
}

TunnelHeader LentRoutes::probe_for(const Peer& peer, const LentHost& lent, uint16_t port) const {
  return {.from = node_.self.id,
          .token = node_.transport.tokens().make({}, node_.self.id, peer.info.id, HoldId::kNone),
          .round = lent.round,
          .port = port,
          .is_counted = true};
}

void LentRoutes::try_port(const Peer& peer, LentHost& lent, uint16_t port) const {
  const TunnelHeader header = probe_for(peer, lent, port);
  memory_.probe(lent.endpoint, header, 0);
  lent.note_port(header);
}

void LentRoutes::try_widths(const Peer& peer, PortWidths& widths, const LentHost& lent) {
  const PortSet ports = widths.due(node_.now());
  if (ports == 0 || !long_tunnels_.open(node_.now())) return;
  long_tunnels_.spend(node_.now(), std::popcount(ports));
  const uint32_t padding = memory_.source->largest_packet;
  for (uint16_t port = 0; port < kTunnelPorts; ++port) {
    if ((ports >> port & 1) != 0) memory_.probe(lent.endpoint, probe_for(peer, lent, port), padding);
  }
  widths.on_tried(ports, node_.now() + node_.peers.round_trip(peer) + kRound);
}

void LentRoutes::on_ports_heard(Peer& from, const msg::PortsHeard& answer) {
  const auto found = hosts_.find(from.info.id);
  if (!in_use() || found == hosts_.end()) return;
  Host& host = found->second;
  if (answer.wide() != 0) return host.widths.on_heard(answer.wide());
  PortSet& ports = memory_.hosts[LentHost::place_of(host.tag)].heard_ports;
  const PortSet used = answer.sent.ports();
  const PortSet heard = used & answer.heard.ports();
  // The others were only tried. An agent that is overloaded must not be given the kernel's packets as well.
  const PortSet carried = answer.is_overloaded ? 0 : used & ports;
  if (carried != 0) judge_losses(from, host, answer, carried);
  host.widths.on_used(carried, carried & answer.sent.ports(answer.heard), node_.now());
  const PortSet resting = host.widths.narrow() | (host.losses ? host.losses->resting(node_.now()) : 0);
  // What has broken one port may have broken those that were not in use.
  store_once<PortSet>(ports, ((carried & ~heard) != 0 ? heard : ports | heard) & ~resting);
  if ((used & 1) != 0 && !answer.is_overloaded) host.is_unheard = (heard & 1) == 0;
  if (carried != 0) judge_card(host, (carried & heard) != 0);
}

// If the whole path is lossy, the transport finds that out, and takes the packets round.
void LentRoutes::judge_losses(Peer& peer, Host& host, const msg::PortsHeard& answer, PortSet carried) {
  if ((answer.sent.ports(answer.heard) & carried) != 0) {
    node_.transport.watch().on_loss(peer);
    if (!host.losses) host.losses = std::make_unique<PortLosses>();
  }
  if (!host.losses) return;
  PathWatch& watch = node_.transport.watch();
  host.losses->note(answer.sent, answer.heard, carried & answer.heard.ports(),
                    watch.is_examined(peer) && node_.transport.paths().loss(peer) == 0, node_.now());
  if (host.losses->doubts_a_port(node_.now())) watch.examine(peer);
  if (host.losses->is_over(node_.now())) host.losses.reset();
}

// A card may drop what XDP sends, and no probe can leave that way. So whenever players' packets have been
// lost, the TUN device's program has them alone, for longer each time.
void LentRoutes::judge_card(Host& host, bool was_heard) const {
  if (node_.now() < host.card_rests_until) return;
  if (!was_heard) {
    host.card_rest = std::clamp(8 * host.card_rest, kFirstCardRest, kLongestCardRest);
    host.card_rests_until = node_.now() + host.card_rest;
  } else if (node_.now() >= host.card_rests_until + kFirstCardRest) {
    host.card_rest = {};
  }
}

std::vector<NodeId> LentRoutes::unheard_hosts() const {
  std::vector<NodeId> unheard;
  for (const auto& [id, host] : hosts_) {
    if (in_use() && host.is_unheard) unheard.push_back(id);
  }
  return unheard;
}

void LentRoutes::count() {
  const uint64_t packets = memory_.routes.take_counts().to_server;
  if (packets > 0) busy_at_ = node_.now();
  for (const Counter counter : {Counter::kPlayerPackets, Counter::kTunnelled, Counter::kKernelPackets})
    node_.counters.add(counter, packets);
  memory_.rules.count_drops(node_.counters, std::bind_front(&Notifier::note_limited, &node_.notifier));
}

Time LentRoutes::tick() {
  if (!in_use()) return Time::max();
  memory_.rules.follow(node_.rules);
  if (node_.now() < review_at_ && node_.peers.changes() == changes_seen_) return review_at_;
  changes_seen_ = node_.peers.changes();
  review_at_ = node_.now() + kReviewGap;
  for (auto next = hosts_.begin(); next != hosts_.end();) {
    const auto entry = next++;
    Peer* peer = node_.peers.find(entry->first);
    if (peer != nullptr &&
        node_.transport.endpoint_of(*peer) == memory_.hosts[LentHost::place_of(entry->second.tag)].endpoint) {
      review(*peer, entry->second);
    } else {
      release(entry->second);
      hosts_.erase(entry);
    }
  }
  memory_.routes.lease_until(node_.now() + kKernelLease);
  count();
  return review_at_;
}

}  // namespace ff
