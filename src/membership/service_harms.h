// A flow finds its service by address and port, a claim by number, and a backend or block by name. A change
// of the services may lead any of them elsewhere. This is the one judge of that: for the objections to a
// proposal, for what the hosts refuse meanwhile, and for what a forced change ends.
#pragma once

#include <functional>

#include "membership/block.h"
#include "membership/claims.h"
#include "membership/service_index.h"

namespace ff {

class ServiceHarms {
 public:
  // Whether a host would lead the port's datagrams to another server once it is that service's.
  using Redirects = std::function<bool(ServicePort, ServiceId)>;

  // The lists are by number. They must outlive it, and stay as they are.
  ServiceHarms(const std::vector<Service>& before, const std::vector<Service>& after);

  bool may_reach_hosts() const;
  bool to_flow(const Flow& flow, const Redirects& redirects) const;
  bool to_claim(ServicePort port) const;
  // A service through which the block's network would get in again, in spite of `all` the blocks.
  std::optional<ServiceId> to_block(const Block& block, const Blocks& all) const;
  // A name that would leave a service that stays in force, and take its backends and blocks along.
  std::optional<std::string> to_names() const;

 private:
  struct Effects {
    bool narrows = false;
    bool misreads_datagrams = false;
    bool ends_leases = false;
    std::optional<std::string> lost_name;
    std::vector<ServiceId> heirs;  // The others that get a part of it.
  };

  Effects effects_on(ServiceId id) const;

  const std::vector<Service>* before_;
  const std::vector<Service>* after_;
  ServiceIndex index_before_{*before_};
  ServiceIndex index_after_{*after_};
  std::vector<Effects> effects_;
};

}  // namespace ff
