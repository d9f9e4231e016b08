// Nobody appoints monitors, and the link to one may be cut. So a monitor sends its report to the colleagues
// that it hears, to the forwarders that may have become monitors, and through a third site where it must.
#pragma once

#include <set>

#include "fabric/cluster/colleagues.h"
#include "fabric/cluster/exception_feed.h"

namespace ff {

class ReportSender {
 public:
  ReportSender(Node& node, const Colleagues& colleagues, msg::Report& report, const msg::View& view)
      : node_(node), colleagues_(colleagues), report_(report), view_(view) {}

  // Stamps the report with the time, and sends it. Its list of exceptions goes through the feed.
  void send(ExceptionFeed& feed);

 private:
  using Relays = absl::InlinedVector<Peer*, kMaxSites>;

  void add_candidates(SiteId site, std::set<NodeId>& targets) const;
  Relays choose_relays() const;
  void go_round_to(Peer& monitor, const Relays& relays);

  Node& node_;
  const Colleagues& colleagues_;
  msg::Report& report_;
  const msg::View& view_;
  uint32_t rounds_ = 0;
};

}  // namespace ff
