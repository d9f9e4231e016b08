// Tells clients that their connection or attempt is over, and most of them again, in case that is lost.
#pragma once

#include <deque>

#include "fabric/common/node.h"
#include "table/pacing.h"

namespace ff {

class Resets {
 public:
  explicit Resets(Node& node) : node_(node) {}

  void reset(const Flow& flow, uint32_t seq, Counter why, bool only_once = false);
  void refuse(const Flow& flow, uint32_t isn, msg::Refusal why);
  Time tick();

 private:
  struct Word {
    Flow flow;
    uint32_t number = 0;
    bool refusal = false;
    uint32_t repeats = 0;
    Time due{};
  };

  void say(Word word);

  Node& node_;
  std::deque<Word> repeats_;
  Allowance allowance_{150'000, 1'500};  // After a site loss, the first words matter more than the repeats.
};

}  // namespace ff
