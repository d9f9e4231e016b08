// Reads one event, from a scenario's table or from a command line's words.
#pragma once

#include <string_view>

#include "control/config/toml_reader.h"
#include "lab/scenario/scenario.h"

namespace ff::lab {

constexpr double kMaxTimeMs = 7 * 24 * 3600e3;
constexpr double kMaxRatePerS = 1e8;
constexpr int kMaxBackendsPerSite = 100'000;

// Reads `do` and the action's own keys, but not the times at which it happens.
Event read_action(const TomlValue& table, int sites);

// From words such as {"site=2", "disk=old"}. Throws InputError.
Event parse_action(const std::string& action, const std::vector<std::string>& assignments, int sites);

}  // namespace ff::lab
