#include "control/config/network_file.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <fstream>

#include "control/config/toml_reader.h"

namespace ff {
namespace {

constexpr size_t kLongestNetworkLine = 4096;
constexpr size_t kMostNetworkLines =
    4 * kMostNetworks;  // With comments, and with networks that are repeated.

class NetworkLines {
 public:
  NetworkLines(const std::string& name, const std::vector<std::string>& sites) : name_(name), sites_(sites) {}

  std::vector<MappedNetwork> read(std::istream& text) {
    std::array<char, kLongestNetworkLine + 1> line{};
    for (; text.getline(line.data(), line.size()); ++number_)
      take({line.data(), static_cast<size_t>(text.gcount()) - (text.eof() ? 0 : 1)});
    if (text.bad()) fail("cannot read it");
    if (!text.eof()) fail(fmt::format("the line is longer than {} bytes", kLongestNetworkLine));
    if (networks_.empty()) throw InputError(name_ + ": it lists no network");
    return std::move(networks_);
  }

 private:
  struct Earlier {
    uint32_t line;
    SiteId site;
  };

  [[noreturn]] void fail(const std::string& problem) const {
    throw InputError(fmt::format("{}:{}: {}", name_, number_, problem));
  }

  void take(std::string_view line) {
    if (number_ > kMostNetworkLines) fail(fmt::format("a map has {} lines at most", kMostNetworkLines));
    if (line.starts_with("\xff\xfe") || line.starts_with("\xfe\xff"))
      fail("the file is saved as UTF-16; save it as UTF-8");
    if (line.starts_with("\xef\xbb\xbf")) line.remove_prefix(3);
    line = line.substr(0, line.find('#'));
    const std::vector<std::string> words = absl::StrSplit(absl::string_view(line.data(), line.size()),
                                                          absl::ByAnyChar(" \t\r,;\""), absl::SkipEmpty());
    if (words.empty()) return;
    if (words.size() != 2)
      fail(fmt::format("expected a network and a site, like \"192.0.2.0/24 {}\", found {:?}", sites_.front(),
                       line.substr(0, 80)));
    add(network_in(words[0]), site_in(words[1]));
  }

  Prefix network_in(const std::string& word) const {
    const std::optional<Prefix> network = absl::StrContains(word, '\0') ? std::nullopt : Prefix::parse(word);
    if (!network || (network->address.is_v4() && absl::StrContains(word, ':'))) {
      fail(
          fmt::format("expected a network like 192.0.2.0/24 or 2001:db8::/48 with no bit set beyond its "
                      "length, found {:?}",
                      word.substr(0, 80)));
    }
    return *network;
  }

  SiteId site_in(const std::string& word) const {
    const auto site = std::ranges::find(sites_, word);
    if (site == sites_.end())
      fail(fmt::format("no site is named {:?}; the sites are {}", word.substr(0, 80),
                       fmt::join(sites_, ", ")));
    return static_cast<SiteId>(site - sites_.begin());
  }

  void add(const Prefix& network, SiteId site) {
    const auto [earlier, is_new] = seen_.try_emplace({network.address, network.bits}, Earlier{number_, site});
    if (earlier->second.site != site) {
      fail(fmt::format("line {} gives {} to {}", earlier->second.line, network.to_string(),
                       sites_[earlier->second.site]));
    }
    if (is_new) networks_.push_back({network, site});
    if (networks_.size() > kMostNetworks) fail(fmt::format("a map has {} networks at most", kMostNetworks));
  }

  const std::string& name_;
  const std::vector<std::string>& sites_;
  uint32_t number_ = 1;
  std::vector<MappedNetwork> networks_;
  absl::flat_hash_map<std::pair<IpAddress, uint8_t>, Earlier> seen_;
};

}  // namespace

std::vector<MappedNetwork> read_networks(std::istream& text, const std::string& name,
                                         const std::vector<std::string>& sites) {
  return NetworkLines(name, sites).read(text);
}

std::vector<MappedNetwork> read_network_file(const std::filesystem::path& path,
                                             const std::vector<std::string>& sites) {
  std::ifstream file(path, std::ios::binary);
  if (!file)
    throw InputError(
        fmt::format("{}: cannot read: {}", path.string(), std::generic_category().message(errno)));
  return read_networks(file, path.string(), sites);
}

bool gains_by_a_map(const Service& service) {
  return service.placement != Placement::kAnywhere || service.id_place.length != 0;
}

}  // namespace ff
