// What etcd says, as of one revision. A snapshot never changes, and is built off the packet path; parts
// that did not change are shared with the snapshot before, so equal pointers mean equal contents.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "membership/claims.h"
#include "membership/ids.h"
#include "membership/lane.h"
#include "membership/lease.h"

namespace ff {

struct ForwarderRecord {
  NodeInfo node;
  uint16_t number = 0;  // Unique in its site. A restart keeps the number and gets a new id.
  uint64_t ledger =
      0;  // The id of the one that it writes its votes to, if any. A stored seating leaves it out.

  bool operator==(const ForwarderRecord& other) const { return node == other.node && number == other.number; }
};

struct BackendRecord {
  std::string name;
  ServiceId service = 0;
  uint32_t weight = 100;
  bool draining = false;
};

struct HostRecord {
  NodeInfo node;
  std::string name;
  std::vector<BackendRecord> backends;
  uint64_t nonce = 0;  // Tells two registrations with one id apart. 0 if no etcd gave the id.
  Lease lease{};
};

struct Seat {
  NodeId holder = NodeId::kNone;
  Revision since = Revision::kNone;  // When this holder took the seat.

  bool operator==(const Seat&) const = default;
};

// A seat's latest holders, back to the first that had the same ledger as the last. Zeros if that had none.
struct Line {
  uint64_t ledger = 0;
  Revision since = Revision::kNone;

  bool operator==(const Line&) const = default;
};

constexpr size_t kMostEarlierLines = 8;

// Who sits in one site's seats.
struct Seating {
  Revision revision = Revision::kNone;
  Revision follows = Revision::kNone;       // The site's seating just before this one, if its writer said.
  std::vector<ForwarderRecord> forwarders;  // By number. A record outlives its registration here.
  std::vector<Seat> seats;                  // By shard; empty until the site is first seated.
  EtcdRevision stored_at = EtcdRevision::kNone;
  std::vector<Line> lines;  // By shard, if there are any.
  // Likewise: the lines just before that one, newest first and with no gap.
  std::vector<std::vector<Line>> earlier_lines;
};

// The seating that follows `before` when exactly `forwarders` are seated at `revision`. With none, the
// seats are empty.
Seating reseat(const Seating& before, std::vector<ForwarderRecord> forwarders, uint32_t shards,
               Revision revision, bool anew = false);

// No pointer is null.
struct SiteMembers {
  std::shared_ptr<const std::vector<ForwarderRecord>> forwarders;  // The registered ones, by number.
  std::shared_ptr<const std::vector<HostRecord>> hosts;            // The unretired ones, by id.
  std::shared_ptr<const Seating> seating;
};

struct Retirement {
  NodeId host = NodeId::kNone;
  Revision at = Revision::kNone;
  // Its wide-area address, for as long as only an operator's word says that it has stopped.
  std::optional<Endpoint> may_run_at{};
  // It stopped so long ago that only UDP clients which have gone on sending can still have a flow with it.
  bool has_lapsed = false;
};

class Steering;

struct Membership {
  Revision revision = Revision::kNone;
  std::vector<SiteMembers> sites;
  // Retired hosts whose votes must still be kept. One that is in neither list is forgotten.
  std::vector<Retirement> retired;
  std::shared_ptr<const Steering> steering;
  Claims claims;  // A retired host keeps its own until it has lapsed.

  // Weighted Maglev hashing in two levels: a site, then one of its hosts in the lane. Hosts that are not
  // `usable` are passed over. kNone only if no usable host has weight for the service.
  NodeId pick_host(ServiceId service, uint64_t hash, absl::FunctionRef<bool(NodeId)> usable,
                   Lane lane = {}) const;
};

// Fills in `next.steering`, reusing the tables of `previous` (which may be null) for unchanged sites.
void build_steering(Membership& next, const Membership* previous);

// The writes that forwarders ask of etcd. Each is conditional, so repeating it or losing it is harmless.
struct Reseat {
  SiteId site = 0;
  std::vector<ForwarderRecord> forwarders;
  // Applies only if no site's seating is newer than this, or, if `urgent`, if this site's is not.
  Revision based_on = Revision::kNone;
  bool urgent = false;
  bool anew = false;  // Every seat begins a new tenure, even with the same holder.

  bool operator==(const Reseat&) const = default;
};
struct RetireHost {  // Applies only if the host is still registered under this id, or was retired with no
                     // proof.
  NodeId host = NodeId::kNone;
  bool has_stopped = false;  // There is proof of that.
  // Or it has been silent for long, and had this lease when that began. That is proof if it is still unused.
  std::optional<Lease> silent_since{};
};
struct ForgetHost {  // Frees the host's claims, and removes it from Membership::retired.
  NodeId host = NodeId::kNone;
  bool only_lapses = false;  // It stays there, since it may still have UDP clients.
};
using MembershipChange = std::variant<Reseat, RetireHost, ForgetHost>;

}  // namespace ff
