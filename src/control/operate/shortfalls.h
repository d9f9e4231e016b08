// Players need a way in, a path between the sites, a backend, and an exit for its replies. This is the one
// judge of which of those a fabric would lack, so that `status` and the commands' guards cannot disagree.
#pragma once

#include "control/operate/survey.h"

namespace ff {

struct Loss {
  enum class Kind : uint8_t {
    kSite,       // It goes dark.
    kRemoval,    // Of the site, as it ends.
    kRoutes,     // The site's, or those of one of its forwarders.
    kForwarder,  // It stops, and so do those that are drained.
    kBackends,   // Those of the hosts, or one of them.
  };

  Kind kind = Kind::kSite;
  SiteId site = 0;
  std::optional<uint16_t> forwarder{};
  std::set<NodeId> hosts{};
  std::optional<std::string> backend{};
};

struct Shortfall {
  std::string words;
  bool is_caused = false;  // The loss takes something that might have met the need.
};

struct Outlook {
  std::vector<Shortfall> shortfalls;
  Premise premise;  // While it holds, no other command has added to them.
};

Outlook outlook_after(const Survey& survey, const Loss& loss);
// That part of it which a drain leaves open, since a drained forwarder still sends replies.
std::optional<std::string> lack_of_exits(const Survey& survey, const Loss& loss);

}  // namespace ff
