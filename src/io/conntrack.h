// What netfilter remembers of the flows of the network namespace in which the object was made.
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
  // In zone 0. It may also be the way back of the flow that is found.
  std::optional<TrackedFlow> find(const Flow& asked);
  void remove(const Flow& asked);
  // A UDP flow or an open TCP connection that NAT leads to `server`.
  void add_redirected(const Flow& asked, const Endpoint& server);
  // The UDP flows whose destination NAT changes, in every zone.
  std::vector<TrackedFlow> redirected();

 private:
  void request(nlmsghdr* message, std::function<void(const TrackedFlow&)> read = {});

  std::shared_ptr<mnl_socket> socket_;
};

}  // namespace ff
