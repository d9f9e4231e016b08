// One drill from start to finish: start a fabric, load it, break it as the scenario says, and judge it.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "lab/drill/part.h"
#include "lab/fleet/slow_motion.h"
#include "lab/spread/party.h"

namespace ff::lab {

struct DrillOptions {
  std::filesystem::path history;            // Empty: none is kept.
  std::filesystem::path html;               // Empty: no page is written.
  std::filesystem::path node_program;       // Empty: the flowfabric beside this program.
  const SlowMotion* slow_motion = nullptr;  // None in real time.
  bool pin_forwarders = false;
  bool keep_logs = false;  // They are always kept if the promises did not hold.
  // 0: chosen from the load and the cores.
  int relay_threads = 0;
  int client_threads = 0;
  int server_threads = 0;
  double opening_per_s = 0;
};

struct Interrupted : std::runtime_error {
  explicit Interrupted(int number) : std::runtime_error("interrupted"), signal(number) {}
  int signal;
};

// What a drill would start, offer and do, for a person to read. Throws InputError for a bad scenario.
std::string plan_drill(const Scenario& scenario);

// Prints its progress, and returns the report. It must be called before any thread is started, since it takes
// SIGINT and SIGTERM for itself. Throws InputError for a bad scenario, and other errors if the fabric fails.
nlohmann::ordered_json run_drill(const Scenario& scenario, const DrillOptions& options);
// The same, for one machine's part of a drill on several.
Part run_part(const Scenario& scenario, const DrillOptions& options, const Invitation& invitation);

// The report on a whole drill. It also writes the page, unless `html` is empty.
nlohmann::ordered_json judge_drill(const Scenario& scenario, const Part& whole,
                                   const std::filesystem::path& html);

}  // namespace ff::lab
