// Child processes, their wall clocks, and background chores.
#include "lab/fleet/processes.h"

#include <gmock/gmock.h>

#include <fstream>

#include "lab/fleet/chores.h"
#include "lab/fleet/wall_clock.h"
#include "lab/fleet/workspace.h"
#include "tests/drill/eventually.h"

namespace ff::lab {
namespace {

TEST(Processes, RunsAgainOnlyWhenTheLastHoldEnds) {
  Processes processes;
  const auto id = processes.add({.arguments = {"sleep", "100"}});
  const auto marker = processes.add({.arguments = {"sleep", "100"}});
  processes.release(id);
  ASSERT_TRUE(eventually([&] { return processes.is_running(id); }));
  processes.hold(id);
  processes.hold(id);
  ASSERT_TRUE(eventually([&] { return processes.is_gone(id); }));
  processes.release(id);
  processes.release(marker);  // Starts are in order, so a wrong one would come before this.
  ASSERT_TRUE(eventually([&] { return processes.is_running(marker); }));
  EXPECT_EQ(processes.runs(id), 1);
  processes.release(id);
  EXPECT_TRUE(eventually([&] { return processes.runs(id) == 2; }));
  EXPECT_TRUE(processes.take_exits().empty());
}

TEST(Processes, KeepsTheCpuTimeOfKilledRuns) {
  Processes processes;
  const auto id = processes.add({.arguments = {"sh", "-c", "while :; do :; done"}});
  processes.release(id);
  ASSERT_TRUE(eventually([&] { return processes.usage(id).cpu_s > 0.05; }));
  EXPECT_GT(processes.usage(id).rss_bytes, 0);
  processes.pause(id);
  processes.hold(id);
  ASSERT_TRUE(eventually([&] { return processes.is_gone(id); }));
  EXPECT_GT(processes.usage(id).cpu_s, 0.049);
}

TEST(Processes, ReportsAnExitThatNobodyAskedFor) {
  Processes processes;
  processes.release(processes.add({.arguments = {"sh", "-c", "exit 7"}}));
  std::vector<Processes::Exit> exits;
  ASSERT_TRUE(eventually([&] { return !(exits = processes.take_exits()).empty(); }));
  EXPECT_EQ(exits[0].how, "exited with status 7");
}

TEST(WallClock, StepsForTheProcessesThatReadIt) {
  const Workspace workspace;
  WallClock clock;
  clock.step(-3h);
  clock.step(1h);
  Command date{.arguments = {"date", "+%s"}, .log = workspace.folder() / "date"};
  clock.install(date);
  run_command(date);
  double seen_s = 0;
  std::ifstream(date.log) >> seen_s;
  EXPECT_NEAR(seen_s, static_cast<double>(time(nullptr) - 7200), 60);
}

TEST(Chores, RetriesInOrderWithoutHoldingUpOtherSubjects) {
  std::mutex mutex;
  std::string done;
  Chores chores;
  const auto chore = [&](char mark, char after) {
    return [&, mark, after] {
      const std::scoped_lock lock(mutex);
      if (after != 0 && !done.ends_with(after)) throw std::runtime_error("not yet");
      done += mark;
    };
  };
  chores.add("one", chore('a', 'c'));
  chores.add("one", chore('b', 0));
  ASSERT_TRUE(eventually([&] { return chores.unfinished().front() == "one: not yet"; }));
  chores.add("two", chore('c', 0));
  ASSERT_TRUE(eventually([&] { return chores.unfinished().empty(); }));
  EXPECT_EQ(done, "cab");
}

}  // namespace
}  // namespace ff::lab
