// In a split, an ingress beyond the cut may have sent a UDP flow its error just now. That error ends
// whichever socket has the 5-tuple when it arrives, and must not find the tuple's next flow open. A flow that
// was cut off has sent nothing here for a second, so the packets that end such a pause wait until an error
// would have come.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "fabric/common/node.h"
#include "fabric/gate/hold.h"

namespace ff {

class Quarantine {
 public:
  explicit Quarantine(Node& node) : node_(node) {}

  bool is_on() const { return !flows_.empty() || has_silent_site_; }
  // Of a flow's UDP datagram. `idle` bounds its pause, which the kernel may have ended unseen.
  bool keeps(const Peer& from, const Hold& hold, const Packet& packet, Duration idle);
  // It is dropped if the flow's next packet comes before its turn.
  void keep_lone(HoldId hold, const Packet& packet);
  Time tick(absl::FunctionRef<void(HoldId, Bytes)> release);
  void carry(Archive& archive) { archive(has_silent_site_, flows_, due_, bytes_); }

 private:
  // Times are on the awake clock.
  struct Watched {
    std::optional<Time> lone_at;  // The hold has no record of a lone packet.
    std::vector<std::vector<uint8_t>> kept;
    Time release_at{};
    bool is_lone = false;

    void carry(Archive& archive) { archive(lone_at, kept, release_at, is_lone); }
  };
  struct Due {
    Time at;
    HoldId hold;
  };

  Duration farthest_round_trip() const;
  bool error_may_have_left(Duration pause) const;
  void drop_lone(Watched& flow);
  void keep(HoldId hold, Watched& flow, const Packet& packet);

  Node& node_;
  bool has_silent_site_ = false;
  absl::flat_hash_map<HoldId, Watched> flows_;
  std::deque<Due> due_;
  size_t bytes_ = 0;
};

}  // namespace ff
