// The program behind bench/run.
#include <fmt/format.h>
#include <sodium.h>

#include <CLI/CLI.hpp>

#include "bench/benchmarks.h"

namespace ff::bench {
namespace {

int run(int argc, char** argv) {
  if (sodium_init() < 0) throw std::runtime_error("cannot start libsodium");
  CLI::App app("flowfabric's benchmarks");
  app.require_subcommand(1)->fallthrough();
  uint64_t seed = randombytes_random();
  app.add_option("--seed", seed, "Default: a fresh one");
  app.option_defaults()->always_capture_default();
  Figures figures;

  EngineOptions engine;
  CLI::App* command = app.add_subcommand("engine", "Parse, look up and wrap, with no I/O");
  command->add_option("--hosts", engine.hosts)->check(CLI::Range(2, 8000));
  command->add_option("--millions", engine.millions, "Table sizes, rising")->check(CLI::Range(1, 200));
  command->add_option("--packets", engine.packets, "Timed at each size")->check(CLI::PositiveNumber);
  command->callback([&] {
    engine.seed = seed;
    figures = run_engine(engine);
  });

  WireOptions wire;
  command = app.add_subcommand("wire", "Packets a second on one core, beside the peers (needs root)");
  command->add_option("--rounds", wire.rounds, "Times that each is measured")->check(CLI::Range(1, 100));
  command->add_option("--threads", wire.threads, "Cores for pps_threads and bare_threads_pps")
      ->check(CLI::Range(1, 16));
  command->add_option("--only", wire.only, "Names of the figures to measure");
  command->callback([&] {
    wire.seed = seed;
    figures = run_wire(wire);
  });

  AdmitOptions admit;
  command = app.add_subcommand("admit",
                               "New connections a second, beside conntrackd (needs root, 7 cores or more)");
  command->add_option("--seconds", admit.seconds)->check(CLI::Range(1, 3600));
  command->add_option("--window", admit.window, "SYNs unanswered at once, a site")
      ->check(CLI::PositiveNumber);
  command->add_flag("--alone", admit.alone, "Leave conntrackd out");
  command->callback([&] {
    admit.seed = seed;
    figures = run_admit(admit);
  });

  uint32_t hosts = 1;
  app.add_subcommand("udp-relay")
      ->group("")
      ->callback([&] { run_udp_relay(hosts); })
      ->add_option("hosts", hosts);

  CLI11_PARSE(app, argc, argv);
  figures["seed"] = seed;
  fmt::print("{}\n", figures.dump());
  return 0;
}

}  // namespace
}  // namespace ff::bench

int main(int argc, char** argv) {
  try {
    return ff::bench::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "bench: %s\n", error.what());
    return 1;
  }
}
