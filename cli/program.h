// What the two programs, flowfabric and flowfabric-lab, share.
#pragma once

#include <CLI/CLI.hpp>
#include <array>

namespace ff::cli {

// Exit statuses. A command's callback throws CLI::RuntimeError to set one.
constexpr int kFailed = 1;
constexpr int kBadInput = 2;
constexpr int kVoid = 3;  // A drill could not offer its load.
constexpr int kExcused =
    4;  // It missed deadlines, but only those that a perfect fabric would have missed too.

struct LabCommand {
  const char* name;
  const char* description;

  CLI::App* add_to(CLI::App& app) const { return app.add_subcommand(name, description); }
};

// flowfabric passes these on to flowfabric-lab, so that a node's program holds no test code.
inline constexpr LabCommand kDrill{"drill", "Start a whole fabric, load it, break it and judge the promises"};
inline constexpr LabCommand kDrillMerge{"drill-merge", "Judge a drill that ran on several machines"};
inline constexpr LabCommand kSimulate{"simulate", "Run the protocol in virtual time under random faults"};
inline constexpr LabCommand kLab{"lab", "Try real clients and servers on a fabric in network namespaces"};
inline constexpr std::array kLabCommands{kDrill, kDrillMerge, kSimulate, kLab};

// Runs one of the subcommands that `add_commands` registers, and returns the exit status.
int run_program(int argc, char** argv, void (*add_commands)(CLI::App&));

}  // namespace ff::cli
