// Some connections must go to a certain host. These messages find out which.
#pragma once

#include "fabric/connection/messages.h"
#include "wire/fields.h"

namespace ff::msg {

// Address affinity. A round's runner asks the home of the client's address, and keeps nothing meanwhile.
struct Place {
  Open open;
  NodeId ingress;
};
struct Placed {
  Open open;
  NodeId ingress;
  NodeId host;  // kNone if the runner is to choose.
};
struct Settle {  // Between an address's homes: let it have this host, unless it has another.
  uint64_t id;
  Flow flow;
  NodeId host;
  bool is_final;  // The sender has used the choice. Otherwise it is asking the arbiter.
};
struct Settled {
  uint64_t id;
  NodeId host;
};
struct Resident {  // The host has this flow, and so its client's address.
  Flow flow;
  NodeId host;
  bool spread;
};
struct Claimed {  // Answers a Propose: by newer claims than its own, the port is another host's.
  uint64_t id;
  NodeId owner;
  EtcdRevision claims;
};
struct LastClaim {  // From a monitor to a host of its site, with each view.
  EtcdRevision written;
  EtcdRevision read_to;
};

}  // namespace ff::msg
