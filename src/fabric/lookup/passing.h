// A packet should not wait for its lookup. This sends it on toward its host, by the best way that is known.
#pragma once

#include "fabric/lookup/cases.h"

namespace ff {

class Passing {
 public:
  Passing(const IngressParts& parts, Cases& cases)
      : node_(parts.node), seats_(parts.seats), cache_(parts.cache), cases_(cases) {}

  // False if the tuple has a case, or its local home has failed.
  bool pass_to_home(const Key& key, const Packet& packet, Time received);
  void pass_to_every_site(Case& open_case);
  // Returns whether the packets are on their way to a live host.
  bool follow_hint(Case& open_case);
  // Returns whether it has closed the case.
  bool follow_cached_route(Case& open_case);
  // Closes the case.
  void resolve(Case& open_case, Route route);
  void report_closed(const Key& key, const Packet& packet);

 private:
  Node& node_;
  Seats& seats_;
  RouteCache& cache_;
  Cases& cases_;
};

}  // namespace ff
