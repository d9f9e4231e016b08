#include "io/ipsec_policies.h"

#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "io/clock.h"
#include "io/netlink_question.h"

namespace ff {
namespace {

constexpr Duration kBetweenPolicyLooks = 5ms;

Descriptor open_xfrm() {
  return Descriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_XFRM));
}

bool lies_in(const IpAddress& address, const xfrm_address_t& network, size_t bits) {
  const Bytes own = Bytes(address.bytes).last(address.is_v4() ? 4 : 16);
  const auto* theirs = reinterpret_cast<const uint8_t*>(&network);
  for (size_t bit = 0; bit < std::min(bits, 8 * own.size()); ++bit) {
    if (((own[bit / 8] ^ theirs[bit / 8]) & 0x80 >> bit % 8) != 0) return false;
  }
  return true;
}

// By any source port, since the tunnels have many.
bool selects(const xfrm_selector& selector, const Endpoint& from, const Endpoint& to) {
  return selector.family == (to.address.is_v4() ? AF_INET : AF_INET6) &&
         (selector.proto == 0 || selector.proto == IPPROTO_UDP) &&
         ((htons(to.port) ^ selector.dport) & selector.dport_mask) == 0 &&
         lies_in(from.address, selector.saddr, selector.prefixlen_s) &&
         lies_in(to.address, selector.daddr, selector.prefixlen_d);
}

}  // namespace

IpsecPolicies::IpsecPolicies(const Endpoint& own) : own_(own), changes_(open_xfrm()) {
  // A kernel without IPsec has no policies.
  if (changes_.get() < 0 && errno == EPROTONOSUPPORT) {
    policies_.emplace();
    looked_at_ = Time::max();
    return;
  }
  const sockaddr_nl groups{.nl_family = AF_NETLINK, .nl_groups = XFRMGRP_POLICY};
  if (bind(changes_.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof(groups)) != 0) {
    spdlog::warn("cannot follow the IPsec policies, so no packet is tunnelled by the kernel: {}",
                 std::generic_category().message(errno));
    looked_at_ = Time::max();
  }
}

std::optional<std::vector<IpsecPolicies::Policy>> IpsecPolicies::read() {
  std::vector<Policy> policies;
  const nlmsghdr question{NLMSG_HDRLEN, XFRM_MSG_GETPOLICY, NLM_F_REQUEST | NLM_F_DUMP};
  const int error = ask_netlink(open_xfrm(), question, [&](const nlmsghdr& answer) {
    Policy policy{};
    std::memcpy(&policy.info, mnl_nlmsg_get_payload(&answer), sizeof(policy.info));
    uint64_t has = 0;
    const auto note = [](const nlattr* attribute, void* types) {
      *static_cast<uint64_t*>(types) |= uint64_t{1} << mnl_attr_get_type(attribute) % 64;
      return MNL_CB_OK;
    };
    mnl_attr_parse(&answer, sizeof(policy.info), note, &has);
    const xfrm_selector& selector = policy.info.sel;
    policy.is_bypass = policy.info.action == XFRM_POLICY_ALLOW && (has >> XFRMA_TMPL & 1) == 0;
    policy.is_partial = (has >> XFRMA_MARK & 1) != 0 || selector.ifindex != 0 || selector.sport_mask != 0;
    // An IPsec device's policy is for what is routed there, and the programs follow the routes.
    if ((has >> XFRMA_IF_ID & 1) == 0) policies.push_back(policy);
  });
  if (error != 0) return std::nullopt;
  // As Linux ranks them, but for ties.
  std::ranges::sort(policies, {},
                    [](const Policy& one) { return std::pair(one.info.priority, one.is_bypass); });
  return policies;
}

void IpsecPolicies::follow_changes() {
  const Time now = clock_now();
  if (now - kBetweenPolicyLooks < looked_at_) return;
  looked_at_ = now;
  bool has_changed = !policies_;
  while (recv(changes_.get(), nullptr, 0, 0) >= 0 || errno == ENOBUFS) has_changed = true;
  if (!has_changed) return;
  policies_ = read();
  known_.clear();
}

bool IpsecPolicies::cover(uint8_t direction, const Endpoint& from, const Endpoint& to) const {
  if (!policies_) return true;
  const auto first = std::ranges::find_if(*policies_, [&](const Policy& one) {
    return one.info.dir == direction && !(one.is_bypass && one.is_partial) && selects(one.info.sel, from, to);
  });
  return first != policies_->end() && !first->is_bypass;
}

bool IpsecPolicies::cover(const Endpoint& peer) {
  follow_changes();
  if (policies_ && policies_->empty()) return false;
  const auto [known, is_new] = known_.try_emplace({peer.address, peer.port});
  if (is_new) known->second = cover(XFRM_POLICY_OUT, own_, peer) || cover(XFRM_POLICY_IN, peer, own_);
  return known->second;
}

}  // namespace ff
