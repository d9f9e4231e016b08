// The program flowfabric-lab: drills, the simulator and the lab.
#include "commands.h"

int main(int argc, char** argv) {
  return ff::cli::run_program(argc, argv, [](CLI::App& app) {
    ff::cli::add_drill_command(app);
    ff::cli::add_simulate(app);
    ff::cli::add_lab_commands(app);
  });
}
