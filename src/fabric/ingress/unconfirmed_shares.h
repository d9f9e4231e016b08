// A flow is unconfirmed until its client has replied to its server, which a forged sender cannot do. Nothing
// may evict it, so an ingress limits how many it opens: to its part of a share of the room that the tables
// have left. A confirmed flow gives its place back, and the others' come back as slowly as those flows end.
// TCP and UDP have separate shares, and each keeps one for clients that have sent their first packet again.
#pragma once

#include "fabric/home/seats.h"
#include "fabric/home/votes.h"
#include "table/pacing.h"

namespace ff {

enum class Share : uint8_t { kNone, kCommon, kRepeaters };

class UnconfirmedShares {
 public:
  explicit UnconfirmedShares(const Node& node) : node_(node) {}

  // kNone if there is no place. `last_chance`: the client is refused if it gets none.
  Share take(Protocol protocol, bool repeated, bool last_chance);
  void give_back(Protocol protocol, Share share, bool confirmed);
  // The places are running out, or most of the SYNs that get one go unconfirmed.
  bool syns_look_forged();
  bool out_of_credit() { return places(Protocol::kTcp, Share::kCommon).credit < 1; }
  void tick(const Seats& seats, const Votes& votes);

 private:
  static constexpr double kMostCredit = 16384;

  struct Places {
    double limit = std::numeric_limits<uint32_t>::max();  // Until the first tick.
    double used = 0;
    // TCP's further limit. Forged handshakes cost rounds, and probes if their host dies, so they get only a
    // trickle however large the tables are. Real ones earn more than they take.
    double credit = kMostCredit;

    bool full() const { return used + 1 > limit; }
    void refill(double room, double share, double part_of_lifetime);
  };

  Places& places(Protocol protocol, Share share) {
    return places_[protocol == Protocol::kTcp ? 0 : 1][share == Share::kCommon ? 0 : 1];
  }
  double room_for_this_ingress(const Votes& votes) const;

  const Node& node_;
  std::array<std::array<Places, 2>, 2> places_;
  Allowance last_chances_{20'000, 20'000};  // Beyond the credit.
  double syns_taken_ = 0;                   // Lately, like the next.
  double syns_confirmed_ = 0;
  size_t own_seats_ = 0;
  uint64_t seat_changes_seen_ = 0;
  Periodic timer_{kBeat};
};

}  // namespace ff
