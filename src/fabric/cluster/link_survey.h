// If the link between two sites is lossy or narrow, thousands of paths are, and most carry too little to find
// that out in time. So while any monitor doubts a path, every monitor examines one path to each other site.
// The verdicts then have each link's loss, and can lead a whole site round.
#pragma once

#include "fabric/node.h"

namespace ff {

class LinkSurvey {
 public:
  explicit LinkSurvey(Node& node) : node_(node) {}

  // `partners` has one monitor of each other site. `is_asked`: another monitor has doubts.
  void run(std::span<Peer* const> partners, bool is_asked);
  const msg::LinkLosses& losses() const { return losses_; }
  // A rate that only wavers can wait for the next report.
  static bool is_news(const msg::LinkLosses& before, const msg::LinkLosses& after);

  void serialize(Archive& archive) { archive(losses_, ends_at_); }

 private:
  Node& node_;
  msg::LinkLosses losses_{};
  Time ends_at_{};             // On the awake clock.
  Periodic size_checks_{30s};  // So that `status` shows a narrow link before it has cost a packet.
};

}  // namespace ff
