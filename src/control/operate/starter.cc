#include "control/operate/starter.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <fstream>

#include "control/config/key_file.h"
#include "control/operate/etcd_files.h"
#include "control/services/node_services.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kShared = R"(# The same on every node.
sites = {sites}
{panels}key_file = "fabric.key"

[etcd]
endpoints = {etcd}
{certificates}
[[service]]
name = "game"
addresses = {addresses}
protocols = ["tcp", "udp"]
ports = ["7777"]
# Set this only if every UDP client that has heard nothing for so long has given up its session. Without it, a
# client that keeps its port is refused for five minutes after its server has gone.
# udp_timeout_ms = 60000

# This node.
[node]
site = "{site}"
address = "{address}"
admin = "{admin}"
remote_commands = true  # `top`, `why` and `flow` on other hosts may ask this node, at the admin port's number.
)";

constexpr std::string_view kCertificates =
    R"(ca_file = "etcd-ca.pem"
cert_file = "node.pem"
key_file = "node-key.pem"
)";

constexpr std::string_view kRealForwarder = R"(
[forwarder]
number = 0

[players]
kind = "tun"
interface = "flowfabric0"

[routing]
kind = "bird"
)";

constexpr std::string_view kRealAgent = R"(
[agent]
name = "host0"

[servers]
kind = "tun"
interface = "flowfabric0"

[[backend]]
name = "game0"
# check = { kind = "tcp", address = "127.0.0.1:7777" }
)";

constexpr std::string_view kLoopbackForwarder = R"(
[forwarder]
number = 0
state_dir = "ledgers"

# Packets travel in UDP here. In a real site, this is kind = "tun" and routing is kind = "bird".
[players]
kind = "udp"
listen = "{0}:7002"
gateways = ["127.0.0.1:7020"]

[routing]
kind = "udp"
routers = ["127.0.0.1:7021"]
)";

constexpr std::string_view kLoopbackAgent = R"(
[agent]
name = "host0"
state_dir = "{1}-state"

# Packets travel in UDP here. On a real host, [servers] is kind = "tun" and there is no [players].
[players]
kind = "udp"
listen = "{0}:7012"
gateways = ["127.0.0.1:7020"]

[servers]
kind = "udp"
listen = "{0}:7013"
link = "{0}:7014"

[[backend]]
name = "game0"
)";

std::vector<StarterSite> loopback_sites() {
  std::vector<StarterSite> sites;
  for (const char* name : {"west", "central", "east"}) {
    const IpAddress address = IpAddress::v4(0x7f00'0101 + (static_cast<uint32_t>(sites.size()) << 8));
    sites.push_back({name, address, address});
  }
  return sites;
}

std::vector<std::pair<std::string, std::string>> node_files(const Starter& starter) {
  const bool loopback = starter.sites.empty();
  const std::vector<StarterSite> sites = loopback ? loopback_sites() : starter.sites;
  std::vector<std::string> names;
  std::ranges::transform(sites, std::back_inserter(names), &StarterSite::name);
  const std::string panels = (starter.copies ? fmt::format("copies = {}\n", *starter.copies) : "") +
                             (starter.panels ? fmt::format("panels = {:?}\n", *starter.panels) : "");
  const auto head = [&](const std::string& site, const IpAddress& address, uint16_t port) {
    const Endpoint admin{loopback ? address : IpAddress::v4(0x7f00'0001), static_cast<uint16_t>(port + 1)};
    return fmt::format(
        kShared, fmt::arg("sites", names), fmt::arg("panels", panels), fmt::arg("etcd", starter.etcd_urls()),
        fmt::arg("certificates", starter.uses_tls() ? kCertificates : ""),
        fmt::arg("addresses", starter.service_addresses), fmt::arg("site", site),
        fmt::arg("address", Endpoint{address, port}.to_string()), fmt::arg("admin", admin.to_string()));
  };
  std::vector<std::pair<std::string, std::string>> files;
  for (const auto& [name, forwarder, agent] : sites) {
    if (!is_plain_name(name))
      throw InputError(fmt::format("{:?} cannot name a site; use letters, digits and '-'", name));
    if (!loopback && forwarder == agent)
      throw InputError(fmt::format("site {}: a forwarder and an agent cannot share a machine", name));
    files.emplace_back(
        name + "-forwarder.toml",
        head(name, forwarder, 7000) + (loopback ? fmt::format(kLoopbackForwarder, forwarder.to_string())
                                                : std::string(kRealForwarder)));
    files.emplace_back(
        name + "-agent.toml",
        head(name, agent, 7010) +
            (loopback ? fmt::format(kLoopbackAgent, agent.to_string(), name) : std::string(kRealAgent)));
  }
  return files;
}

size_t offset_of(const std::string& text, toml::source_position position) {
  size_t at = 0;
  for (size_t line = 1; line < position.line; ++line) at = text.find('\n', at) + 1;
  // Columns count the characters of UTF-8.
  for (size_t column = 1; column < position.column && at < text.size(); ++column) {
    for (++at; at < text.size() && (text[at] & 0xc0) == 0x80;) ++at;
  }
  return at;
}

// TOML lets no [[backend]] add to `backend = [...]`.
std::string with_backend_table(std::string text, const std::vector<std::string>& settings) {
  const toml::table root = toml::parse(text);
  const toml::array* list = root["backend"].as_array();
  const std::string table = fmt::format("{{ {} }}", fmt::join(settings, ", "));
  if (list != nullptr && list->empty()) return text.insert(offset_of(text, list->source().begin) + 1, table);
  const toml::table* last = list != nullptr ? list->back().as_table() : nullptr;
  if (last != nullptr && last->is_inline())
    return text.insert(offset_of(text, last->source().end), ", " + table);
  return fmt::format("{}\n[[backend]]\n{}\n", text, fmt::join(settings, "\n"));
}

}  // namespace

std::vector<std::string> Starter::etcd_urls() const {
  constexpr uint16_t kEtcdPort = 2379;
  if (!etcd.empty()) return etcd;
  if (sites.empty()) return {fmt::format("http://127.0.0.1:{}", kEtcdPort)};
  // More members only slow each write down, and a fourth lets etcd outlive no more losses than three do.
  const size_t members = sites.size() >= 5 ? 5 : std::min<size_t>(sites.size(), 3);
  std::vector<std::string> urls;
  urls.reserve(members);
  for (const StarterSite& site : std::span(sites).first(members))
    urls.push_back("https://" + Endpoint{site.forwarder, kEtcdPort}.to_string());
  return urls;
}

bool Starter::uses_tls() const {
  return std::ranges::any_of(etcd_urls(), [](const std::string& url) {
    return url.starts_with("https://") || is_open_to_the_network(url);
  });
}

std::vector<fs::path> write_starter(const fs::path& folder, const Starter& starter) {
  const auto files = node_files(starter);
  const std::vector<NewFile> for_etcd =
      starter.uses_tls() ? etcd_files(folder, starter.etcd_urls()) : std::vector<NewFile>();
  std::vector<fs::path> paths{folder / "fabric.key"};
  for (const auto& [name, text] : files) paths.push_back(folder / name);
  std::vector<fs::path> all = paths;
  std::ranges::transform(for_etcd, std::back_inserter(all), &NewFile::path);
  for (const fs::path& path : all) {
    if (fs::exists(path)) throw InputError(path.string() + " exists already");
  }
  fs::create_directories(folder);
  absl::Cleanup undo = [&] {
    std::error_code ignored;
    for (const fs::path& path : all) {
      fs::remove(path, ignored);
      if (path.parent_path() != paths.front().parent_path())
        fs::remove(path.parent_path(), ignored);  // If it is empty.
    }
  };
  write_files(for_etcd);
  write_key_file(paths.front(), generate_keys());
  for (const auto& [name, text] : files) {
    std::ofstream(folder / name) << text;
    read_config(folder / name);
  }
  std::move(undo).Cancel();
  return paths;
}

std::string with_backend(const std::string& text, const fs::path& path, const NewBackend& backend) {
  if (parse_config(text, path, ServiceNames::kAny).role != Role::kAgent)
    throw InputError(path.string() + " is not an agent's file");
  std::vector<std::string> settings{fmt::format("name = {:?}", backend.name)};
  if (backend.service) settings.push_back(fmt::format("service = {:?}", *backend.service));
  if (backend.weight) settings.push_back(fmt::format("weight = {}", *backend.weight));
  if (backend.tcp_check)
    settings.push_back(fmt::format("check = {{ kind = \"tcp\", address = {:?} }}", *backend.tcp_check));
  std::string result = with_backend_table(text, settings);
  const Config config = load_config(result, path);
  require_known_services(config, config.backends.size() - 1);
  return result;
}

}  // namespace ff
