// How long a monitor has gone without a word from a node or a site, and what it makes of that.
#pragma once

#include "fabric/node.h"

namespace ff {

constexpr Contact contact_after(Duration silence) {
  if (silence >= kDeadAfter) return Contact::kDead;
  return silence >= kSuspectAfter ? Contact::kSuspect : Contact::kDirect;
}

// Its times are on the awake clock, but for the last.
struct Listened {
  Time since{};
  std::optional<Time> heard_at;
  Duration waited{};            // How old the last word was at `since`, if it had waited through a pause.
  std::optional<Time> arrived;  // When that word reached the socket, in real time.

  Time silent_since() const { return heard_at.value_or(since); }
  Time last_word_at() const { return silent_since() - waited; }
  // As far as the monitor is sure of it.
  Duration silence(const Clocks& clocks) const;
  Contact contact(const Clocks& clocks) const;
  // For all that the monitor knows. It is the longer if the monitor is slow.
  Duration longest_silence(const Clocks& clocks) const {
    return clocks.now() - arrived.value_or(clocks.now());
  }
};

inline Duration Listened::silence(const Clocks& clocks) const {
  const Duration counted = clocks.silence_since(silent_since());
  // Newer beats may not have fitted the socket, so the wait counts only once the node has had time to speak.
  if (counted < kTimeToBeHeard) return counted;
  return std::max(counted + waited, arrived ? clocks.stuttered_since(*arrived) : Duration{});
}

inline Contact Listened::contact(const Clocks& clocks) const {
  const Contact contact = contact_after(silence(clocks));
  return heard_at || contact == Contact::kDead ? contact : Contact::kUnheard;
}

// One monitor's word clears a node or a site, so a slow one must not vouch with a word that is old. It goes
// along with a sibling's graver finding, as far as it knows nothing against it.
constexpr Contact concurring(Contact own, Contact at_worst, Contact siblings) {
  return siblings < Contact::kStalled || siblings == Contact::kUnheard
             ? own
             : std::max(own, std::min(at_worst, siblings));
}

}  // namespace ff
