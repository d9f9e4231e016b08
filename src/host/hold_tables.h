// The kernel gives an array all of its memory at once, and one for `max_flows` holds would take over a
// gigabyte. So the host's table starts small, and a larger one replaces it when it is half full. The programs
// look in both meanwhile. The system calls take from milliseconds to a second, so another thread makes them.
#pragma once

#include <future>

#include "fabric/offload/lent_holds.h"
#include "io/bpf_object.h"

namespace ff {

// For the packet thread.
class HoldTables {
 public:
  static constexpr size_t kFirstSlots = size_t{1} << 15;

  static Descriptor make_map(size_t slots);

  HoldTables(BpfObject& programs, Inheritance& inheritance, size_t max_flows);

  void add_to_memory(const ExitMemory& exits) { memory_.exits = &exits; }
  const HoldMemory& memory() const { return memory_; }
  bool is_inherited() const { return is_inherited_; }
  // A successor calls it first when it has taken over, and before it uses the memory.
  void tick(Time now);
  // Valid until the next call.
  std::span<const HoldNews> take_news();
  bool is_changing() const { return work_.valid(); }

 private:
  struct Table {
    Descriptor map;
    Mapping memory;
  };

  static Table open(Descriptor map);
  void keep(uint32_t which, std::optional<Table> table);
  void drop_unshared();
  void finish_work(Time now);

  Inheritance& inheritance_;
  BpfMap<uint32_t, int> in_use_;
  HoldMemory memory_;
  const bool is_inherited_ = memory_.control->seed != 0;
  std::vector<HoldNews> news_;
  BpfRingReader ring_;
  const size_t most_slots_;
  std::array<std::optional<Table>, 2> tables_;
  std::future<std::optional<Table>> work_;  // On the older table's place.
  Time grows_from_{};
  bool has_taken_over_ = false;
};

}  // namespace ff
