// Another tc filter that runs before the agent's may end the search for one port of a service, which no test
// packet shows. The agent would then miss those replies. From Linux 6.6 on, a link can run a copy of its
// program ahead of all filters. A way out that has an earlier filter and no such link is a fault.
#pragma once

#include "host/ways_out.h"
#include "io/bpf_object.h"

namespace ff {

class FirstHooks {
 public:
  explicit FirstHooks(const BpfObject& programs) : programs_(programs) {}

  // Call it once the agent's own filters are in place. Returns a fault, or nothing.
  std::string restore(const WayOut& v4, const WayOut& v6, unsigned tun,
                      const std::map<unsigned, Device>& devices);

 private:
  const BpfObject& programs_;
  Netlink netlink_;
  std::map<unsigned, std::optional<Descriptor>> links_;  // Nothing where the kernel has refused one.
};

}  // namespace ff
