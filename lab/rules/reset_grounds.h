// Why a connection whose game server lives was reset, and whether the faults allowed it. The drill and the
// simulator share this rule.
#pragma once

#include <optional>
#include <vector>

#include "lab/rules/known_issues.h"
#include "membership/site_set.h"
#include "packet/time.h"

namespace ff::lab {

enum class Ground : uint8_t {
  kPathOut,   // Wherever the router took it, it had no way for a second on end. For UDP, no way back.
  kHostLost,  // It came to a site in such an outage, which most sites shared.
  // The rest break the promise. The fabric cannot tell them from a connection that it must reset within 2 s.
  kMetLongCut,  // TCP: it was at one site early and late in such an outage. That site cannot see the rest.
  kUnheard,     // A UDP flow that was served by a host which the other sites had lost, as if by its death.
};

constexpr bool allows_reset(std::optional<Ground> ground) {
  return ground == Ground::kPathOut || ground == Ground::kHostLost;
}

// Of a wrong reset. It is empty if nothing explains it.
constexpr std::string_view known_issue_of(std::optional<Ground> ground) {
  if (ground == Ground::kMetLongCut) return known_issue::kResetBetweenVisits;
  return ground == Ground::kUnheard ? known_issue::kUnheardFlow : "";
}

struct Span {
  Time from;
  Time to;

  Duration length() const { return to - from; }
};
using Spans = std::vector<Span>;

// A client is taken to be where its last packet went.
struct Stay {
  size_t site = 0;
  Span span;
  bool is_copy = false;  // A packet that the network repeated, late and at any site. It has no length.
};

// What the emulator knows of one connection's way to its server.
struct Journey {
  std::vector<Spans> without_path;  // By site. Spans may overlap, and come in any order.
  std::vector<Stay> stays;
  Duration longest_trip{};  // One way between two sites.
  bool is_udp = false;
  std::vector<SiteSet> rolls{};  // The sites whose majority may judge a host. With none, all sites.
  Spans without_exit{};          // Its host's replies had no way out, wherever the client was.
};

struct OutageRule {
  Time counts_from;         // An outage is timed from here at the earliest.
  Duration shortest{};      // A shorter one allows no reset.
  Duration longest_lull{};  // A path that is back for no longer than this does not end an outage.
  Duration grace{};         // The service's. So much of each outage's start does not count.
};

std::optional<Ground> ground_for_reset(const Journey& journey, const OutageRule& rule, Time reset_at);

// When the site that had the client had no way to its server, or the replies had none back.
Spans own_outages(const Journey& journey);

}  // namespace ff::lab
