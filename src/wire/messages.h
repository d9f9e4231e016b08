// The fabric's messages. A datagram's body is a run of them, each after its position in `All`.
// An `id` ties an answer to its question, and is never used twice by one process.
#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/mp11.hpp>

#include "membership/membership.h"
#include "packet/time.h"
#include "wire/channel.h"
#include "wire/codec.h"

namespace ff {

struct Route {
  NodeId host = NodeId::kNone;
  HoldId hold = HoldId::kNone;  // kNone in a vote that the host has not confirmed.

  bool operator==(const Route&) const = default;
};

// The first sequence numbers of a TCP connection, as its host has seen them. A probe repeats them.
struct Isns {
  bool known = false;
  uint32_t client = 0;
  uint32_t server = 0;

  bool operator==(const Isns&) const = default;
};

// The fabric may send a player's UDP datagram by several ways. All copies have one name, which no other
// datagram has, whatever its bytes: see fabric/connection/delivered_names.h.
struct DatagramName {
  uint64_t id = 0;     // 0 for a TCP packet, and for a datagram of which there is no copy.
  uint64_t at_ms = 0;  // On the fabric's clock. No copy left earlier.

  explicit operator bool() const { return id != 0; }
  bool operator==(const DatagramName&) const = default;
};

// How lately a monitor heard from a site or a node. Of several opinions the lowest counts.
enum class Contact : uint8_t {
  kDirect,
  kRelayed,
  kStalled,  // A host whose agent is silent, and whose kernel answers.
  kSuspect,
  kDead,
  kUnheard,  // The monitor has not listened for long enough to say.
};

namespace msg {

// Between an ingress and a gate.

struct Data {
  HoldId hold;
  Bytes packet;
};
struct Admit {
  NodeId ingress;  // Who is answered.
  uint64_t id;
  Ballot ballot;
  Revision epoch;
  Bytes packet;
  bool repeated;  // The client has sent its first packet before.
  bool proven;    // Its address has answered a challenge.
  DatagramName name;
};
struct NoPlace {  // Answers an Admit: the table has room only for those that are repeated.
  uint64_t id;
  bool has_spare;    // Enough of that is left for a SYN that cannot wait for its repeat.
  bool needs_proof;  // None is: the table has room only for those that are proven.
};
struct Admitted {
  uint64_t id;
  Flow flow;
  HoldId hold;
};
struct Rejected {  // The Admit's ballot or epoch was too low.
  Flow flow;
  Ballot floor;
};
enum class Asker : uint8_t { kHome, kLookup, kSearch, kMovedPacket };  // Each has its own ids.
struct Numbers {  // Of a TCP packet with an ACK. They tell the tuple's connections apart.
  bool known;
  uint32_t seq;
  uint32_t ack;
};
struct Query {
  uint64_t id;
  Flow flow;
  Asker asker;
  uint16_t bar_ms;     // See fabric/tables/bars.h.
  Revision relies_on;  // A host that knows a newer membership than this, if it is given, denies nothing.
  Numbers numbers;     // If they are known, it asks only about that packet's connection.
};
struct Mine {
  uint64_t id;
  Flow flow;
  HoldId hold;
  Asker asker;
  Isns isns;
  bool quiet;  // It is a UDP flow that has most likely ended.
};
struct Absent {  // Answers a Query. With a floor, the host does not hold the tuple, and releases it.
  uint64_t id;
  Flow flow;
  Ballot floor;
  Asker asker;
};
struct NotMine {  // Answers Data.
  Flow flow;
  HoldId hold;
  Numbers numbers;
};
struct Confirmed {  // The client has replied to its server: see fabric/tables/unconfirmed_shares.h.
  Flow flow;
};
struct NoWayBack {  // The host has no route to this client, which is to be reset at `seq`.
  Flow flow;
  uint32_t seq;
};
struct ForPlayer {  // A notice or a probe, from a node whose own may not get out.
  Flow flow;
  Bytes packet;
};
struct ProbeHeard {  // Answers a host's probe: see wire/reply_probe.h.
  uint64_t nonce;
  Endpoint sender;  // As the forwarder saw it, with no port.
};
struct PortsUsed {  // By the kernel's tunnels: see wire/tunnel.h.
  uint16_t round;
  uint16_t ports;
};
struct PortsHeard {
  uint16_t used;
  uint16_t heard;
};
struct Fragment {  // To the forwarder that joins this packet's pieces.
  Ballot received;
  Bytes packet;
};

struct Owed {  // A SYN's answer is due: see fabric/admission/backstop.h.
  Flow flow;
  uint32_t isn;
  uint16_t within_ms;
  bool settled;  // It has been given after all.
};

struct Proven {  // Its client's address has answered a challenge: see fabric/admission/address_proofs.h.
  Flow flow;
};
struct IsProven {  // To that address's local home, which answers only if so.
  Flow flow;
};

// Rounds.

enum class Refusal : uint8_t { kNoBackend, kTableFull, kConflict, kDeadHost, kBusy, kTimeout };

struct Open {  // Asks the local home to run a round.
  uint64_t id;
  Flow flow;
  uint32_t isn;
  bool persist;  // False: give up at the first conflict.
};
// Address affinity. A round's runner asks the home of the client's address, and keeps nothing meanwhile.
struct Place {
  Open open;
  NodeId ingress;
};
struct Placed {
  Open open;
  NodeId ingress;
  NodeId host;  // kNone if the address is not known.
};
struct Resident {  // The host has this flow, and so its client's address.
  Flow flow;
  NodeId host;
  bool spread;
};
struct Chosen {
  uint64_t id;
  NodeId host;
  Ballot ballot;
  Revision epoch;
};
struct Refused {
  uint64_t id;
  Refusal why;
};
struct Propose {
  Serial<Series::kProposals> id;
  Flow flow;
  NodeId host;
  Ballot ballot;
  uint32_t isn;
  Revision epoch;
  uint16_t collectors;  // A bit for the site whose home is to be sent a Vouch, if any.
  bool overrides;       // The witnesses have granted it.
  EtcdRevision claims;  // The host was chosen by the claims up to here.
};
struct Grant {
  Serial<Series::kGrants> id;
};
struct Deny {
  uint64_t id;
  NodeId rival;  // kNone: the table is full.
  bool of_override;
  bool is_racing;  // The rival's vote has no route, and its round may still be running.
};

struct Claimed {  // Answers a Propose: by newer claims than its own, the port is another host's.
  uint64_t id;
  NodeId owner;
  EtcdRevision claims;
};

struct Yield {  // From a runner whose round is tied, to one of the two hosts: see fabric/connection/yields.h.
  uint64_t id;
  Flow flow;
};
struct Yielded {
  uint64_t id;
  Flow flow;
  Ballot floor;
};

// The short way to admit: see fabric/connection/collector.h.

struct Stamp {  // A home's own time, for offers to quote.
  uint64_t sent;
  Ballot ballot;  // Of the proposal that drew it, which shows how long it has been on its way.
};
struct Proposed {  // Tells the ingress of a round, before its outcome.
  uint64_t id;
  uint64_t round;
  NodeId host;
  Ballot ballot;
  Revision epoch;
  NodeId collector;
  uint64_t stamp;
  bool resent;  // The home had a vote for this very SYN. The other fields are then empty.
};
struct Offer {
  uint64_t id;
  NodeId runner;
  uint64_t round;
  NodeId host;
  Ballot ballot;
  Revision epoch;
  uint64_t stamp;
  Bytes packet;
  bool repeated;
  bool proven;
  DatagramName name;
};
struct Vouch {  // A copy of a Grant.
  NodeId runner;
  Serial<Series::kVouches> round;
};

// Routes, releases and lookups. With `spread`, the home passes the message on to the other sites.

struct Routed {
  Flow flow;
  Route route;
  bool spread;
  Isns isns;
};
struct Finished {  // The TCP client that began with `isn` has closed, and needs no reset.
  Flow flow;
  NodeId host;
  uint32_t isn;
  bool spread;
};
struct Release {
  Flow flow;
  NodeId host;
  Ballot floor;
  bool spread;
};
struct Read {
  uint64_t id;
  Flow flow;
  Revision epoch;  // kNone asks the local home for a hint.
  uint16_t bar_ms;
};
struct Votes {
  uint64_t id;
  bool sure;  // It counts toward a quorum. In a hint: the home believes that it has missed nothing.
  absl::InlinedVector<Route, 2> votes;
  bool behind;  // It has not caught up, and grants nothing.
  Isns isns;    // To probe the client with, if its host is in trouble.
  // The age of a UDP vote with no route, plus 1. It is 0 if there is none, or no try can follow one so old.
  uint16_t proposed_ms;
};

struct Closed {  // A client of a host in trouble has sent a RST, as a closed one does when it is probed.
  Flow flow;
  uint32_t seq;
};

struct Told {  // A dead host's UDP client has been sent its error. Several nodes may do that, so one home
               // counts.
  Flow flow;
  NodeId host;
};

// The clients of a dead host: see fabric/reset/lost_clients.h.
struct Witness {
  uint64_t id;
  Flow flow;
  NodeId host;
  Revision epoch;
  uint32_t ack;
};
struct Witnessed {
  uint64_t id;
  NodeId host;
  bool voted;  // The home has a vote for the host.
  bool rival;  // It has one for another.
};
struct Brief {  // What it takes to reset a client of a host in trouble, should the sender fail first.
  Flow flow;
  Route route;
  uint32_t ack;
};

// A packet whose ingress has no route: see fabric/connection/moved_packets.h.
struct Moved {
  NodeId ingress;
  Ballot received;
  NodeId host;  // kNone: the receiver's vote is to say.
  Bytes packet;
  DatagramName name;
};
struct Returned {
  Ballot received;
  NodeId host;  // It was on its way to this one. If kNone, the local home gives its hint.
  Votes hint;
  Bytes packet;
  DatagramName name;
};
struct NamedData {  // As Data, for a datagram that may reach its gate by several ways.
  HoldId hold;
  Bytes packet;
  DatagramName name;
};
struct Verified {  // The host has given this route since the packet came.
  Flow flow;
  Route route;
  Ballot received;
};

struct Passed {     // A player's packet, from a forwarder that is not registered or whose round is overdue.
  Ballot received;  // On the receiver's clock, or earlier.
  Bytes packet;
  DatagramName name;
};
struct Kept {  // Answers a Moved: its host is in trouble, and the local home looks after its client.
  Flow flow;
  Ballot received;
};
struct Found {  // The route that a hint lacked.
  Flow flow;
  Route route;
};

struct Ping {  // Times the flow-table channel.
  uint64_t sent;
};
struct Pong {
  uint64_t sent;
};

// Seats and addresses.

struct Config {
  ShardId shard;
  absl::InlinedVector<Seat, kMaxSites> seats;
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
struct Enrol {  // From a new host to a forwarder: see fabric/cluster/enrolment.h.
  uint64_t nonce;
};
struct Enrolled {
  uint64_t nonce;
};

// Catch-up and rebuild. A range is of Key::position, both ends included.

struct Copy {
  uint64_t id;
  ShardId shard;
  Revision epoch;  // None asks an agent only for hints.
  uint32_t first;
  uint32_t last;
};
struct SoleCopy {  // To be answered only by a forwarder that is witness enough by itself.
  Copy copy;
  Revision line =
      Revision::kNone;  // Asks for its ledger's votes since then. A Behind says that it gave none.
};
struct Listed {  // It is a record of the ledger too, so its fields are part of that format.
  Flow flow;
  Route route;
  Ballot ballot;
  bool has_isn;
  uint32_t isn;
  bool has_server_isn;  // This and the rest are of the connection that began with `isn`.
  uint32_t server_isn;
  bool finished;
  bool any_isn;  // The host may have had any SYN of the tuple, and not only those with `isn` and these:
  std::vector<uint32_t> earlier_isns;
  bool superseded;
  bool in_use;  // Its host is retired, and its UDP client still sends.
};
struct Cover {                // The entries include all the votes that a home had for `hosts`, as a deposit.
  Revision held_at;           // A seating of the home's site in which it held the seat.
  std::vector<NodeId> hosts;  // Only in the page that begins at 0, like the next.
  bool is_doubted;            // The agent's own table may lack flows: see fabric/recovery/kept_votes.h.
};
struct Page {
  uint64_t id;
  ShardId shard;
  uint32_t first;
  uint32_t last;
  std::vector<Listed> entries;
  Cover cover;
};
struct Deposit {  // From a home to an agent: see fabric/recovery/depositor.h.
  Ballot sent;
  Revision epoch;
  Page page;  // Its range counts pages. The last one's runs to the end.
};
struct DepositKept {  // It has all the pages with this id, or will keep none, and has dropped the earlier
                      // ones.
  uint64_t id;
  ShardId shard;
};
struct Bequest {  // From a deposit's keeper to a new process: will it withhold these hosts too?
  ShardId shard;
  uint64_t id;
  Cover cover;
};
struct Heir {
  ShardId shard;
  uint64_t id;
  bool agrees;
};
struct Behind {  // The home has the Copy's configuration, and has not caught up either.
  uint64_t id;
  ShardId shard;
};

// Liveness. A `sent` time is in microseconds on its sender's own clock, and means nothing to others.

// Whether a node has lately had a datagram: from anybody, or from another site if it beats to one.
enum class Hearing : uint8_t {
  kHears,
  kNothing,
  kCutOff,  // Nothing, and its own site's monitors have lost the other sites too.
};
constexpr uint64_t kTakesNoPlayers = 1;  // A forwarder drains, or has a fault.
constexpr uint64_t kRouteInDoubt = 2;    // It does not know that a router has its route.

struct Beat {
  Ballot clock;
  uint64_t sent;
  bool host;
  uint64_t closed;   // A bit for each service that a host takes no new connections for, or a forwarder's two.
  Revision known;    // The sender's membership.
  Revision settled;  // The newest seating that a forwarder knows, if all its homes have caught up.
  bool reply;        // It only answers a view, and does not ask the receiver to be a monitor.
  uint16_t hears;    // From a host with no monitor in its site: a bit for each site whose views reach it.
  Hearing hearing;
  bool weightless;   // A service is closed only for its weights of 0, and serves the ports that are claimed.
  uint32_t tenures;  // The sum of digest_of_tenure() for the seats in which a forwarder has caught up.
  uint64_t sought;   // The retired hosts whose UDP clients it hears: see fabric/cluster/host_filter.h.
  EtcdRevision claims;  // How far a forwarder has read them.
};
struct Exception {  // A node that is not simply alive and open.
  NodeId node;
  Contact contact;
  uint64_t closed;
  bool deaf;  // It speaks, and says that it hears nothing.
  bool weightless;
  bool retired;  // It stays dead, though later lists may leave it out.
  bool echoes;   // Its kernel answers a monitor, which may never have heard its agent.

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
struct Report {  // From monitor to monitor.
  Ballot clock;
  uint64_t sent;
  Revision covers;  // Nodes of its site up to here are alive and open, unless they are listed.
  Revision known;   // The lowest among its site's forwarders; likewise `settled`.
  Revision settled;
  uint16_t reaches;  // A bit for each site that hears this one directly.
  absl::InlinedVector<Contact, kMaxSites> sites;
  std::vector<Exception> exceptions;
  Listing listing;
  uint16_t misses;           // A bit for each site from which no report comes; for its own, no datagram.
  uint16_t misses_directly;  // The same, with no relay.
  Revision voting;           // Its site's seating, if those sums show that every seat has caught up.
  uint16_t misses_large;     // Its reports come directly, and its full-size datagrams do not.
  uint32_t tenures;          // The total of those sums, if one of its forwarders has read further in etcd.
  uint64_t sought;           // As in the beats of its site's forwarders, all together.
  bool speaks_for_all;       // Those include one from every seat's holder, which has caught up.
  EtcdRevision claims;       // The lowest among its site's forwarders.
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
  uint16_t reaches;  // As its own reports say, but for the narrow links that it goes round.
  uint32_t tenures;
  EtcdRevision claims;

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
};

// Relaying. These travel on the channel of the messages inside.

struct Address {
  NodeId id;
  SiteId site;
  Endpoint endpoint;
};
struct Relay {  // Messages for a forwarder to pass on.
  Address to;
  Address from;
  uint8_t hops;  // How many have passed them on so far.
  Channel channel;
  bool urgent;
  Bytes messages;
};
struct Relayed {  // Their last hop.
  Address from;
  Channel channel;
  Bytes messages;
};
struct Reach {  // Asked directly on a path that has no pongs, and answered through relays: do my datagrams
                // arrive?
  bool is_answer;
};
struct MtuProbe {  // Alone in its datagram, and never relayed: see fabric/peers/size_check.h.
  bool is_long;
  bool is_answer;
  NodeId onward;  // The receiver is to ask this node in turn.
  NodeId third;   // A question's first asker, who gets the answer; in that, the node that passed it on.
};

using boost::mp11::mp_list;
// A message's place here is its number on the wire, so new ones go at the end.
using All = mp_list<Data, Admit, Rejected, Query, Mine, Absent, NotMine, Fragment, Who, Introduce, Offer,
                    Moved, Open, Chosen, Refused, Propose, Grant, Deny, Routed, Release, Read, Votes, Config,
                    Copy, Page, Behind, Stamp, Proposed, Vouch, Found, Ping, Pong, Returned, Closed, Brief,
                    Beat, Report, Echo, View, Relay, Owed, SoleCopy, Verified, Passed, Relayed, Finished,
                    Confirmed, Deposit, DepositKept, NoPlace, Admitted, Place, Placed, Resident, Witness,
                    Witnessed, PortsUsed, PortsHeard, Changes, ChangesRead, Kept, NoWayBack, GetRoster,
                    Roster, Enrol, Enrolled, Bequest, Heir, Reach, Yield, Yielded, Told, Proven, IsProven,
                    GetWaits, Waits, NamedData, ForPlayer, MtuProbe, Claimed, ProbeHeard, Departed>;
// The others are flow-table messages.
using OnTunnel = mp_list<Data, Admit, Rejected, Query, Mine, Absent, NotMine, Fragment, Who, Introduce, Offer,
                         Moved, Owed, Returned, Verified, Confirmed, NoPlace, Admitted, Passed, PortsUsed,
                         PortsHeard, NoWayBack, Proven, IsProven, NamedData, ForPlayer, ProbeHeard>;
using OnLiveness = mp_list<Beat, Report, Echo, View, Changes, ChangesRead, Enrol, Enrolled, Reach, MtuProbe>;

template <typename Message, typename List>
constexpr bool kIn = boost::mp11::mp_contains<List, Message>::value;

template <typename Message>
constexpr Channel kChannelOf = kIn<Message, OnTunnel>     ? Channel::kTunnel
                               : kIn<Message, OnLiveness> ? Channel::kLiveness
                                                          : Channel::kTable;

// How long a message may wait for others to share a datagram with.
template <typename Message>
constexpr Duration kPatience =
    kIn<Message, mp_list<Confirmed, Finished, Release, Told>>                    ? 25ms
    : kIn<Message, mp_list<Routed, Closed, Resident, Witness, Witnessed, Brief>> ? 4ms
                                                                                 : 0ms;

// A moved connection's first packet crosses several nodes, and waits for none of their rests.
template <typename Message>
constexpr bool is_urgent(const Message& message) {
  if constexpr (kIn<Message, mp_list<Query, Mine>>) return message.asker == Asker::kMovedPacket;
  return kIn<Message, mp_list<Moved, Returned>>;
}

template <typename Message>
void write(Writer& writer, const Message& message) {
  writer.put(uint8_t{boost::mp11::mp_find<All, Message>::value}, message);
}

template <typename Message>
bool begins_with(Bytes body) {
  return !body.empty() && body.front() == boost::mp11::mp_find<All, Message>::value;
}

// Hands each message of `body` to `handle`. False if it stopped at a malformed one.
template <typename Handle>
bool read_all(Bytes body, Handle&& handle) {
  constexpr size_t kTypes = boost::mp11::mp_size<All>::value;
  Reader reader(body);
  while (!reader.empty()) {
    uint8_t type = 0;
    reader.get(type);
    if (type >= kTypes) return false;
    boost::mp11::mp_with_index<kTypes>(type, [&](auto index) {
      boost::mp11::mp_at<All, decltype(index)> message{};
      reader.get(message);
      if (reader.ok()) handle(message);
    });
  }
  return reader.ok();
}

}  // namespace msg
}  // namespace ff
