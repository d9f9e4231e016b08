// Remembers when each host was out of some site's reach, which is the only excuse for resetting a connection
// whose game server lives. It knows the faults, and nothing of what the product believes.
#pragma once

#include <map>

#include "lab/rules/reset_grounds.h"
#include "lab/sim/network.h"
#include "membership/site_record.h"

namespace ff::lab::sim {

class Outages {
 public:
  static constexpr Duration kSamplePeriod = 10ms;
  static constexpr Duration kLongestBorneStall = 5s;

  struct HostState {
    SiteId site = 0;
    bool running = false;
    bool kernel_answers = false;
    bool has_exits = false;  // Otherwise its replies go straight to the players.
    size_t sites_read = kMaxSites;
    bool is_spoken_for = false;  // By most sites, whether their forwarders are registered or not.
  };

  Outages(const Timeline& timeline, const Network& network) : timeline_(timeline), network_(network) {}

  // A site is `staffed` while any of its forwarders runs.
  void sample(const std::vector<bool>& staffed, const std::vector<HostState>& hosts);
  // Before each sample.
  void note_roll(const SiteRecord& record);
  // The rolls by which a verdict that still has effect may have been given.
  std::vector<SiteSet> rolls() const;
  // For each site, when it could reach the host's agent neither directly nor through a third site.
  const std::vector<Spans>& without_path(size_t host) const { return hosts_.at(host).without_path; }
  // When it needed an exit, and had no such way to a staffed site that had no source check.
  const Spans& without_exit(size_t host) const { return hosts_.at(host).without_exit; }
  // For how much of `span` that was so.
  Duration time_without_exit(size_t host, Span span) const;
  bool some_host_lacked_exits(Span span) const;
  // For how much of the last `window` the host was out of some site's reach, or had too few sites left to be
  // sure that no majority is retiring it.
  Duration out_of_touch(size_t host, Duration window) const {
    return recent(hosts_.at(host).out_of_touch, window);
  }

  // Whether the host's only trouble of late is that its agent has stalled, for too short a time to allow a
  // reset, while its kernel answered.
  bool has_only_stalled(size_t host) const;
  // The last time that its agent did not run, if its kernel answered as that began.
  std::optional<Span> last_stall(size_t host) const {
    return hosts_.at(host).began_with_kernel ? hosts_.at(host).stall : std::nullopt;
  }
  size_t hosts() const { return hosts_.size(); }
  void note_other_fault() { other_fault_at_ = timeline_.now(); }

  // Called for each sample period in which the routers know no way into the fabric.
  void note_no_route() { extend(no_route_); }
  Duration without_route(Duration window) const { return recent(no_route_, window); }

 private:
  struct Reach {
    std::vector<Spans> without_path;
    SiteSet told_of;
    Spans without_exit;
    std::array<Span, kMaxSites> replies_held_up{};  // On the way to each site, since its lag last rose.
    std::array<Duration, kMaxSites> lags{};
    Spans out_of_touch;
    std::optional<Span> stall;  // The last.
    bool began_with_kernel = false;
    Time kernel_silent_at{};
  };

  void follow_stall(const HostState& host, Reach& reach) const;
  void follow_exits(const HostState& host, const std::vector<bool>& staffed, Reach& reach) const;
  bool is_stranger(SiteId site, const HostState& host, const std::vector<bool>& staffed, Reach& reach) const;
  bool has_way(SiteId from, SiteId to, const std::vector<bool>& staffed) const;
  void extend(Spans& spans) const;
  Duration recent(const Spans& spans, Duration window) const;

  const Timeline& timeline_;
  const Network& network_;
  std::vector<Reach> hosts_;
  std::map<decltype(SiteSet{}.bits()), Time> rolls_;  // When each was last one that counted.
  Spans no_route_;
  Time other_fault_at_{};
};

}  // namespace ff::lab::sim
