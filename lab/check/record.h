// The emulator's own record: which game servers there were, and each event as it really happened. It knows
// nothing that the product said or did.
#pragma once

#include <optional>
#include <vector>

#include "lab/check/story.h"
#include "lab/rules/reset_grounds.h"
#include "lab/rules/split_deadline.h"
#include "lab/scenario/scenario.h"

namespace ff::lab {

struct Server {
  int site = 0;
  int backend = 0;
  int host = 0;
  int incarnation = 0;
  Time takes_packets_from{};
  Time died = kNever;
  Time replaced = kNever;  // When its host started again.
};

struct Host {
  int site = 0;
  int first_backend = 0;
  std::vector<ServerId> servers;  // The latest life of each backend.
};

struct Happening {
  Event event;
  Time at;
  Time end = kNever;
  int host = kNone;

  // By the scenario's number, so that a late timer cannot turn a short outage into a long one.
  bool is_long() const { return !event.for_ms || *event.for_ms > 1000; }
  Time planned_end() const { return event.for_ms ? at + from_ms(*event.for_ms) : end; }
  bool in_force(Time now) const { return at <= now && now < end; }
  // Whether it stops packets from one site to another.
  bool cuts(int from, int to) const;
  bool halves(SiteSet roll) const {
    const auto is_inside = [&](SiteId site) { return std::ranges::count(event.sites, site) > 0; };
    return event.action == Action::kPartition && 2 * roll.count(is_inside) == roll.size();
  }
  // Whether it freezes a game server, or takes its agent away.
  bool stalls(const Server& server) const;
  // Whether it silences forwarders, all of a site's or one.
  bool silences() const;
  // Until when packets wait in a frozen process's socket and are not lost, or kNever.
  Time holds_until() const;
};

struct Path {
  int ingress = 0;
  int meant_for = 0;  // The router's choice if every site had announced its best route.
};

struct Obstacle {
  Reason reason = Reason::kLinkCut;
  Time until = kNever;  // If the packet is only held, when it goes on.
};

class Record {
 public:
  explicit Record(const Topology& topology);

  int add_host(int site, int first_backend, int backends);
  size_t begin(const Event& event, Time now);
  void end(size_t id, Time now);

  int sites() const { return sites_; }
  // The fabric's sites by the operator's word, and before those any that it may still count by.
  std::vector<SiteSet> rolls(Time now) const;
  const Server& server(ServerId id) const { return servers_[id]; }
  const Host& host(int id) const { return hosts_[id]; }
  const std::vector<Happening>& happenings() const { return happenings_; }
  // The happenings that are faults, not an operator's orderly changes.
  const std::vector<Happening>& faults() const { return faults_; }
  Duration one_way(int from, int to) const { return one_way_[(from * sites_) + to]; }
  // By which the service's `reset_after_ms` puts every reset off.
  Duration grace() const { return grace_; }
  Duration jitter() const { return jitter_; }
  Duration longest_one_way() const { return longest_one_way_; }

  // Whether it is a long partition into halves, with no other fault near it that gives cause to move players.
  bool is_even_split(const Happening& fault) const;

  // False if obstacle() and outage() have nothing to say about any packet now.
  bool has_obstacles(Time now) const { return now < obstacles_end_; }
  // What even a perfect fabric could not get a packet past, on its way to `server`.
  std::optional<Obstacle> obstacle(Path path, ServerId server, Duration convergence, Time now) const;
  // For each site, when it has no way to the server, not even through a third site. Faults count for their
  // planned lengths, and are left out if they ended before `since`.
  std::vector<Spans> without_path(ServerId server, Time since) const;
  // Since when no packet from the site can reach the server, not even through a third site, if none can now.
  std::optional<Time> no_way_since(int site, ServerId server, Time now) const;
  // Whether the link has lost over 5% for the last second, while a way through a third site was sound.
  bool had_way_round_loss(int from, int to, Time now) const;
  // Whether `site` is among a majority of running sites that have no way to the server.
  bool is_lost_to_most(ServerId server, int site, Time now) const;
  // Whether this many connections all but fill the tables of the site that has the fewest forwarders left.
  bool fills_a_table(uint64_t connections, Time now) const;
  // Whether the last game server to claim the port has died.
  bool has_dead_claim(int port, Time now) const;
  // Whether the site is dark or frozen.
  bool is_silent(int site, Time now) const;
  // The fault that stalls a server now, if any.
  const Happening* outage(ServerId server, Time now) const;

 private:
  // The best way round a cut through a third site.
  enum class Detour : uint8_t { kCut, kDark, kOpen };

  double loss(int from, int to, Time now) const;
  bool is_cut(int from, int to, Time now) const;
  bool is_dark(int site, Time now) const;
  Detour detour(int from, int to, Time now) const;
  bool has_way(int from, ServerId server, Time now) const;
  bool has_planned_path(int from, const Server& server, Time now) const;
  void kill(Host& host, Time now);
  void restart(Host& host, Time now);
  void index_faults();

  int sites_;
  int founders_;
  std::vector<int> forwarders_;
  uint64_t max_flows_;
  Duration grace_;
  Duration jitter_;
  double loss_;
  std::vector<Duration> one_way_;
  Duration longest_one_way_{};
  std::vector<Server> servers_;
  std::vector<Host> hosts_;
  std::vector<Happening> happenings_;
  std::vector<Happening> faults_;
  Time obstacles_end_;
};

}  // namespace ff::lab
