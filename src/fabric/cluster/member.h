// Every node's part in liveness: it beats to three monitors in its site, and takes one monitor's view.
// An agent beats to the other sites too if no local monitor answers, or if those have lost the other sites.
// So a host outlives its site's forwarders.
#pragma once

#include <map>

#include "fabric/cluster/exception_feed.h"
#include "fabric/cluster/strain.h"
#include "table/pacing.h"

namespace ff {

constexpr size_t kMonitors = 3;

class Member {
 public:
  Member(Node& node, bool host) : node_(node), host_(host), local_view_at_(node.now()) {}

  void on_view(Peer& from, const msg::View& view);
  void on_changes(const Peer& from, const msg::Changes& changes) { lists_.on_changes(from, changes); }

  // By a node whose membership is `known`. However late the monitors are, a site keeps only the first three
  // that are heard, since each one more is work for all.
  bool needed_as_monitor(Revision known) const;
  // This forwarder is relieved, and a sibling that is not sends it views.
  bool is_spared_as_monitor() const;

  void set_flooded(bool is_so) { is_flooded_ = is_so; }
  // For a host that is out of touch.
  void set_pleading(bool is_so) { pleads_ = is_so; }
  bool beat_due();
  // Fills in the beat's membership and the times that it lacks, and sends it.
  // The monitors of other sites get `sent_afar` for its time, if there is one.
  void beat(msg::Beat beat, std::optional<Time> sent_afar = std::nullopt);
  Time next_beat() const { return timer_.next(); }
  // Sends the next beat at once, since it has news.
  void hurry() { timer_ = Periodic{kBeat}; }
  // Those whose views come.
  SiteSet sites_heard() const;
  bool has_fresh_view() const { return node_.clocks.awake() - view_at_ < kSuspectAfter; }

  void serialize(Archive& archive) { archive(monitors_, tried_, source_, view_at_, local_view_at_); }

 private:
  using Chosen = absl::InlinedVector<NodeId, kMonitors + 1>;

  bool lacks_local_views() const;
  bool orphaned() const { return host_ && (lacks_local_views() || node_.peers.out_of_touch()); }
  msg::Hearing hearing_of(SiteId site) const;
  bool answers(NodeId monitor) const;
  void choose_monitors(const std::vector<ForwarderRecord>& forwarders, Chosen& chosen);
  void choose_unlisted(Chosen& chosen) const;
  void plead(Peer& forwarder);
  void reply_to_others(const Chosen& chosen, msg::Beat beat);

  Node& node_;
  bool host_;
  Periodic timer_{kBeat};
  uint32_t beats_ = 0;
  StrainGauge strain_;
  bool is_flooded_ = false;
  bool pleads_ = false;
  // When each monitor last answered, and each forwarder was first tried. These times are on the awake clock.
  std::map<NodeId, Time> monitors_;
  std::map<NodeId, Time> tried_;
  NodeId source_ = NodeId::kNone;
  Time view_at_{};
  Time touched_{};      // When we sent the newest beat that a source has confirmed.
  Time local_view_at_;  // In real time: to ask more monitors accuses nobody.
  ExceptionCopies lists_{node_, msg::ListOf::kView};
};

}  // namespace ff
