// The rule for resets, applied to the drill's record.
#pragma once

#include "lab/check/record.h"

namespace ff::lab {

// For each packet of the client.
void note_move(Story& story, Path path, const Record& record, Time now);

// When the outage began that allowed the reset of a connection whose game server lives. None if it was wrong.
std::optional<Time> outage_behind_reset(const Story& story, const Record& record);

}  // namespace ff::lab
