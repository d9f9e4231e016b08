// An ingress may fail while it holds a client's reset for the verdict, and by the time that the router has
// left it and the client may be probed again, the reset is overdue. So it briefs a forwarder in another site,
// which only keeps the note, and takes up the case if the ingress fails.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "fabric/ingress/case.h"

namespace ff {

// Once for each case, when it has evidence and names a host in trouble.
void brief_deputy(Node& node, const Seats& seats, Case& open_case);

class Deputy {
 public:
  Deputy(Node& node, std::function<void(const msg::Brief&)> take_up)
      : node_(node), take_up_(std::move(take_up)) {}

  void on_brief(const Peer& ingress, const msg::Brief& brief);
  Time tick();
  void carry(Archive& archive) { archive(notes_, kept_); }

 private:
  struct Note {
    msg::Brief brief;
    Time at;
  };

  Node& node_;
  std::function<void(const msg::Brief&)> take_up_;
  std::map<NodeId, std::deque<Note>> notes_;  // By ingress, the oldest first.
  size_t kept_ = 0;
  Periodic timer_{5ms};
};

}  // namespace ff
