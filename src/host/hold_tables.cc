#include "host/hold_tables.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <bit>

#include "io/start_work.h"

namespace ff {
namespace {

constexpr size_t kMostHoldSlots = size_t{1} << 25;  // An array has under 4 GB.
constexpr Duration kGrowAgainAfter = 60s;
constexpr std::array kHoldTableNames{"holds_0", "holds_1"};

}  // namespace

Descriptor HoldTables::make_map(size_t slots) {
  const bpf_map_create_opts options{.sz = sizeof(options), .map_flags = BPF_F_MMAPABLE | BPF_F_INNER_MAP};
  return Descriptor(checked_bpf(bpf_map_create(BPF_MAP_TYPE_ARRAY, "holds", sizeof(uint32_t),
                                               sizeof(LentHold), static_cast<uint32_t>(slots), &options),
                                "cannot make the kernel's table of connections (it takes CAP_BPF, "
                                "CAP_NET_ADMIN, CAP_PERFMON and Linux 5.17)"));
}

HoldTables::Table HoldTables::open(Descriptor map) {
  bpf_map_info facts{};
  uint32_t size = sizeof(facts);
  checked_bpf(bpf_obj_get_info_by_fd(map.get(), &facts, &size), "cannot read a BPF map's size");
  Mapping memory = Mapping::of_file(map.get(), facts.max_entries * sizeof(LentHold));
  return {std::move(map), std::move(memory)};
}

HoldTables::HoldTables(BpfObject& programs, Inheritance& inheritance, size_t max_flows)
    : inheritance_(inheritance),
      in_use_(programs.map<uint32_t, int>("holds_map")),
      memory_{.control = programs.share<SlotsControl>("control_map").data(),
              .tables = programs.share<LentTables>("tables_map").data(),
              .heard = programs.share<HeardPorts>("heard_map"),
              .traffic = programs.share<TrafficCounts>("traffic_map").data()},
      ring_(programs.map_fd("hold_news_map"),
            [this](Bytes record) { std::memcpy(&news_.emplace_back(), record.data(), sizeof(HoldNews)); }),
      most_slots_(std::min(std::bit_ceil(2 * max_flows + kSlotChoices), kMostHoldSlots)) {
  for (const uint32_t which : {0, 1}) {
    if (inheritance.all().contains(kHoldTableNames[which]))
      keep(which, open(inheritance.open(kHoldTableNames[which], [] { return Descriptor(); })));
  }
  if (is_inherited_) return;
  randombytes_buf(&memory_.control->seed, sizeof(memory_.control->seed));
  memory_.control->seed |= 1;
  Table first = open(make_map(std::min(kFirstSlots, most_slots_)));
  in_use_.put(0, first.map.get());
  keep(0, std::move(first));
  memory_.tables->slots[0] = static_cast<uint32_t>(memory_.slots[0].size());
}

std::span<const HoldNews> HoldTables::take_news() {
  news_.clear();
  ring_.read();
  return news_;
}

void HoldTables::keep(uint32_t which, std::optional<Table> table) {
  inheritance_.remove(kHoldTableNames[which]);
  memory_.slots[which] = {};
  if (table) {
    inheritance_.add(kHoldTableNames[which], Descriptor(checked(fcntl(table->map.get(), F_DUPFD_CLOEXEC, 0),
                                                                "cannot keep a BPF map")));
    const MutableBytes bytes = table->memory.bytes();
    memory_.slots[which] = {reinterpret_cast<LentHold*>(bytes.data()), bytes.size() / sizeof(LentHold)};
  }
  tables_[which] = std::move(table);
}

// The predecessor may have replaced a table after it had passed on its descriptors. The holds in the new one
// then go on as after a crash.
void HoldTables::drop_unshared() {
  LentTables& shared = *memory_.tables;
  for (const uint32_t which : {0, 1}) {
    if (shared.slots[which] == memory_.slots[which].size()) continue;
    store_once(shared.slots[which], uint32_t{0});
    shared.used[which] = 0;
    keep(which, std::nullopt);
  }
  if (shared.slots[shared.newer] == 0) store_once(shared.newer, shared.newer ^ 1);
}

void HoldTables::tick(Time now) {
  if (!std::exchange(has_taken_over_, true)) drop_unshared();
  if (work_.valid()) return finish_work(now);
  LentTables& shared = *memory_.tables;
  const uint32_t older = shared.newer ^ 1;
  if (shared.used[older] > 0) return;
  if (tables_[older]) {
    store_once(shared.slots[older], uint32_t{0});
    std::optional<Table> old = std::move(tables_[older]);
    keep(older, std::nullopt);
    work_ = start_work([this, older, old = std::move(old)]() mutable {
      in_use_.erase(older);
      old.reset();
      return std::optional<Table>();
    });
    return;
  }
  const size_t slots = shared.slots[shared.newer];
  const size_t used = shared.used[shared.newer];
  if (used < slots / 2 || slots >= most_slots_ || now < grows_from_) return;
  work_ = start_work([wanted = std::min(std::max(std::bit_ceil(3 * used), kFirstSlots), most_slots_)] {
    return std::optional(open(make_map(wanted)));
  });
}

// A new table is made, then given to the programs, and then used. An agent that hands over begins no further
// step.
void HoldTables::finish_work(Time now) {
  if (work_.wait_for(0s) != std::future_status::ready) return;
  LentTables& shared = *memory_.tables;
  const uint32_t older = shared.newer ^ 1;
  try {
    if (std::optional<Table> made = work_.get()) {
      const int map = made->map.get();
      keep(older, std::move(made));
      work_ = start_work([this, older, map] {
        in_use_.put(older, map);
        return std::optional<Table>();
      });
    } else if (tables_[older]) {
      store_once(shared.slots[older], static_cast<uint32_t>(memory_.slots[older].size()));
      store_once(shared.newer, older);
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("some connections pass through user space: {}", error.what());
    keep(older, std::nullopt);
    grows_from_ = now + kGrowAgainAfter;
  }
}

}  // namespace ff
