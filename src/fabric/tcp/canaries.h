// After a short gap TCP is in time by itself, and a nudge only costs packets and sets an error on some
// sockets. Most clients are silent, so the gap's length does not show. A few of them are therefore asked.
#pragma once

#include "fabric/tcp/tcp_ends.h"

namespace ff {

class Canaries {
 public:
  Canaries(Time ask_at, Time answers_due) : ask_at_(ask_at), answers_due_(answers_due) {}

  // Those that were heard last are the least likely to have vanished.
  void offer(const Hold& hold, uint32_t record) {
    Canary& canary = canaries_[record % canaries_.size()];
    if (canary.hold == nullptr || hold.heard_at > canary.heard_at)
      canary = {&hold, hold.id, hold.via, hold.heard_at};
  }

  Time answers_due() const { return answers_due_; }
  bool found_gap_short() const { return is_short_; }

  Time tick(const Node& node, const TcpEnds& ends) {
    if (node.now() >= ask_at_) {
      ask_at_ = Time::max();
      for (const Canary& canary : canaries_) {
        if (canary.is_silent() && node.peers.has_quorum())
          ends.ask_client(*canary.hold, 0, Counter::kProbeCanary);
      }
    }
    if (node.now() >= answers_due_) {
      answers_due_ = Time::max();
      const auto asked =
          std::ranges::count_if(canaries_, [](const Canary& one) { return one.hold != nullptr; });
      is_short_ = std::ranges::count_if(canaries_, &Canary::is_silent) * kOneMayBeLostIn < asked;
    }
    return std::min(ask_at_, answers_due_);
  }

 private:
  static constexpr int kOneMayBeLostIn = 24;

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
  bool is_short_ = false;
};

}  // namespace ff
