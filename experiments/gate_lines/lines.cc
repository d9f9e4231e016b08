// What a packet at the gate waits for memory, with each layout of the holds. Build it with `c++ -O2
// -std=c++20`.
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <random>
#include <vector>

namespace {

constexpr size_t kHolds = 500'000;  // Of 250,000 connections, and as many that have closed.
constexpr size_t kHoldBytes = 96;
constexpr size_t kGroup = 64;
constexpr size_t kGroupsInAPass = 16;
constexpr size_t kHugePage = size_t{2} << 20;

char* make_memory(size_t bytes, bool is_huge) {
  auto* start = static_cast<char*>(
      mmap(nullptr, bytes + kHugePage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  start += -reinterpret_cast<uintptr_t>(start) % kHugePage;
  madvise(start, bytes, is_huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  return static_cast<char*>(std::memset(start, 0, bytes));
}

struct Layout {
  const char* name;
  bool has_index;
  bool index_is_huge;
  bool holds_are_huge;
  size_t hold_bytes;
  size_t lines;
  bool loads;  // In place of prefetches.
};

struct Trial {
  explicit Trial(const Layout& with) : layout(with) {
    std::mt19937 random(1);
    for (size_t at = 0; at < kEntries; ++at) index[at] = random() % kHolds;
  }

  void touch(const char* at) {
    layout.loads ? void(sum += *static_cast<const volatile char*>(at)) : __builtin_prefetch(at);
  }

  void take_group() {
    std::array<uint64_t, kGroup> places;
    for (uint64_t& place : places) place = (state = state * 6364136223846793005 + 1) >> 33;
    for (uint64_t& place : places) place = place * (layout.has_index ? kEntries : kHolds) >> 31;
    if (layout.has_index) {
      for (const uint64_t place : places) touch(reinterpret_cast<char*>(&index[place]));
      for (uint64_t& place : places) place = index[place];
    }
    for (size_t line = 0; line < layout.lines; ++line) {
      for (const uint64_t place : places) touch(holds + place * layout.hold_bytes + 64 * line);
    }
    for (const uint64_t place : places) {
      for (size_t line = 0; line < layout.lines; ++line) ++holds[place * layout.hold_bytes + 64 * line];
    }
  }

  static constexpr size_t kEntries = kHolds * 10 / 7;
  Layout layout;
  uint64_t* index = reinterpret_cast<uint64_t*>(make_memory(kEntries * 8, layout.index_is_huge));
  char* holds = make_memory(kHolds * kHoldBytes, layout.holds_are_huge);
  uint64_t state = 1;
  char sum = 0;
  std::vector<double> times;
};

}  // namespace

// The layouts take turns, so each finds the caches as cold as an agent does after other processes have run.
int main() {
  std::vector<Trial> trials;
  for (const Layout& layout : {Layout{"index and hold", true, false, false, 96, 2, false},
                               Layout{"the same, with loads", true, false, false, 96, 2, true},
                               Layout{"the index on huge pages", true, true, false, 96, 2, false},
                               Layout{"both on huge pages", true, true, true, 96, 2, false},
                               Layout{"index, and a hold of one line", true, false, false, 64, 1, false},
                               Layout{"a slot", false, false, false, 32, 1, false},
                               Layout{"a slot on huge pages", false, false, true, 32, 1, false}})
    trials.emplace_back(layout);
  for (int pass = 0; pass < 3000; ++pass) {
    for (Trial& trial : trials) {
      const auto began = std::chrono::steady_clock::now();
      for (size_t group = 0; group < kGroupsInAPass; ++group) trial.take_group();
      const std::chrono::duration<double, std::nano> took = std::chrono::steady_clock::now() - began;
      trial.times.push_back(took.count() / (kGroup * kGroupsInAPass));
    }
  }
  for (Trial& trial : trials) {
    std::ranges::sort(trial.times);
    std::printf("%-32s %5.1f ns\n", trial.layout.name, trial.times[trial.times.size() / 2]);
  }
}
