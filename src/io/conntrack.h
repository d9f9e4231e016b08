// What netfilter remembers of the UDP flows of the network namespace in which the object was made.
#pragma once

#include <linux/netlink.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "packet/flow.h"

struct mnl_socket;

namespace ff {

struct TrackedFlow {
  Flow asked;      // As it arrives.
  Flow delivered;  // After any NAT.
};

// A host that tracks no flow is not asked, since that would load a module. Otherwise a refusal throws, and
// so does a list that would take too long: of over about 16,000 flows, or out of over 131,072.
class Conntrack {
 public:
  // In zone 0.
  std::optional<TrackedFlow> find(const Flow& asked);
  // In every zone. Netfilter keeps a flow only once a datagram has passed the firewall.
  std::vector<TrackedFlow> all(bool v4);
  // Those whose destination NAT changes.
  std::vector<TrackedFlow> redirected();

 private:
  void request(nlmsghdr* message, std::function<void(const TrackedFlow&)> read);

  std::shared_ptr<mnl_socket> socket_;
};

}  // namespace ff
