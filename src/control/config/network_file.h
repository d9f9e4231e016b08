// The operator's map of the players' networks: on each line a network and its site.
#pragma once

#include <filesystem>
#include <istream>

#include "membership/network_map.h"

namespace ff {

// Both throw InputError, with the line of the first mistake.
std::vector<MappedNetwork> read_networks(std::istream& text, const std::string& name,
                                         const std::vector<std::string>& sites);
std::vector<MappedNetwork> read_network_file(const std::filesystem::path& path,
                                             const std::vector<std::string>& sites);

// Those whose servers do not follow from a hash, and so cannot lie on the way to any panel.
bool gains_by_a_map(const Service& service);

}  // namespace ff
