#include "fabric/replies/reply_sender.h"

#include <atomic>

namespace ff {
namespace {

// A sealed datagram waits for its batch, and a tunnel would overtake it meanwhile.
constexpr Duration kSealedReplyWaits = 10ms;
static_assert(2 * kSealedReplyWaits < std::chrono::nanoseconds{LeftAt::kFragmentsTakeNs});
// The rest of its life is for the trips, and for the exit's queue.
constexpr Duration kPassIsFreshFor = ExitPass::kLasts - kKernelLease;

bool differs_beyond_pass(const LentExit& a, const LentExit& b) {
  const auto fields = [](const LentExit& exit) {
    return std::tie(exit.wrapping.header.exit, exit.wrapping.header.host, exit.wrapping.from,
                    exit.wrapping.to, exit.device, exit.largest_packet, exit.sound_ports);
  };
  return fields(a) != fields(b);
}

}  // namespace

void ReplySender::send_to_player(const IpAddress& player, Bytes packet) {
  const uint32_t share = share_of(player);
  // An agent that has just started may know only the forwarder that has sent it this player.
  if (has_news_ || choice_.exit_of(share) == nullptr) review();
  const ExitChoice::Candidate* exit = choice_.exit_of(share);
  if (exit == nullptr) return counters_.add(Counter::kDropNoRoute);
  const uint32_t pass = fresh_pass(*exit);
  if (memory_ != nullptr) {
    const LentExit& lent = memory_->table->exits[memory_->table->of_share[share]];
    const Packet parsed = parse_packet(packet, Direction::kToClient);
    lanes_.resize(ReplyLanes::kCount);
    Time& sealed_until = lanes_[ReplyLanes::of(player)].sealed_until;
    const bool is_tcp = parsed.kind == PacketKind::kTcp;
    const bool fits = pass != 0 && parsed.kind <= PacketKind::kUdp && packet.size() <= lent.largest_packet;
    if (fits && (is_tcp || node_.now() >= sealed_until)) return tunnel(lent, parsed, lent.port_for(player));
    if (!fits && !is_tcp) sealed_until = node_.now() + kSealedReplyWaits;
    if (!is_tcp && pass != 0 && lent.largest_packet != 0) warn(lent, player);
  }
  transport_.send(exit->id, msg::Reply{pass, packet});
}

void ReplySender::warn(LentExit exit, const IpAddress& player) {
  const uint32_t lane = ReplyLanes::of(player);
  if (node_.now() < lanes_[lane].warned_until) return;
  lanes_[lane].warned_until = node_.now() + kSealedReplyWaits;
  exit.wrapping.header.host = ReplyLanes::name_of(lane);
  tunnel(exit, {}, exit.port_for(player));
}

// The host's kernel sends it as it sends its own, so the two keep their order and meet the same filters.
void ReplySender::tunnel(const LentExit& exit, const Packet& packet, uint8_t port) {
  ReplyWrapping wrapping = exit.wrapping;
  wrapping.port = port;
  wrapping.header.token = wrapping.header.token_for(packet.flow, memory_->table->key);
  wrapping.dscp = packet.bytes.empty() ? 0 : dscp_of(packet.bytes);
  const bool v4 = wrapping.to.address.is_v4();
  const auto size = static_cast<uint32_t>(packet.bytes.size());
  wrapped_.resize(ReplyWrapping::bytes(v4));
  ++tunnels_;
  v4 ? wrapping.write<true>(wrapped_.data(), size, tunnels_)
     : wrapping.write<false>(wrapped_.data(), size, tunnels_);
  wrapped_.insert(wrapped_.end(), packet.bytes.begin(), packet.bytes.end());
  outside_.send_to_player(wrapping.to.address, wrapped_);
}

uint32_t ReplySender::fresh_pass(const ExitChoice::Candidate& candidate) const {
  return node_.now() - candidate.pass_came_at < kPassIsFreshFor ? candidate.pass : 0;
}

LentExit ReplySender::describe(const ExitChoice::Candidate& candidate, Peer& peer) {
  const Endpoint& from = node_.self.address;
  const Endpoint& to = transport_.endpoint_of(peer);
  const bool v4 = to.address.is_v4();
  const auto [known, is_new] = ways_.try_emplace(candidate.id);
  if (is_new && v4 == from.address.is_v4()) known->second = memory_->find_way(to);
  const ExitMemory::Way way = memory_->needs_socket(to) ? ExitMemory::Way{} : known->second;
  LentExit exit{{from, to, node_.self.site, 0, {candidate.id, node_.self.id, candidate.pass}}, way.device, 0};
  if (way.mtu > ReplyWrapping::bytes(v4) && candidate.hears_tunnels() && fresh_pass(candidate) != 0 &&
      transport_.paths().is_direct(peer)) {
    exit.largest_packet = std::min(way.mtu - ReplyWrapping::bytes(v4),
                                   static_cast<uint32_t>(node_.settings.max_datagram - ReplyHeader::kBytes));
  }
  for (uint32_t port = 0; port < kReplyPorts; ++port)
    exit.sound_ports |= node_.clocks.awake() >= candidate.ports[port].rests_until ? 1U << port : 0;
  return exit;
}

void ReplySender::publish() {
  ExitTable& table = *memory_->table;
  ExitTable next{.is_on = 1, .version = table.version | 1, .key = transport_.tokens().reply_keys().front()};
  const std::span<const ExitChoice::Candidate> candidates = choice_.candidates();
  for (uint32_t place = 0; place < candidates.size(); ++place) {
    if (Peer* peer = node_.peers.find(candidates[place].id))
      next.exits[place] = describe(candidates[place], *peer);
    for (uint32_t share = 0; share < kReplyShares; ++share) {
      if (choice_.exit_of(share) == &candidates[place]) next.of_share[share] = place;
    }
  }
  if (table.is_on != 0 && next.key == table.key && next.of_share == table.of_share &&
      std::ranges::equal(next.exits, table.exits, std::not_fn(differs_beyond_pass))) {
    for (uint32_t place = 0; place < candidates.size(); ++place)
      store_once(table.exits[place].wrapping.header.pass, candidates[place].pass);
    return;
  }
  std::atomic_ref(table.version).exchange(next.version);
  table = next;
  std::atomic_ref(table.version).store(next.version + 1);
}

void ReplySender::review() {
  has_news_ = false;
  choice_.review();
  if (memory_ != nullptr) publish();
}

std::vector<NodeId> ReplySender::exits() const {
  std::vector<NodeId> ids;
  for (const ExitChoice::Candidate& candidate : choice_.candidates()) ids.push_back(candidate.id);
  return ids;
}

void ReplySender::ask_for_passes() {
  const std::span<const ExitChoice::Candidate> candidates = choice_.candidates();
  for (size_t place = 0; place < candidates.size(); ++place) {
    Peer* peer = node_.peers.find(candidates[place].id);
    if (peer == nullptr) continue;
    Lanes::talk_directly_to(*peer);
    // One that has been left for being behind tells by this whether it still is.
    if (!candidates[place].is_fit && !peer->draining() && fresh_pass(candidates[place]) != 0)
      transport_.send(*peer, msg::Reply{candidates[place].pass, {}});
    transport_.send(*peer, msg::GetPass{memory_ != nullptr});
    if (memory_ == nullptr || fresh_pass(candidates[place]) == 0 || memory_->table->exits[place].device == 0)
      continue;
    for (uint8_t port = 0; port < kReplyPorts; ++port) tunnel(memory_->table->exits[place], {}, port);
    peer->sizes.note_sent(node_.settings.max_datagram);  // The kernel's may be of any size.
  }
}

Time ReplySender::tick() {
  if (node_.settings.exit_sites.empty()) {
    // A predecessor may have had exits.
    if (std::exchange(has_news_, false) && memory_ != nullptr) store_once(memory_->table->is_on, 0U);
    return Time::max();
  }
  const bool is_beat = beats_.due(node_.now());
  if (is_beat && route_checks_.due(node_.now())) ways_.clear();
  if (is_beat || has_news_) review();
  if (is_beat) ask_for_passes();
  return beats_.next();
}

}  // namespace ff
