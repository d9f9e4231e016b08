#include "state/last_run.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <thread>

#include "io/clock.h"

namespace ff {
namespace {

TEST(LastRun, IsKnownUntilItsNoteOrItsFolderIsPutBack) {
  namespace fs = std::filesystem;
  std::string name = "/dev/shm/last-run-XXXXXX";
  const fs::path top = mkdtemp(name.data());
  const Descriptor table(memfd_create("table", 0));
  const Time ran_at = clock_now();
  for (const char* folder : {"kept", "restored", "moved"}) {
    fs::create_directory(top / folder);
    EXPECT_FALSE(LastRun::read(top / folder));
    LastRun(top / folder, table).note(ran_at);
  }
  fs::copy_file(top / "restored/last-run", top / "backup");
  std::this_thread::sleep_for(2200ms);

  fs::copy_file(top / "backup", top / "restored/last-run", fs::copy_options::overwrite_existing);
  fs::rename(top / "moved", top / "away");
  fs::rename(top / "away", top / "moved");
  EXPECT_EQ(LastRun::read(top / "kept"), ran_at + 2s);
  EXPECT_FALSE(LastRun::read(top / "restored"));
  EXPECT_FALSE(LastRun::read(top / "moved"));
  fs::remove_all(top);
}

}  // namespace
}  // namespace ff
