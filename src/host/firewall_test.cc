#include "host/firewall_test.h"

#include <fmt/format.h>

#include <algorithm>

#include "host/host_network.h"
#include "io/devices.h"
#include "packet/build.h"

extern "C" const uint8_t ff_bpf_firewall_test[], ff_bpf_firewall_test_end[];

namespace ff {
namespace {

constexpr Duration kGap = 150ms;
constexpr Duration kFirstGap = 5ms;
constexpr unsigned kMissesInARow = 4;  // An overloaded host drops some.
constexpr uint16_t kSourcePort = 61007;
constexpr uint16_t kFilterNumber = 0x800;  // The forwarder's own program has 0.

// A firewall may answer the packets, and may well drop an address that nobody can have. The last two bits
// are never both set, as in a broadcast address.
IpAddress neighbour_of(IpAddress own) {
  uint8_t& last = own.bytes.back();
  last = (last & ~3U) | (last % 4 == 0 || last % 4 == 2 ? 1 : 2);
  return own;
}

// Linux forwards nothing from a link-local address, nor from one next to the unspecified one.
bool is_routable(const IpAddress& address) {
  if (address.is_v4()) return address.low32() >> 16 != 0xa9fe && address.low32() >> 24 != 0;
  return address.bytes[0] != 0xfe && address.bytes[0] != 0;
}

}  // namespace

FirewallTest::FirewallTest(std::vector<Service> services, Inheritance& inheritance)
    : services_(std::move(services)),
      programs_({ff_bpf_firewall_test, ff_bpf_firewall_test_end}, {}, inheritance) {}

std::optional<NetworkFault> FirewallTest::run(unsigned tun, Time now) {
  if (now < due_) return fault_;
  const bool is_first = std::exchange(due_, now + kGap) == Time{};
  take_turn(tun);
  // The forwarder is about to announce itself, so the first verdict cannot wait.
  for (unsigned turn = 0; is_first && turn < kMissesInARow; ++turn) {
    std::this_thread::sleep_for(kFirstGap);
    take_turn(tun);
    if (std::ranges::all_of(families_, [](const Family& family) { return family.misses == 0; })) break;
  }
  return fault_;
}

void FirewallTest::take_turn(unsigned tun) {
  fault_.reset();
  for (Family& family : families_) {
    if (std::optional<NetworkFault> fault = judge(family)) fault_ = std::move(fault);
  }
  if (!has_tc_filter(tun, TcHook::kEgress, kFilterNumber))
    attach_tc(tun, TcHook::kEgress, programs_.program("noticing"), "the TUN device", kFilterNumber);
  ++turns_;
  for (Family& family : families_) family.way = send(family.v4);
}

// A firewall may be meant to keep out some of a service's ports, or one protocol. But it is never meant to
// keep out all, or the rest of a handshake.
std::optional<NetworkFault> FirewallTest::judge(Family& family) const {
  const bpf::FirewallArrivals now =
      programs_.map<uint32_t, bpf::FirewallArrivals>("arrivals_map").at(family.v4 ? 1 : 0);
  const bpf::FirewallArrivals before = std::exchange(family.arrived, now);
  const bool has_syns = now.syns != before.syns;
  const bool passes = now.acks != before.acks || (!has_syns && now.datagrams != before.datagrams);
  family.misses = passes || family.way.empty() ? 0 : family.misses + 1;
  if (family.misses < kMissesInARow) return std::nullopt;
  return NetworkFault{
      fmt::format("its firewall keeps {} that come by {} from the TUN device",
                  has_syns ? "TCP segments that follow a SYN (are they `invalid`?)" : "packets", family.way),
      false};
}

// A firewall may keep out private sources, or those of its own public network, so the two take turns.
std::optional<FirewallTest::Way> FirewallTest::choose_way(bool v4, const IpAddress& anycast) {
  const std::optional<UsualRoute> out = find_usual_route(netlink_, v4);
  if (!out) return std::nullopt;
  for (const unsigned turn : {turns_, turns_ + 1}) {
    const IpAddress source = neighbour_of(turn % 2 == 0 ? out->source : anycast);
    if (!is_routable(source)) continue;
    const std::optional<FoundRoute> back = netlink_.find_route(source);
    if (back && out->devices().contains(back->taken.device)) return Way{source, back->taken.device};
  }
  return std::nullopt;
}

std::string FirewallTest::send(bool v4) {
  std::vector<Flow> flows = sample_flows(services_, v4);
  if (flows.empty()) return "";
  const std::optional<Way> way = choose_way(v4, flows.front().service.address);
  if (!way) return "";
  const std::map<unsigned, Device> devices = list_devices();
  const auto device = devices.find(way->device);
  if (device == devices.end()) return "";
  const Endpoint source{way->source, kSourcePort};
  programs_.map<uint32_t, bpf::FirewallTrial>("trials_map")
      .put(v4 ? 1 : 0, {device->first, device->second.hardware_address, source, secret_});

  std::array<uint8_t, kMaxHeaderBytes> buffer{};
  const auto inject = [&](Bytes packet) { run_tc_program(programs_.program("injecting"), v4, packet); };
  for (Flow& flow : flows) {
    flow.client = source;
    if (flow.is_tcp()) {
      inject(build_tcp(buffer, flow, Direction::kToServer,
                       {.seq = secret_, .flags = tcp::kSyn, .window = UINT16_MAX}));
      inject(build_tcp(buffer, flow, Direction::kToServer,
                       {.seq = secret_ + 1, .ack = 1, .flags = tcp::kAck, .window = UINT16_MAX}));
    } else {
      inject(build_udp(buffer, flow, Direction::kToServer, {}));
    }
  }
  return device->second.name;
}

}  // namespace ff
