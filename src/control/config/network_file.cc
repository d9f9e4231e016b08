#include "control/config/network_file.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "control/config/network_list.h"
#include "control/config/toml_reader.h"

namespace ff {
namespace {

SiteId site_in(const std::string& word, const std::vector<std::string>& sites) {
  const auto site = std::ranges::find(sites, word);
  if (site == sites.end())
    throw InputError(
        fmt::format("no site is named {:?}; the sites are {}", word.substr(0, 80), fmt::join(sites, ", ")));
  return static_cast<SiteId>(site - sites.begin());
}

}  // namespace

std::vector<MappedNetwork> read_networks(std::istream& text, const std::string& name,
                                         const std::vector<std::string>& sites) {
  struct Earlier {
    uint32_t line;
    SiteId site;
  };
  std::vector<MappedNetwork> networks;
  absl::flat_hash_map<std::pair<IpAddress, uint8_t>, Earlier> seen;
  read_network_list(text, name, "192.0.2.0/24 " + sites.front(), [&](NetworkRow row, uint32_t line) {
    const Prefix network = read_network(row[0]);
    if (network.address.is_v4() && row[0].find(':') != std::string::npos)
      throw InputError(fmt::format("expected a network like 192.0.2.0/24, found {:?}", row[0]));
    const SiteId site = site_in(row[1], sites);
    const auto [earlier, is_new] = seen.try_emplace({network.address, network.bits}, Earlier{line, site});
    if (earlier->second.site != site) {
      throw InputError(fmt::format("line {} gives {} to {}", earlier->second.line, network.to_string(),
                                   sites[earlier->second.site]));
    }
    if (is_new) networks.push_back({network, site});
    if (networks.size() > kMostNetworks)
      throw InputError(fmt::format("a map has {} networks at most", kMostNetworks));
  });
  if (networks.empty()) throw InputError(name + ": it lists no network");
  return networks;
}

std::vector<MappedNetwork> read_network_file(const std::filesystem::path& path,
                                             const std::vector<std::string>& sites) {
  std::ifstream file = open_network_list(path);
  return read_networks(file, path.string(), sites);
}

bool gains_by_a_map(const Service& service) {
  return service.placement != Placement::kAnywhere || service.id_place.length != 0;
}

}  // namespace ff
