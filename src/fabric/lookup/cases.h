// An ingress keeps a case for each tuple that it cannot route. This is their table. It also keeps each case's
// evidence in step with its questions, since a reset may rest only on a packet that came before they were
// asked.
#pragma once

#include "fabric/connection/parts.h"
#include "fabric/lookup/case.h"

namespace ff {

class Cases : private Pending<Case, true> {
 public:
  explicit Cases(const IngressParts& parts)
      : Pending(parts.node.hasher, parts.node.first_id),
        node_(parts.node),
        seats_(parts.seats),
        cache_(parts.cache),
        budget_(parts.budget),
        own_route_(parts.own_route) {}

  using Pending::erase;
  using Pending::find;
  using Pending::prefetch;
  using Pending::run;
  using Pending::size;

  // Null if there is no room. A new case has no `due` time, and is not wide.
  Case* find_or_open(const Key& key);
  void schedule(Case& open_case, Time due);
  // Its time begins again, and so do its questions.
  void prolong(Case& open_case);
  void close(Case& open_case, Counter backlog_cause);

  void take(Case& open_case, const Packet& packet, Time received, DatagramName name = {});
  void note(Case& open_case, Evidence evidence);
  // Asks the homes afresh, about the latest evidence.
  void go_wide(Case& open_case, bool bars = false);

  void watch_routes();
  // By then the router has followed the last change of a route that this forwarder knows of.
  Time router_settles_at() const { return router_settles_at_; }

  void serialize(Archive& archive) {
    Pending::serialize(archive, [&](Case& open_case) { open_case.serialize(archive, budget_); });
    archive(route_lowered_, missed_, router_settles_at_);
  }

 private:
  void recall_last_use(Case& open_case);

  Node& node_;
  Seats& seats_;
  RouteCache& cache_;
  BacklogBudget& budget_;
  const OwnRoute& own_route_;
  bool route_lowered_ = false;
  SiteSet missed_;
  Time router_settles_at_{};
};

}  // namespace ff
