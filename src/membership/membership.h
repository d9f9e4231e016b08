// What etcd says, as of one revision. A snapshot never changes, and is built off the packet path; parts
// that did not change are shared with the snapshot before, so equal pointers mean equal contents.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "membership/block.h"
#include "membership/claims.h"
#include "membership/ids.h"
#include "membership/lane.h"
#include "membership/lease.h"
#include "membership/mapping.h"
#include "membership/site_record.h"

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
  bool is_former = false;  // Its service has gone, or a newer backend has its place. No weight counts then.
};

struct HostRecord {
  NodeInfo node;
  std::string name;
  std::vector<BackendRecord> backends;
  uint64_t nonce = 0;  // Tells two registrations with one id apart. 0 if no etcd gave the id.
  Lease lease{};
  SiteSet exit_sites{};  // Empty if its replies leave directly.
};

// Only a voter's holder grants. An empty seat counts toward the panel's size, and one outside does not.
enum class SeatKind : uint8_t { kVoter, kEmpty, kOutside };

struct Seat {
  NodeId holder = NodeId::kNone;
  Revision since = Revision::kNone;  // When the seat got this holder, or this kind.
  SeatKind kind = SeatKind::kVoter;

  bool votes() const { return kind == SeatKind::kVoter; }
  bool operator==(const Seat&) const = default;
};

// Of one shard's seats, by site.
Panel panel_of(std::span<const Seat> seats);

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
  // These two are only for partial panels, and no epoch depends on them.
  std::vector<bool> anchored{};            // By shard.
  std::vector<uint16_t> round_trips_ms{};  // To each site, or 0, as this one's steward has measured them.
  // When empty seats were last struck. An earlier deposit may lack the votes that made its home whole.
  Revision struck_at = Revision::kNone;

  bool anchors(size_t shard) const { return shard < anchored.size() && anchored[shard]; }
  uint16_t round_trip_ms(SiteId to) const { return to < round_trips_ms.size() ? round_trips_ms[to] : 0; }
};

// The seating that follows `before` when exactly `forwarders` are seated at `revision`. With none, the
// seats have no holders. They keep their kinds.
Seating reseat(const Seating& before, std::vector<ForwarderRecord> forwarders, uint32_t shards,
               Revision revision, bool anew = false);

// No pointer is null.
struct SiteMembers {
  std::shared_ptr<const std::vector<ForwarderRecord>> forwarders;  // The registered ones, by number.
  std::shared_ptr<const std::vector<HostRecord>> hosts;            // The unretired ones, by id.
  std::shared_ptr<const Seating> seating = std::make_shared<Seating>();
};

// By id. A node may hear of a site before its membership has it, and such a site has no members yet.
struct Sites : std::vector<SiteMembers> {
  using vector::vector;
  using vector::operator[];
  const SiteMembers& operator[](size_t site) const { return site < size() ? data()[site] : vacant(); }

  static const SiteMembers& vacant();
};

// A new site's seating, outside every panel.
Seating seating_of_new_site(bool place_was_used, uint32_t shards, Revision revision);

Panels panels_of(std::span<const SiteMembers> sites, SiteSet roll);

struct Retirement {
  NodeId host = NodeId::kNone;
  Revision at = Revision::kNone;
  // Its wide-area address, for as long as only an operator's word says that it has stopped.
  std::optional<Endpoint> may_run_at{};
  // It stopped so long ago that only its UDP flows with no `udp_timeout` may not have ended.
  bool has_lapsed = false;
};

class Steering;

struct Membership {
  Revision revision = Revision::kNone;
  Sites sites;
  // Retired hosts whose votes must still be kept. One that is in neither list is forgotten.
  std::vector<Retirement> retired;
  std::shared_ptr<const Steering> steering;
  Claims claims;                                    // A retired host keeps its own until it has lapsed.
  std::shared_ptr<const LastClaims> last_claims{};  // Null stands for unknown.
  std::shared_ptr<const Panels> panels = std::make_shared<Panels>();
  std::shared_ptr<const Blocks> blocks{};  // Null stands for none.
  SiteRecord site_record{};
  ShardMapping mapping{};

  // It has been removed, and nothing is left of it.
  bool is_closed(SiteId site) const {
    return site < site_record.names.size() && !site_record.members.has(site) && !site_record.roll.has(site) &&
           sites[site].hosts->empty();
  }

  // Weighted Maglev hashing in two levels: a site, then one of its hosts in the lane. Hosts that are not
  // `usable` are passed over. kNone only if no usable host has weight for the service. The site is the
  // shard's `anchor` as often as the weights allow.
  NodeId pick_host(ServiceId service, uint64_t hash, absl::FunctionRef<bool(NodeId)> usable, Lane lane = {},
                   std::optional<SiteId> anchor = {}) const;
};

// Fills in `next.panels` and `next.steering`, reusing what has not changed since `previous`, which may be
// null. With no site record, all the sites are founders.
void build_steering(Membership& next, const Membership* previous);

// The site's seating once the panels are `table`, if that changes it. Throws unless each panel's
// change is one of rule 11's writes.
std::optional<Seating> deal_panels(const Membership& before, SiteId site, const PanelTable& table,
                                   Revision revision);

// The writes that forwarders ask of etcd. Each is conditional, so repeating it or losing it is harmless.
struct Reseat {
  SiteId site = 0;
  std::vector<ForwarderRecord> forwarders;
  // Applies only if no site's seating is newer than this, or, if `urgent`, if this site's is not.
  Revision based_on = Revision::kNone;
  bool urgent = false;
  bool anew = false;                       // Every seat begins a new tenure, even with the same holder.
  std::vector<uint16_t> round_trips_ms{};  // If there are any, they replace the seating's.

  Seating applied_to(const Seating& before, uint32_t shards, Revision revision) const;
  bool operator==(const Reseat&) const = default;
};
// Rule 11: deals a new fabric's first panels, or changes them. All the seatings that it changes are written
// at one revision, and only if no site's is newer than `based_on`.
struct DealPanels {
  PanelTable table;
  Revision based_on = Revision::kNone;
  PanelTerms terms{};  // They go into the site record with it, unless that has some.
};
struct RetireHost {  // Applies only if the host is still registered under this id, or was retired with no
                     // proof.
  NodeId host = NodeId::kNone;
  bool has_stopped = false;  // There is proof of that.
  // Or it has been silent for long, and had this lease when that began. That is proof if it is still unused.
  std::optional<Lease> silent_since{};
  // Rule 12: a proof that rests on a wait holds only while the roll is the one that began then.
  std::optional<Revision> roll{};
};
struct ForgetHost {  // Frees the host's claims, and removes it from Membership::retired.
  NodeId host = NodeId::kNone;
  bool only_lapses = false;  // It stays there, since its UDP flows may not have ended.
};
using MembershipChange = std::variant<Reseat, RetireHost, ForgetHost, DealPanels, ChangeRoll, AdvanceMove>;

}  // namespace ff
