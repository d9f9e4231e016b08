// The id of a Read or a Query. It names the lookup, and its top 16 bits may carry a note. Version 0.1.0
// returns the id as it came, and so answers as if there were none.
#pragma once

#include <optional>

#include "fabric/common/clocks.h"
#include "membership/ids.h"

namespace ff {

constexpr Duration kLongestBar = 1s;

class QuestionId {
 public:
  explicit QuestionId(uint64_t id) : id_(id) {}

  uint64_t value() const { return id_; }
  uint64_t lookup() const { return id_ & ((uint64_t{1} << kNoteShift) - 1); }
  // The same note, on a question that is put to every host.
  QuestionId for_search() const { return QuestionId(id_ - lookup()); }

  // A caretaker asks the hosts of a membership that may be of any age, so one that knows a newer stays
  // silent.
  static QuestionId relying_on(Revision revision) {
    return QuestionId(kNamesRevision | static_cast<uint32_t>(revision));
  }
  std::optional<Revision> relies_on() const {
    if (lookup() >> 32 != kNamesRevision >> 32) return std::nullopt;
    return Revision{static_cast<uint32_t>(id_)};
  }

  // Of a UDP tuple: the sender relies on a bar until then (bars.h).
  QuestionId with_bar(Ballot until) const { return with(step_of(until + kStep)); }
  // Nothing if it asks for no bar, or has straggled.
  std::optional<Duration> bar_left(Ballot now) const {
    if (!has_note()) return std::nullopt;
    const uint64_t steps = (note() + kSteps - step_of(now)) % kSteps;
    if (steps > kSteps / 2) return std::nullopt;
    return std::min<Duration>(static_cast<int64_t>(steps) * kStep, kLongestBar);
  }

  // Of a TCP tuple: the sequence number of the packet that needs a route. It is rounded up.
  QuestionId with_seq(uint32_t seq) const { return with(seq / kSeqStep); }
  std::optional<uint32_t> seq() const {
    return has_note() ? std::optional(static_cast<uint32_t>((note() + 1) * kSeqStep - 1)) : std::nullopt;
  }

 private:
  static constexpr int kNoteShift = 48;
  static constexpr uint64_t kNamesRevision = uint64_t{0xffff} << 32;  // No lookup's id is that high.
  static constexpr uint64_t kSteps = 0xffff;
  static constexpr Duration kStep = 4ms;
  static constexpr uint32_t kSeqStep = 1U << 17;

  static uint64_t step_of(Ballot ballot) { return static_cast<uint64_t>(ballot) / to_ms(kStep) % kSteps; }
  QuestionId with(uint64_t note) const { return QuestionId(lookup() | (note + 1) << kNoteShift); }
  bool has_note() const { return id_ != lookup(); }
  uint64_t note() const { return (id_ >> kNoteShift) - 1; }

  uint64_t id_;
};

}  // namespace ff
