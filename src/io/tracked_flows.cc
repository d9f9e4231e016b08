#include "io/tracked_flows.h"

#include <libmnl/libmnl.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>

namespace ff {

TrackedFlows::TrackedFlows()
    : socket_(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_NETFILTER)) {}

void TrackedFlows::forget(const Flow& flow) {
  if (!is_able_) return;
  const bool v4 = flow.is_v4();
  alignas(nlmsghdr) std::array<uint8_t, 256> bytes{};
  nlmsghdr* message = mnl_nlmsg_put_header(bytes.data());
  message->nlmsg_type = NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_DELETE;
  message->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK;
  static_cast<nfgenmsg*>(mnl_nlmsg_put_extra_header(message, sizeof(nfgenmsg)))->nfgen_family =
      v4 ? AF_INET : AF_INET6;
  const auto put_address = [&](uint16_t type, const IpAddress& address) {
    const Bytes value = Bytes(address.bytes).last(v4 ? 4 : 16);
    mnl_attr_put(message, type, value.size(), value.data());
  };
  nlattr* tuple = mnl_attr_nest_start(message, CTA_TUPLE_ORIG);
  nlattr* addresses = mnl_attr_nest_start(message, CTA_TUPLE_IP);
  put_address(v4 ? CTA_IP_V4_SRC : CTA_IP_V6_SRC, flow.client.address);
  put_address(v4 ? CTA_IP_V4_DST : CTA_IP_V6_DST, flow.service.address);
  mnl_attr_nest_end(message, addresses);
  nlattr* ports = mnl_attr_nest_start(message, CTA_TUPLE_PROTO);
  mnl_attr_put_u8(message, CTA_PROTO_NUM, static_cast<uint8_t>(flow.protocol));
  mnl_attr_put_u16(message, CTA_PROTO_SRC_PORT, htons(flow.client.port));
  mnl_attr_put_u16(message, CTA_PROTO_DST_PORT, htons(flow.service.port));
  mnl_attr_nest_end(message, ports);
  mnl_attr_nest_end(message, tuple);

  const bool is_answered = send(socket_.get(), message, message->nlmsg_len, 0) > 0 &&
                           recv(socket_.get(), bytes.data(), bytes.size(), 0) > 0;
  const int error =
      is_answered ? -static_cast<const nlmsgerr*>(mnl_nlmsg_get_payload(message))->error : EINVAL;
  is_able_ = error != EINVAL && error != EOPNOTSUPP && error != EPERM;
  if (!is_able_)
    spdlog::warn(
        "without nf_conntrack_netlink, a client that keeps its port may reach a published port's last "
        "server");
}

}  // namespace ff
