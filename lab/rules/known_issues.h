// The open bugs that a judge can recognise, each by the name of the test that shows it. The README describes
// them under "Known issues". A run that meets one is broken all the same.
#pragma once

#include <string_view>

namespace ff::lab::known_issue {

inline constexpr std::string_view kStrayAtAnEarlierHold =
    "KnownIssueStrays.NoPacketReachesTheHostOfItsTuplesEarlierConnection";

}  // namespace ff::lab::known_issue
