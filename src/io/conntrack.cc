#include "io/conntrack.h"

#include <libmnl/libmnl.h>
#include <netinet/in.h>
// These need the one above first.
#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/nf_conntrack_tcp.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>

#include <algorithm>
#include <fstream>

#include "io/descriptor.h"

namespace ff {
namespace {

constexpr std::string_view kFailure = "cannot ask netfilter about a flow";
// Each takes the kernel up to about 50 ms.
constexpr uint64_t kMostSearched = 1 << 17;
constexpr size_t kLongestAnswer = size_t{3} << 20;

[[noreturn]] void refuse_list() {
  throw std::system_error(EOVERFLOW, std::generic_category(), "netfilter tracks too many flows to list");
}

uint64_t count_tracked() {
  uint64_t count = 0;
  std::ifstream("/proc/sys/net/netfilter/nf_conntrack_count") >> count;
  return count;
}

struct Question {
  Question(uint16_t flags, uint8_t family, uint8_t type = IPCTNL_MSG_CT_GET) {
    message->nlmsg_type = NFNL_SUBSYS_CTNETLINK << 8 | type;
    message->nlmsg_flags = NLM_F_REQUEST | flags;
    static_cast<nfgenmsg*>(mnl_nlmsg_put_extra_header(message, sizeof(nfgenmsg)))->nfgen_family = family;
  }

  alignas(nlmsghdr) std::array<uint8_t, 512> bytes{};
  nlmsghdr* message = mnl_nlmsg_put_header(bytes.data());
};

void put_address(nlmsghdr* message, const IpAddress& address, uint16_t v4_type, uint16_t v6_type) {
  const Bytes bytes = Bytes(address.bytes).last(address.is_v4() ? 4 : 16);
  mnl_attr_put(message, address.is_v4() ? v4_type : v6_type, bytes.size(), bytes.data());
}

uint8_t family_of(const Flow& flow) { return flow.is_v4() ? AF_INET : AF_INET6; }

// Its sender is the `client`.
void put_tuple(nlmsghdr* message, uint16_t type, const Flow& flow) {
  nlattr* tuple = mnl_attr_nest_start(message, type);
  nlattr* ip = mnl_attr_nest_start(message, CTA_TUPLE_IP);
  put_address(message, flow.client.address, CTA_IP_V4_SRC, CTA_IP_V6_SRC);
  put_address(message, flow.service.address, CTA_IP_V4_DST, CTA_IP_V6_DST);
  mnl_attr_nest_end(message, ip);
  nlattr* transport = mnl_attr_nest_start(message, CTA_TUPLE_PROTO);
  mnl_attr_put_u8(message, CTA_PROTO_NUM, static_cast<uint8_t>(flow.protocol));
  mnl_attr_put_u16(message, CTA_PROTO_SRC_PORT, htons(flow.client.port));
  mnl_attr_put_u16(message, CTA_PROTO_DST_PORT, htons(flow.service.port));
  mnl_attr_nest_end(message, transport);
  mnl_attr_nest_end(message, tuple);
}

void put_redirection(nlmsghdr* message, const Endpoint& server) {
  nlattr* nat = mnl_attr_nest_start(message, CTA_NAT_DST);
  put_address(message, server.address, CTA_NAT_V4_MINIP, CTA_NAT_V6_MINIP);
  nlattr* ports = mnl_attr_nest_start(message, CTA_NAT_PROTO);
  mnl_attr_put_u16(message, CTA_PROTONAT_PORT_MIN, htons(server.port));
  mnl_attr_nest_end(message, ports);
  mnl_attr_nest_end(message, nat);
}

// Netfilter has missed the handshake, and so cannot know the windows.
void put_open_state(nlmsghdr* message) {
  constexpr nf_ct_tcp_flags kAnyWindow{IP_CT_TCP_FLAG_BE_LIBERAL, IP_CT_TCP_FLAG_BE_LIBERAL};
  nlattr* state = mnl_attr_nest_start(message, CTA_PROTOINFO);
  nlattr* tcp = mnl_attr_nest_start(message, CTA_PROTOINFO_TCP);
  mnl_attr_put_u8(message, CTA_PROTOINFO_TCP_STATE, TCP_CONNTRACK_ESTABLISHED);
  for (const uint16_t side : {CTA_PROTOINFO_TCP_FLAGS_ORIGINAL, CTA_PROTOINFO_TCP_FLAGS_REPLY})
    mnl_attr_put(message, side, sizeof(kAnyWindow), &kAnyWindow);
  mnl_attr_nest_end(message, tcp);
  mnl_attr_nest_end(message, state);
}

Bytes payload_of(const nlattr* attribute) {
  return {static_cast<const uint8_t*>(mnl_attr_get_payload(attribute)), mnl_attr_get_payload_len(attribute)};
}

// The payload of one of these attributes, or nothing.
Bytes attribute_in(Bytes list, uint16_t type) {
  const auto* one = reinterpret_cast<const nlattr*>(list.data());
  const auto left = [&] { return list.data() + list.size() - reinterpret_cast<const uint8_t*>(one); };
  for (; mnl_attr_ok(one, static_cast<int>(left())); one = mnl_attr_next(one)) {
    if (mnl_attr_get_type(one) == type) return payload_of(one);
  }
  return {};
}

// Its sender is the `client`. Nothing unless it is UDP's or TCP's.
std::optional<Flow> read_tuple(Bytes tuple) {
  const Bytes ip = attribute_in(tuple, CTA_TUPLE_IP);
  const Bytes transport = attribute_in(tuple, CTA_TUPLE_PROTO);
  const Bytes protocol = attribute_in(transport, CTA_PROTO_NUM);
  if (protocol.empty() || (protocol[0] != IPPROTO_UDP && protocol[0] != IPPROTO_TCP)) return std::nullopt;
  const auto read_end = [&](uint16_t v4_type, uint16_t v6_type, uint16_t port_type) {
    Endpoint end{IpAddress::v4(0)};
    for (const uint16_t type : {v4_type, v6_type})
      std::ranges::copy_backward(attribute_in(ip, type), end.address.bytes.end());
    if (const Bytes port = attribute_in(transport, port_type); !port.empty())
      end.port = load_be<uint16_t>(port.data());
    return end;
  };
  return Flow{read_end(CTA_IP_V4_SRC, CTA_IP_V6_SRC, CTA_PROTO_SRC_PORT),
              read_end(CTA_IP_V4_DST, CTA_IP_V6_DST, CTA_PROTO_DST_PORT), Protocol{protocol[0]}};
}

// Gives it to the std::function at `reader`.
int read_flow(const nlmsghdr* message, void* reader) {
  const Bytes list(static_cast<const uint8_t*>(mnl_nlmsg_get_payload_offset(message, sizeof(nfgenmsg))),
                   static_cast<const uint8_t*>(mnl_nlmsg_get_payload_tail(message)));
  const std::optional<Flow> asked = read_tuple(attribute_in(list, CTA_TUPLE_ORIG));
  const std::optional<Flow> reply = asked ? read_tuple(attribute_in(list, CTA_TUPLE_REPLY)) : std::nullopt;
  if (asked && reply) {
    (*static_cast<std::function<void(const TrackedFlow&)>*>(reader))(
        {*asked, {reply->service, reply->client, reply->protocol}});
  }
  return MNL_CB_OK;
}

}  // namespace

std::optional<TrackedFlow> Conntrack::find(const Flow& asked) {
  Question question(NLM_F_ACK, family_of(asked));
  put_tuple(question.message, CTA_TUPLE_ORIG, asked);
  std::optional<TrackedFlow> found;
  request(question.message, [&](const TrackedFlow& flow) { found = flow; });
  return found;
}

void Conntrack::remove(const Flow& asked) {
  Question question(NLM_F_ACK, family_of(asked), IPCTNL_MSG_CT_DELETE);
  put_tuple(question.message, CTA_TUPLE_ORIG, asked);
  request(question.message);
}

void Conntrack::add_redirected(const Flow& asked, const Endpoint& server) {
  constexpr uint32_t kUntilNextPacketS = 300;
  Question question(NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL, family_of(asked), IPCTNL_MSG_CT_NEW);
  nlmsghdr* message = question.message;
  put_tuple(message, CTA_TUPLE_ORIG, asked);
  put_tuple(message, CTA_TUPLE_REPLY, {asked.service, asked.client, asked.protocol});
  put_redirection(message, server);
  if (asked.is_tcp()) put_open_state(message);
  mnl_attr_put_u32(message, CTA_STATUS, htonl(IPS_CONFIRMED | IPS_SEEN_REPLY | IPS_ASSURED));
  mnl_attr_put_u32(message, CTA_TIMEOUT, htonl(kUntilNextPacketS));
  request(message);
}

std::vector<TrackedFlow> Conntrack::redirected() {
  Question question(NLM_F_DUMP, AF_UNSPEC);
  mnl_attr_put_u32(question.message, CTA_STATUS, htonl(IPS_DST_NAT));
  std::vector<TrackedFlow> found;
  request(question.message, [&](const TrackedFlow& flow) {
    if (!flow.asked.is_tcp()) found.push_back(flow);
  });
  return found;
}

void Conntrack::request(nlmsghdr* message, std::function<void(const TrackedFlow&)> read) {
  const uint64_t tracked = count_tracked();
  if (tracked == 0 && read) return;
  if (read && (message->nlmsg_flags & NLM_F_DUMP) != 0 && tracked > kMostSearched) refuse_list();
  // A request that fails may leave answers behind, so its socket is not used again.
  std::shared_ptr<mnl_socket> socket = std::move(socket_);
  if (!socket) {
    mnl_socket* opened = mnl_socket_open2(NETLINK_NETFILTER, SOCK_CLOEXEC);
    checked(opened != nullptr ? 0 : -1, kFailure);
    socket.reset(opened, mnl_socket_close);
  }
  checked(mnl_socket_sendto(socket.get(), message, message->nlmsg_len), kFailure);
  alignas(nlmsghdr) std::array<uint8_t, 32768> answer;
  int result = MNL_CB_OK;
  size_t bytes = 0;
  while (result == MNL_CB_OK) {
    if (bytes > kLongestAnswer) refuse_list();
    const ssize_t size = checked(mnl_socket_recvfrom(socket.get(), answer.data(), answer.size()), kFailure);
    bytes += static_cast<size_t>(size);
    result = mnl_cb_run(answer.data(), static_cast<size_t>(size), 0, 0, read_flow, &read);
  }
  if (result < 0 && errno != ENOENT) checked(result, kFailure);
  socket_ = std::move(socket);
}

}  // namespace ff
