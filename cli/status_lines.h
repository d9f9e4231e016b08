// The sentences that `status` and `top` share.
#pragma once

#include <nlohmann/json.hpp>

namespace ff::cli {

// The quorum, any trouble, and whether a site can be lost, from a fabric_report().
void print_status_lines(const nlohmann::json& report);

}  // namespace ff::cli
