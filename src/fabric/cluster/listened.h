// How long a monitor has gone without a word from a node or a site, and what it makes of that.
#pragma once

#include "fabric/node.h"

namespace ff {

// Its times are on the awake clock.
struct Listened {
  Time since{};
  std::optional<Time> heard_at;
  Duration waited{};  // How old the last word was at `since`, if it had waited through a pause.

  Time silent_since() const { return heard_at.value_or(since); }
  Time last_word_at() const { return silent_since() - waited; }
  Contact contact(const Clocks& clocks) const;
};

inline Contact Listened::contact(const Clocks& clocks) const {
  const Duration silence = clocks.silence_since(silent_since());
  // Newer beats may not have fitted the socket, so the wait counts only once the node has had time to speak.
  if (silence >= kTimeToBeHeard && silence + waited >= kDeadAfter) return Contact::kDead;
  if (!heard_at) return Contact::kUnheard;
  return silence >= kSuspectAfter ? Contact::kSuspect : Contact::kDirect;
}

}  // namespace ff
