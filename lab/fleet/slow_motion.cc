#include "lab/fleet/slow_motion.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <fstream>

#include "lab/fleet/preloading.h"

namespace ff::lab {
namespace {

// For good: the program reads it until it ends.
SharedClock& map_clock(const std::string& path) {
  const Descriptor file(checked(open(path.c_str(), O_RDWR | O_CLOEXEC), "cannot open the slowed clock"));
  void* memory = mmap(nullptr, sizeof(SharedClock), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  checked(memory == MAP_FAILED ? -1 : 0, "cannot map the slowed clock");
  return *static_cast<SharedClock*>(memory);
}

[[noreturn]] void start_again_slowed(std::optional<double> factor, std::optional<int64_t> meets_s) {
  const Descriptor file = memory_file("slowed-clock");
  checked(ftruncate(file.get(), sizeof(SharedClock)), "cannot make the slowed clock");
  SharedClock& clock = map_clock(path_of(file));
  ClockKeeper::wind_up(clock, factor);
  if (factor && meets_s) {
    const Nanos ahead = nanos_of({.tv_sec = *meets_s}) - read_real_clock(CLOCK_REALTIME);
    clock.wall_offset += scaled(ahead, 1 - (1 / *factor));
  }

  std::vector<std::string> variables = preloading();
  for (std::string& variable : variables) putenv(variable.data());
  setenv(kSlowClockVariable, path_of(file).c_str(), 1);
  std::deque<std::string> words;
  std::vector<char*> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string word; std::getline(command_line, word, '\0');)
    arguments.push_back(words.emplace_back(word).data());
  arguments.push_back(nullptr);
  execv(std::filesystem::read_symlink("/proc/self/exe").c_str(), arguments.data());
  throw std::system_error(errno, std::generic_category(), "cannot start again in slow motion");
}

// Helpers such as the janitor, which outlives the clock, stay in real time.
std::string take_clock_path(std::optional<double> factor, std::optional<int64_t> meets_s) {
  const char* variable = getenv(kSlowClockVariable);
  if (variable == nullptr) start_again_slowed(factor, meets_s);
  std::string path = variable;
  unsetenv(kSlowClockVariable);
  unsetenv("LD_PRELOAD");
  return path;
}

}  // namespace

SlowMotion::SlowMotion(std::optional<double> factor, std::optional<int64_t> meets_s)
    : path_(take_clock_path(factor, meets_s)), clock_(map_clock(path_)), keeper_(clock_) {
  timespec own{};
  clock_gettime(CLOCK_MONOTONIC, &own);
  if (nanos_of(own) > clock_.read([] { return read_real_clock(); }).now)
    throw std::runtime_error("--slow: this machine does not let the clock's library be preloaded");
}

std::optional<double> SlowMotion::fixed_factor() const {
  return clock_.has_one_pace() ? std::optional(clock_.piece(0).factor.load()) : std::nullopt;
}

void SlowMotion::install(Command& command, const char* kind) const {
  std::ranges::copy(preloading(), std::back_inserter(command.environment));
  command.environment.push_back(fmt::format("{}={}", kSlowClockVariable, path_));
  command.environment.push_back(fmt::format("{}=1", kind));
  // Until the process has loaded its libraries, it cannot ask the clock to wait for it.
  command.on_start = [this](pid_t pid) {
    ClockSlot& slot = clock_.claim_slot(pid);
    slot.is_timed = false;
    slot.due = clock_.read([] { return read_real_clock(); }).now;
  };
}

void SlowMotion::check_etcd() const {
  if (clock_.go_has_read) return;
  throw std::runtime_error(
      "--slow: etcd does not read the slowed clock; it must be linked dynamically, as Debian's is");
}

}  // namespace ff::lab
