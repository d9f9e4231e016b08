// A host may route a container's replies by its connection's mark. Netfilter tracks such a TCP connection
// only through its handshake, so the mark cannot be learnt again. This keeps it, also for the next agent.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "fabric/tables/hold.h"
#include "host/host_keys.h"
#include "state/record_file.h"

namespace ff {

// As the file has it.
struct FlowMark {
  bpf::FlowKey flow;
  HoldId hold = HoldId::kNone;
  uint32_t mark = 0;
  bpf::Exit exit{};
};
static_assert(sizeof(FlowMark) == 68);

class FlowMarks {
 public:
  explicit FlowMarks(const std::filesystem::path& state_dir) : file_(state_dir / "flow-marks") {}

  void load() {
    for (const FlowMark& one : file_.read()) marks_[one.hold] = one, ++written_;
  }

  const FlowMark* find(const Hold& hold) const {
    const auto found = marks_.find(hold.id);
    return found != marks_.end() && flow_of(found->second.flow) == hold.flow ? &found->second : nullptr;
  }

  // A tuple's next connection has the same hold.
  void note(const Hold& hold, uint32_t mark, const bpf::Exit& exit) {
    const FlowMark* known = find(hold);
    if (known != nullptr ? known->mark == mark && known->exit == exit : mark == 0) return;
    file_.put({{written_++, marks_[hold.id] = {bpf::key_of(hold.flow), hold.id, mark, exit}}});
  }

  void forget_ended(absl::FunctionRef<Hold*(const Flow&)> find_hold) {
    absl::erase_if(marks_, [&](const auto& one) {
      const Hold* hold = find_hold(flow_of(one.second.flow));
      return hold == nullptr || hold->id != one.first;
    });
    if (std::exchange(written_, marks_.size()) == marks_.size() && file_.is_whole()) return;
    std::vector<FlowMark> kept;
    kept.reserve(marks_.size());
    for (const auto& [hold, one] : marks_) kept.push_back(one);
    file_.replace(kept);
  }

 private:
  RecordFile<FlowMark> file_;
  size_t written_ = 0;
  absl::flat_hash_map<HoldId, FlowMark> marks_;
};

}  // namespace ff
