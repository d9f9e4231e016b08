// What must happen once the faults have stopped. Each step runs the world on, and throws a Violation.
#pragma once

#include "lab/sim/players.h"

namespace ff::lab::sim {

class Progress {
 public:
  Progress(World& world, Fleet& fleet, Router& router, Players& players)
      : world_(world), fleet_(fleet), router_(router), players_(players) {}

  // Every node runs and is announced, every seat has caught up, and every host takes connections.
  void require_ready();
  // The same for a new fabric, whose panels must also find their places.
  void require_started();
  // Those that were sent before then, though their clients send nothing more.
  void require_servers_resets_arrive(Time until);
  void require_open_connections_work();
  void require_new_connections();
  // After the last connection has closed nothing is left of any, and every tuple can be used again.
  void require_empty_tables();

 private:
  // What stands in the way, or nothing.
  std::optional<std::string> unready() const;
  std::optional<std::string> leftovers() const;
  void await(Breach breach, Duration patience, absl::FunctionRef<std::optional<std::string>()> obstacle);
  void require_accepted(const std::vector<Client*>& clients);

  World& world_;
  Fleet& fleet_;
  Router& router_;
  Players& players_;
};

}  // namespace ff::lab::sim
