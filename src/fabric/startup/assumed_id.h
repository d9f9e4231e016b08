// Under which id a startup forwarder speaks: the newest that the fabric knows at its address. Datagrams name
// it, but one that is replayed may name any node's. So an id counts only while new datagrams keep naming it.
#pragma once

#include <map>

#include "membership/membership.h"
#include "packet/time.h"
#include "wire/datagram.h"

namespace ff {

class AssumedId {
 public:
  NodeId get() const { return id_; }

  // Of an authentic datagram.
  void on_header(const Header& header, Time now);
  void on_membership(const Membership& membership, const NodeInfo& self);

 private:
  struct Mentions {
    std::map<std::pair<NodeId, Channel>, uint64_t> highest;  // Sequence numbers, by sender.
    size_t count = 0;
    Time last{};
  };

  bool is_ruled_out(NodeId id) const;

  NodeId id_ = NodeId::kNone;
  std::map<NodeId, Mentions> mentions_;
  // What etcd had at this address, and when.
  NodeId registered_ = NodeId::kNone;
  Revision revision_ = Revision::kNone;
};

}  // namespace ff
