#include "fabric/limits/rules.h"

#include <algorithm>

namespace ff {

static_assert(kMaxServices <= 64, "a set of services is one word");
namespace {

// Turns ranges that may overlap into a RangeList.
class RangeBuilder {
 public:
  static constexpr size_t kAllServices = kMaxServices;

  void add(RangePoint first, RangePoint last, size_t service) {
    steps_.push_back({first, service, 1});
    const RangePoint beyond{last.high + (last.low == UINT64_MAX ? 1 : 0), last.low + 1};
    if (beyond != RangePoint{}) steps_.push_back({beyond, service, -1});
  }

  RangeList append_to(std::vector<ServiceRange>& ranges) {
    std::ranges::sort(steps_, [](const Step& a, const Step& b) { return a.at < b.at; });
    const auto first = static_cast<uint32_t>(ranges.size());
    ranges.push_back({});
    std::array<int, kAllServices + 1> depths{};
    uint64_t named = 0;
    for (auto step = steps_.begin(); step != steps_.end(); ++step) {
      const uint64_t bit = step->service != kAllServices ? uint64_t{1} << step->service : 0;
      depths[step->service] += step->change;
      named = depths[step->service] > 0 ? named | bit : named & ~bit;
      const uint64_t services = depths[kAllServices] > 0 ? UINT64_MAX : named;
      const bool is_last_here = step + 1 == steps_.end() || step[1].at != step->at;
      if (is_last_here && services != ranges.back().services) ranges.push_back({step->at, services});
    }
    return {first, static_cast<uint32_t>(ranges.size()) - first};
  }

 private:
  struct Step {
    RangePoint at;
    size_t service;
    int change;
  };

  std::vector<Step> steps_;
};

}  // namespace

void Rules::compile(const std::shared_ptr<const Blocks>& blocks, Time now) {
  blocks_ = blocks;
  compile_at_ = Time::max();
  lists_seen_ = live_.lists();
  ++edition_;
  ranges_.clear();
  packet_rules_ = {.blocked = compile_blocks(now)};
  const bool had_blocks = std::exchange(has_blocks_, packet_rules_.blocked.count > 1);
  if (had_blocks || has_blocks_) blocks_changed_at_ = now;
  limits_flows_ = counts_addresses_ = shares_tables_ = false;
  for (size_t id = 0; id < services_.size(); ++id) {
    const Limits& limits = services_[id].limits;
    shares_tables_ |= limits.table_share < 1;
    counts_addresses_ |= limits.flows_per_address != 0;
    limits_flows_ |= shares_tables_ || counts_addresses_ || limits.new_flows_per_second != 0;
    if (limits.packets_per_second == 0) continue;
    packet_rules_.rated |= uint64_t{1} << id;
    packet_rules_.packet_gaps_ns[PacketRules::place_of(uint64_t{1} << id)] =
        RateBuckets::gap_ns_for(limits.packets_per_second);
  }
  judges_packets_ = has_blocks_ || packet_rules_.rated != 0;
  if (judges_packets_) compile_services();
}

RangeList Rules::compile_blocks(Time now) {
  constexpr RangePoint kBeforeIpv4{0, 0xfffe'ffff'ffff};
  constexpr RangePoint kBeyondIpv4{0, 0x1'0000'0000'0000};
  RangeBuilder blocked;
  for (const Block& block : blocks_ ? std::span(*blocks_) : std::span<const Block>()) {
    const std::optional<ServiceId> named = find_named(services_, block.service);
    if (block.until <= now || (!named && !block.service.empty())) continue;
    compile_at_ = std::min(compile_at_, block.until);
    const size_t service = block.service.empty() ? RangeBuilder::kAllServices : named.value_or(0);
    const RangePoint first = RangePoint::of(block.network.address);
    const RangePoint last = RangePoint::of(block.network.last());
    // An IPv6 network such as ::/0 has the mapped IPv4 addresses in it, and does not mean them.
    const bool spans_ipv4 = first < kBeforeIpv4 && kBeforeIpv4 < last;
    blocked.add(first, spans_ipv4 ? kBeforeIpv4 : last, service);
    if (spans_ipv4 && kBeyondIpv4 < last) blocked.add(kBeyondIpv4, last, service);
  }
  return blocked.append_to(ranges_);
}

void Rules::compile_services() {
  RangeBuilder addresses;
  RangeBuilder ports;
  for (size_t id = 0; id < services_.size(); ++id) {
    for (const IpAddress& address : services_[id].addresses)
      addresses.add(RangePoint::of(address), RangePoint::of(address), id);
    for (const Protocol protocol : services_[id].protocols) {
      for (const auto [first, last] : services_[id].ports)
        ports.add(RangePoint::of(protocol, first), RangePoint::of(protocol, last), id);
    }
  }
  packet_rules_.addresses = addresses.append_to(ranges_);
  packet_rules_.ports = ports.append_to(ranges_);
}

Policed Rules::judge(const Packet& packet, Time now) {
  return packet_rules_.judge(
      range_at(), [this](uint32_t row) { return &buckets_[row]; }, checkpoint_, SlotKey::of(packet.flow),
      packet.is_syn(), SlotTime::ns_of(now));
}

bool Rules::is_blocked(const Flow& flow) const {
  const uint64_t barred = packet_rules_.blocked.services_at(range_at(), RangePoint::of(flow.client.address));
  const std::optional<ServiceId> service = barred != 0 ? live_.find(flow) : std::nullopt;
  return service && (barred >> *service & 1) != 0;
}

}  // namespace ff
