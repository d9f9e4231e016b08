// A forwarder's part as a monitor, for as long as nodes beat to it: it reports what it hears to the other
// monitors of all sites, and sends those nodes the view that results.
#pragma once

#include "fabric/cluster/exception_feed.h"
#include "fabric/cluster/link_survey.h"
#include "fabric/cluster/report_sender.h"
#include "fabric/cluster/verdicts.h"
#include "fabric/cluster/watched_nodes.h"
#include "table/pacing.h"

namespace ff {

class Monitor {
 public:
  explicit Monitor(Node& node) : node_(node) {}

  // `serves`: the beat makes or keeps this forwarder a monitor.
  void on_beat(Peer& from, const msg::Beat& beat, bool serves);
  void on_report(Peer& from, bool relayed, const msg::Report& report);
  void on_plea(Peer& from, const msg::Plea& plea);
  // A forwarder that resumes may have been removed, and would then take every host for cut off. So it draws
  // no players, from a router or from a startup forwarder, until another node's beat, report or view has
  // come.
  void doubt_own_membership() { doubted_since_ = node_.clocks.awake(); }
  void note_word(const Peer& from) {
    if (from.info.id != node_.self.id) doubted_since_.reset();
  }
  bool seems_removed() const {
    return doubted_since_ && node_.clocks.awake() - *doubted_since_ >= kSuspectAfter;
  }
  void on_echo(Peer& from, const msg::Echo& echo);
  void on_kernel_echo(const KernelEcho& echo) { watched_.on_kernel_echo(echo); }
  void on_changes(const Peer& from, const msg::Changes& changes) { lists_.on_changes(from, changes); }
  void on_read(const Peer& from, const msg::ChangesRead& read);
  Time tick();
  void resign() { last_beat_at_ = {}; }

  bool active() const { return node_.clocks.awake() - last_beat_at_ < kDeadAfter; }
  // By any monitor: see Transport::voucher_heard_at().
  Time voucher_heard_at() const { return std::max(voucher_reported_at_, node_.transport.voucher_heard_at()); }

  void serialize(Archive& archive) {
    archive(last_beat_at_, started_at_, followed_, forwarders_, staffed_, watched_, colleagues_, sites_,
            heard_directly_at_, survey_, relayed_, round_trips_us_, reported_at_, two_way_, has_been_heard_,
            census_);
  }

 private:
  // All that the view's exceptions follow from. In a large fabric they take milliseconds to work out.
  struct Grounds {
    std::vector<std::tuple<NodeId, Revision, uint64_t>> lists;
    SiteSet dead_sites;
    SiteSet out_of_reach;
    size_t peers = 0;

    bool operator==(const Grounds&) const = default;
  };

  void start();
  Listened hear(const Peer& from, Ballot sent) const;
  bool is_recent(const Peer& from, Ballot sent) const;
  bool is_old(const Peer& from, const msg::Report& report) const;
  bool is_only_queued(const Peer& from) const;
  Duration round_trip(SiteId site) const { return Duration{round_trips_us_[site]}; }
  void note_hearing(Peer& from, bool deaf) const;
  void survey_links();
  void keep(Peer& from, Colleague& colleague, const msg::Report& report);
  bool reads_backlog();
  bool renew_report(const ReportsBySite& reports);
  bool renew_view(const ReportsBySite& all, const ReportsBySite& heard);
  bool renew_exceptions(const ReportsBySite& heard);
  void judge_self();
  void follow_membership();
  msg::Report own_report(const ReportsBySite& reports) const;
  bool reaches(const ReportsBySite& reports, SiteId site) const;
  void list_retired(const ReportsBySite& reports, msg::Report& report) const;
  size_t sites_hearing_us(const ReportsBySite& reports) const;
  void name_relays();
  void send_views();
  void call_orphans();
  bool warm() const;

  Node& node_;
  Periodic check_{10ms};
  Periodic send_{kBeat};
  Time last_beat_at_{};  // On the awake clock, like every time that does not say otherwise.
  Time started_at_{};
  Time voucher_reported_at_{};
  std::optional<Time> doubted_since_;
  Time strained_elsewhere_at_{};
  Time swamped_at_{};                // Any site.
  std::optional<Time> reads_until_;  // On the real clock.
  Revision followed_ = Revision::kNone;
  msg::Census census_{};
  std::vector<NodeId> forwarders_;      // Of this site, seated or registered.
  Revision staffed_ = Revision::kNone;  // The first membership that was seen to have just those.
  size_t calls_ = static_cast<size_t>(node_.self.id) * 1237;  // So that monitors begin at different hosts.
  WatchedNodes watched_{node_};
  Colleagues colleagues_;
  std::array<Listened, kMaxSites> sites_;
  std::array<Time, kMaxSites> heard_directly_at_{};  // On the real clock.
  LinkSurvey survey_{node_};
  SiteSet relayed_;
  std::array<uint32_t, kMaxSites> round_trips_us_{};
  std::array<Time, kMaxSites> reported_at_{};  // Whether the site hears us or not.
  TwoWay two_way_{node_.clocks};
  msg::Report report_{};
  msg::View view_{};  // Its lists are in the feeds.
  ReportSender sender_{node_, colleagues_, report_, view_};
  Grounds grounds_;
  ExceptionCopies lists_{node_, msg::ListOf::kReport};
  ExceptionFeed to_monitors_{node_, msg::ListOf::kReport};
  ExceptionFeed to_forwarders_{node_, msg::ListOf::kView};
  ExceptionFeed to_hosts_{node_, msg::ListOf::kView};  // A host knows of no other.
  bool in_touch_ = false;
  bool has_been_heard_ = false;
  Contact own_contact_ = Contact::kDirect;
};

}  // namespace ff
