// An agent's table moves from a disk to memory, where no restore of state_dir reaches it. The files that
// say what its connections belong to must not go back without it, so each has a copy there, which readers
// prefer.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string_view>

namespace ff {

// How their paths begin, the better place first. People clear /dev/shm, but /run is smaller.
inline constexpr std::array<std::string_view, 2> kMovedTables{"/run/flowfabric-tables/table-",
                                                              "/dev/shm/flowfabric-table-"};

bool names_a_moved_table(const std::filesystem::path& path);
std::filesystem::path folder_of_copies(const std::filesystem::path& moved_table);

// Where the copy of this file of state_dir belongs. Nothing if the table has not moved.
std::optional<std::filesystem::path> memory_copy_of(const std::filesystem::path& file);
// Its copy if it has one, and otherwise itself.
std::filesystem::path latest_of(const std::filesystem::path& file);
// A copy that cannot be written is removed.
void replace_memory_copy(const std::filesystem::path& file, std::string_view text);

}  // namespace ff
