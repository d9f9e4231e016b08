#include "fabric/tcp/keepalives.h"

namespace ff {
namespace {

constexpr Seconds kKeepaliveIdle{120};
constexpr Seconds kKeepaliveInterval{15};
constexpr uint8_t kKeepalives = 12;
constexpr Seconds kBlockOutlived{300};
constexpr uint8_t kKeepalivesWithBlocks =
    25;  // Enough for that and four tries, however often the list changes.
constexpr uint8_t kKeepalivesByProbe = 3;
constexpr uint8_t kKeepalivesAfterOverload = 4;

}  // namespace

Seconds Keepalives::due_at(const Hold& hold) {
  return hold.heard_at + kKeepaliveIdle + kKeepaliveInterval * hold.keepalives;
}

// A block drops the client's answers, and may have begun just as the first was due.
bool Keepalives::may_be_silenced(const Hold& hold, Seconds now) const {
  const Seconds grace =
      rules_.blocks(hold.flow) ? kBlockOutlived : kKeepaliveInterval * kKeepalivesAfterOverload;
  return Time{now} <= rules_.blocks_changed_at() + grace + 1s;
}

// A keepalive needs the server's window, which BSD clients believe, and its timestamp, without which a client
// may ignore it (RFC 7323, 3.2). So the server is asked, and a copy of its ACK becomes the client's
// keepalive. A socket that has gone on either side draws a RST.
void Keepalives::keep_alive(Hold& hold, Seconds now, bool quorum_in_sight) {
  if (now < due_at(hold)) return;
  if (!quorum_in_sight) {
    hold.heard_at += kKeepaliveInterval;  // The answer might find no route, and prove nothing by its absence.
    return;
  }
  lent_.take_back(hold);  // The answers must come to us.
  // The last tries count only if the agent could hear their answers.
  if (hold.keepalives >= kKeepalives &&
      clocks_.awake() - overloaded_at_ < kKeepaliveInterval * kKeepalivesAfterOverload) {
    --hold.keepalives;
    hold.heard_at += kKeepaliveInterval;
  }
  if (hold.keepalives++ < (may_be_silenced(hold, now) ? kKeepalivesWithBlocks : kKeepalives)) {
    // A server that defers its accept would answer with a timestamp that it refuses when the client echoes
    // it.
    if (hold.is_unused() && hold.keepalives <= kKeepalivesByProbe) return ends_.probe_client(hold);
    counters_.add(Counter::kProbeKeepalive);
    return ends_.ask_server(hold);
  }
  // It may be the server that has gone, and then the client has had no keepalive.
  ends_.reset_both_ends(hold, Counter::kResetVanishedClient);
}

}  // namespace ff
