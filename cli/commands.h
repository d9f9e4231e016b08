// The subcommands of the program flowfabric.
#pragma once

#include "program.h"

namespace ff::cli {

// forwarder, agent
void add_node_commands(CLI::App& app);

// init, config, and the operator's commands
void add_setup_commands(CLI::App& app);
void add_service_commands(CLI::App& app);
void add_inspect_commands(CLI::App& app);
void add_top_command(CLI::App& app);
void add_changes_command(CLI::App& app);
void add_handover_command(CLI::App& app);
void add_why_command(CLI::App& app);
void add_backend_commands(CLI::App& app);
void add_block_commands(CLI::App& app);
void add_network_commands(CLI::App& app);
void add_claim_commands(CLI::App& app);
void add_site_commands(CLI::App& app);  // After add_node_commands: it extends `forwarder`.
void add_site_changes(CLI::App& app);   // After that: it extends `site`.

}  // namespace ff::cli
