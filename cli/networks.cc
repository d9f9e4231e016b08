// `networks apply` and `networks show`.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "commands.h"
#include "control/config/network_file.h"
#include "control/registry/network_record.h"
#include "operator_session.h"
#include "table.h"

namespace ff::cli {
namespace {

constexpr Duration kMapPatience = 10s;

struct MapOptions {
  std::vector<std::string> services;
  bool dry_run = false;
};

std::vector<Service> services_to_cover(const Config& config, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (!find_named(config.settings.services, name))
      throw InputError(fmt::format("--service: {} has no service {:?}", config.path.string(), name));
  }
  std::vector<Service> covered = config.settings.services;
  std::erase_if(covered, [&](const Service& service) {
    return names.empty() ? !gains_by_a_map(service) : std::ranges::count(names, service.name) == 0;
  });
  if (covered.empty()) {
    throw InputError(
        "no service has nearest or claimed placement, or server ids, so a map would gain nothing; if one "
        "has servers that claim their ports, name it with --service");
  }
  return covered;
}

nlohmann::json facts_of_map(const StoredMap& stored) {
  nlohmann::json services = nlohmann::json::array();
  for (const Service& service : stored.map.contents().covered) services.push_back(service.name);
  return {{"version", stored.name.version},
          {"digest", fmt::format("{:016x}", stored.name.digest)},
          {"bytes", stored.bytes.size()},
          {"services", std::move(services)}};
}

std::string describe_map(const nlohmann::json& facts) {
  return fmt::format("The map {} takes {} bytes, and covers {}.", cell_text(facts["digest"]),
                     facts["bytes"].dump(),
                     fmt::join(facts["services"].get<std::vector<std::string>>(), ", "));
}

void apply_map(Session& session, const MapOptions& options) {
  const Config& config = session.config;
  std::vector<Service> covered = services_to_cover(config, options.services);
  const std::vector<MappedNetwork> networks = read_network_file(session.options.target, config.sites);
  const auto stored = StoredMap::of(StoredMap::encode(NetworkMap::lay_out(networks, std::move(covered))));
  if (config.settings.founding_panels().copies >= config.sites.size())
    fmt::print(stderr, "Every site votes, so the map gains nothing until `copies` is lower.\n");
  const bool founds = !options.dry_run && found_with_map(config, *stored, kMapPatience);
  nlohmann::json facts = facts_of_map(*stored);
  facts.update({{"networks", networks.size()}, {"changed", founds}});
  const char* outcome = options.dry_run ? "Nothing was written."
                        : founds        ? "The fabric is founded with it. Start the nodes."
                                        : "The fabric has it already.";
  session.report_unconfirmed(
      fmt::format("{} networks were read. {} {}", networks.size(), describe_map(facts), outcome), facts);
}

void show_map(Session& session) {
  const std::string& target = session.options.target;
  const std::optional<IpAddress> address = IpAddress::parse(target);
  if (!address && !target.empty()) throw InputError(fmt::format("expected an address, found {:?}", target));
  const FabricRecord fabric =
      decode_fabric(session.operations.read({}).find(session.operations.keys().fabric()));
  if (!fabric.networks) return session.report_unconfirmed("The fabric has no map.", {{"version", 0}});
  Store store(session.config, kMapPatience);
  const auto stored = StoredMap::fetch(store, *fabric.networks);
  nlohmann::json facts = facts_of_map(*stored);
  if (!address) return session.report_unconfirmed(describe_map(facts), facts);
  const std::optional<SiteId> site = stored->map.site_of(*address);
  facts["site"] = site ? nlohmann::json(fabric.sites.at(*site)) : nlohmann::json();
  session.report_unconfirmed(
      fmt::format("{} {}.", target, site ? "belongs to " + fabric.sites.at(*site) : "is not in the map"),
      facts);
}

}  // namespace

void add_network_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("networks", "Let players connect within their regions");
  group.require_subcommand(1);
  const auto options = std::make_shared<MapOptions>();
  OperatorCommand apply =
      add_operator_command(group, "apply", "Found the fabric with a map of its players' networks",
                           [options](Session& session) { apply_map(session, *options); });
  apply.target("A file with a network and its site on each line");
  apply
      ->add_option("--service", options->services,
                   "One that the map covers. Default: all with nearest or claimed placement, or server ids")
      ->allow_extra_args(false);
  apply->add_flag("--dry-run", options->dry_run, "Only check the file");
  add_operator_command(group, "show", "Describe the map, or find an address in it", show_map)
      .target("A player's address", /*required=*/false);
}

}  // namespace ff::cli
