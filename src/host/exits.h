// A reply may leave by any device that a route in any table names, so the agent must know them all. A host
// with the Internet's full table has too many routes to read at each check, and Linux drops notices of
// changes when they come fast. So the list is read round and round, a few milliseconds at a time.
#pragma once

#include "io/netlink.h"

namespace ff {

class Exits {
 public:
  // The farthest that a device's routes lead. A route with a gateway counts as one to a network.
  enum Reach : uint8_t { kToAnAddress, kToAPublicAddress, kToANetwork };

  explicit Exits(bool v4) : list_(v4) {}

  // One call reads all the routes of a host that has up to about ten thousand.
  void read_on();
  std::set<unsigned> devices(Reach least) const;
  // The networks that some route drops.
  const std::vector<Prefix>& holes() const { return last_holes_; }

 private:
  void note(const RouteEntry& route);

  RouteList list_;
  bool has_begun_ = false;
  std::map<unsigned, Reach> last_lap_;
  std::map<unsigned, Reach> this_lap_;
  std::vector<Prefix> last_holes_;
  std::vector<Prefix> these_holes_;
};

}  // namespace ff
