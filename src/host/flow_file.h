// What a few flows need beyond their holds, and the kernel could not learn again. A file keeps it for the
// next agent.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "fabric/tables/hold.h"
#include "host/host_keys.h"
#include "state/record_file.h"

namespace ff {

template <typename Value>
class FlowFile {
 public:
  // As the file has it.
  struct Record {
    bpf::FlowKey flow;
    HoldId hold = HoldId::kNone;
    Value value{};
  };

  explicit FlowFile(std::filesystem::path path) : file_(std::move(path)) {}

  void load() {
    for (const Record& one : file_.read()) records_[one.hold] = one, ++written_;
  }

  const Value* find(const Hold& hold) const {
    const auto found = records_.find(hold.id);
    return found != records_.end() && flow_of(found->second.flow) == hold.flow ? &found->second.value
                                                                               : nullptr;
  }

  // A tuple's next connection has the same hold.
  void note(const Hold& hold, const Value& value) {
    if (const Value* known = find(hold); known != nullptr && *known == value) return;
    file_.put({{written_++, records_[hold.id] = {bpf::key_of(hold.flow), hold.id, value}}});
  }

  void forget_ended(absl::FunctionRef<Hold*(const Flow&)> find_hold) {
    absl::erase_if(records_, [&](const auto& one) {
      const Hold* hold = find_hold(flow_of(one.second.flow));
      return hold == nullptr || hold->id != one.first;
    });
    if (written_ != records_.size()) rewrite();
  }

  // A write may have failed, as on a full disk.
  void mend_file() {
    if (!file_.is_whole()) rewrite();
  }
  void require_written() const { file_.require_written(); }

 private:
  void rewrite() {
    written_ = records_.size();
    std::vector<Record> kept;
    kept.reserve(records_.size());
    for (const auto& [hold, one] : records_) kept.push_back(one);
    file_.replace(kept);
  }

  RecordFile<Record> file_;
  size_t written_ = 0;
  absl::flat_hash_map<HoldId, Record> records_;
};

}  // namespace ff
