// Whether the agent has fallen behind its datagrams. Open connections and new ones share that queue, so the
// agent then asks for no new ones. The local monitors' views bear the fabric's clock, which shows the wait.
#pragma once

#include <optional>

#include "fabric/knowledge.h"

namespace ff {

class Lag {
 public:
  Lag(const Knowledge& node, Load& load) : node_(node), load_(load) {}

  void on_view(const Peer& from, const msg::View& view) {
    if (from.info.site != node_.self.site) return;
    const Time now = node_.clocks.awake();
    if (view.clock + kLongWait > node_.clocks.ballot()) return late_since_.reset();
    if (!late_since_) late_since_ = now;
    if (now - *late_since_ < kStandsFor) return;
    behind_until_ = now + kRecoversIn;
    load_.note_packets(kLongWait);
  }

  bool behind() const { return node_.clocks.awake() < behind_until_; }

 private:
  static constexpr Duration kLongWait = 100ms;
  // What piled up during a pause is read at once, and is no overload.
  static constexpr Duration kStandsFor = 150ms;
  static constexpr Duration kRecoversIn = 250ms;

  const Knowledge& node_;
  Load& load_;
  std::optional<Time> late_since_;  // These times are on the awake clock.
  Time behind_until_{};
};

}  // namespace ff
