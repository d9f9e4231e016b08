// With no quorum or no verdict, rule 7 only drops. This is the timer that ends such a wait: a client that is
// still routed here, and has had no way to its host for well over a second, cannot go on.
#pragma once

#include "fabric/ingress/lookup.h"
#include "fabric/ingress/route_cache.h"
#include "fabric/ingress/sightings.h"

namespace ff {

class Stranded {
 public:
  enum class Action : uint8_t {
    kWait,
    kProbe,  // The router may have taken it to a whole path, so only a new packet shows that it stayed.
    kReset,
  };

  // Before each next().
  void observe(const Node& node, const Lookup& lookup, const RouteCache& cache);
  // The caller must carry it out.
  Action next(const Node& node, const Lookup& lookup, const Sightings& client);
  // When to ask for the next action, if no message or packet comes first.
  Time wake_at(const Node& node, const Lookup& lookup) const;
  // A packet that comes now has crossed our ICMP error, and another might end the tuple's next flow.
  bool was_just_told(Time now) const;

  void carry(Archive& archive) { archive(probed_at_, told_at_, sent_away_); }

 private:
  bool may_be_leaving(const Node& node, const Lookup& lookup) const;
  Duration stranded_after(const Node& node, const Lookup& lookup) const;
  std::optional<Duration> proof_lasts(const Node& node, const Lookup& lookup, const Sightings& client,
                                      Duration trouble) const;
  Action probe(const Node& node, const Lookup& lookup);

  Time hopeless_at_{};  // As of the last next().
  std::optional<Time> probed_at_;
  std::optional<Time> told_at_;  // Of a UDP client's last ICMP error.
  bool sent_away_ = false;       // This forwarder has lowered its route.
  bool uncached_ = false;        // With no quorum: the client was not sending here before the cut.
};

}  // namespace ff
