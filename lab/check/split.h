// What an even split of the sites may do to a connection. With no majority nobody can be sent to a better
// site, so one whose path is whole must go on, and an active one across the split must be reset.
#pragma once

#include "lab/check/record.h"

namespace ff::lab {

// For each packet of the client, before the story notes its site.
void note_path(Story& story, Path path, const Record& record, Time now);

// When the connection was cut off, if it stayed there and was not reset in time.
std::optional<Time> overstayed_since(const Story& story, const Record& record);

}  // namespace ff::lab
