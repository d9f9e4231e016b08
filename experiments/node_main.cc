// The node commands and the simulator, for programs that replace a part of the protocol.
#include <iostream>

#include "cli/commands.h"
#include "cli/lab/commands.h"

int main(int argc, char** argv) {
  try {
    CLI::App app{"An experimental node, for `flowfabric drill --node-program`."};
    app.require_subcommand(1);
    ff::cli::add_node_commands(app);
    ff::cli::add_simulate(app);
    CLI11_PARSE(app, argc, argv);
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
  }
}
