// Nodes must agree on who exists, who lives and who holds each seat. A `sent` time is in microseconds on its
// sender's own clock, and means nothing to others.
#pragma once

#include "wire/fields.h"

namespace ff::msg {

struct Config {
  ShardId shard;
  absl::InlinedVector<Seat, kMaxSites> seats;
};
struct RollCall {  // Rule 12: the newest roll that the sender has heard of.
  SiteSet sites;
  Revision since;
};
struct Census {  // Of the hosts that are registered: see fabric/cluster/roster.h.
  Revision at;
  uint64_t digest;
};
struct GetRoster {  // From a startup forwarder to an agent: see fabric/cluster/roster.h.
  uint32_t offset;
};
struct Roster {
  Revision revision;
  uint32_t offset;
  bool last;
  Bytes part;
  Census census;
};
struct Present {  // Do you run? See fabric/startup/meeting_places.h.
  bool is_answer;
  bool reprieves;  // The asker gives reprieves, or is about to: see fabric/cluster/reprieve.h.
};
struct Who {
  NodeId node;
};
struct Introduce {
  NodeInfo node;
  bool lives;  // As far as a forwarder knows: see fabric/peers/missing_hosts.h.
};
struct Departed {  // Which of these hosts of yours have left? See fabric/cluster/stale_hosts.h.
  bool is_answer;
  std::vector<NodeId> hosts;
};
struct GetStep {};  // From a steward: see fabric/cluster/move_watch.h.
struct Ready {
  MapStep step;  // The next may be written, for all that the sender cares.
};
struct Enrol {  // From a new host to a forwarder: see fabric/cluster/enrolment.h.
  uint64_t nonce;
};
struct Enrolled {
  uint64_t nonce;
};

// Whether a node has lately had a datagram: from anybody, or from another site if it beats to one.
enum class Hearing : uint8_t {
  kHears,
  kNothing,
  kCutOff,  // Nothing, and its own site's monitors have lost the other sites too.
};
constexpr uint64_t kTakesNoPlayers = 1;  // A forwarder drains, or has a fault.
constexpr uint64_t kRouteInDoubt = 2;    // It does not know that a router has its route.
enum class Strain : uint8_t { kNone, kBusy, kStarved, kStutters };  // See fabric/cluster/strain.h.
struct Beat {
  Ballot clock;
  uint64_t sent;
  bool host;
  uint64_t closed;   // A bit for each service that a host takes no new connections for, or a forwarder's two.
  Revision known;    // The sender's membership.
  Revision settled;  // The newest seating that a forwarder knows, if all its homes have caught up.
  bool reply;        // It only answers a view, and does not ask the receiver to be a monitor.
  SiteSet hears;     // From a host with no monitor in its site: the sites whose views reach it.
  Hearing hearing;
  bool weightless;   // A service is closed only for its weights of 0, and serves the ports that are claimed.
  uint32_t tenures;  // The sum of digest_of_tenure() for the seats in which a forwarder has caught up.
  EtcdRevision claims;    // How far a forwarder has read them.
  EtcdRevision services;  // The version that the sender is ready for.
  bool lacks_copies;      // A home whose panel has an empty seat is not whole yet.
  Strain strain;
  bool flooded;       // A forwarder defers first packets, or many go unconfirmed.
  uint32_t filtered;  // See bit_of().
};
struct Plea {  // It follows each Beat of a host that is out of touch: see fabric/cluster/reprieve.h.
  uint64_t sent;
  RollCall roll;
  uint8_t sites;  // How many the fabric lists.
};
struct Reprieve {
  uint64_t asked;  // The plea's `sent`.
  RollCall roll;
  uint8_t sites;
};
struct ServiceVersions {  // See fabric/cluster/service_reports.h.
  EtcdRevision ready;     // Every living node is ready for this one.
  EtcdRevision newest;    // Some node has read this one.
};
struct Exception {  // A node that is not simply alive and open.
  NodeId node;
  Contact contact;
  uint64_t closed;
  bool deaf;  // It speaks, and says that it hears nothing.
  bool weightless;
  bool retired;   // It stays dead, though later lists may leave it out.
  bool echoes;    // Its kernel answers a monitor, which may never have heard its agent.
  bool relieved;  // It is starved, and others should do its work.
  uint32_t filtered;

  bool operator==(const Exception&) const = default;
};

// Long lists of exceptions: see fabric/cluster/exception_feed.h.
enum class ListOf : uint8_t { kReport, kView };
struct Listing {  // The numbers of a list's changes: after `first`, up to `last`. Zeros for a short list.
  uint64_t first;
  uint64_t last;

  bool operator==(const Listing&) const = default;
};
struct Changes {  // Those after `after`, up to the listing's last.
  ListOf of;
  Listing listing;
  uint64_t after;
  std::vector<Exception> exceptions;
  std::vector<NodeId> cleared;
};
struct ChangesRead {
  ListOf of;
  uint64_t last;
};
struct LinkLosses {  // See fabric/cluster/link_survey.h.
  bool has_doubts;
  absl::InlinedVector<uint8_t, kMaxSites> to_sites;  // As in Way. It is empty while no monitor has doubts.

  bool operator==(const LinkLosses&) const = default;
};
struct Report {  // From monitor to monitor.
  Ballot clock;
  uint64_t sent;
  Revision covers;  // Nodes of its site up to here are alive and open, unless they are listed.
  Revision known;   // The lowest among its site's forwarders; likewise `settled`.
  Revision settled;
  SiteSet reaches;  // Those that hear this one directly.
  absl::InlinedVector<Contact, kMaxSites> sites;
  std::vector<Exception> exceptions;
  Listing listing;
  SiteSet misses;           // Those from which no report comes; for its own, no datagram.
  SiteSet misses_directly;  // The same, with no relay.
  Revision voting;          // Its site's seating, if those sums show that every seat has caught up.
  LinkLosses links;
  uint32_t tenures;     // The total of those sums, if one of its forwarders has read further in etcd.
  EtcdRevision claims;  // The lowest among its site's forwarders.
  Revision staffed;     // Its site's forwarders have been the same from here up to `covers`.
  ServiceVersions services;
  RollCall roll;
  Revision whole;      // Every holder of its seats has said that it is settled so far, and lacks no copies.
  bool strained;       // Some forwarder of its site is short of time.
  bool swamped;        // Most of them are, and are flooded too.
  bool hears_voucher;  // Some forwarder may be keeping a host running, and no report shows which.
};
struct Echo {  // Returns a Report's `sent`, later by the time for which it was kept.
  uint64_t sent;
};
struct SiteView {
  Contact contact;
  bool doubted;  // A majority of sites does not hear it.
  bool hears_us;
  SiteId next_hop;
  Revision covers;
  Revision known;
  Revision settled;
  bool deaf;         // Its reports come, and say that ours do not.
  bool comes_round;  // They come only through a relay, so no pong can.
  Revision voting;   // Unlike `settled`, it does not wait for a forwarder that lacks etcd.
  SiteSet reaches;   // As its own reports say, but for the narrow links that it goes round.
  uint32_t tenures;
  EtcdRevision claims;
  Revision staffed;
  Revision whole;

  bool operator==(const SiteView&) const = default;
};
struct View {  // From a monitor to the nodes that beat to it.
  Ballot clock;
  uint64_t touched;  // The `sent` of the last Beat, if enough sites hear this monitor; otherwise 0.
  absl::InlinedVector<SiteView, kMaxSites> sites;
  absl::InlinedVector<uint32_t, kMaxSites> round_trips_us;
  std::vector<Exception> exceptions;
  std::vector<NodeInfo> relays;  // The monitors that the sender hears in the sites that bypass a cut link.
  bool large_fabric;             // An agent cannot tell, since its membership has no other host.
  Listing listing;
  bool hears_nobody;  // So it would call every node dead.
  Census census;
  bool links_are_lossy;   // All that lead out of this site are, and most other sites have a better one.
  SiteSet hard_to_reach;  // Those of which that is true of the links that lead in.
  ServiceVersions services;
  RollCall roll;
  bool swamped;  // Some site has lately reported so.
};

// How long a steward has waited to retire or forget hosts: see fabric/cluster/steward.h.
struct GetWaits {
  uint64_t sent;
};
enum class WaitFor : uint8_t { kSilence, kFence, kLastPackets };
struct Wait {
  NodeId host;
  WaitFor end;
  uint32_t waited_ms;
  uint32_t lease_turns;  // As its silence began.
};
struct Waits {
  uint64_t asked;  // The question's `sent`.
  std::vector<Wait> waits;
  Revision roll;  // They were timed under the roll of this revision.
};

}  // namespace ff::msg
