// The holds of table format 1 name no server. Beside such a table lie a file of each port's target, and one
// of the flows that had kept an earlier target. This gives the holds their servers from those.
#pragma once

#include "control/config/config.h"
#include "host/server_records.h"

namespace ff {

// It does nothing without those files, and may be repeated after a crash.
void convert_older_targets(const Config& config, std::span<Hold> holds, ServerRecords& records);
// Once the table is saved, and before it gets another hold.
void remove_older_targets(const std::filesystem::path& state_dir);

}  // namespace ff
