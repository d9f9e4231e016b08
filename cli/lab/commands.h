// The subcommands of the program flowfabric-lab.
#pragma once

#include "cli/program.h"

namespace ff::cli {

void add_drill_command(CLI::App& app);  // And drill-merge.
void add_simulate(CLI::App& app);
void add_lab_commands(CLI::App& app);

}  // namespace ff::cli
