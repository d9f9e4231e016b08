// Plays a scenario through the tests' stand-in for a perfect fabric, in virtual time. What it misses is due
// to the clients' TCP and the router alone.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "lab/scenario/reader.h"
#include "tests/lab/stand_in.h"

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("usage: perfect_fabric SCENARIO.toml SCALE SEED");
  ff::lab::Scenario scenario = ff::lab::read_scenario(argv[1]);
  ff::lab::scale_scenario(scenario, std::stod(argv[2]));
  scenario.seed = std::stoull(argv[3]);
  const ff::lab::Figures figures = ff::lab::StandIn(scenario).run();
  fmt::print("{}\n", figures.to_json(ff::lab::from_ms(scenario.duration_ms)).dump());
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
