#include "node/table_owner.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "control/config/key_file.h"
#include "control/replace_file.h"
#include "io/udp_socket.h"

namespace ff {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr std::string_view kFile = "owner.json";

bool is_in_use(const Endpoint& address) {
  try {
    UdpSocket::bind(address);
    return false;
  } catch (const std::system_error& error) {
    return error.code() == std::errc::address_in_use;
  }
}

bool is_behind_nat(const TableOwner& owner) { return owner.wan_address.address != owner.address.address; }

}  // namespace

bool has_stopped_here(const Endpoint& node) { return is_on_this_machine(node.address) && !is_in_use(node); }

TableOwner TableOwner::of(const Config& config, int table) {
  struct stat facts{};
  checked(fstat(table, &facts), "cannot read the agent's table");
  return {
      config.sites[config.node.site],         config.agent.name, config.node.address, config.node.wan_address,
      seed_fingerprint(config.settings.keys), facts.st_ino};
}

std::optional<TableOwner> TableOwner::read(const fs::path& state_dir) {
  const fs::path path = state_dir / kFile;
  if (!fs::exists(path)) return std::nullopt;
  try {
    const json value = json::parse(read_small_file(path));
    const auto endpoint = [&](const char* key) {
      return Endpoint::parse(value.at(key).get<std::string>()).value_or(Endpoint{});
    };
    return TableOwner{value.at("site"),        value.at("name"),   endpoint("address"),
                      endpoint("wan_address"), value.at("fabric"), value.at("inode")};
  } catch (const json::exception& error) {
    throw InputError(fmt::format("{} is damaged; remove it if the table beside it is this host's own: {}",
                                 path.string(), error.what()));
  }
}

// An agent must be able to restart on a full disk, so it writes only a change.
void TableOwner::write(const fs::path& state_dir) const {
  const std::string text = json{
      {"site", site},
      {"name", name},
      {"address", address.to_string()},
      {"wan_address", wan_address.to_string()},
      {"fabric", fabric},
      {"inode", inode}}.dump();
  const fs::path path = state_dir / kFile;
  if (!fs::exists(path) || read_small_file(path) != text) replace_file(path, text);
}

void TableOwner::check_heir(const TableOwner& next, const fs::path& state_dir) const {
  const auto refuse = [&](const std::string& problem) {
    throw InputError(fmt::format("the table in {} {}; or discard it with `flowfabric agent --leave`",
                                 state_dir.string(), problem));
  };
  if (fabric != next.fabric) refuse("is another fabric's: put that fabric's key back");
  if (site != next.site || name != next.name)
    refuse(fmt::format("is that of {}/{}: put that site and name back", site, name));
  // Behind two NATs, two machines can have one address.
  const bool has_another_nat =
      is_behind_nat(*this) && is_behind_nat(next) && wan_address.address != next.wan_address.address;
  const bool has_moved_within_machine =
      address != next.address && inode == next.inode && has_stopped_here(address);
  if (has_another_nat || (address != next.address && !has_moved_within_machine)) {
    refuse(
        fmt::format("may be a copy of that of the agent at {}: if this is that same host, with a new "
                    "address, remove {}",
                    (has_another_nat ? wan_address : address).to_string(), (state_dir / kFile).string()));
  }
}

}  // namespace ff
