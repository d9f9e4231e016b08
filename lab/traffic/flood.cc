#include "lab/traffic/flood.h"

#include "lab/traffic/tuples.h"

namespace ff::lab {

Floods::Floods(const Plan& plan, Outlet& outlet, uint64_t seed)
    : plan_(plan), outlet_(outlet), dice_(seed), buffer_(kMaxPacketBytes) {}

uint64_t Floods::advance(const World& world, Time now) {
  const std::vector<Happening>& faults = world.record.faults();
  rounds_.resize(faults.size());
  uint64_t sent = 0;
  for (size_t i = 0; i < faults.size(); ++i) {
    const Event& event = faults[i].event;
    if (event.action != Action::kFlood) continue;
    const double seconds = to_ms(std::min(now, faults[i].end) - faults[i].at) / 1000;
    for (; static_cast<double>(rounds_[i]) < seconds * event.per_s / plan_.client_workers; ++rounds_[i]) {
      for (int site = 0; site < world.record.sites(); ++site) {
        if ((event.site == kAll || event.site == site) && send(world, event, site, now)) ++sent;
      }
    }
  }
  for (; !repeats_.empty() && repeats_.front().first <= now; repeats_.pop_front(), ++sent) {
    const Transit& first = repeats_.front().second;
    carry(world, {first.message, now + kMostForesight, first.forwarder}, now);
  }
  return sent;
}

bool Floods::send(const World& world, const Event& flood, int site, Time now) {
  const uint64_t bits = dice_.bits();
  const Tuple tuple{.address = kFirstFlooder + static_cast<uint32_t>(bits % kFlooderAddresses),
                    .port = static_cast<uint16_t>(bits >> 32 | 0x400),
                    .is_udp = flood.kind == FloodKind::kUdp,
                    .is_v6 = !plan_.groups.empty() && plan_.scenario.traffic.front().ip == 6};
  const std::optional<uint32_t> forwarder = world.routes.choose_in(site, tuple.address, tuple.key(), now);
  if (!forwarder) return false;
  const Transit transit{make(flood.kind, tuple), now + kMostForesight, *forwarder};
  carry(world, transit, now);
  if (flood.twice) repeats_.emplace_back(now + 1s, transit);
  return true;
}

void Floods::carry(const World& world, const Transit& transit, Time now) {
  if (outlet_.carry(transit, now)) return;
  outlet_.send(world.routes.forwarder(transit.forwarder).players, 0,
               encode_for_forwarder(transit.message, dice_, buffer_));
}

Message Floods::make(FloodKind kind, Tuple tuple) {
  const uint64_t bits = dice_.bits();
  const bool is_syn = kind == FloodKind::kSyn || kind == FloodKind::kUdp;  // A greeting, which is answered.
  return {.tuple = tuple,
          .flags = is_syn ? tcp::kSyn : tcp::kAck,
          .is_damaged = kind == FloodKind::kGarbage,
          .mss = 1460,
          .seq = static_cast<uint32_t>(bits),
          .ack = is_syn ? 0 : static_cast<uint32_t>(bits >> 32)};
}

[[gnu::noinline]] Bytes encode_for_forwarder(const Message& message, Dice& dice, MutableBytes out) {
  const Bytes packet = encode(message, Direction::kToServer, out);
  if (!message.is_damaged) return packet;

  // Noise throughout, or noise behind a true IP header and ports, at any length.
  constexpr size_t kMostNoiseBytes = 128;
  constexpr size_t kAfterPortsBytes = 16;
  const bool keeps_header = (message.seq & 1) != 0;
  const size_t size = keeps_header ? packet.size() : 1 + (dice.bits() % kMostNoiseBytes);
  for (size_t at = keeps_header ? size - kAfterPortsBytes : 0; at < size; at += sizeof(uint64_t)) {
    store_be(&out[at], dice.bits());
  }
  return out.first(size);
}

}  // namespace ff::lab
