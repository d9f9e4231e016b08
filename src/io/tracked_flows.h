// Netfilter leads a tuple's packets as it led the first, for as long as it remembers them.
#pragma once

#include "io/descriptor.h"
#include "packet/flow.h"

namespace ff {

class TrackedFlows {
 public:
  TrackedFlows();

  // The tuple's next packet meets the NAT's rules afresh. A kernel that cannot do this is not asked again.
  void forget(const Flow& flow);

 private:
  Descriptor socket_;
  bool is_able_ = true;
};

}  // namespace ff
