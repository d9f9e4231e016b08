// Netfilter tracks a flow only if it sees both directions, and only a rule of its own can exempt a packet. So
// the agent keeps one, in the table `inet flowfabric`:
//
//   chain untracked { type filter hook prerouting priority -350; meta mark MARK notrack meta mark set 0 }
//
// A host that routes by marks gets a second, for the copies of kernel/shown_replies.h:
//
//   meta priority PRIORITY ct state established,untracked meta pkttype set host meta priority set 0
#pragma once

#include <linux/netlink.h>

#include <memory>
#include <optional>

struct mnl_socket;

namespace ff {

class Untracking {
 public:
  // These throw if the kernel refuses. The first changes nothing if the rules are there.
  void restore(uint32_t mark, std::optional<uint32_t> priority);
  void remove();

 private:
  class Messages;
  // Returns the first error's number, or 0.
  int send(const Messages& messages);

  bool has_copies_ = false;
  std::shared_ptr<mnl_socket> socket_;  // It is kept, since closing it waits for the kernel.
};

}  // namespace ff
