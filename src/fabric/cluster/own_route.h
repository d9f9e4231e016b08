// Decides whether a forwarder lowers its route: when it is badly linked, held up or relieved. A router may
// then hash the whole site's players anew, and again when the route returns. And a stall of the forwarder, of
// its monitors or of its network looks like a cut for a moment, so OwnRoute tells the two apart.
#pragma once

#include "fabric/knowledge.h"

namespace ff {

// For so long the route stays low after a cut of that length.
constexpr Duration wait_after_cut(Duration length) { return std::min<Duration>(length - kOutageAllowed, 3s); }

class OwnRoute {
 public:
  explicit OwnRoute(const Knowledge& node) : node_(node) {}

  void on_local_view();
  void review();
  // Its flow-table messages are late, although the other sites are alive.
  void note_held_up() { held_up_until_ = node_.clocks.awake() + kRouterTakes; }
  void note_players(size_t players) { is_crowded_ = players > node_.settings.crowd; }
  // Whether more of its players would lose by being sent away than by bad links.
  void keep_players(bool keeps) { keeps_its_players_ = keeps; }

  // Its players are better served elsewhere, so the router may be taking them away. Unless the other sites
  // are a quorum without us, nobody can admit them sooner, and the router might take them across a cut.
  bool last_resort() const { return (is_badly_linked() && !keeps_its_players_) || is_held_up(); }
  // One that is only relieved can still reach the homes, and serves whoever comes as usual.
  bool is_lowered() const { return last_resort() || is_relieved(); }
  bool is_relieved() const { return node_.peers.is_relieved(node_.self.id) && node_.peers.has_quorum(); }
  bool is_badly_linked() const { return is_cut_off_ || node_.peers.has_only_lossy_links(); }
  bool is_held_up() const {
    return node_.clocks.awake() < held_up_until_ &&
           node_.peers.sites_alive() > node_.settings.roll().majority();
  }
  // The monitors hear this forwarder and it hears the hosts, or that ended too lately to be more than a
  // stall. And it has had the time to copy the votes that it missed in a cut.
  bool may_be_preferred() const { return is_heard_ && node_.clocks.awake() >= returns_at_; }

  void serialize(Archive& archive) {
    archive(viewed_at_, excused_until_, out_of_touch_since_, packets_, player_heard_at_, unserved_since_,
            unheard_since_, returns_at_, is_heard_, is_cut_off_, held_up_until_, keeps_its_players_);
  }

 private:
  void excuse();
  bool may_fail_its_players();
  bool follows_a_loss(Time out_of_touch_since) const;
  void review_touch();
  void review_hearing();

  const Knowledge& node_;
  Time viewed_at_ = Time::max();  // In real time. The others are on the awake clock.
  Time excused_until_{};
  std::optional<Time> out_of_touch_since_;
  uint64_t packets_ = 0;  // Players' packets, at the last review.
  Time player_heard_at_{};
  std::optional<Time> unserved_since_;  // One of them has come, though no peer is heard.
  std::optional<Time> unheard_since_;
  std::optional<Time> returns_at_;  // None until it has first been in touch.
  Time held_up_until_{};
  bool is_crowded_ = false;
  bool is_heard_ = false;
  bool is_cut_off_ = false;
  bool keeps_its_players_ = false;
};

}  // namespace ff
