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
constexpr Duration kFirstGap = 1ms;  // Of trials that cannot wait. Each later one is four times as long.
constexpr size_t kAddressesAtOnce = 16;
constexpr unsigned kMissesInARow = 4;  // An overloaded host drops some.
// A predecessor of 0.6.0 tests with the port and the filter just below these, and with other maps.
constexpr uint16_t kSourcePort = 61008;
constexpr uint16_t kFilterNumber = 0x801;  // The forwarder's own program has 0.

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

FlowsByAddress flows_by_address(const std::vector<Service>& services) {
  FlowsByAddress flows;
  for (const Service& service : services) {
    for (const IpAddress& address : service.addresses)
      std::ranges::copy(sample_flows(service, address), std::back_inserter(flows[address]));
  }
  return flows;
}

}  // namespace

std::string FirewallTest::Trial::complaint() const {
  return fmt::format("its firewall keeps {} for {} that come by {} from the TUN device",
                     has_syns ? "TCP segments that follow a SYN (are they `invalid`?)" : "packets",
                     address.to_string(), way);
}

FirewallTest::FirewallTest(const std::vector<Service>& services, Inheritance& inheritance)
    : flows_(flows_by_address(services)),
      programs_({ff_bpf_firewall_test, ff_bpf_firewall_test_end}, {}, inheritance) {}

void FirewallTest::set_services(const std::vector<Service>& services) {
  flows_ = flows_by_address(services);
  std::erase_if(batch_, [&](const Trial& trial) { return !flows_.contains(trial.address); });
  for (Trial& trial : batch_) trial.flows = flows_.at(trial.address);
}

std::optional<NetworkFault> FirewallTest::run(unsigned tun, Time now) {
  if (now >= due_) {
    if (std::exchange(due_, now + kGap) == Time{}) {
      fill_batch();
      try_at_once(batch_, tun);  // The forwarder is about to announce itself.
    } else {
      judge(batch_);
    }
    fill_batch();
    send(batch_, tun);
  }
  const auto failed =
      std::ranges::find_if(batch_, [](const Trial& one) { return one.misses >= kMissesInARow; });
  if (failed == batch_.end()) return std::nullopt;
  return NetworkFault{failed->complaint(), false};
}

std::string FirewallTest::obstacle_to(const std::vector<Service>& proposed, unsigned tun) {
  FlowsByAddress untried = flows_by_address(proposed);
  std::erase_if(untried, [&](const auto& one) {
    const auto known = flows_.find(one.first);
    return known != flows_.end() && known->second == one.second;
  });
  for (auto next = untried.begin(); next != untried.end();) {
    std::vector<Trial> trials;
    for (; next != untried.end() && trials.size() < kAddressesAtOnce; ++next)
      trials.push_back({next->first, next->second});
    try_at_once(trials, tun);
    if (!trials.empty()) return trials.front().complaint();
  }
  return "";
}

// An address whose packets are missing stays until they arrive.
void FirewallTest::fill_batch() {
  auto next = flows_.upper_bound(last_tried_);
  for (size_t left = flows_.size(); left > 0 && batch_.size() < kAddressesAtOnce; --left, ++next) {
    if (next == flows_.end()) next = flows_.begin();
    last_tried_ = next->first;
    if (std::ranges::count(batch_, next->first, &Trial::address) == 0)
      batch_.push_back({next->first, next->second});
  }
}

void FirewallTest::try_at_once(std::vector<Trial>& trials, unsigned tun) {
  for (unsigned turn = 0; turn < kMissesInARow && !trials.empty(); ++turn) {
    send(trials, tun);
    std::this_thread::sleep_for(kFirstGap * (1U << (2 * turn)));
    judge(trials);
  }
}

// A firewall may be meant to keep out some of a service's ports, or one protocol. But it is never meant to
// keep out all, or the rest of a handshake.
void FirewallTest::judge(std::vector<Trial>& trials) const {
  const auto reached = programs_.map<IpAddress, bpf::FirewallArrivals>("reached_map");
  for (Trial& trial : trials) {
    const bpf::FirewallArrivals now = reached.find(trial.address).value_or(trial.before);
    trial.has_syns = now.syns != trial.before.syns;
    const bool passes =
        now.acks != trial.before.acks || (!trial.has_syns && now.datagrams != trial.before.datagrams);
    trial.misses = passes || trial.way.empty() ? 0 : trial.misses + 1;
  }
  std::erase_if(trials, [](const Trial& trial) { return trial.misses == 0; });
}

void FirewallTest::send(std::vector<Trial>& trials, unsigned tun) {
  if (!has_tc_filter(tun, TcHook::kEgress, kFilterNumber))
    attach_tc(tun, TcHook::kEgress, programs_.program("noticing"), "the TUN device", kFilterNumber);
  ++turns_;
  const auto reached = programs_.map<IpAddress, bpf::FirewallArrivals>("reached_map");
  for (const bool v4 : {true, false}) {
    std::optional<std::string> way;
    Endpoint source;
    for (Trial& trial : trials) {
      if (trial.address.is_v4() != v4) continue;
      if (!way) way = prepare_sender(trial.address, source);
      trial.way = *way;
      if (way->empty()) continue;
      const std::optional<bpf::FirewallArrivals> counted = reached.find(trial.address);
      trial.before = counted.value_or(bpf::FirewallArrivals{});
      if (!counted) reached.put(trial.address, {});
      for (const Flow& flow : trial.flows) inject(flow, source);
    }
  }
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

std::string FirewallTest::prepare_sender(const IpAddress& anycast, Endpoint& source) {
  const std::optional<Way> way = choose_way(anycast.is_v4(), anycast);
  if (!way) return "";
  const std::map<unsigned, Device> devices = list_devices();
  const auto device = devices.find(way->device);
  if (device == devices.end()) return "";
  source = {way->source, kSourcePort};
  programs_.map<uint32_t, bpf::FirewallTrial>("senders_map")
      .put(anycast.is_v4() ? 1 : 0, {device->first, device->second.hardware_address, source, secret_});
  return device->second.name;
}

void FirewallTest::inject(Flow flow, const Endpoint& source) const {
  std::array<uint8_t, kMaxHeaderBytes> buffer{};
  const auto put_in = [&](Bytes packet) {
    run_tc_program(programs_.program("injecting"), source.address.is_v4(), packet);
  };
  flow.client = source;
  if (!flow.is_tcp()) return put_in(build_udp(buffer, flow, Direction::kToServer, {}));
  put_in(build_tcp(buffer, flow, Direction::kToServer,
                   {.seq = secret_, .flags = tcp::kSyn, .window = UINT16_MAX}));
  put_in(build_tcp(buffer, flow, Direction::kToServer,
                   {.seq = secret_ + 1, .ack = 1, .flags = tcp::kAck, .window = UINT16_MAX}));
}

}  // namespace ff
