// A flow is unconfirmed until its client has replied to its server, which a forged sender cannot do. Nothing
// may evict it, so an ingress limits how many it opens: to its part of a share of the room that the tables
// have left. A confirmed flow gives its place back, and the others' come back as slowly as those flows end.
// TCP and UDP have separate shares, and each keeps one for clients that have sent their first packet again.
// TCP has a third for proven addresses.
// A client from a familiar network may overdraw the limits a little, so strangers cannot use up its part.
// A UDP client from a network that sends no flood may overdraw half as much.
// An address that has many of the places gets no more once they are short.
#pragma once

#include "fabric/cluster/seats.h"
#include "fabric/tables/places_by_address.h"
#include "fabric/tables/votes.h"
#include "table/pacing.h"

namespace ff {

enum class Share : uint8_t { kNone, kCommon, kRepeaters, kProven };

class UnconfirmedShares {
 public:
  explicit UnconfirmedShares(const Knowledge& node) : node_(node) {}

  struct Client {
    bool repeated = false;
    bool last_chance = false;  // It is refused if it gets no place.
    bool familiar = false;
    bool quiet = false;
    bool proven = false;
  };

  // kNone if there is no place.
  Share take(const Flow& flow, Client client);
  void give_back(const Flow& flow, Share share, bool confirmed);
  // The client's address has much of what is used, and what is left is for the others.
  bool is_noisy(const Flow& flow);
  // The places are running out, or most of the SYNs that get one go unconfirmed.
  bool syns_look_forged();
  // TCP's repeaters have used most of their places or of their credit, or soon will.
  bool repeats_look_forged();
  void note_repeated_syn() { ++repeated_syns_; }
  void note_first_syn(bool familiar) {
    ++first_syns_;
    if (familiar) ++familiar_first_syns_;
  }
  // A flood runs now. With `familiar`, it comes from such networks too.
  bool is_flooded(bool familiar);
  // Few first SYNs have come lately beyond those that were confirmed, whatever an earlier flood still holds.
  bool syns_look_real() const;
  bool out_of_credit(bool familiar) { return !places(Protocol::kTcp, Share::kCommon).has_credit(familiar); }
  void tick(const Seats& seats, const Votes& votes);

 private:
  static constexpr double kMostCredit = 16384;
  static constexpr double kOverdraft = 1.0 / 4;

  // This ingress's part of each.
  struct Room {
    double in_majority;  // What is free in the smallest site of the best majority.
    double in_smallest;  // The same in the smallest site of all.
    double smallest;     // That site's whole capacity.
  };

  struct Places {
    double limit = std::numeric_limits<uint32_t>::max();  // Until the first tick.
    double used = 0;
    // TCP's further limit. Forged handshakes cost rounds, and probes if their host dies, so they get only a
    // trickle however large the tables are. Real ones earn more than they take.
    double credit = kMostCredit;

    bool full(double overdraft = 0) const { return used + 1 > limit * (1 + overdraft); }
    bool has_credit(bool familiar) const { return credit >= (familiar ? -kOverdraft * kMostCredit : 1); }
    void refill(const Room& room, double share, double part_of_lifetime);
  };

  static size_t index_of(Protocol protocol) { return protocol == Protocol::kTcp ? 0 : 1; }
  Places& places(Protocol protocol, Share share) {
    return places_[index_of(protocol)][static_cast<size_t>(share) - 1];
  }
  double used_in_all(Protocol protocol) const;
  uint64_t name_of(const Flow& flow) const;
  double usually_confirmed() const { return std::max(syns_confirmed_, most_confirmed_); }
  Room room_for_this_ingress(const Votes& votes, Protocol protocol) const;

  const Knowledge& node_;
  std::array<std::array<Places, 3>, 2> places_;
  std::array<PlacesByAddress, 2> by_address_;
  TokenBucket last_chances_{20'000, 20'000};  // Beyond the credit, like the next.
  TokenBucket strangers_last_chances_{2'000, 4'000};
  double syns_taken_ = 0;  // Lately, like the next four.
  double syns_confirmed_ = 0;
  double first_syns_ = 0;
  double familiar_first_syns_ = 0;
  double repeated_syns_ = 0;
  // A stall holds up the confirmations, and then lets many SYNs start at once. That must not pass for a
  // flood.
  double most_confirmed_ = 0;  // The peak of the last few seconds.
  Duration flooded_for_{};
  size_t own_seats_ = 0;
  uint64_t seat_changes_seen_ = 0;
  Periodic timer_{kBeat};
};

}  // namespace ff
