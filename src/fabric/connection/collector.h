// The short way to admit a connection. The ingress offers the first packet to the home in the chosen host's
// site, the other homes send their grants there too, and that home admits the packet once it has a quorum.
// So the grants travel toward the host instead of back to the ingress.
#pragma once

#include "fabric/cluster/seats.h"
#include "hashing/mix.h"
#include "table/serial_index.h"
#include "table/serial_ring.h"

namespace ff {

class Collector {
 public:
  explicit Collector(Node& node) : node_(node) {}

  // Two steps of prefetching: for each offer or vouch of a batch, and then for the batch.
  void expect(NodeId runner, uint64_t round) {
    by_round_.prefetch(expected_.emplace_back(hash_of(runner, round)));
  }
  void load_expected();
  void on_offer(Peer& from, const msg::Offer& offer);
  void on_vouch(Peer& from, const msg::Vouch& vouch);
  // After the last offer or vouch of a batch, by when the packets have been loaded.
  void admit_granted();
  void tick();
  void serialize(Archive& archive);

 private:
  // What every vouch needs. Half a cache line.
  struct Collection {
    uint64_t round = 0;
    Time began{};
    NodeId runner = NodeId::kNone;  // kNone once nothing more will come.
    SiteSet granted;
    uint8_t voters = 0;  // Set by the offer, like the next.
    uint8_t needed = 0;  // 0 again once the packet has gone, or never will.
    bool may_be_old = false;
  };
  // What is written once and read once.
  struct Offered {
    NodeId host = NodeId::kNone;
    Time lapses_at{};
    msg::Admit admit{};
    absl::InlinedVector<uint8_t, 80> packet;  // A SYN needs no allocation.
  };

  static uint64_t hash_of(NodeId runner, uint64_t round) {
    return remix(static_cast<uint64_t>(runner) << 32 ^ round);
  }
  // The collection's serial, unless there is no room.
  std::optional<uint64_t> find_or_begin(NodeId runner, uint64_t round);
  void note_grant(uint64_t serial, SiteId site, bool may_be_old);
  void count(uint64_t serial);
  void close(uint64_t serial);

  Node& node_;
  SerialRing<Collection> collections_;
  SerialRing<Offered> offered_;  // With the same serials.
  SerialIndex by_round_;
  std::vector<uint64_t> expected_;  // Hashes.
  std::vector<uint64_t> granted_;   // Serials.
};

}  // namespace ff
