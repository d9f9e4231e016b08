#include "io/neighbour_calls.h"

#include <netinet/icmp6.h>
#include <netinet/if_ether.h>
#include <netpacket/packet.h>

#include <algorithm>

#include "io/socket_buffer.h"

namespace ff {
namespace {

constexpr int kAnswersBytes = 4 << 20;  // For thousands of containers.
constexpr size_t kMostAnswers = 1 << 14;

struct Solicitation {
  nd_neighbor_solicit message;
  nd_opt_hdr option;
  HardwareAddress sender;
};

struct Advertisement {
  nd_neighbor_advert message;
  nd_opt_hdr option;
  HardwareAddress sender;
};

// The device that it came by, or 0 if it has passed a router, and so may be anybody's.
unsigned link_of(msghdr& message) {
  in6_pktinfo arrival{};
  int hops = 0;
  for (cmsghdr* note = CMSG_FIRSTHDR(&message); note != nullptr; note = CMSG_NXTHDR(&message, note)) {
    if (note->cmsg_type == IPV6_PKTINFO) std::memcpy(&arrival, CMSG_DATA(note), sizeof(arrival));
    if (note->cmsg_type == IPV6_HOPLIMIT) std::memcpy(&hops, CMSG_DATA(note), sizeof(hops));
  }
  return hops == 255 ? arrival.ipi6_ifindex : 0;
}

}  // namespace

// A host without IPv6 has no second socket, and no target that would need one.
NeighbourCalls::NeighbourCalls()
    : arp_(checked(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, htons(ETH_P_ARP)),
                   "cannot open a packet socket (it takes CAP_NET_RAW)")),
      discovery_(socket(AF_INET6, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMPV6)) {
  icmp6_filter filter{};
  ICMP6_FILTER_SETBLOCKALL(&filter);
  ICMP6_FILTER_SETPASS(ND_NEIGHBOR_ADVERT, &filter);
  setsockopt(discovery_.get(), IPPROTO_ICMPV6, ICMP6_FILTER, &filter, sizeof(filter));
  for (const int hops : {IPV6_UNICAST_HOPS, IPV6_MULTICAST_HOPS})
    set_socket_option(discovery_.get(), IPPROTO_IPV6, hops, 255);
  for (const int note : {IPV6_RECVPKTINFO, IPV6_RECVHOPLIMIT})
    set_socket_option(discovery_.get(), IPPROTO_IPV6, note, 1);
  set_socket_option(discovery_.get(), IPPROTO_IPV6, IPV6_MULTICAST_LOOP, 0);
  for (const Descriptor* one : {&arp_, &discovery_}) {
    for (const int buffer : {SO_RCVBUFFORCE, SO_SNDBUFFORCE})
      set_socket_option(one->get(), SOL_SOCKET, buffer, kAnswersBytes);
  }
}

void NeighbourCalls::call(const IpAddress& address, const std::optional<HardwareAddress>& at, unsigned index,
                          const Device& device, const IpAddress& sender) const {
  if (address.is_v4()) {
    if (sender.low32() == 0) return;
    ether_arp question{.ea_hdr = {htons(ARPHRD_ETHER), htons(ETH_P_IP), ETH_ALEN, 4, htons(ARPOP_REQUEST)}};
    std::copy_n(device.hardware_address.begin(), ETH_ALEN, question.arp_sha);
    std::copy_n(&sender.bytes[12], 4, question.arp_spa);
    std::copy_n(&address.bytes[12], 4, question.arp_tpa);
    sockaddr_ll to{.sll_family = AF_PACKET,
                   .sll_protocol = htons(ETH_P_ARP),
                   .sll_ifindex = static_cast<int>(index),
                   .sll_halen = ETH_ALEN};
    std::ranges::copy(at.value_or(HardwareAddress{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}), to.sll_addr);
    sendto(arp_.get(), &question, sizeof(question), 0, reinterpret_cast<const sockaddr*>(&to), sizeof(to));
    return;
  }
  Solicitation question{.option = {ND_OPT_SOURCE_LINKADDR, 1}};
  question.message.nd_ns_type = ND_NEIGHBOR_SOLICIT;
  std::ranges::copy(address.bytes, question.message.nd_ns_target.s6_addr);
  std::copy_n(device.hardware_address.begin(), ETH_ALEN, question.sender.begin());
  sockaddr_in6 to{
      .sin6_family = AF_INET6, .sin6_addr = question.message.nd_ns_target, .sin6_scope_id = index};
  constexpr std::array<uint8_t, 13> kSolicitedNode{0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0xff};
  if (!at) std::ranges::copy(kSolicitedNode, to.sin6_addr.s6_addr);
  sendto(discovery_.get(), &question, sizeof(question), 0, reinterpret_cast<const sockaddr*>(&to),
         sizeof(to));
}

void NeighbourCalls::read_answers(absl::FunctionRef<void(const NeighbourAnswer&)> on_answer) const {
  for (size_t count = 0; count < kMostAnswers; ++count) {
    ether_arp arp{};
    sockaddr_ll from{};
    socklen_t size = sizeof(from);
    if (recvfrom(arp_.get(), &arp, sizeof(arp), 0, reinterpret_cast<sockaddr*>(&from), &size) < 0) break;
    if (arp.arp_op == htons(ARPOP_REPLY))
      on_answer({IpAddress::v4(load_be<uint32_t>(arp.arp_spa)), static_cast<unsigned>(from.sll_ifindex),
                 std::to_array(arp.arp_sha)});
  }
  for (size_t count = 0; count < kMostAnswers; ++count) {
    Advertisement advert{};
    iovec data{&advert, sizeof(advert)};
    alignas(cmsghdr) std::array<uint8_t, 128> notes{};
    msghdr message{
        .msg_iov = &data, .msg_iovlen = 1, .msg_control = notes.data(), .msg_controllen = notes.size()};
    if (recvmsg(discovery_.get(), &message, 0) < 0) break;
    const bool has_sender = advert.option.nd_opt_type == ND_OPT_TARGET_LINKADDR;
    if (const unsigned device = link_of(message))
      on_answer({{std::to_array(advert.message.nd_na_target.s6_addr)},
                 device,
                 has_sender ? std::optional(advert.sender) : std::nullopt});
  }
}

}  // namespace ff
