// Rule 13. When a tuple has gone to another server, its former hold must end, or a datagram with no id could
// still find it. That hold's host may be restarting or cut off, so it is told again for a while after its
// return.
#pragma once

#include <deque>

#include "fabric/knowledge.h"
#include "fabric/transport/transport.h"

namespace ff {

class FormerHolds {
 public:
  FormerHolds(const Knowledge& node, Transport& transport) : node_(node), transport_(transport) {}

  void tell(NodeId host, const msg::Left& left);
  void tick();
  void serialize(Archive& archive) { archive(notices_); }

 private:
  struct Notice {
    NodeId host;
    msg::Left left;
    Time due;
    uint32_t sent;  // Since the host was last silent.
  };

  const Knowledge& node_;
  Transport& transport_;
  std::deque<Notice> notices_;  // The soonest first.
};

}  // namespace ff
