#include "host/hook_tests.h"

#include <linux/if_ether.h>
#include <netinet/in.h>
#include <netpacket/packet.h>

#include <thread>

#include "host/host_network.h"
#include "io/tcx.h"
#include "kernel/host_maps.h"
#include "packet/build.h"

namespace ff {
namespace {

// From an anycast address to itself. They have the services' ports, which another filter may look for.
std::vector<std::vector<uint8_t>> make_tests(const std::vector<Service>& services, uint16_t to_port) {
  std::vector<std::vector<uint8_t>> tests;
  for (const bool v4 : {true, false}) {
    for (Flow flow : sample_flows(services, v4)) {
      flow.client = {flow.service.address, to_port};
      std::array<uint8_t, kMaxHeaderBytes> buffer{};
      const Bytes packet = flow.is_tcp() ? build_tcp(buffer, flow, Direction::kToClient, {.flags = tcp::kRst})
                                         : build_udp(buffer, flow, Direction::kToClient, {});
      tests.emplace_back(packet.begin(), packet.end());
    }
  }
  return tests;
}

void send_by(const Descriptor& socket, unsigned index, const Device& device, Bytes packet) {
  // The kernel wants room for the device's whole hardware address, which may be longer than sll_addr.
  struct {
    sockaddr_ll link;
    std::array<uint8_t, 32> rest;
  } to{{.sll_family = AF_PACKET,
        .sll_protocol = htons(packet[0] >> 4 == 4 ? ETH_P_IP : ETH_P_IPV6),
        .sll_ifindex = static_cast<int>(index),
        .sll_halen = sizeof(sockaddr_ll::sll_addr)}};
  std::ranges::copy(device.hardware_address, to.link.sll_addr);
  sendto(socket.get(), packet.data(), packet.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof(to));
}

void set_mark(const Descriptor& socket, uint32_t mark) {
  checked(setsockopt(socket.get(), SOL_SOCKET, SO_MARK, &mark, sizeof(mark)), "cannot mark a socket");
}

}  // namespace

HookTests::HookTests(const BpfObject& programs, const std::vector<Service>& services)
    : count_(programs.map<uint32_t, uint64_t>("tests_map")),
      generation_(bpf_id_of(programs.map_fd("tests_map"))),
      socket_(checked(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                      "cannot open a packet socket (it takes CAP_NET_RAW)")) {
  set_services(services);
}

void HookTests::set_services(const std::vector<Service>& services) {
  tests_ = make_tests(services, bpf::test_port(generation_));
  dismissals_ = make_tests(services, bpf::kDismissalPort);
}

bool HookTests::reach_ingress(const TunDevice& tun) const {
  const uint64_t wanted = count_.at(0) + tests_.size();
  for (const std::vector<uint8_t>& test : tests_) tun.send_at_once(test);
  // Another core may be doing the TUN device's receiving.
  if (count_.at(0) < wanted) std::this_thread::sleep_for(10ms);
  return count_.at(0) >= wanted;
}

bool HookTests::reach_egress(unsigned index, const Device& device) const {
  const uint64_t wanted = count_.at(0) + tests_.size();
  for (const std::vector<uint8_t>& test : tests_) send_by(socket_, index, device, test);
  return count_.at(0) >= wanted;
}

void HookTests::dismiss_others(unsigned index, const Device& device) const {
  set_mark(socket_, generation_);
  for (const std::vector<uint8_t>& dismissal : dismissals_) send_by(socket_, index, device, dismissal);
  set_mark(socket_, 0);
}

}  // namespace ff
