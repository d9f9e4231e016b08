// How much of a table's free room one protocol's unconfirmed flows may take: see
// tables/unconfirmed_shares.h.
#pragma once

namespace ff {

constexpr double kCommonShare = 1.0 / 3;
constexpr double kRepeatersShare = 1.0 / 6;  // More, for clients that have sent their first packet again.
constexpr double kProvenShare = kRepeatersShare;  // More again, for addresses that have answered a challenge.
constexpr double kFewestPlaces = 16;  // In each, so that real clients can fill a table to its end.

}  // namespace ff
