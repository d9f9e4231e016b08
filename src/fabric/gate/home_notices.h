// The homes' votes are of use only if they follow the host's holds. This tells the homes of each hold's
// route, its close and its end.
#pragma once

#include <deque>

#include "fabric/gate/host_view.h"
#include "fabric/node.h"
#include "fabric/recovery/kept_votes.h"
#include "table/pacing.h"

namespace ff {

// Rule 4: the gate admits no ballot up to this, so votes up to it may be released.
inline Ballot ballot_floor(const Clocks& clocks) { return clocks.ballot() - kFloorLag; }

// Rule 5. Its ballot is that of the client's last packet before the close, or up to a second later.
inline msg::Seal seal_of(const Hold& hold, const Clocks& clocks) {
  if (!hold.is_sealed()) return {};
  const Duration left = Time{hold.keep_until} - clocks.now();
  return {static_cast<uint8_t>(
              std::clamp<int64_t>(std::chrono::ceil<std::chrono::seconds>(left).count(), 1, UINT8_MAX)),
          Ballot{clocks.ballot_offset_ms() + to_ms(hold.keep_until - kAfterLastPacket)}};
}

class HomeNotices {
 public:
  HomeNotices(Node& node, const HoldTable& table, const HostView& view, const KeptVotes& kept_votes)
      : node_(node), table_(table), view_(view), kept_votes_(kept_votes) {}

  void announce(const Hold& hold);
  // The route of a new TCP tuple waits for the server's answer, so that one message has its ISN too.
  void announce_unless_answered(const Hold& hold);
  void announce_resident(const Hold& hold);
  void announce_close(const Hold& hold);
  void announce_half_open(const Hold& hold, bool is_so);
  void announce_quiet_soon(const Hold& hold) { gone_quiet_.emplace_back(&hold, hold.id); }
  // The tuple must have no hold.
  void release(const Key& key) { release(key, ballot_floor(node_.clocks)); }
  void release(const Key& key, Ballot floor);
  void release_later(const Key& key);
  void release_refused();
  // Sends the announcements that are due.
  Time tick() { return std::min(announce_unanswered(), announce_quiet()); }

 private:
  struct Unanswered {
    Time due;
    const Hold* hold;
    HoldId id;
  };

  template <typename Message>
  void tell_homes(const Hold& hold, const Message& message);
  Time announce_unanswered();
  Time announce_quiet();

  Node& node_;
  const HoldTable& table_;
  const HostView& view_;
  const KeptVotes& kept_votes_;
  std::deque<Unanswered> unanswered_;
  std::deque<std::pair<const Hold*, HoldId>> gone_quiet_;  // UDP flows whose homes have yet to be told.
  TokenBucket quiet_notices_{50'000, 500};
  std::deque<std::pair<Time, Key>> refused_;  // With the time to release each.
};

}  // namespace ff
