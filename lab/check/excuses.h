// Whether a perfect fabric would have missed a promise too. Each answer follows the emulator's own losses
// from one retry to the next. The first try that the emulator did not lose is the fabric's chance: a miss is
// excused only if that chance came too late, and the fabric then kept the promise counting from it.
#pragma once

#include "lab/check/record.h"

namespace ff::lab {

// One way between the client and its server, on the path on which it was established.
Duration usual_delay(const Story& story, const Record& record);

std::optional<Reason> excuse_stall(const Story& story, const Delivery& stall, const Record& record);
std::optional<Reason> excuse_setup(const Story& story, Time answered, const Record& record);
std::optional<Reason> excuse_reset(const Story& story, Time fault, const Record& record);

// Its first packet, unless it is a UDP flow that waited in a split: see lab/rules/answer_deadline.h.
Time answer_owed_from(const Story& story, const Record& record);

}  // namespace ff::lab
