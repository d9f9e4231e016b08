// A UDP socket on the wildcard address sends from the source of its route, which is the host's own address.
// Netfilter would take such a reply for a second flow, and connect() would bind the socket where no player
// sends. So on the services' ports, a copy of the default route gives such sockets the anycast address:
//
//   32764: from 0.0.0.0 iif lo ipproto udp lookup main suppress_prefixlength 0
//   32765: from 0.0.0.0 iif lo ipproto udp sport 7000-7099 lookup 7200
//
// The programs in the kernel correct the source of whatever these rules do not cover, or cover wrongly.
//
// Linux notes an IPv4 path's MTU only at the original route. So each such address gets a copy of its own.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "host/former_sources.h"
#include "io/netlink.h"

namespace ff {

class SourceRules {
 public:
  // A successor has its predecessor's services, and so leaves its rules in place.
  SourceRules(std::vector<Service> services, bool is_successor, const std::filesystem::path& state_dir)
      : services_(std::move(services)), may_have_others_(!is_successor), former_(state_dir) {}

  // It removes the rules that are no longer wanted, and leaves the others in place.
  void set_services(const std::vector<Service>& services);
  // Puts right whatever is missing.
  void restore(bool v4, const std::optional<NextHop>& detour);
  // An error may have taught Linux the MTU of the paths to these addresses.
  void follow_mtus(absl::flat_hash_set<IpAddress> paths);
  // Those that the rules give to sockets, and then those that sockets may still have from earlier rules.
  std::vector<IpAddress> sources(bool v4) const;
  // Before each use of that list.
  void review_sources();

  static void remove();

 private:
  std::vector<IpAddress> given(bool v4) const;
  uint32_t learnt_mtu(const IpAddress& to);

  std::vector<Service> services_;
  bool may_have_others_;
  FormerSources former_;
  Netlink netlink_;
  std::map<bool, std::vector<uint8_t>> copied_;  // By whether it is IPv4's.
  std::map<bool, std::optional<NextHop>> detours_;
  Time mtus_due_{};
};

}  // namespace ff
