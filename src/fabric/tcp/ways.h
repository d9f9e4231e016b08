// The ways by which clients reach this host, one for each site: how long each is, when it fell silent, and
// when its clients came back by another. A busy site's silence shows long before the monitors suspect it.
#pragma once

#include "fabric/knowledge.h"
#include "fabric/tables/client_timer.h"

namespace ff {

class Ways {
 public:
  explicit Ways(const Knowledge& node) : node_(node) {}

  Duration from(SiteId site) const {
    return site < node_.settings.sites ? node_.peers.site(site).round_trip / 2 : Duration{};
  }
  // From a client to its site.
  Duration access(const ClientTimer& timer, SiteId site) const {
    return std::max(Duration{timer.trip} / 2 - from(site), Duration{});
  }
  // It may come back through any site.
  Duration longest(const ClientTimer& timer, SiteId site) const {
    return node_.peers.longest_round_trip() / 2 + access(timer, site);
  }

  void on_client_packet(SiteId site) {
    Way& way = ways_[site];
    const Duration pause = std::min(node_.now() - std::exchange(way.heard_at, node_.now()), kPauseTooLong);
    way.longest_pause = std::max(way.longest_pause - pause / 64, pause);
  }
  // One of its clients has come by a new way, or has shown that it lost bytes.
  void on_client_back(SiteId site) { ways_[site].back_at = node_.now(); }

  // Each silence is returned once. `due` is brought forward to when the next may show.
  SiteSet take_silent(Time& due) {
    SiteSet silent;
    for (SiteId site = 0; site < node_.settings.sites; ++site) {
      Way& way = ways_[site];
      const Time shows_at = way.heard_at + kLeastSilence + 2 * way.longest_pause;
      if (is_silent(site) || std::max(shows_at, node_.now()) >= way.heard_at + kLongestSilence) continue;
      if (node_.now() < shows_at) {
        due = std::min(due, shows_at);
        continue;
      }
      way.silent_since = way.heard_at;
      silent.set(site, true);
    }
    return silent;
  }
  bool is_silent(SiteId site) const { return ways_[site].silent_since == ways_[site].heard_at; }
  // So many have just fallen silent that the trouble is most likely this site's own.
  bool most_are_silent() const {
    return node_.settings.count_sites([&](SiteId site) {
      return is_silent(site) && node_.now() - ways_[site].heard_at < kOutageAllowed;
    }) > 2;
  }
  // When its last packet left it.
  Time last_sent_at(SiteId site) const { return ways_[site].heard_at - from(site); }
  bool is_back(SiteId site, Time began) const { return ways_[site].back_at >= began; }

 private:
  static constexpr Duration kLeastSilence = 20ms;
  static constexpr Duration kLongestSilence = 110ms;  // The monitors' word follows soon after.
  static constexpr Duration kPauseTooLong = 60ms;     // For a silence to be told from it in time.

  struct Way {
    Time heard_at{};
    Duration longest_pause{};  // Of late.
    Time silent_since{};
    Time back_at{};
  };

  const Knowledge& node_;
  std::array<Way, kMaxSites> ways_{};
};

}  // namespace ff
