// A forwarder that is cut off lowers its route, to save its players. But a router may then hash the whole
// site's players anew, and again when the route returns. And a stall of the forwarder, of its monitors or of
// its network looks like a cut for a moment, most of all when it is just over. OwnRoute tells the two apart.
#pragma once

#include "fabric/node.h"

namespace ff {

class OwnRoute {
 public:
  explicit OwnRoute(Node& node) : node_(node) {}

  void on_local_view();
  // Sets Node::is_cut_off, and may_be_preferred().
  void review();
  // The monitors hear this forwarder and it hears the hosts, or that ended too lately to be more than a
  // stall. And it has had the time to copy the votes that it missed in a cut.
  bool may_be_preferred() const { return is_heard_ && node_.clocks.awake() >= returns_at_; }

  void serialize(Archive& archive) {
    archive(viewed_at_, excused_until_, out_of_touch_since_, packets_, player_heard_at_, unserved_since_,
            unheard_since_, returns_at_, is_heard_, node_.is_cut_off);
  }

 private:
  void excuse();
  bool may_fail_its_players();
  void review_touch();
  void review_hearing();

  Node& node_;
  Time viewed_at_ = Time::max();  // In real time. The others are on the awake clock.
  Time excused_until_{};
  std::optional<Time> out_of_touch_since_;
  uint64_t packets_ = 0;  // Players' packets, at the last review.
  Time player_heard_at_{};
  std::optional<Time> unserved_since_;  // One of them has come, though no peer is heard.
  std::optional<Time> unheard_since_;
  std::optional<Time> returns_at_;  // None until it has first been in touch.
  bool is_heard_ = false;
};

}  // namespace ff
