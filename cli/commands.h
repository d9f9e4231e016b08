// The subcommands of `flowfabric`. Each adder registers a callback, which throws CLI::RuntimeError to set
// an exit status other than 0.
#pragma once

#include <CLI/CLI.hpp>

namespace ff::cli {

// Exit statuses.
constexpr int kFailed = 1;
constexpr int kBadInput = 2;
constexpr int kVoid = 3;  // A drill could not offer its load.

// forwarder, agent
void add_node_commands(CLI::App& app);

// init, config, and the operator's commands
void add_setup_commands(CLI::App& app);
void add_inspect_commands(CLI::App& app);
void add_backend_commands(CLI::App& app);
void add_site_commands(CLI::App& app);  // After add_node_commands: it extends `forwarder`.

// drill, drill-merge
void add_drill_command(CLI::App& app);

// simulate
void add_simulate(CLI::App& app);

// lab
void add_lab_commands(CLI::App& app);

}  // namespace ff::cli
