// Each node counts for itself, and from its own start. This turns two surveys into the whole fabric's rates.
#pragma once

#include "control/operate/survey.h"

namespace ff {

// fabric_report() of `now`, with the traffic. `busiest` has the hosts' answers to /busiest. A node that only
// one of the surveys has heard adds to no rate.
nlohmann::json top_report(const Survey& before, const Survey& now,
                          const std::vector<nlohmann::json>& busiest);

}  // namespace ff
