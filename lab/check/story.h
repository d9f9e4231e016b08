// What the checker is given: what a client saw of one attempt, what game servers saw of it, and which of its
// packets the emulator itself lost.
#pragma once

#include <array>
#include <memory>
#include <string_view>
#include <vector>

#include "lab/rules/answer_deadline.h"
#include "lab/rules/split_deadline.h"
#include "lab/scenario/milliseconds.h"

namespace ff::lab {

inline constexpr Time kNever = Time::max();

using ConnId = uint32_t;    // One attempt to connect.
using ServerId = uint32_t;  // One life of a game server.
inline constexpr ConnId kNoConn = 0;
inline constexpr ServerId kNoServer = 0x7fffffff;
inline constexpr uint8_t kNoSite = 63;

enum class Ending : uint8_t { kNotYet, kOpen, kClosed, kVanished, kReset, kRefused, kHung };
std::string_view name_of(Ending ending);

// Why a packet was lost or held where no fabric could have helped it.
enum class Reason : uint8_t {
  kRouterConvergence,  // The router gave it to a silent forwarder.
  kPlayerLinkLoss,
  kWideAreaLoss,
  kWideAreaDelay,
  kLinkCut,
  kServerOutage,  // Its game server was frozen, or had no agent.
  kTupleInUse,    // A game server turned its SYN down, having a vanished client's connection on the 5-tuple.
};
inline constexpr size_t kReasons = 7;
std::string_view name_of(Reason reason);

inline constexpr Duration kProbeInterval = 500ms;  // A client answers one probe in this long.
// What the system takes to load a restarted forwarder. From then on, the time to its route is the fabric's.
inline constexpr Duration kProgramLoad = 30ms;

struct Loss {
  Time written;
  Time sent;
  Time retry;  // When the two ends would try again, left to themselves.
  Reason reason = Reason::kPlayerLinkLoss;
  bool is_fabrics = false;    // The fabric made the packet.
  Time next_syn = kNever;     // Set for a SYN-ACK to a client that is connecting.
  bool had_no_route = false;  // No forwarder ran.
};

// A byte's way from its write to its delivery in order.
struct Delivery {
  Time written;
  Time delivered;
  Duration first_retry{};  // How long its sender waits before it first tries again.
  bool is_to_server = false;
  bool is_stuck = false;  // It had not arrived when its client left, or gave up.
  bool is_fin = false;    // No byte, but the FIN, waited so long.

  Duration delay() const { return delivered - written; }
};

// A delivery that took longer than this is kept whole, since it may have been late.
inline constexpr Duration kMostAddedDelay = 1s;

// A write that a client with Linux's timers has had no ACK for in that time. Its tries are those of a lone
// segment, by the path alone: a wait for votes has put none off.
struct LongWait {
  Time written;
  Time alone_until;           // Its client's next write.
  std::array<Time, 2> tries;  // The probe and the first timeout, which no fabric can hasten.
  Time any_try_from;
};

// A stay at a site that has no way to the game server.
struct Crossing {
  Time outage_at;
  Time since;
  uint8_t site = kNoSite;
  bool is_even_split = false;
  ResetDue due;
  Time last_seen;
  Time left = kNever;  // Its next packet at another site, or on a whole path.
};

// The client's first packet to another site than `site`.
struct Departure {
  uint8_t site = kNoSite;
  Time at;
};

// A word from a game server or the wide-area relay to the worker that owns a connection. It holds no pointer,
// so that it can travel between machines.
struct Observation {
  enum class Kind : uint8_t {
    kOpened,   // A server made a record for it.
    kClosed,   // The sum of that record's packets after the first.
    kPassing,  // One packet, of which the server keeps no record.
    kArrived,  // The first packet through another site.
    kDoubled,  // A datagram that its server has had before, though the network has not copied it.
    kStall,
    kLost,
  };

  Kind kind = Kind::kPassing;
  uint8_t site = kNoSite;     // Where the packet came in. For one that a link has lost, where that begins...
  uint8_t to_site = kNoSite;  // ...and ends.
  Reason reason = Reason::kWideAreaLoss;
  bool is_fin = false;  // kStall.
  ConnId conn = kNoConn;
  ServerId server = kNoServer;
  uint32_t packets = 0;
  uint32_t stream_errors = 0;
  Time at;          // The last packet's arrival; for kLost, when it was sent.
  Time written;     // kStall and kLost. kArrived: when the newest packet before it was sent.
  Duration span{};  // kClosed: the worst delay. kStall: the first retry. kLost: from `at` to the retry.
};

struct Trouble {
  std::vector<Departure> departures;  // Only those near a cut or a stall.
  std::vector<Try> tries;             // Of a UDP client that has waited for its answer.
  std::vector<Crossing> crossings;
  std::vector<Loss> losses;
  std::vector<Delivery> stalls;
  std::vector<Observation> elsewhere;  // A UDP flow's datagrams at other servers than its first.
  std::vector<LongWait> long_waits;
};

struct Story {
  ConnId conn = kNoConn;
  ServerId server = kNoServer;           // The first to be handed a packet.
  ServerId previous_server = kNoServer;  // That of the 5-tuple's last use.
  uint32_t sites_seen = 0;               // A bit for each site since `first_site`, and for that one.
  uint16_t group = 0;
  uint8_t first_site = kNoSite;  // Where its packets went when it was established.
  uint8_t last_site = kNoSite;
  uint8_t counts_at = kNoSite;    // The same, unless the fabric itself sent it across an even split.
  uint8_t accepted_in = kNoSite;  // The site that its server's first answer came from.
  Ending ending = Ending::kNotYet;
  bool is_udp = false;
  bool moved = false;
  bool met_full_table = false;  // It was refused while live connections filled a table.
  bool resends_all = false;     // A timeout resends every lost byte, not just the first.
  uint16_t open_visits = 0;     // Game servers that have yet to send their last word on it.
  uint32_t stream_errors = 0;

  Duration worst_delay{};
  Duration client_rtt{};
  Duration convergence{};
  Duration fabric_delay{-1};  // The worst of its moves; negative if none was measured.
  Duration syn_retry{};       // From the first SYN to the second.
  Time previous_ended;        // The 5-tuple's last use, if any.
  Time first_sent;
  Time established = kNever;
  Time ended = kNever;
  Time heard_at;           // By its first server, last.
  Time moved_at = kNever;  // Set until its server has had a packet through `last_site`.
  std::unique_ptr<Trouble> trouble;

  bool has_seen(int site) const { return site >= 0 && (sites_seen >> site & 1) != 0; }
  void note_site(uint8_t site, Time now);
  void note_loss(const Loss& loss);
  void note_departure(const Departure& departure);
  void note_crossing(const Crossing& crossing);
  void note_delivery(const Delivery& delivery);
  void note_packets(const Observation& seen);
  void note_long_wait(const LongWait& wait);
};

}  // namespace ff::lab
