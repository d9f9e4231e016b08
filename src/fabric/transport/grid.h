// A connection's home may be any forwarder of its ingress's site. So each forwarder has a few messages for
// every sibling, and a datagram costs as much as a hundred messages. A forwarder that has no time to rest
// therefore sends its batches as parcels, through the relay that stands in its own row and in the receiver's
// column.
//
// A parcel is kept until the relay's receipt has come, and is otherwise sent again directly. It has a number,
// so it is read only once.
#pragma once

#include <absl/container/btree_map.h>

#include "fabric/transport/paths.h"

namespace ff {

class Transport;

class Grid {
 public:
  Grid(const Settings& settings, const Clocks& clocks, const Peers& peers, const Lanes& lanes,
       const Paths& paths, Transport& transport)
      : settings_(settings),
        clocks_(clocks),
        peers_(peers),
        lanes_(lanes),
        paths_(paths),
        transport_(transport) {}

  void note_batch_for_sibling() { ++batches_; }
  // Null if the batches for this peer go directly.
  Peer* relay_to(const Peer& to) const;
  // For a while nothing goes to it through a relay, nor through it.
  void leave_out(Peer& sibling) const { sibling.place.off_grid_until = clocks_.awake() + kOutageAllowed; }

  void send(Peer& relay, const msg::Parcel& parcel);
  bool pass_on(Peer& from, const msg::Parcel& parcel);
  void on_receipt(Peer& from, const msg::Receipt& receipt);
  // With each flush.
  Time tick();

 private:
  struct Kept {
    Time due;  // On the awake clock.
    Writer parcels;
  };

  void review();

  const Settings& settings_;
  const Clocks& clocks_;
  const Peers& peers_;
  const Lanes& lanes_;
  const Paths& paths_;
  Transport& transport_;
  absl::btree_map<std::pair<uint64_t, NodeId>, Kept> kept_;  // By flush and relay.
  uint64_t flush_ = 0;
  uint64_t counted_to_ = 0;
  size_t batches_ = 0;  // Since that flush.
  Time counted_at_{};   // This and the next are on the awake clock.
  Time used_until_{};
};

}  // namespace ff
