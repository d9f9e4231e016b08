// The top of a drill's page: the four promises, each with its figures drawn against its limit.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace ff::lab {

std::string render_promises(const nlohmann::ordered_json& report);

}  // namespace ff::lab
