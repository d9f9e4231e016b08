#include "io/udp_listeners.h"

#include <linux/sock_diag.h>
#include <netinet/in.h>

#include <bit>
#include <cstring>

#include "io/netlink_question.h"

namespace ff {

UdpListeners::UdpListeners()
    : socket_(socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG)) {}

void UdpListeners::ask(const inet_diag_req_v2& request, uint16_t flags,
                       std::vector<UdpListener>& found) const {
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{{sizeof(question), SOCK_DIAG_BY_FAMILY, static_cast<uint16_t>(NLM_F_REQUEST | flags)}, request};
  ask_netlink(socket_, question.header, [&](const nlmsghdr& answer) {
    const auto& facts = *static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(&answer));
    const IpAddress peer = facts.idiag_family == AF_INET ? IpAddress::v4(ntohl(facts.id.idiag_dst[0]))
                                                         : std::bit_cast<IpAddress>(facts.id.idiag_dst);
    found.push_back({facts.id.idiag_cookie[0],
                     facts.idiag_uid,
                     {peer, ntohs(facts.id.idiag_dport)},
                     std::to_array(facts.id.idiag_src),
                     facts.idiag_family == AF_INET});
  });
}

bool UdpListeners::are_shown() const {
  const Descriptor own(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  sockaddr_in address{.sin_family = AF_INET};
  socklen_t size = sizeof(address);
  checked(bind(own.get(), reinterpret_cast<sockaddr*>(&address), size), "bind");
  checked(getsockname(own.get(), reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  return !all_at(ntohs(address.sin_port)).empty();
}

// This question has the ends of a datagram, and the next one those of a socket.
std::optional<UdpListener> UdpListeners::find(const Endpoint& server, uint32_t device) const {
  const bool v4 = server.address.is_v4();
  inet_diag_req_v2 request{.sdiag_family = static_cast<uint8_t>(v4 ? AF_INET : AF_INET6),
                           .sdiag_protocol = IPPROTO_UDP,
                           .id = {.idiag_dport = htons(server.port),
                                  .idiag_if = device,
                                  .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  const Bytes address = Bytes(server.address.bytes).last(v4 ? 4 : 16);
  std::memcpy(request.id.idiag_dst, address.data(), address.size());
  std::vector<UdpListener> found;
  ask(request, 0, found);
  return found.empty() ? std::nullopt : std::optional(found.front());
}

std::vector<UdpListener> UdpListeners::list(uint16_t port, uint32_t states) const {
  std::vector<UdpListener> found;
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    ask({.sdiag_family = family,
         .sdiag_protocol = IPPROTO_UDP,
         .idiag_states = states,
         .id = {.idiag_sport = htons(port)}},
        NLM_F_DUMP, found);
  }
  return found;
}

}  // namespace ff
