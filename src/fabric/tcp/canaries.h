// After a short gap TCP is in time by itself, and a nudge only costs packets and sets an error on some
// sockets. Most clients are silent, so the gap's length does not show. A few of them are therefore asked.
#pragma once

#include "fabric/tcp/tcp_ends.h"

namespace ff {

class Canaries {
 public:
  // kLikelyShort: most have answered, and busy forwarders may still have the other answers.
  enum class Gap : uint8_t { kLong, kLikelyShort, kShort };

  Canaries(Time ask_at, Time answers_due) : ask_at_(ask_at), answers_due_(answers_due) {}

  // Those that were heard last are the least likely to have vanished.
  void offer(const Hold& hold, uint32_t record) {
    Canary& canary = canaries_[record % canaries_.size()];
    if (canary.hold == nullptr || hold.heard_at > canary.heard_at)
      canary = {&hold, hold.id, hold.via, hold.heard_at};
  }

  Time answers_due() const { return answers_due_; }
  Gap gap() const { return gap_; }

  Time tick(Time now, bool has_quorum, const TcpEnds& ends) {
    if (now >= ask_at_) {
      ask_at_ = Time::max();
      for (const Canary& canary : canaries_) {
        if (canary.is_silent() && has_quorum) ends.ask_client(*canary.hold, Counter::kProbeCanary);
      }
    }
    if (now < answers_due_) return std::min(ask_at_, answers_due_);
    const auto asked =
        std::ranges::count_if(canaries_, [](const Canary& one) { return one.hold != nullptr; });
    const auto silent = std::ranges::count_if(canaries_, &Canary::is_silent);
    const bool waits = gap_ == Gap::kLong && 2 * silent < asked;
    gap_ = silent * kOneMayBeLostIn < asked ? Gap::kShort : (waits ? Gap::kLikelyShort : Gap::kLong);
    return answers_due_ = gap_ == Gap::kLikelyShort ? now + kStragglersTake : Time::max();
  }

 private:
  static constexpr int kOneMayBeLostIn = 24;
  static constexpr Duration kStragglersTake = 200ms;

  struct Canary {
    const Hold* hold = nullptr;
    HoldId id = HoldId::kNone;
    NodeId via = NodeId::kNone;
    Seconds heard_at{};

    bool is_silent() const {
      return hold != nullptr && hold->id == id && hold->open() && hold->awaited && hold->via == via;
    }
  };

  std::array<Canary, 64> canaries_{};
  Time ask_at_;
  Time answers_due_;
  Gap gap_ = Gap::kLong;
};

}  // namespace ff
