// A drill's own players, router, game servers and checker, on the simulator's clock and machines.
#pragma once

#include "lab/fleet/layout.h"
#include "lab/sim/fleet.h"
#include "lab/traffic/clients.h"
#include "lab/traffic/servers.h"
#include "lab/traffic/traffic.h"

namespace ff::lab::twin {

class Load final : private Outlet {
 public:
  Load(sim::World& simulation, sim::Fleet& fleet, const Scenario& scenario);

  // In the order in which the fleet gets them.
  void add(const NodePlace& node);
  // The rest is as in Traffic.
  void open_standing() { world_.open(now()); }
  bool standing_are_open() const { return clients_.progress().standing_open >= plan_.standing(); }
  void start_clock() { world_.zero = now(); }
  size_t begin(const Event& event) { return world_.begin(event, now()); }
  void end(size_t event) { world_.end(event, now()); }
  void note_lost(Bytes datagram, SiteId to_site);
  void stop_clock() { world_.stop = now(); }
  bool settled() const { return clients_.is_settled(now()); }
  Outcome finish();
  void write_history(const std::filesystem::path& directory);

 private:
  Time now() const { return simulation_.now(); }
  void send(const Endpoint& to, uint16_t channel, Bytes packet) override;
  void report(const Observation& seen) override { mail_.push_back(seen); }
  void hear_announcements();
  void read_mail() { clients_.observe(std::exchange(mail_, {}), now()); }
  void tick();

  sim::World& simulation_;
  sim::Fleet& fleet_;
  Plan plan_;
  World world_;
  Clients clients_;
  Servers servers_;
  absl::flat_hash_map<Endpoint, size_t> forwarder_of_;
  std::vector<Observation> mail_;
};

}  // namespace ff::lab::twin
