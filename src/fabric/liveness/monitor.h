// A forwarder's part as a monitor, for as long as nodes beat to it: it reports what it hears to the other
// monitors of all sites, and sends those nodes the view that results.
#pragma once

#include <map>

#include "fabric/common/node.h"
#include "fabric/liveness/verdicts.h"
#include "table/pacing.h"

namespace ff {

class Monitor {
 public:
  explicit Monitor(Node& node) : node_(node) {}

  // `serves`: the beat makes or keeps this forwarder a monitor.
  void on_beat(Peer& from, const msg::Beat& beat, bool serves);
  void on_report(Peer& from, bool relayed, const msg::Report& report);
  void on_echo(Peer& from, const msg::Echo& echo);
  Time tick();

  bool active() const { return node_.clocks.awake() - last_beat_at_ < kDeadAfter; }

  void carry(Archive& archive) {
    archive(last_beat_at_, started_at_, followed_, watched_, colleagues_, sites_, heard_directly_at_,
            relayed_, round_trips_us_);
  }

 private:
  // All times are on the awake clock, but for `arrived` and `heard_directly_at_`.
  struct Listened {
    Time since{};
    std::optional<Time> heard_at;
    Duration waited{};  // How old the last word was at `since`, if it had waited through a pause.

    Time silent_since() const { return heard_at.value_or(since); }
    Time last_word_at() const { return silent_since() - waited; }
    Contact contact(const Clocks& clocks) const;
  };
  struct Watched {
    Listened listened;
    SiteId site = 0;
    msg::Beat beat{};
  };
  struct Colleague {
    SiteId site = 0;
    Time heard_at{};
    Time arrived{};
    msg::Report report;
  };

  void start();
  Listened hear(const Peer& from, Ballot sent) const;
  bool is_recent(const Peer& from, Ballot sent) const;
  bool is_fresh(const Colleague& colleague) const {
    return node_.clocks.awake() - colleague.heard_at < kSuspectAfter;
  }
  void follow_membership();
  msg::Report own_report(const ReportsBySite& reports) const;
  bool reaches(const ReportsBySite& reports, SiteId site) const;
  void list_retired(const ReportsBySite& reports, msg::Report& report) const;
  size_t sites_hearing_us(const ReportsBySite& reports) const;
  void name_relays();
  void send_reports();
  void send_views();
  void show_bypass_to_orphans();
  bool warm() const;

  Node& node_;
  Periodic check_{10ms};
  Periodic send_{kBeat};
  Time last_beat_at_{};
  Time started_at_{};
  std::optional<Time> reads_until_;  // On the real clock.
  Revision followed_ = Revision::kNone;
  uint32_t rounds_ = 0;
  std::map<NodeId, Watched> watched_;
  std::map<NodeId, Colleague> colleagues_;
  std::array<Listened, kMaxSites> sites_;
  std::array<Time, kMaxSites> heard_directly_at_{};
  SiteSet relayed_;
  std::array<uint32_t, kMaxSites> round_trips_us_{};
  msg::Report report_{};
  msg::View view_{};
  bool in_touch_ = false;
};

}  // namespace ff
