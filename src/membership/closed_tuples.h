// The UDP tuples of retired hosts whose clients still send. Once such a host is forgotten no rebuild waits
// for it, and its votes may be lost with every node's memory. So etcd has these too.
#pragma once

#include <vector>

#include "membership/ids.h"
#include "packet/flow.h"

namespace ff {

// Every forwarder reads the whole list at each change.
constexpr size_t kMostClosedTuples = 2048;

struct ClosedTuple {
  Flow flow;
  NodeId host = NodeId::kNone;

  bool operator==(const ClosedTuple&) const = default;
};

struct ClosedTuples {
  std::vector<ClosedTuple> tuples;  // No flow is there twice.
  EtcdRevision stored_at = EtcdRevision::kNone;
};

struct EditClosedTuples {
  std::vector<ClosedTuple> added;  // As far as there is room.
  std::vector<Flow> removed;
};

std::vector<ClosedTuple> edited(std::vector<ClosedTuple> tuples, const EditClosedTuples& edit);

}  // namespace ff
