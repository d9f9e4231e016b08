// One line about a connection that missed a promise, with enough in it to find the cause.
#pragma once

#include <string>

#include "lab/check/record.h"

namespace ff::lab {

// Times are milliseconds from `zero`, which is kNever while the clock has not started.
std::string describe(const Story& story, const TrafficGroup& group, const Record& record, Time zero);
std::string describe_misrouted(const Observation& seen, ServerId first, const Record& record, Time zero);
std::string describe_doubled(const Observation& seen, const Record& record, Time zero);

}  // namespace ff::lab
