// A node keeps a little state for each other node. One look-up must find all of it, so the parts that
// different classes own lie together in one record.
#pragma once

#include <array>
#include <memory>

#include "fabric/base/clocks.h"
#include "fabric/base/status.h"
#include "fabric/messages.h"
#include "fabric/peers/detours.h"
#include "fabric/peers/intake.h"
#include "fabric/peers/loss_check.h"
#include "fabric/peers/path_check.h"
#include "fabric/peers/size_check.h"
#include "wire/replay_window.h"

namespace ff {

struct Batch;

struct Peer {
  struct Link {
    Batch* batch = nullptr;  // The datagrams that are being filled, one for each DSCP.
    uint64_t sent = 0;
    std::unique_ptr<ReplayWindow> received;
    uint64_t* mark = nullptr;  // An agent's lasting copy of the number after the highest received.
  };

  // Kept by Lanes.
  struct Place {
    Stretch stretch;
    Lane lane;  // A forwarder's, as is the number.
    uint16_t number = 0;
    bool busy = false;
    uint32_t heard_in = 0;
    uint64_t sent_bytes = 0;
    Time off_grid_until{};  // Kept by Grid, on the awake clock.
  };

  NodeInfo info;
  bool introduced = false;  // Both of its addresses are known, not only the one that we use.
  bool replaced = false;    // A forwarder that is still seated, but whose number another process has taken.
  bool is_host = false;     // As the membership says.
  bool departed = false;    // A host that is retired, though our membership does not say so yet.
  bool excepted = false;    // The view lists it, with the next seven.
  Contact contact = Contact::kDirect;
  uint32_t filtered = 0;
  uint64_t closed = 0;
  bool deaf = false;
  bool weightless = false;
  bool echoes = false;
  bool relieved = false;
  Health verdict = Health::kAlive;   // By its own listing, or else its site's.
  Health reviewed = Health::kAlive;  // What health() was at the last review.
  bool fell_with_site = false;       // A quorum has watched it since, and nobody has heard it.
  bool has_stalled = false;          // In its present trouble, monitors have heard its kernel.
  // These times are on the awake clock. Trouble and doubt last through any change in who reports them.
  Time troubled_since{};
  std::optional<Time> doubted_since;
  Time heard_at{};
  Time heard_directly_at{};
  Time deaf_until{};  // It has told us itself.
  Time asked_at{};
  Time owes_hint_since = Time::max();  // A home of our site: it has answered nothing since it was asked then.
  Time stamped_at{};                   // When we last sent it a Stamp.
  Time stamp_heard_at{};
  uint64_t stamp = 0;
  std::array<Link, kChannels> links;
  PathCheck path;
  Place place;
  // Kept by PathWatch.
  Intake intake;
  SizeCheck sizes;
  LossCheck losses;
  Detours detours;
  Time examined_at{};
  Time spared_until{};      // It has said that it is overloaded.
  PathTotals sampled_from;  // Kept by Congestion, as is the next.
  PathTotals sampled_to;

  bool path_is_poor() const { return sizes.is_narrow() || losses.is_lossy(); }
  bool path_is_in_doubt() const { return sizes.is_in_doubt() || losses.is_in_doubt(); }

  // A forwarder's. It may be about to exit, and would be missed only 200 ms later.
  bool draining() const { return excepted && (closed & msg::kTakesNoPlayers) != 0; }

  bool is_relieved() const { return excepted && relieved; }

  // All but what the membership says.
  void serialize(Archive& archive);
};

}  // namespace ff
