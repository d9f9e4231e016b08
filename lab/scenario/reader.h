// Reads scenario files. Every function throws InputError, whose message names each wrong key and its line.
#pragma once

#include <filesystem>
#include <string_view>

#include "control/config/toml_reader.h"
#include "lab/scenario/scenario.h"

namespace ff::lab {

Scenario read_scenario(const std::filesystem::path& path);
Scenario parse_scenario(std::string_view text, const std::string& name);

// Multiplies the load, and the floors that follow from it.
void scale_scenario(Scenario& scenario, double factor);

}  // namespace ff::lab
