// With no local home to ask, a route is a wide-area round trip away. But the home in the host's site has it
// and lies on the packet's way. So a TCP packet is scattered to the homes of all other sites, of which only
// that one tunnels it, and this site's own hosts are asked. The lookup goes on as if none of this were done.
#pragma once

#include "fabric/ingress/case.h"

namespace ff {

class Scatter {
 public:
  Scatter(Node& node, const Seats& seats) : node_(node), seats_(seats) {}

  // Whether the shard's local home has failed, or has answered nothing for longer than it usually takes.
  bool home_is_silent(ShardId shard) const;
  // Those of the case's packets that have not been scattered yet.
  void send(Case& open_case);
  // The case has found a live host, so its packets were no flood's.
  void on_resolved(const Case& open_case);

 private:
  static constexpr size_t kMostCredit = 8192;

  bool take_credit();
  void send_to_homes(ShardId shard, Bytes packet);
  void ask_local_hosts(const Flow& flow);

  Node& node_;
  const Seats& seats_;
  size_t credit_ = kMostCredit;  // In packets. A flood spends it, and then has only the trickle.
  Allowance trickle_{100, 100};
  Allowance questions_{100'000, 10'000};
};

}  // namespace ff
