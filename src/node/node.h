// The two processes of a fabric. Each call takes over the process's signals, and throws if it cannot go on.
#pragma once

#include "control/admin/handover_watch.h"
#include "control/config/config.h"

namespace ff {

// With kTakeOver a process takes the place of the running one, which then returns. SIGUSR2 starts one.
enum class Start : uint8_t { kAfresh, kTakeOver };

// From now on a reload or a handover waits for the node, and does not kill the process.
void defer_signals();
// The path by which this process was started. Call it at the start, since its file or its working folder may
// later be moved aside or replaced.
const std::filesystem::path& installed_program();

// The process goes on as a child of the supervisor. Call it before any thread is started.
void leave_parent();

void report_failure(std::string_view why, int to = kReportDescriptor);

// On SIGTERM it withdraws its route, and returns when its players have moved.
void run_forwarder(const Config& config, Start start);

// That many forwarders with consecutive numbers and ports, behind one route. They cannot hand over.
void run_forwarder_threads(const Config& config, uint16_t count);

// SIGTERM is the first half of a restart: the table and the host's routes stay for the next agent.
void run_agent(const Config& config, Start start);

// Runs the agent in another process, which takes over from any that runs, and starts it again whenever it
// ends.
void supervise_agent(const Config& config);

// Takes a host whose agent has stopped out of the fabric for good, and removes what the agent set up.
void leave_fabric(const Config& config);

}  // namespace ff
