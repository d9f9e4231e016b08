// A table on a disk has to be written by hand, which takes time: see table_on_disk.h. A reboot blanks the
// table anyway. So it moves to the machine's memory, and state_dir keeps a link to it.
#pragma once

#include <filesystem>
#include <optional>

#include "io/descriptor.h"

namespace ff {

bool lies_in_memory(const Descriptor& file);
bool is_unlinked(const Descriptor& file);

// Opens the table at `path`, or the one that it links to. It makes an empty one if there is neither.
Descriptor open_table_at(const std::filesystem::path& path);

// Returns the new file, locked. Nothing if the table is in memory already, or has to stay: a container's own
// memory would not outlive the agent, and nor might a login user's file. A table that has been cleared away
// while it was open moves again. It may grow to `bytes`.
std::optional<Descriptor> move_table_to_memory(const std::filesystem::path& path, const Descriptor& locked,
                                               size_t bytes);

}  // namespace ff
