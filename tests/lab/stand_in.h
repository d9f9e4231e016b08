// The emulated players and game servers in virtual time, joined by a stand-in for a perfect fabric. A test
// spoils the stand-in in one way and sees what the checker makes of it.
#pragma once

#include <map>

#include "lab/traffic/clients.h"
#include "lab/traffic/servers.h"

namespace ff::lab {

// Three sites 40 ms apart, with one forwarder and one backend each, and one small group of TCP players.
Scenario small_scenario();

class StandIn : private Outlet {
 public:
  struct Passage {
    Message message;
    int host = 0;
    Duration delay{};
    std::optional<Duration> again_after;
    bool is_dropped = false;
    bool is_changed = false;  // The last byte, with the checksum mended.
  };

  explicit StandIn(const Scenario& scenario, bool takes_quick_paths = true);

  // Opens the standing connections, plays the scenario's events, and judges.
  Figures run();

  // On the drill's clock; negative before it starts.
  Duration time() const { return world_.zero == kNever ? -1s : now_ - world_.zero; }
  // Does something at that time on the drill's clock. Call it before run().
  void at(Duration time, std::function<void()> deed) { deeds_.emplace_back(time, std::move(deed)); }
  void to_player(const Message& message, int site);
  void refuse(const Message& message);
  void announce(int site, Announcement announced);
  void write_history(const std::filesystem::path& directory);

  std::function<void(Passage&)> spoil = [](Passage&) {};
  std::function<void(const Message&)> on_stopped = [](const Message&) {};  // By a cut or an outage.
  std::function<void(Bytes)> on_sent = [](Bytes) {};                       // By a player or a game server.
  std::function<void(const Observation&)> on_reported = [](const Observation&) {};
  Duration reset_after = kPerfectReset;

 private:
  struct Entry {
    ServerId server = kNoServer;
    Message last;
    bool is_reset = false;
  };

  void send(const Endpoint& to, uint16_t channel, Bytes packet) override;
  void report(const Observation& seen) override {
    on_reported(seen);
    mail_.push_back(seen);
  }
  void forward(int site, const Message& message);
  void reset_the_doomed();
  bool is_stopped(int site, ServerId server) const;
  void schedule_events();
  void step();

  Plan plan_;
  World world_;
  Time now_{1h};
  Clients clients_;
  Servers servers_;
  std::multimap<Time, std::function<void()>> agenda_;
  std::vector<std::pair<Duration, std::function<void()>>> deeds_;
  std::map<uint64_t, Entry> table_;
  std::vector<Observation> mail_;
  std::vector<uint8_t> buffer_;
};

}  // namespace ff::lab
