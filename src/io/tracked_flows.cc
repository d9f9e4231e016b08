#include "io/tracked_flows.h"

#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/nf_conntrack_tcp.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>
#include <netinet/in.h>

#include <algorithm>

#include "io/netlink_question.h"

namespace ff {
namespace {

class ConntrackMessage {
 public:
  ConntrackMessage(uint16_t type, uint16_t flags, uint8_t family) {
    header_->nlmsg_type = NFNL_SUBSYS_CTNETLINK << 8 | type;
    header_->nlmsg_flags = NLM_F_REQUEST | flags;
    static_cast<nfgenmsg*>(mnl_nlmsg_put_extra_header(header_, sizeof(nfgenmsg)))->nfgen_family = family;
  }
  ConntrackMessage(uint16_t type, uint16_t flags, const Flow& flow)
      : ConntrackMessage(type, flags, flow.is_v4() ? AF_INET : AF_INET6) {
    put_tuple(CTA_TUPLE_ORIG, flow);
  }

  const nlmsghdr& header() const { return *header_; }
  void put(uint16_t type, auto value) { mnl_attr_put(header_, type, sizeof(value), &value); }
  void put(uint16_t v4_type, uint16_t v6_type, const IpAddress& address) {
    const Bytes value = Bytes(address.bytes).last(address.is_v4() ? 4 : 16);
    mnl_attr_put(header_, address.is_v4() ? v4_type : v6_type, value.size(), value.data());
  }
  void nest(uint16_t type, absl::FunctionRef<void()> fill) {
    nlattr* start = mnl_attr_nest_start(header_, type);
    fill();
    mnl_attr_nest_end(header_, start);
  }
  void put_tuple(uint16_t type, const Flow& flow) {
    nest(type, [&] {
      nest(CTA_TUPLE_IP, [&] {
        put(CTA_IP_V4_SRC, CTA_IP_V6_SRC, flow.client.address);
        put(CTA_IP_V4_DST, CTA_IP_V6_DST, flow.service.address);
      });
      nest(CTA_TUPLE_PROTO, [&] {
        put(CTA_PROTO_NUM, static_cast<uint8_t>(flow.protocol));
        put(CTA_PROTO_SRC_PORT, htons(flow.client.port));
        put(CTA_PROTO_DST_PORT, htons(flow.service.port));
      });
    });
  }

 private:
  alignas(nlmsghdr) std::array<uint8_t, 512> bytes_{};
  nlmsghdr* header_ = mnl_nlmsg_put_header(bytes_.data());
};

// Empty if there is none.
Bytes conntrack_attribute(Bytes all, uint16_t type) {
  while (mnl_attr_ok(reinterpret_cast<const nlattr*>(all.data()), static_cast<int>(all.size()))) {
    const auto* one = reinterpret_cast<const nlattr*>(all.data());
    if (mnl_attr_get_type(one) == type) return all.first(one->nla_len).subspan(sizeof(nlattr));
    all = all.subspan(std::min<size_t>(MNL_ALIGN(one->nla_len), all.size()));
  }
  return {};
}

Endpoint conntrack_end(Bytes tuple, bool is_source) {
  const Bytes addresses = conntrack_attribute(tuple, CTA_TUPLE_IP);
  const Bytes v4 = conntrack_attribute(addresses, is_source ? CTA_IP_V4_SRC : CTA_IP_V4_DST);
  const Bytes v6 = conntrack_attribute(addresses, is_source ? CTA_IP_V6_SRC : CTA_IP_V6_DST);
  const Bytes port = conntrack_attribute(conntrack_attribute(tuple, CTA_TUPLE_PROTO),
                                         is_source ? CTA_PROTO_SRC_PORT : CTA_PROTO_DST_PORT);
  Endpoint end;
  if (v4.size() == 4) end.address = IpAddress::v4(load_be<uint32_t>(v4.data()));
  if (v6.size() == 16) std::ranges::copy(v6, end.address.bytes.begin());
  if (port.size() == 2) end.port = load_be<uint16_t>(port.data());
  return end;
}

std::optional<TrackedFlow> read_tracked_flow(const nlmsghdr& answer) {
  const Bytes all = Bytes(reinterpret_cast<const uint8_t*>(&answer), answer.nlmsg_len)
                        .subspan(sizeof(nlmsghdr) + sizeof(nfgenmsg));
  const Bytes asked = conntrack_attribute(all, CTA_TUPLE_ORIG);
  const Bytes reply = conntrack_attribute(all, CTA_TUPLE_REPLY);
  const Bytes status = conntrack_attribute(all, CTA_STATUS);
  const Bytes protocol = conntrack_attribute(conntrack_attribute(asked, CTA_TUPLE_PROTO), CTA_PROTO_NUM);
  if (status.size() != 4 || protocol.empty() || (protocol[0] != IPPROTO_TCP && protocol[0] != IPPROTO_UDP))
    return std::nullopt;
  return TrackedFlow{{conntrack_end(asked, true), conntrack_end(asked, false), Protocol{protocol[0]}},
                     {conntrack_end(reply, false), conntrack_end(reply, true), Protocol{protocol[0]}},
                     (load_be<uint32_t>(status.data()) & IPS_SEEN_REPLY) != 0};
}

}  // namespace

TrackedFlows::TrackedFlows()
    : socket_(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_NETFILTER)) {}

int TrackedFlows::ask(const nlmsghdr& question, Visit visit) {
  if (!is_able_) return 0;
  return ask_netlink(socket_, question, [&](const nlmsghdr& answer) {
    if (const std::optional<TrackedFlow> found = read_tracked_flow(answer)) visit(*found);
  });
}

std::optional<TrackedFlow> TrackedFlows::find(const Flow& flow) {
  std::optional<TrackedFlow> found;
  ask(ConntrackMessage(IPCTNL_MSG_CT_GET, 0, flow).header(), [&](const TrackedFlow& one) {
    if (one.flow == flow) found = one;
  });
  return found;
}

// Linux walks its whole table for each question, but writing an entry out takes ten times as long. Its filter
// for an IPv6 address is the wrong way round.
void TrackedFlows::for_each_masqueraded(std::span<const IpAddress> asked, Visit visit) {
  constexpr ptrdiff_t kMostFilters = 8;
  constexpr uint32_t kByDestination = 1 << 1;
  const auto list = [&](uint8_t family, const IpAddress* only) {
    ConntrackMessage question(IPCTNL_MSG_CT_GET, NLM_F_DUMP, family);
    question.put(CTA_STATUS, htonl(IPS_NAT_MASK));
    if (only != nullptr) {
      question.nest(CTA_FILTER, [&] { question.put(CTA_FILTER_ORIG_FLAGS, kByDestination); });
      question.nest(CTA_TUPLE_ORIG, [&] {
        question.nest(CTA_TUPLE_IP, [&] { question.put(CTA_IP_V4_DST, CTA_IP_V6_DST, *only); });
      });
    }
    ask(question.header(), [&](const TrackedFlow& one) {
      if (one.is_masqueraded()) visit(one);
    });
  };
  const ptrdiff_t v4 = std::ranges::count_if(asked, &IpAddress::is_v4);
  if (v4 < std::ssize(asked)) list(AF_INET6, nullptr);
  if (v4 > kMostFilters) return list(AF_INET, nullptr);
  for (const IpAddress& address : asked) {
    if (address.is_v4()) list(AF_INET, &address);
  }
}

void TrackedFlows::forget(const Flow& flow) {
  const int error = ask(ConntrackMessage(IPCTNL_MSG_CT_DELETE, NLM_F_ACK, flow).header());
  if (error != EINVAL && error != EOPNOTSUPP && error != EPERM && error != EBADF) return;
  is_able_ = false;
}

void TrackedFlows::restore(const Flow& flow, const Flow& at_server) {
  constexpr uint32_t kUntilItsNextPacketS = 300;
  const Flow reply{at_server.service, at_server.client, flow.protocol};
  forget(flow);
  forget(reply);  // Netfilter may have taken that for a flow of its own.
  ConntrackMessage entry(IPCTNL_MSG_CT_NEW, NLM_F_CREATE | NLM_F_EXCL | NLM_F_ACK, flow);
  entry.put_tuple(CTA_TUPLE_REPLY, {flow.service, flow.client, flow.protocol});  // As before its NAT.
  entry.put(CTA_STATUS, htonl(IPS_CONFIRMED | IPS_SEEN_REPLY | IPS_ASSURED));
  entry.put(CTA_TIMEOUT, htonl(kUntilItsNextPacketS));
  const auto translate = [&](uint16_t type, const Endpoint& to) {
    entry.nest(type, [&] {
      entry.put(CTA_NAT_V4_MINIP, CTA_NAT_V6_MINIP, to.address);
      entry.nest(CTA_NAT_PROTO, [&] { entry.put(CTA_PROTONAT_PORT_MIN, htons(to.port)); });
    });
  };
  if (at_server.client != flow.client) translate(CTA_NAT_SRC, at_server.client);
  translate(CTA_NAT_DST, at_server.service);
  if (flow.is_tcp()) {
    entry.nest(CTA_PROTOINFO, [&] {
      entry.nest(CTA_PROTOINFO_TCP, [&] {
        entry.put(CTA_PROTOINFO_TCP_STATE, uint8_t{TCP_CONNTRACK_ESTABLISHED});
        // It has not seen the windows' scales.
        for (const uint16_t side : {CTA_PROTOINFO_TCP_FLAGS_ORIGINAL, CTA_PROTOINFO_TCP_FLAGS_REPLY})
          entry.put(side, nf_ct_tcp_flags{IP_CT_TCP_FLAG_BE_LIBERAL, IP_CT_TCP_FLAG_BE_LIBERAL});
      });
    });
  }
  ask(entry.header());
}

}  // namespace ff
