#include "control/memory_copy.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "control/replace_file.h"

namespace ff {

namespace fs = std::filesystem;

bool names_a_moved_table(const fs::path& path) {
  return std::ranges::any_of(kMovedTables, [&](std::string_view start) {
    return path.string().starts_with(start) && path.parent_path() == fs::path(start).parent_path();
  });
}

fs::path folder_of_copies(const fs::path& moved_table) { return moved_table.string() + ".files"; }

// Any user can make a folder of that name.
std::optional<fs::path> memory_copy_of(const fs::path& file) {
  std::error_code no_link;
  const fs::path table = fs::read_symlink(file.parent_path() / "table", no_link);
  if (!names_a_moved_table(table) || !fs::exists(table, no_link)) return std::nullopt;
  const fs::path folder = folder_of_copies(table);
  mkdir(folder.c_str(), S_IRWXU);
  struct stat facts{};
  if (lstat(folder.c_str(), &facts) < 0 || !S_ISDIR(facts.st_mode) || facts.st_uid != geteuid())
    return std::nullopt;
  return folder / file.filename();
}

fs::path latest_of(const fs::path& file) {
  const std::optional<fs::path> copy = memory_copy_of(file);
  std::error_code absent;
  return copy && fs::exists(*copy, absent) ? *copy : file;
}

void replace_memory_copy(const fs::path& file, std::string_view text) {
  const std::optional<fs::path> copy = memory_copy_of(file);
  if (!copy) return;
  try {
    replace_file(*copy, text);
  } catch (const std::system_error&) {
    unlink(copy->c_str());
  }
}

}  // namespace ff
