#include "control/replace_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <cstdlib>

#include "io/descriptor.h"

namespace ff {

void replace_file(const std::filesystem::path& path, std::string_view text) {
  const std::string failure = "cannot write " + path.string();
  const std::filesystem::path target = std::filesystem::weakly_canonical(path);
  std::string scratch = target.string() + ".XXXXXX";
  const Descriptor file(checked(mkstemp(scratch.data()), failure));
  const absl::Cleanup tidy = [&] { unlink(scratch.c_str()); };
  if (struct stat old{}; stat(target.c_str(), &old) == 0) {
    checked(fchown(file.get(), old.st_uid, old.st_gid), failure);
    checked(fchmod(file.get(), old.st_mode), failure);
  }
  while (!text.empty()) text.remove_prefix(checked(write(file.get(), text.data(), text.size()), failure));
  checked(fsync(file.get()), failure);
  checked(rename(scratch.c_str(), target.c_str()), failure);
  // The new name is the folder's, and a power cut would undo it.
  const std::filesystem::path parent = std::filesystem::absolute(target).parent_path();
  const Descriptor folder(checked(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), failure));
  checked(fsync(folder.get()), failure);
}

}  // namespace ff
