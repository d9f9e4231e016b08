// Reads shards' configurations out of a membership snapshot.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "hashing/mix.h"
#include "membership/membership.h"

namespace ff {

inline absl::InlinedVector<Seat, kMaxSites> seats_of(const Membership& membership, ShardId shard) {
  absl::InlinedVector<Seat, kMaxSites> seats;
  for (const SiteMembers& site : membership.sites) {
    seats.push_back(site.seating->seats.empty() ? Seat{} : site.seating->seats[shard]);
  }
  return seats;
}

inline Revision epoch_of(std::span<const Seat> seats) {
  return std::ranges::max(seats, {}, &Seat::since).since;
}

inline Revision newest_seating(const Membership& membership) {
  Revision newest = Revision::kNone;
  for (const SiteMembers& site : membership.sites) newest = std::max(newest, site.seating->revision);
  return newest;
}

// The process that still has the seats of this forwarder's number, if that is another.
inline NodeId seated_predecessor(const Membership& membership, const NodeInfo& forwarder) {
  const SiteMembers& site = membership.sites[forwarder.site];
  const auto self = std::ranges::find(*site.forwarders, forwarder, &ForwarderRecord::node);
  if (self == site.forwarders->end()) return NodeId::kNone;
  const auto seated = std::ranges::find(site.seating->forwarders, self->number, &ForwarderRecord::number);
  return seated != site.seating->forwarders.end() && *seated != *self ? seated->node.id : NodeId::kNone;
}

// The process that has the number of this seated forwarder, if that is another.
inline NodeId successor_of(const SiteMembers& site, NodeId seated) {
  const std::vector<ForwarderRecord>& holders = site.seating->forwarders;
  const auto holder =
      std::ranges::find(holders, seated, [](const ForwarderRecord& one) { return one.node.id; });
  if (holder == holders.end()) return NodeId::kNone;
  const auto successor = std::ranges::find(*site.forwarders, holder->number, &ForwarderRecord::number);
  return successor != site.forwarders->end() && *successor != *holder ? successor->node.id : NodeId::kNone;
}

inline uint32_t digest_of_tenure(ShardId shard, Seat seat) {
  return static_cast<uint32_t>(remix(uint64_t{shard} << 32 | static_cast<uint32_t>(seat.since)));
}

inline uint32_t digest_of_tenures(const Seating& seating) {
  uint32_t sum = 0;
  for (ShardId shard = 0; const Seat seat : seating.seats) sum += digest_of_tenure(shard++, seat);
  return sum;
}

}  // namespace ff
