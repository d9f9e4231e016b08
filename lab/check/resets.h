// The rule for resets, applied to the drill's record.
#pragma once

#include "lab/check/record.h"

namespace ff::lab {

// For each packet of the client, and after its reset for those that it might have sent.
void note_move(Story& story, Path path, const Record& record, Time now);

struct ResetCause {
  std::optional<Ground> ground;
  Time outage;  // When the one began that gave that ground.
};

// Of a connection whose game server lives.
ResetCause cause_of_reset(const Story& story, const Record& record);

}  // namespace ff::lab
