// Decides what an ingress does about a client whose packets it cannot deliver. It ends a connection only on a
// proof, and where it cannot tell, it waits. spec/ending.pml is its model.
#pragma once

#include <optional>

#include "fabric/base/proof.h"
#include "fabric/base/timing.h"
#include "fabric/lookup/stay.h"

namespace ff {

// A host that has been silent for so long with a quorum in sight will have no way round and no verdict.
constexpr Duration kVerdictOverdueAfter = 2 * kDeadAfter;

// The hosts that have been named for a tuple, and have not denied it.
enum class Candidates : uint8_t {
  kNone,
  kDead,    // All of them.
  kSilent,  // None is heard, and some have no verdict.
  kAlive,   // Some are heard, and have yet to answer.
};

// A UDP flow that has come with no route, and so may be new.
struct NewFlow {
  Duration waited{};        // Since its first packet here.
  bool tried = false;       // A round has failed.
  bool may_win = false;     // Another round is worth running.
  bool has_packet = false;  // One that is fresh enough to begin a round with.
};

// Of the candidates or, if none has a route, also of the sites that could hide one.
struct Silence {
  Duration length{};   // The shortest.
  Duration one_way{};  // The longest trip from any of them.

  // It began no later than the next heartbeat left.
  Duration outage() const { return length - kBeat + one_way; }
};

struct Facts {
  bool tcp = true;
  Duration since_own_pause = Duration::max();
  bool quorum_in_sight = true;
  bool isolated = false;                    // It misses most sites, and has lowered its route.
  bool silent_together = false;             // The silent sites fell so at one moment, as in a split.
  Duration longest_trip{};                  // To another site, and so to any client.
  Duration since_quorum = Duration::max();  // Since it last had none.
  Duration since_quorum_lost = Duration::max();
  Duration since_crossed = Duration::max();  // Since an answer came from a site that is taken to be silent.

  // The answers to the questions that were asked `since_asked` ago. A TCP reset by kGone or kDead takes its
  // number from a packet that came before that.
  Duration since_asked{};
  Candidates candidates = Candidates::kNone;
  bool routed = false;    // A candidate is known to have admitted the tuple.
  size_t sites_lost = 0;  // If that candidate's whole site is silent: how many fell silent together.
  bool stalled = false;   // That candidate's kernel answers, so its verdict will come late or not at all.
  bool doubted = false;   // Its trouble is more than our own link's, so the homes probe its clients.
  bool tied = false;      // A candidate has votes at enough homes to meet every quorum.
  bool homes_answered = false;     // A quorum or, with none in sight, all in sight if they meet every quorum.
  bool hosts_answered = false;     // Every host of a current membership has denied the tuple, or is dead.
  bool sight_answered = false;     // Those homes have, or else every host in sight.
  bool epoch_stands = true;        // Unless the homes name no host, and may have been replaced.
  std::optional<Duration> barred;  // For so much longer, whoever answered lets no flow of the tuple open.

  std::optional<NewFlow> new_flow;
  std::optional<Silence> silence;
  std::optional<Presence> presence;  // Nothing if the client has sent no packet here.
  Duration backlog{};                // How long it would take to end every case of this ingress.
  Duration since_probe = Duration::max();
  Duration spared_for{};  // By its service's grace.
};

enum class Action : uint8_t {
  kWait,
  kProbe,     // Make the client send a packet.
  kAskAgain,  // The answers are older than the client's stay requires.
  kBar,       // Ask again, and bar the tuple.
  kOpen,      // Run a round.
  kEnd,
  kForget,  // There is no flow to end.
};

struct Decision {
  Action action = Action::kWait;
  Proof proof{};                        // With kEnd.
  Duration again_in = Duration::max();  // Unless a fact changes first.

  bool operator==(const Decision&) const = default;
};

Decision decide(const Facts& facts);

}  // namespace ff
