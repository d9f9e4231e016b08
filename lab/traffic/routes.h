// The anycast router's choice of a site and a forwarder. Each client prefix sees the routes as they were its
// own convergence time ago.
#pragma once

#include <algorithm>
#include <memory>

#include "fabric/base/status.h"
#include "lab/check/record.h"
#include "lab/traffic/bands.h"
#include "lab/traffic/draws.h"
#include "packet/address.h"

namespace ff::lab {

// With `network_map`, the players of a network of this length come in at one site.
inline constexpr uint8_t kMappedBits = 16;

struct RouteChoice {
  uint8_t site = 0;
  uint32_t forwarder = 0;  // Its index in Routes.
};

// A copy is cheap, and can be read while the original changes.
class Routes {
 public:
  struct Forwarder {
    int site = 0;
    int number = 0;
    Endpoint players;
    Announcement announced = Announcement::kWithdrawn;
    bool is_dead = false;   // What it announced last is ignored, should it still arrive.
    bool is_heard = false;  // Since it last started.
    int pauses = 0;
    Time holds_until = kNever;

    bool is_stopped() const { return is_dead || pauses > 0; }
    bool is_silent() const { return !is_heard || pauses > 0; }
  };

  Routes(const Topology& topology, uint64_t seed, Bands bands = {});

  void add_forwarder(int site, int number, const Endpoint& players);
  bool is_news(int site, int number, Announcement announced) const;
  bool hears_all() const { return std::ranges::all_of(forwarders_, &Forwarder::is_heard); }
  void announce(int site, int number, Announcement announced, Time now);
  void begin(const Happening& happening);
  void end(const Happening& happening);
  // Every prefix has converged on the present routes. Until this is called, there are none.
  void settle();

  Duration convergence(uint32_t address) const;
  // Nothing, if the prefix sees no announcement at all.
  std::optional<uint8_t> site_for(uint32_t address, Time now) const;
  // Whether it sees none because faults had killed or frozen every forwarder, and not because any withdrew.
  bool sees_all_stopped(uint32_t address, Time now) const;
  // If every site announced its best route.
  uint8_t meant_site(uint32_t address) const { return site_among(UINT32_MAX, address); }
  std::optional<RouteChoice> choose(uint32_t address, uint64_t flow_hash, Time now) const;
  // For a packet that is aimed at one site.
  std::optional<uint32_t> choose_in(int site, uint32_t address, uint64_t flow_hash, Time now) const;
  const Forwarder& forwarder(uint32_t index) const { return forwarders_[index]; }

 private:
  struct SiteRoutes {
    Announcement best = Announcement::kWithdrawn;
    std::vector<uint32_t> members;  // The forwarders that announce `best`.
    std::vector<uint32_t> buckets;  // A flow's hash picks one.
    uint64_t salt = 0;
    bool has_first_members = true;

    uint32_t pick(uint64_t flow_hash) const {
      return buckets[(hash_of(salt, flow_hash) >> 32) * buckets.size() >> 32];
    }
  };
  struct Table {
    Time since;
    std::vector<std::shared_ptr<const SiteRoutes>> sites;
    uint32_t usable = 0;  // A bit for each site with the best announcement of all.
    bool all_stopped = false;
  };
  struct Shift {
    Time at;
    int site = 0;
    int to = 0;
    double share = 0;
  };

  std::shared_ptr<const SiteRoutes> gather(int site, const Table* previous) const;
  void publish(Time now);
  // Null until settle().
  const Table* table_for(uint32_t address, Time now) const;
  double place_of(uint32_t address) const;
  std::optional<double> place_within(int site, uint32_t address, uint64_t flow_hash) const;
  uint32_t pick(const SiteRoutes& routes, int site, uint32_t address, uint64_t flow_hash) const;
  int site_by_share(double place) const;
  int displace(int home, uint64_t prefix_hash, uint32_t usable) const;
  uint8_t site_among(uint32_t usable, uint32_t address) const;

  std::shared_ptr<const Topology> topology_;
  std::shared_ptr<const Quantiles<Duration>> convergence_;
  std::vector<double> shares_before_;  // For each site, the sum of the shares of those before it.
  Time converged_at_ = kNever;         // From then on every prefix sees the last table.
  uint64_t seed_;
  Bands bands_;
  std::vector<Forwarder> forwarders_;
  std::vector<std::shared_ptr<const Table>> tables_;
  std::vector<Shift> shifts_;
};

}  // namespace ff::lab
