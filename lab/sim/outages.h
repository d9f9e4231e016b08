// Remembers when each host was out of some site's reach, which is the only excuse for resetting a connection
// whose game server lives. It knows the faults, and nothing of what the product believes.
#pragma once

#include "lab/rules/reset_grounds.h"
#include "lab/sim/network.h"

namespace ff::lab::sim {

class Outages {
 public:
  static constexpr Duration kSamplePeriod = 10ms;

  struct HostState {
    SiteId site = 0;
    bool running = false;
  };

  Outages(const Timeline& timeline, const Network& network) : timeline_(timeline), network_(network) {}

  // A site is `staffed` while any of its forwarders runs.
  void sample(const std::vector<bool>& staffed, const std::vector<HostState>& hosts);
  // For each site, when it could reach the host's agent neither directly nor through a third site.
  const std::vector<Spans>& without_path(size_t host) const { return hosts_.at(host).without_path; }
  // For how much of the last `window` the host was out of some site's reach, or had too few sites left to be
  // sure that no majority is retiring it.
  Duration out_of_touch(size_t host, Duration window) const {
    return recent(hosts_.at(host).out_of_touch, window);
  }

  // Called for each sample period in which the routers know no way into the fabric.
  void note_no_route() { extend(no_route_); }
  Duration without_route(Duration window) const { return recent(no_route_, window); }

 private:
  struct Reach {
    std::vector<Spans> without_path;

    Spans out_of_touch;
  };

  bool has_way(SiteId from, SiteId to, const std::vector<bool>& staffed) const;
  void extend(Spans& spans) const;
  Duration recent(const Spans& spans, Duration window) const;

  const Timeline& timeline_;
  const Network& network_;
  std::vector<Reach> hosts_;
  Spans no_route_;
};

}  // namespace ff::lab::sim
