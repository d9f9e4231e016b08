#include "fabric/tables/unconfirmed_shares.h"

#include "fabric/base/shares.h"
#include "fabric/limits/crowding.h"

namespace ff {
namespace {

constexpr double kCreditPerSecond = 1000;  // Above what a few servers that accept nobody would use.
constexpr double kCreditForConfirmed = 2;
constexpr double kKeptEachBeat = 0.8;  // Of the recent counts.
constexpr double kPeakKeptEachBeat = 0.99;
constexpr double kFewSyns = 32;  // Of those: a burst, or 128 a second.
constexpr double kSynsForConfirmed = 1.25;
// A rush of real clients goes unconfirmed too, until their first handshakes have ended.
constexpr Duration kFirstHandshakes = 600ms;
constexpr double kBeyondARush = 500;  // Of the recent SYNs: 2,000 a second.
constexpr double kNoisyPart =
    1.0 / 64;  // Of the places in use. Eight times what a forged flood gives a counter.

}  // namespace

// A small site that real players have filled must not close the others. But a flood must not fill it, since
// its own players need it, and so may every quorum after a loss.
void UnconfirmedShares::Places::refill(const Room& room, double share, double part_of_lifetime) {
  const double sparing = std::max(room.in_smallest + used, room.smallest / 2);
  limit = std::max(std::min(room.in_majority + used, sparing) * share, kFewestPlaces);
  used = std::max(used - std::max(used, limit) * part_of_lifetime, 0.0);
  credit = std::min(credit + kCreditPerSecond * kBeat / 1s, kMostCredit);
}

double UnconfirmedShares::used_in_all(Protocol protocol) const {
  double used = 0;
  for (const Places& share : places_[index_of(protocol)]) used += share.used;
  return used;
}

uint64_t UnconfirmedShares::name_of(const Flow& flow) const {
  return hash_of_subscriber(flow.client.address, node_.hasher.seed());
}

// The shares together are about twice the common one, so such an address leaves half.
bool UnconfirmedShares::is_noisy(const Flow& flow) {
  const double used = used_in_all(flow.protocol);
  const auto lacks_credit = [&](Share share) {
    return places(flow.protocol, share).credit < kMostCredit / 2;
  };
  const bool are_short = used >= places(flow.protocol, Share::kCommon).limit ||
                         (flow.is_tcp() && (lacks_credit(Share::kRepeaters) || lacks_credit(Share::kProven)));
  return are_short && by_address_[index_of(flow.protocol)].of(name_of(flow)) >=
                          std::max<double>(used * kNoisyPart, kFewestNoisyFlows);
}

Share UnconfirmedShares::take(const Flow& flow, Client client) {
  const Protocol protocol = flow.protocol;
  const auto [repeated, last_chance, familiar, quiet, proven] = client;
  const double overdraft = familiar ? kOverdraft : quiet ? kOverdraft / 2 : 0;
  TokenBucket& last_chances = familiar ? last_chances_ : strangers_last_chances_;
  for (const Share share : {Share::kProven, Share::kRepeaters, Share::kCommon}) {
    if (share == Share::kProven && !proven) continue;
    Places& from = places(protocol, share);
    const bool reserved = share == Share::kRepeaters && !repeated;
    // A last chance may be a repeat, for all we know, and a UDP client may have none. But a flood must leave
    // some.
    const bool is_tcp = protocol == Protocol::kTcp;
    const bool borrows = (is_tcp ? last_chance : familiar) && places(protocol, Share::kCommon).full() &&
                         (from.used < from.limit * (1 + overdraft) / 2 || (is_tcp && syns_look_real()));
    if ((reserved && !borrows) || from.full(overdraft)) continue;
    if (from.has_credit(familiar)) {
      --from.credit;
    } else if (protocol == Protocol::kTcp && !(last_chance && last_chances.take(node_.now()))) {
      continue;
    }
    ++from.used;
    by_address_[index_of(protocol)].add(name_of(flow), 1);
    if (protocol == Protocol::kTcp) ++syns_taken_;
    return share;
  }
  return Share::kNone;
}

void UnconfirmedShares::give_back(const Flow& flow, Share share, bool confirmed) {
  if (share == Share::kNone) return;
  const Protocol protocol = flow.protocol;
  by_address_[index_of(protocol)].add(name_of(flow), -1);
  Places& to = places(protocol, share);
  to.used = std::max(to.used - 1, 0.0);
  if (protocol == Protocol::kTcp) confirmed ? ++syns_confirmed_ : --syns_taken_;
  to.credit += confirmed ? kCreditForConfirmed : 1;
}

bool UnconfirmedShares::syns_look_forged() {
  const Places& common = places(Protocol::kTcp, Share::kCommon);
  return common.full() || common.credit < kMostCredit / 2 || usually_confirmed() < syns_taken_ / 2;
}

bool UnconfirmedShares::repeats_look_forged() {
  const Places& repeaters = places(Protocol::kTcp, Share::kRepeaters);
  const double gone = std::max(repeaters.used / repeaters.limit, 1 - repeaters.credit / kMostCredit);
  // A client that is deferred now needs its place in a second.
  const bool go_unconfirmed = repeated_syns_ > kFewSyns + 2 * syns_confirmed_;
  return gone > (go_unconfirmed ? 1.0 / 16 : 3.0 / 4);
}

bool UnconfirmedShares::syns_look_real() const {
  return first_syns_ <= kFewSyns + kSynsForConfirmed * syns_confirmed_;
}

bool UnconfirmedShares::is_flooded(bool familiar) {
  const double syns = familiar ? familiar_first_syns_ : first_syns_;
  const double surplus = syns - kSynsForConfirmed * usually_confirmed();
  return syns_look_forged() && surplus > (flooded_for_ >= kFirstHandshakes ? kFewSyns : kBeyondARush);
}

// Ours tell how full the other sites' homes are. A connection needs room in only a majority of the sites,
// and each gate keeps shares of its own.
UnconfirmedShares::Room UnconfirmedShares::room_for_this_ingress(const Votes& votes,
                                                                 Protocol protocol) const {
  const size_t shards = node_.settings.shards;
  size_t ingresses = 0;
  absl::InlinedVector<size_t, kMaxSites> homes;
  for (const SiteMembers& site : node_.peers.membership()->sites) {
    ingresses += site.forwarders->size();
    if (!site.forwarders->empty()) homes.push_back(std::min(shards, site.forwarders->size()));
  }
  std::ranges::sort(homes, std::greater());
  if (homes.empty()) homes.push_back(1);
  const size_t needed = std::min(homes.size(), node_.settings.roll().majority());
  const size_t flows = own_seats_ == 0 ? 0 : votes.active(protocol) * shards / own_seats_;
  const auto part_left = [&](size_t site_homes, size_t taken) {
    const size_t capacity = votes.limit(protocol) * site_homes;
    return static_cast<double>(capacity - std::min(taken, capacity)) /
           static_cast<double>(std::max<size_t>(ingresses, 1));
  };
  return {part_left(homes[needed - 1], flows), part_left(homes.back(), flows), part_left(homes.back(), 0)};
}

void UnconfirmedShares::tick(const Seats& seats, const Votes& votes) {
  if (!timer_.due(node_.now())) return;
  flooded_for_ = syns_look_forged() && !syns_look_real() ? flooded_for_ + kBeat : Duration{};
  most_confirmed_ = std::max(most_confirmed_ * kPeakKeptEachBeat, syns_confirmed_);
  syns_taken_ *= kKeptEachBeat;
  syns_confirmed_ *= kKeptEachBeat;
  first_syns_ *= kKeptEachBeat;
  familiar_first_syns_ *= kKeptEachBeat;
  repeated_syns_ *= kKeptEachBeat;
  if (std::exchange(seat_changes_seen_, seats.changes()) != seats.changes() || own_seats_ == 0) {
    own_seats_ = 0;
    for (size_t shard = 0; shard < node_.settings.shards; ++shard)
      own_seats_ += seats.mine(static_cast<ShardId>(shard)) ? 1 : 0;
  }
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    const Room room = room_for_this_ingress(votes, protocol);
    const std::chrono::duration<double> lifetime = protocol == Protocol::kTcp ? kSpan + kMargin : kUdpIdle;
    const double used = used_in_all(protocol);
    places(protocol, Share::kCommon).refill(room, kCommonShare, kBeat / lifetime);
    places(protocol, Share::kRepeaters).refill(room, kRepeatersShare, kBeat / lifetime);
    places(protocol, Share::kProven).refill(room, kProvenShare, kBeat / lifetime);
    if (used > 0) by_address_[index_of(protocol)].keep(static_cast<float>(used_in_all(protocol) / used));
  }
}

}  // namespace ff
