#include "state/table_owner.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "control/config/key_file.h"
#include "control/registry/store.h"
#include "control/replace_file.h"
#include "io/clock.h"
#include "io/udp_socket.h"

namespace ff {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr std::string_view kFile = "owner.json";
constexpr Duration kEtcdPatience = 16s;
constexpr Duration kRetryPause = 1s;
constexpr Duration kPatienceBeforeMove = 400ms;

bool is_in_use(const Endpoint& address) {
  try {
    UdpSocket::bind(address);
    return false;
  } catch (const std::system_error& error) {
    return error.code() == std::errc::address_in_use;
  }
}

bool is_behind_nat(const TableOwner& owner) { return owner.wan_address.address != owner.address.address; }

// Why etcd cannot record a move at once, if it cannot. `client` ends at the member that has answered.
std::string trouble_with_move(etcd::Client& client, const Config& config) {
  try {
    const Time end = clock_now() + kPatienceBeforeMove;
    const KeySpace keys(config);
    const etcd::Outcome stored = client.run(etcd::Txn().read(keys.fabric()).read(keys.cluster()));
    const etcd::Entry cluster = stored.find(keys.cluster());
    if (cluster.exists() && cluster.value != stored.cluster_id)
      return "the member that answers was restored apart from the fabric's cluster";
    if (!stored.find(keys.fabric()).exists()) throw FabricGone();
    check_fits(config, decode_fabric(stored.find(keys.fabric())));
    client.set_patience(std::max<Duration>(end - clock_now(), kPatienceBeforeMove / 2));
    return client.alarm();
  } catch (const etcd::Unavailable& error) {
    return error.what();
  } catch (const Refused& refusal) {
    return refusal.what();
  }
}

}  // namespace

bool has_stopped_here(const Endpoint& node) { return is_on_this_machine(node.address) && !is_in_use(node); }

TableOwner TableOwner::of(const Config& config, int table) {
  struct statx facts{};
  checked(statx(table, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &facts), "cannot read the agent's table");
  const std::chrono::nanoseconds born = 1s * facts.stx_btime.tv_sec + 1ns * facts.stx_btime.tv_nsec;
  return {config.sites[config.node.site],
          config.agent.name,
          config.node.address,
          config.node.wan_address,
          seed_fingerprint(config.settings.keys),
          facts.stx_ino,
          (facts.stx_mask & STATX_BTIME) != 0 ? static_cast<uint64_t>(born.count()) : 0};
}

std::optional<TableOwner> TableOwner::read(const fs::path& state_dir) {
  const fs::path path = state_dir / kFile;
  if (!fs::exists(path) || is_vouched_for(state_dir)) return std::nullopt;
  try {
    const json value = json::parse(read_small_file(path));
    const auto endpoint = [&](const char* key) {
      return Endpoint::parse(value.at(key).get<std::string>()).value_or(Endpoint{});
    };
    return TableOwner{value.at("site"),
                      value.at("name"),
                      endpoint("address"),
                      endpoint("wan_address"),
                      value.at("fabric"),
                      value.at("inode"),
                      value.value("born", uint64_t{0}),
                      value.value("witness", uint64_t{0})};
  } catch (const json::exception& error) {
    throw InputError(fmt::format("{} is damaged; empty it if the table beside it is this host's own: {}",
                                 path.string(), error.what()));
  }
}

bool TableOwner::is_vouched_for(const fs::path& state_dir) {
  return fs::exists(state_dir / kFile) && fs::is_empty(state_dir / kFile);
}

std::optional<TableOwner> TableOwner::ask_etcd(const Config& config, NodeId id, TableOwner self) {
  spdlog::info("the table names no owner, so the agent asks etcd before it serves");
  for (Store store(config, kEtcdPatience);; std::this_thread::sleep_for(kRetryPause)) {
    try {
      const etcd::Entry entry = store.find_host(id, store.keys().host(config.node.site, config.agent.name));
      if (!entry.exists()) return std::nullopt;
      const KeySpace::Meaning key = store.keys().meaning_of(entry.key);
      const NodeInfo host = decode_registration(entry, key.site).node;
      self.site = store.keys().sites()[key.site];
      self.name = key.host;
      self.address = host.address;
      self.wan_address = host.wan_address;
      return self;
    } catch (const etcd::Unavailable& error) {
      spdlog::warn("the table names no owner, so only etcd can tell that it is no copy: {}", error.what());
    }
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
      {"inode", inode},
      {"born", born},
      {"witness", watermark}}.dump();
  const fs::path path = state_dir / kFile;
  if (!fs::exists(path) || read_small_file(path) != text) replace_file(path, text);
}

void TableOwner::follow_move(const fs::path& state_dir, const TableOwner& from, const TableOwner& to) {
  try {
    std::optional<TableOwner> owner = read(state_dir);
    if (!owner || !owner->has_same_file(from)) return;
    owner->inode = to.inode;
    owner->born = to.born;
    owner->write(state_dir);
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());  // The table may be blank, or its watermark vouch for it.
  }
}

bool TableOwner::has_same_file(const TableOwner& other) const {
  return inode == other.inode && (born == other.born || born == 0 || other.born == 0);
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
      address != next.address && has_same_file(next) && has_stopped_here(address);
  if (has_another_nat || (address != next.address && !has_moved_within_machine)) {
    refuse(
        fmt::format("may be a copy of that of the agent at {}: if this is that same host, with a new "
                    "address, run `truncate -s 0 {}`",
                    (has_another_nat ? wan_address : address).to_string(), (state_dir / kFile).string()));
  }
}

size_t TableOwner::put_off_move_without_etcd(Config& config) const {
  if (config.node.address == address) return 0;
  const auto stay = [&](const std::string& why) {
    spdlog::warn(
        "this agent stays at {}, since only etcd can tell the others of {}; restart it when etcd works: {}",
        address.to_string(), config.node.address.to_string(), why);
    config.node.address = address;
    config.node.wan_address = wan_address;
    return size_t{0};
  };
  if (config.former_address && config.former_address != config.node.address)
    return stay("they may not know of its last move yet");
  // All members at once: one client would spend the whole patience on a silent one.
  std::stop_source answered;
  size_t quickest = 0;
  std::vector<std::future<std::string>> troubles;
  troubles.reserve(config.etcd.endpoints.size());
  for (size_t member = 0; member < config.etcd.endpoints.size(); ++member) {
    troubles.push_back(std::async(std::launch::async, [&, member] {
      etcd::Client client(config.etcd, kPatienceBeforeMove, answered.get_token());
      client.prefer(member);
      std::string trouble = trouble_with_move(client, config);
      if (trouble.empty() && answered.request_stop()) quickest = client.endpoint();
      return trouble;
    }));
  }
  for (const auto& trouble : troubles) trouble.wait();
  if (answered.stop_requested()) {
    config.former_address = address;
    return quickest;
  }
  return stay(troubles.front().get());
}

}  // namespace ff
