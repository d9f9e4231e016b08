// Each source port of the kernel's tunnels may take another member of a bundle of links, and one member may
// be lossy while the path of the sealed datagrams is sound. PortLosses tests each port to one host, and says
// which to rest. Their flows then take port 0, whose path is that of the sealed datagrams.
#pragma once

#include "fabric/peers/loss_test.h"
#include "wire/tunnel.h"

namespace ff {

class PortLosses {
 public:
  // For one round, and the ports that `work`. `path_is_sound`: a trial has shown that of the sealed
  // datagrams.
  void note(const PortCounts& sent, const PortCounts& heard, PortSet work, bool path_is_sound, Time now) {
    for (uint16_t number = 0; number < kTunnelPorts; ++number) {
      if ((work >> number & 1) == 0) continue;
      Port& port = ports_[number];
      const uint64_t lost = sent.of(number) - std::min(sent.of(number), heard.of(number));
      if (lost > 0) lost_at_ = port.lost_at = now;
      if (lost > 0 && !std::exchange(port.is_on_trial, true)) port.test.forget_credit();
      const LossTest::Outcome outcome =
          port.test.add({sent.of(number) * LossTest::kOne, lost * LossTest::kOne}, now);
      if (outcome != LossTest::Outcome::kOpen) {
        port.is_on_trial = false;
        port.lossy_until = outcome == LossTest::Outcome::kLossy ? now + kVerdictLasts : Time{};
      }
      // If port 0 loses tunnels too, a card or a queue is full, and to give it every flow would not help.
      if (now < port.lossy_until && path_is_sound && !is_in_doubt(ports_[0], now))
        port.rests_until = now + kRest;
    }
  }

  PortSet resting(Time now) const {
    return those([&](const Port& port) { return now < port.rests_until; });
  }
  // They have lately lost a tunnel, and more must go before they can be judged.
  PortSet on_trial(Time now) const {
    return those([&](const Port& port) { return port.is_on_trial && now - port.lost_at < kVerdictLasts; });
  }
  bool doubts_a_port(Time now) const {
    return those([&](const Port& port) { return is_in_doubt(port, now); }) != 0;
  }
  bool is_over(Time now) const { return now - lost_at_ > kVerdictLasts + kRest; }

 private:
  static constexpr Duration kVerdictLasts = 2s;
  static constexpr Duration kRest = 30s;

  struct Port {
    LossTest test;
    bool is_on_trial = false;
    Time lost_at{};
    Time lossy_until{};
    Time rests_until{};
  };

  static bool is_in_doubt(const Port& port, Time now) {
    return now < port.lossy_until || (port.test.leans_to_lossy() && now - port.lost_at < kVerdictLasts);
  }
  template <typename Test>
  PortSet those(Test test) const {
    PortSet set = 0;
    for (uint16_t number = 0; number < kTunnelPorts; ++number) set |= test(ports_[number]) ? 1U << number : 0;
    return set;
  }

  std::array<Port, kTunnelPorts> ports_;
  Time lost_at_{};
};

}  // namespace ff
