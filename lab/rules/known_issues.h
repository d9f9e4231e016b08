// The open bugs that a judge can recognise, each by the name of the test that shows it. The known issues and
// the guarantees describe them. A run that meets one is broken all the same.
#pragma once

#include <string_view>

namespace ff::lab::known_issue {

inline constexpr std::string_view kResetBetweenVisits =
    "KnownIssueResets.AClientThatVisitsACutOffSiteTwiceGoesOn";
inline constexpr std::string_view kUnheardFlow = "KnownIssueResets.UdpFlowsOfAnIsolatedSiteGoOn";

inline constexpr std::string_view kSparseClientInASplit =
    "KnownIssueDeadlines.ASparseClientAcrossASplitIsResetInTime";
inline constexpr std::string_view kSecondTryInALag =
    "KnownIssueDeadlines.AUdpFlowWhoseFirstTryDiesWithASiteIsAnsweredInTime";

inline constexpr std::string_view kVotesLost =
    "KnownIssueRefusals.NewcomersAreAcceptedAfterADeathBesideLostMachines";

}  // namespace ff::lab::known_issue
