// A drill's wide-area links in virtual time. It treats a datagram as lab/net/relay.cc does.
#pragma once

#include "lab/net/relay.h"
#include "lab/sim/world.h"

namespace ff::lab::twin {

class Links {
 public:
  Links(sim::World& world, const Network& network, std::function<void(Bytes, SiteId to)> on_loss);

  RelayFigures figures;

 private:
  struct Journey {
    NodeInfo sender;
    Endpoint to;
    SiteId to_site = 0;
  };

  void accept(const Journey& journey, Bytes datagram);
  void depart(const Journey& journey, Bytes datagram);

  sim::World& world_;
  const Network& network_;
  std::function<void(Bytes, SiteId)> on_loss_;
};

}  // namespace ff::lab::twin
