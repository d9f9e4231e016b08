// The drill's anycast router, for real packets: it hears the forwarders' announcements, and exchanges packets
// with them over their UDP links.
#pragma once

#include <deque>
#include <list>

#include "io/frames.h"
#include "lab/traffic/routes.h"

namespace ff::lab {

class SimulatedRouter {
 public:
  explicit SimulatedRouter(const Scenario& scenario);

  const UdpSocket& gateway() const { return gateway_; }
  const UdpSocket& announcements() const { return announcements_; }
  Routes& routes() { return routes_; }

  // A lab has few client addresses, so each flow stands for a prefix of its own.
  void send(uint64_t flow_hash, Bytes packet, Time now);
  // Sends what floods owe, flushes, and passes on what forwarders have sent to players.
  void exchange(Time now, const std::function<void(Bytes)>& to_player);
  bool is_flooding() const { return !floods_.empty(); }

  void begin(const Happening& happening);
  void end(const Happening& happening);

 private:
  struct Repeat {
    Time at;
    Endpoint to;
    std::vector<uint8_t> packet;
  };
  struct Flood {
    Happening happening;
    uint64_t sent = 0;
    std::deque<Repeat> repeats;
  };

  void pour(Flood& flood, Time now);

  const bool has_map_;
  Routes routes_;
  UdpSocket gateway_;
  UdpSocket announcements_;
  FrameWriter writer_;
  Dice dice_;
  std::list<Flood> floods_;
};

}  // namespace ff::lab
