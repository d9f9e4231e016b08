// Netfilter leads a tuple's packets as it led the first, for as long as it remembers them. A kernel that
// cannot be asked about that is not asked again.
#pragma once

#include <absl/functional/function_ref.h>
#include <linux/netlink.h>

#include <optional>

#include "io/descriptor.h"
#include "packet/flow.h"

namespace ff {

struct TrackedFlow {
  // NAT also changes a client's port if another entry has the same ends at the server.
  bool is_masqueraded() const { return at_server.service != flow.service && at_server.client != flow.client; }

  Flow flow;
  Flow at_server;  // After NAT.
  bool was_answered = false;
};

class TrackedFlows {
 public:
  using Visit = absl::FunctionRef<void(const TrackedFlow&)>;

  TrackedFlows();

  bool is_able() const { return is_able_; }
  std::optional<TrackedFlow> find(const Flow& flow);
  // Of those that were sent to these addresses, and perhaps others.
  void for_each_masqueraded(std::span<const IpAddress> asked, Visit visit);
  // The tuple's next packet meets the NAT's rules afresh.
  void forget(const Flow& flow);
  // It reaches its server with these ends again, as an established flow.
  void restore(const Flow& flow, const Flow& at_server);

 private:
  int ask(const nlmsghdr& question, Visit visit = [](const TrackedFlow& /*found*/) {});

  Descriptor socket_;
  bool is_able_ = true;
};

}  // namespace ff
