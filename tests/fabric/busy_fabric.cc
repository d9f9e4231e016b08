#include "tests/fabric/busy_fabric.h"

#include "packet/parse.h"
#include "wire/kernel_echo.h"

namespace ff {
namespace {

constexpr Duration kClientRoundTrip = 15ms;  // Beside the reply's trip between sites.
constexpr size_t kBatch = 64;
constexpr uint32_t kFirstAddress = 10 << 24;

Flow flow_of(uint32_t player) {
  static const Flow kFirst = flow_from(1000, Protocol::kTcp);
  return {{IpAddress::v4(kFirstAddress + player), kFirst.client.port}, kFirst.service, kFirst.protocol};
}
uint32_t player_of(const Packet& packet) { return packet.flow.client.address.low32() - kFirstAddress; }

// A packet's sequence number tells when it was sent. It has a byte, since the gate may renumber a bare ACK.
constexpr std::array<uint8_t, 1> kByte{};
uint32_t seq_at(Time time) { return static_cast<uint32_t>((time - fuzzing::kStart) / 1ms); }

}  // namespace

BusyFabric::BusyFabric(Shape shape) : wired_(1'000'000, std::nullopt, std::move(shape)) {
  wired_.packet_loop = [this](uint32_t id, std::deque<Owned>& datagrams) { loop(id, datagrams); };
}

// As the real loop does: a turn for each input, and a tick.
void BusyFabric::loop(uint32_t id, std::deque<Owned>& datagrams) {
  Core& core = cores_.at(id - 1);
  Forwarder& forwarder = wired_.forwarder(id);
  core.work_left = std::min(core.work_left + kWorkPerMs, kWorkPerMs);
  for (bool more = true; more && core.work_left > 0;) {
    for (int64_t spent = 0; spent < kWorkPerMs && !datagrams.empty(); datagrams.pop_front())
      spent += spend(core, [&] { forwarder.on_datagram(datagrams.front(), wired_.now); });
    for (size_t batches = 0; batches < kWorkPerMs / kBatch && !core.packets.empty(); ++batches)
      spend(core, [&] { read_packets(id); });
    spend(core, [&] { more = forwarder.tick(wired_.now) <= wired_.now; });
    more = more || !datagrams.empty() || !core.packets.empty();
  }
  outcome_.last_resorts += forwarder.announcement() != Announcement::kPreferred ? 1 : 0;
}

int64_t BusyFabric::spend(Core& core, const std::function<void()>& step) {
  const size_t datagrams = wired_.tapped.size();
  const size_t packets = wired_.to_players.size();
  step();
  auto work = static_cast<int64_t>(wired_.to_players.size() - packets);
  for (const WiredFabric::Sent& sent : std::span(wired_.tapped).subspan(datagrams)) {
    if (KernelEcho::is(sent.bytes)) continue;
    msg::read_all(std::get<Opened>(sealer_.open(sent.bytes)).body, [&](const auto& message) {
      ++work;
      if constexpr (requires { message.entries; }) work += std::ssize(message.entries);
      if constexpr (requires { message.may_be_old, message.more; }) work += std::popcount(message.more);
    });
  }
  core.work_left -= work;
  outcome_.work += work;
  return work;
}

void BusyFabric::read_packets(uint32_t id) {
  std::deque<Arrival>& queue = cores_.at(id - 1).packets;
  std::vector<Bytes> batch;
  while (batch.size() < std::min(kBatch, queue.size())) batch.emplace_back(queue[batch.size()].packet);
  wired_.forwarder(id).on_player_packets(batch, queue.front().at, wired_.now);
  queue.erase(queue.begin(), queue.begin() + std::ssize(batch));
  if (queue.empty()) wired_.forwarder(id).on_players_drained();
}

void BusyFabric::send(uint32_t player, const Segment& segment) {
  enqueue(player, tcp_packet(flow_of(player), segment));
}

void BusyFabric::enqueue(uint32_t player, Owned packet) {
  std::deque<Arrival>& queue = cores_.at(player % ingresses_).packets;
  if (queue.size() < queued_packets_) queue.push_back({std::move(packet), wired_.now});
}

void BusyFabric::connect() {
  const auto player = static_cast<uint32_t>(answered_.size());
  answered_.push_back(false);
  resends_.emplace(wired_.now, player);
}

void BusyFabric::flood() {
  for (size_t count = 0; count < flood_per_ms_; ++count) {
    send(static_cast<uint32_t>(answered_.size()), {.flags = tcp::kSyn});
    answered_.push_back(true);
  }
  for (size_t count = 0; count < udp_per_ms_; ++count) {
    const auto player = static_cast<uint32_t>(answered_.size());
    Flow flow = flow_of(player);
    flow.protocol = Protocol::kUdp;
    enqueue(player, udp_packet(flow));
    answered_.push_back(true);
  }
}

Duration BusyFabric::reply_trip(uint32_t player) const {
  const Shape& shape = wired_.shape();
  return std::ranges::max(shape.round_trips_ms[player % ingresses_ % shape.sites()]) / 2 * 1ms;
}

void BusyFabric::take_answers() {
  for (const WiredFabric::Sent& sent : std::exchange(wired_.to_servers, {})) {
    const Packet packet = parse_packet(sent.bytes, Direction::kToServer);
    const uint32_t player = player_of(packet);
    wired_.answer_as_server(packet, 0);
    if (packet.flags == tcp::kAck && packet.seq > 1) {
      if (!arrived_.emplace(player, packet.seq).second) continue;  // A young connection's may come twice.
      ++outcome_.packets_timed;
      outcome_.worst_delay = std::max(outcome_.worst_delay, Duration{(seq_at(sent.at) - packet.seq) * 1ms});
    } else if (packet.is_syn() && !answered_[player]) {
      answered_[player] = true;
      ++outcome_.opened;
      handshakes_.emplace(wired_.now + reply_trip(player) + kClientRoundTrip, player);
    }
  }
  for (const Owned& bytes : std::exchange(wired_.to_players, {})) {
    const Packet packet = parse_packet(bytes, Direction::kToClient);
    const uint32_t player = player_of(packet);
    if (answered_[player] || !packet.has(tcp::kRst)) continue;
    answered_[player] = true;
    ++outcome_.refused;
    if (reconnecting_) reconnects_.insert(wired_.now + player % 500 * 1ms);
  }
}

BusyFabric::Outcome BusyFabric::run_for(Duration span, size_t connects_per_ms, size_t packets_per_ms) {
  const uint64_t too_old = wired_.count(Counter::kDropTooOld);
  for (const Time end = wired_.now + span; wired_.now < end;) {
    for (size_t count = connects_per_ms + reconnects_.erase(wired_.now); count > 0; --count) connect();
    flood();
    while (const auto resend = resends_.extract(wired_.now)) {
      const uint32_t player = resend.mapped();
      if (answered_[player]) continue;
      syns_.resize(answered_.size());
      if (++syns_[player] == 2) ++outcome_.repeated;
      if (syns_[player] == 3) ++outcome_.answered_late;
      send(player, {.flags = tcp::kSyn});
      resends_.emplace(wired_.now + 1s, player);
    }
    while (const auto handshake = handshakes_.extract(wired_.now)) {
      send(open_.emplace_back(handshake.mapped()), {.seq = 1, .ack = 1, .flags = tcp::kAck});
    }
    for (size_t count = 0; count < packets_per_ms && !open_.empty(); ++count) {
      send(open_[packets_sent_++ % open_.size()],
           {.seq = seq_at(wired_.now), .ack = 1, .flags = tcp::kAck, .payload = kByte});
    }
    wired_.run_for(1ms);
    take_answers();
  }
  outcome_.packets_lost = wired_.count(Counter::kDropTooOld) - too_old;
  return std::exchange(outcome_, {});
}

}  // namespace ff
