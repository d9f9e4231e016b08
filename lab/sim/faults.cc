#include "lab/sim/faults.h"

namespace ff::lab::sim {
namespace {

constexpr size_t kMostForwardersPerSite = 4;
constexpr size_t kMostHosts = 20;
constexpr uint32_t kUsualWeight = 100;

}  // namespace

void Faults::crash_forwarder(Duration duration) {
  hold("crashes", {&world_.random(Chance::kFaults).pick(fleet_.forwarders)}, &Process::crash,
       &Process::restart, duration);
}

void Faults::pause_forwarder(Duration duration) {
  hold("pauses", {&world_.random(Chance::kFaults).pick(fleet_.forwarders)}, &Process::pause, &Process::resume,
       duration);
}

void Faults::unseat_forwarder_unawares(Duration duration) {
  constexpr Duration kUntilUnseated = 3500ms;
  const Processes victim{&world_.random(Chance::kFaults).pick(fleet_.forwarders)};
  hold("hears nothing from etcd", victim, &Process::stall_watch, &Process::resume_watch, duration);
  hold("pauses", victim, &Process::pause, &Process::resume, std::min(duration, kUntilUnseated));
}

void Faults::crash_many_forwarders(Duration duration) {
  Random& random = world_.random(Chance::kFaults);
  const double share = random.one_of({0.6, 1.0});
  const Duration spread = random.chance(0.5) ? Duration{} : duration / 2;
  for (SiteId site = 0; site < world_.plan.sites.size(); ++site) {
    if (!random.chance(share)) continue;
    world_.timeline.after(random.up_to(spread), [this, site, duration] {
      hold("crashes", fleet_.forwarders_of(site), &Process::crash, &Process::restart, duration / 2);
    });
  }
}

void Faults::crash_all_forwarders_but_one(Duration duration) {
  const Process* survivor = &world_.random(Chance::kFaults).pick(fleet_.forwarders);
  Processes victims;
  for (Process& forwarder : fleet_.forwarders) {
    if (&forwarder != survivor) victims.push_back(&forwarder);
  }
  hold("crashes", victims, &Process::crash, &Process::restart, duration);
}

void Faults::add_forwarder(Duration /*duration*/) {
  const SiteId site = any_site();
  if (fleet_.forwarders_of(site).size() < kMostForwardersPerSite) fleet_.add_forwarder(site);
}

void Faults::crash_agent(Duration duration) {
  hold("loses its agent", {&world_.random(Chance::kFaults).pick(fleet_.hosts)}, &Process::crash,
       &Process::restart, duration);
}

void Faults::pause_agent(Duration duration) {
  hold("pauses", {&world_.random(Chance::kFaults).pick(fleet_.hosts)}, &Process::pause, &Process::resume,
       duration);
}

void Faults::crash_host(Duration duration) {
  hold("loses power", {&world_.random(Chance::kFaults).pick(fleet_.hosts)}, &Process::power_off,
       &Process::power_on, duration);
}

void Faults::retire_host(Duration duration) {
  Host& host = world_.random(Chance::kFaults).pick(fleet_.hosts);
  const NodeInfo node = host.node();
  hold("loses power", {&host}, &Process::power_off, &Process::power_on, duration);
  world_.etcd.request(node.site, RetireHost{node.id});
}

void Faults::add_host(Duration /*duration*/) {
  if (fleet_.hosts.size() < kMostHosts) fleet_.add_host(any_site());
}

void Faults::drain_backend(Duration duration) {
  Host& host = world_.random(Chance::kFaults).pick(fleet_.hosts);
  const size_t backend = world_.random(Chance::kFaults).below(world_.plan.backends_per_host);
  const bool by_weight = world_.random(Chance::kFaults).chance(0.3);
  host.set_backend(backend, by_weight ? 0 : kUsualWeight, !by_weight);
  world_.timeline.after(duration, [&host, backend] { host.set_backend(backend, kUsualWeight, false); });
}

void Faults::swing_weights(Duration /*duration*/) {
  const Host& favourite = world_.random(Chance::kFaults).pick(fleet_.hosts);
  if (world_.plan.claims) {
    world_.etcd.claim({0, kGamePort}, favourite.node().id);
    world_.timeline.after(1s, [this] { world_.etcd.claim({0, kGamePort}, NodeId::kNone); });
  }
  const size_t heavy = world_.random(Chance::kFaults).below(world_.plan.backends_per_host);
  for (Host& host : fleet_.hosts) {
    for (size_t backend = 0; backend < world_.plan.backends_per_host; ++backend) {
      host.set_backend(backend, &host == &favourite && backend == heavy ? kUsualWeight : 1, false);
    }
  }
}

void Faults::power_off_site(Duration duration) {
  hold("loses power", fleet_.processes_of(any_site()), &Process::power_off, &Process::power_on, duration);
}

void Faults::pause_site(Duration duration) {
  hold("freezes", fleet_.processes_of(any_site()), &Process::freeze, &Process::thaw, duration);
}

void Faults::drain_site(Duration duration) {
  const SiteId site = any_site();
  note(fmt::format("s{} drains", site), duration);
  for (ForwarderProcess& forwarder : fleet_.forwarders) {
    if (forwarder.node().site != site) continue;
    forwarder.drain();
    world_.timeline.after(duration, [&forwarder] { forwarder.undrain(); });
  }
}

void Faults::shift_route(Duration duration) {
  const SiteId site = any_site();
  const SiteId to = other_site(site);
  note(fmt::format("the players of s{} go to s{}", site, to), duration);
  router_.shift(site, to);
  world_.timeline.after(duration, [this, site] { router_.shift(site, site); });
}

void Faults::isolate_site(Duration duration) {
  std::vector<bool> side(world_.plan.sites.size());
  side[any_site()] = true;
  split(side, duration);
}

void Faults::partition(Duration duration) {
  std::vector<bool> side(world_.plan.sites.size());
  for (size_t count = 0; count < side.size() / 2;) {
    const SiteId site = any_site();
    count += side[site] ? 0 : 1;
    side[site] = true;
  }
  split(side, duration);
}

void Faults::cut_link(Duration duration) {
  const SiteId site = any_site();
  const SiteId peer = other_site(site);
  const bool one_way = world_.random(Chance::kFaults).chance(0.5);
  note(fmt::format("s{} {} s{} is cut", site, one_way ? "->" : "<->", peer), duration);
  cut(site, peer, duration);
  if (!one_way) cut(peer, site, duration);
}

void Faults::break_path(Duration duration) {
  Random& random = world_.random(Chance::kFaults);
  const SiteId site = any_site();
  const SiteId peer_site = other_site(site);
  Processes near = fleet_.processes_of(site);
  const Process& node = *random.pick(near);
  Processes peers = fleet_.forwarders_of(peer_site);
  if (random.chance(0.5)) peers = {random.pick(peers)};
  // A site's only forwarder has no neighbour to go through.
  const bool is_alone = fleet_.forwarders_of(site) == Processes{near.front()} && &node == near.front();
  if (!is_alone && random.chance(0.3)) {
    peers.clear();
    for (Process& forwarder : fleet_.forwarders) {
      if (forwarder.node().site != site) peers.push_back(&forwarder);
    }
  }
  const std::string_view way = random.one_of({"<->", "<-", "->"});
  for (const Process* peer : peers) {
    note(fmt::format("the path {} {} {} is broken", node.name(), way, peer->name()), duration);
    if (way != "<-") world_.network.break_path(node.node(), peer->node(), duration);
    if (way != "->") world_.network.break_path(peer->node(), node.node(), duration);
  }
}

void Faults::degrade_path(Duration duration) {
  Random& random = world_.random(Chance::kFaults);
  const Processes forwarders = fleet_.forwarders_of(any_site());
  const Process* from = random.pick(forwarders);
  Processes others = fleet_.processes_of(any_site());
  std::erase(others, from);
  const Process* to = random.pick(others);
  const int percent = random.one_of({6, 10, 20, 40, 70});
  const bool is_whole_link = from->node().site != to->node().site && random.chance(0.6);
  for (size_t ways = random.between(1, 2); ways > 0; --ways, std::swap(from, to)) {
    note(fmt::format("the {} from {} to {} loses {}%", is_whole_link ? "whole link" : "path", from->name(),
                     to->name(), percent),
         duration);
    if (is_whole_link) {
      Link& link = world_.network.link(from->node().site, to->node().site);
      link.loss_percent += percent;
      world_.timeline.after(duration, [&link, percent] { link.loss_percent -= percent; });
    } else {
      world_.network.degrade_path(from->node(), to->node(), duration, percent / 100.0);
    }
  }
}

void Faults::degrade_link(Duration duration) {
  const SiteId site = any_site();
  const SiteId peer = other_site(site);
  const auto loss_percent = static_cast<int>(world_.random(Chance::kFaults).below(25));
  const Duration delay = world_.random(Chance::kFaults).up_to(200ms);
  note(fmt::format("s{} -> s{} loses {}% and is {} ms slower", site, peer, loss_percent, delay / 1ms),
       duration);
  Link& link = world_.network.link(site, peer);
  link.loss_percent += loss_percent;
  link.delay += delay;
  world_.timeline.after(duration, [&link, loss_percent, delay] {
    link.loss_percent -= loss_percent;
    link.delay -= delay;
  });
}

void Faults::lag_table(Duration duration) {
  const SiteId site = any_site();
  const Duration lag = world_.random(Chance::kFaults).any_scale(100ms, 3s);
  note(fmt::format("table messages leave s{} {} ms late", site, lag / 1ms), duration);
  for (SiteId peer = 0; peer < world_.plan.sites.size(); ++peer) {
    slow_down(world_.network.link(site, peer), Channel::kTable, lag, duration);
  }
}

void Faults::hold_back_tunnels(Duration duration) {
  const Duration window = std::min(duration, world_.random(Chance::kFaults).between(100ms, 1200ms));
  note(fmt::format("tunnelled packets come {} ms late", duration / 1ms), window);
  for (SiteId site = 0; site < world_.plan.sites.size(); ++site) {
    for (SiteId peer = 0; peer < world_.plan.sites.size(); ++peer) {
      slow_down(world_.network.link(site, peer), Channel::kTunnel, duration, window);
    }
  }
}

void Faults::stop_etcd(Duration duration) {
  note("etcd is down", duration);
  const bool is_election = world_.random(Chance::kFaults).chance(0.5);
  is_election ? world_.etcd.lose_leader() : world_.etcd.stop();
  world_.timeline.after(duration,
                        [this, is_election] { is_election ? world_.etcd.elect() : world_.etcd.start(); });
}

void Faults::restart_without_etcd(Duration duration) {
  Random& random = world_.random(Chance::kRestarts);
  stop_etcd(duration);
  const double share = random.one_of({0.7, 1.0, 1.0});
  const double lost_disks = random.one_of({0.0, 0.0, 0.3, 1.0});
  const Duration spread = random.one_of({Duration{}, duration / 8, duration / 2});
  for (ForwarderProcess& forwarder : fleet_.forwarders) {
    for (int left = random.chance(share) ? random.one_of({1, 1, 2}) : 0; left > 0; --left) {
      const Duration down = std::min(random.any_scale(10ms, 3s), duration / 4);
      const bool is_restored = random.chance(0.15);
      world_.timeline.after(random.up_to(spread), [=, this, &forwarder, reboots = random.chance(lost_disks)] {
        if (is_restored) forwarder.restore_older_copy();
        hold(reboots ? "reboots" : "crashes", {&forwarder}, reboots ? &Process::power_off : &Process::crash,
             &Process::restart, down);
      });
    }
  }
}

void Faults::lag_membership(Duration duration) {
  const SiteId site = any_site();
  const Duration lag = world_.random(Chance::kFaults).up_to(duration);
  note(fmt::format("membership reaches s{} {} ms late", site, lag / 1ms), duration);
  world_.etcd.add_lag(site, lag);
  // What is sent last has arrived too when the fault ends.
  world_.timeline.after(duration - lag, [this, site, lag] { world_.etcd.add_lag(site, -lag); });
}

void Faults::stall_watches(Duration duration) {
  Processes victims;
  for (SiteId site = 0; site < world_.plan.sites.size(); ++site) {
    for (Process* process : fleet_.processes_of(site)) {
      if (world_.random(Chance::kFaults).chance(0.3)) victims.push_back(process);
    }
  }
  hold("hears nothing from etcd", victims, &Process::stall_watch, &Process::resume_watch, duration);
}

void Faults::flood(Duration duration) {
  constexpr size_t kPackets = 200;
  const SiteId site = any_site();
  const uint8_t flags = world_.random(Chance::kFaults).one_of({tcp::kSyn, tcp::kAck, uint8_t{0}});
  const Duration length = std::min<Duration>(duration, 500ms);
  note(fmt::format("s{} is flooded with {}", site,
                   flags == 0           ? "datagrams"
                   : flags == tcp::kSyn ? "SYNs"
                                        : "ACKs"),
       length);
  for (size_t count = 0; count < kPackets; ++count) {
    world_.timeline.after(world_.random(Chance::kFaults).up_to(length),
                          [this, site, flags] { players_.send_forged(site, flags); });
  }
}

void Faults::restore_backends() {
  for (Host& host : fleet_.hosts) {
    for (size_t backend = 0; backend < world_.plan.backends_per_host; ++backend) {
      host.set_backend(backend, kUsualWeight, false);
    }
  }
}

void Faults::hold(std::string_view what, const Processes& victims, void (Process::*begin)(),
                  void (Process::*end)(), Duration duration) {
  for (Process* victim : victims) {
    note(fmt::format("{} {}", victim->name(), what), duration);
    (victim->*begin)();
    world_.timeline.after(duration, [victim, end] { (victim->*end)(); });
  }
}

void Faults::cut(SiteId from, SiteId to, Duration duration) {
  Link& link = world_.network.link(from, to);
  ++link.cuts;
  world_.timeline.after(duration, [&link] { --link.cuts; });
}

void Faults::slow_down(Link& link, Channel channel, Duration extra, Duration duration) {
  Duration& lag = link.lag[static_cast<size_t>(channel)];
  lag += extra;
  world_.timeline.after(duration, [&lag, extra] { lag -= extra; });
}

void Faults::split(const std::vector<bool>& side, Duration duration) {
  std::string names;
  for (SiteId site = 0; site < side.size(); ++site) {
    if (side[site]) names += fmt::format("s{} ", site);
    for (SiteId peer = 0; peer < side.size(); ++peer) {
      if (side[site] != side[peer]) cut(site, peer, duration);
    }
  }
  note(names + "cut off", duration);
}

void Faults::note(const std::string& what, Duration duration) {
  world_.timeline.trace("FAULT {} for {:.3f} s", what, in_seconds(duration));
}

SiteId Faults::any_site() {
  return static_cast<SiteId>(world_.random(Chance::kFaults).below(world_.plan.sites.size()));
}

SiteId Faults::other_site(SiteId site) {
  const size_t sites = world_.plan.sites.size();
  return static_cast<SiteId>((site + world_.random(Chance::kFaults).between(1, sites - 1)) % sites);
}

}  // namespace ff::lab::sim
