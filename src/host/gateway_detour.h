// Linux goes on sending to a failed gateway of an IPv6 route, or of a resilient group. To change that route
// would fight any routing daemon, so rules lead only the players' replies to a sound gateway meanwhile.
#pragma once

#include <algorithm>

#include "io/netlink.h"

namespace ff {

class GatewayDetour {
 public:
  explicit GatewayDetour(bool v4) : v4_(v4) {}

  // In place of `route`, by `hop`. False if that cannot be done.
  bool lay(Netlink& netlink, const FoundRoute& route, const NextHop& hop,
           const std::vector<IpAddress>& anycast) {
    if (const uint32_t marks = netlink.routed_marks(); std::exchange(marks_, marks) != marks)
      lift(netlink, anycast);
    const IpAddress& source = *std::ranges::find(anycast, v4_, &IpAddress::is_v4);
    if (route.table != kMainTable || route.to.bits != 0 ||
        !netlink.copy_route(
            route.message,
            {.to = Prefix::everything(v4_), .table = kTable, .source = source, .only_hop = hop}, hop_ != hop))
      return false;
    may_be_laid_ = true;
    hop_ = hop;
    for (PolicyRule& rule : rules_for(anycast)) {
      rule.spared_marks = marks_;  // The host's own rules may come after these.
      netlink.add_rule(rule);
    }
    return true;
  }
  // An earlier agent's too. A rule that is left over finds its table empty.
  void lift(Netlink& netlink, const std::vector<IpAddress>& anycast) {
    if (!may_be_laid_) return;
    netlink.remove_copy(Prefix::everything(v4_), kTable);
    for (const PolicyRule& rule : rules_for(anycast)) netlink.remove_rule(rule);
    may_be_laid_ = false;
    hop_.reset();
  }

  const std::optional<NextHop>& hop() const { return hop_; }

 private:
  static constexpr uint32_t kTable = 7102;
  static constexpr uint32_t kPriority = 32762;  // Just ahead of those in source_rules.cc.

  // The agent's own lookups have no port, and so still find the host's route.
  std::vector<PolicyRule> rules_for(const std::vector<IpAddress>& anycast) const {
    constexpr PortRange kAnyPort{1, UINT16_MAX - 1};
    std::vector<PolicyRule> rules;
    for (const IpAddress& address : anycast) {
      if (address.is_v4() != v4_) continue;
      rules.push_back({kPriority - 1, Prefix::host(address), kMainTable, kAnyPort, true, false});
      rules.push_back({kPriority, Prefix::host(address), kTable, kAnyPort, false, false});
    }
    return rules;
  }

  bool v4_;
  bool may_be_laid_ = true;
  uint32_t marks_ = 0;
  std::optional<NextHop> hop_;
};

}  // namespace ff
