// A game server in a container listens at another address and port than its players ask. The operator names
// that target for a whole backend, and a server may name its own with a claim.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>
#include <map>
#include <string>

#include "membership/claims.h"
#include "membership/service.h"

namespace ff {

// At most one for each address family.
using Targets = boost::container::static_vector<Endpoint, 2>;

// What a claim says of its server.
struct ClaimedTarget {
  bool operator==(const ClaimedTarget&) const = default;

  Targets targets;
  bool is_shared = false;  // See HeldClaim for these two.
  uint64_t server = 0;
  std::chrono::steady_clock::time_point targeted_at{};
  // It ends with the last of these, unless there are none.
  boost::container::small_vector<pid_t, 2> processes{};
  bool ends_with_socket = false;  // It cannot show that a new socket on the host is its server's.
};
// The packet thread copies and compares these at each change, so they lie in one piece.
using ClaimedTargets = boost::container::flat_map<ServicePort, ClaimedTarget>;

struct NamedTargets {
  std::map<ServiceId, Targets> of_backends;
  ClaimedTargets of_claims;  // That are in force.
  ClaimedTargets of_ended_claims{};
};

// The container that had this address at that time has gone for good.
struct ReplacedTarget {
  IpAddress address;
  std::chrono::steady_clock::time_point last_seen;
};

// Adds the target that `text` names. Returns what is wrong with it, or an empty string.
std::string add_target(Targets& targets, std::string_view text, const Service& service);

}  // namespace ff
