// `networks apply`, `learn` and `show`.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "commands.h"
#include "control/config/network_file.h"
#include "control/operate/change_log.h"
#include "control/operate/network_census.h"
#include "control/registry/network_record.h"
#include "control/replace_file.h"
#include "io/clock.h"
#include "membership/panel_plan.h"
#include "operator_session.h"
#include "table.h"

namespace ff::cli {
namespace {

constexpr Duration kMapPatience = 10s;
constexpr Duration kBetweenLooksAtAMove = 100ms;
constexpr Duration kBetweenWordsOfAMove = 5s;
constexpr std::array<std::string_view, kStepsOfAMove> kWhatAStageDoes{
    "", "The nodes read the map.", "New connections are recorded by both maps.",
    "The hosts record their open connections by the new map.", "Connections are looked up by the new map."};

struct MapOptions {
  std::vector<std::string> services;
  bool dry_run = false;
  double timeout_s = 900;
  bool trusts_udp = false;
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
  return {{"digest", fmt::format("{:016x}", stored.name.digest)},
          {"bytes", stored.bytes.size()},
          {"services", std::move(services)}};
}

std::string describe_map(const nlohmann::json& facts) {
  return fmt::format("The map {} takes {} bytes, and covers {}.", cell_text(facts["digest"]),
                     facts["bytes"].dump(),
                     fmt::join(facts["services"].get<std::vector<std::string>>(), ", "));
}

MapRecord read_map_record(Store& store) {
  const std::string key = store.keys().map_record();
  return decode_map_record(store.client().run(etcd::Txn().read(key)).find(key));
}

std::vector<SiteId> present_places(Store& store, const MapRecord& record, const Panels& panels) {
  const std::optional<MapName> latest = record.next ? record.next : record.map;
  try {
    return places_of_shards(latest ? &StoredMap::fetch(store.client(), store.keys(), *latest)->map : nullptr,
                            panels);
  } catch (const Refused&) {
    return {};  // The same file gives a founder's map its lost parts again.
  }
}

// A moving connection has votes by both maps, until the old ones are audited.
Objection against_moving(const Survey& survey) {
  for (const SurveyedSite& site : survey.sites) {
    for (const SurveyedForwarder& forwarder : site.forwarders) {
      const nlohmann::json& status = forwarder.status;
      if (!status.is_null() && 2 * status.value("active_votes", 0.0) > status.value("max_flows", 0.0))
        return fmt::format("the table of {} is over half full, and a move may double it",
                           cell_text(status["name"]));
    }
  }
  return std::nullopt;
}

std::set<std::string> holding_up_the_move(Session& session) {
  std::set<std::string> names;
  for (const SurveyedSite& site : session.survey().sites) {
    for (const SurveyedForwarder& forwarder : site.forwarders) {
      if (!forwarder.status.is_null())
        names.merge(forwarder.status.value("move_awaits", std::set<std::string>()));
    }
  }
  return names;
}

// The stewards carry it out, so this only watches.
void await_move(Session& session, Store& store, const MapName& wanted, double timeout_s) {
  constexpr size_t kMostNamed = 8;
  const Time began = clock_now();
  MapStep told = MapStep::kNone;
  for (Time tell_at = began; in_seconds(clock_now() - began) < timeout_s;
       std::this_thread::sleep_for(kBetweenLooksAtAMove)) {
    try {
      const MapRecord record = read_map_record(store);
      if ((record.next ? record.next : record.map) != wanted)
        throw Refused("another map has taken this one's place");
      if (record.stage() == MapStage::kSettled) return erase_unused_maps(store);
      if (std::exchange(told, record.step) != record.step) {
        fmt::print(stderr, "{}\n", kWhatAStageDoes[static_cast<size_t>(record.stage())]);
      } else if (clock_now() < tell_at) {
        continue;
      } else if (const std::set<std::string> names = holding_up_the_move(session); !names.empty()) {
        fmt::print(stderr, "Waiting for {}{}.\n", fmt::join(names | std::views::take(kMostNamed), ", "),
                   names.size() > kMostNamed ? fmt::format(" and {} more", names.size() - kMostNamed) : "");
      }
    } catch (const etcd::Unavailable& error) {
      if (clock_now() < tell_at) continue;
      fmt::print(stderr, "{}\n", error.what());
    }
    tell_at = clock_now() + kBetweenWordsOfAMove;
  }
  throw Refused(
      "the move has not ended yet. It goes on by itself, and `flowfabric status` says what it waits for");
}

void apply_map_file(Session& session, const MapOptions& options) {
  Store store(session.config, kMapPatience);
  store.client().check_cluster();
  // A dry run needs no etcd.
  const bool exists =
      !options.dry_run &&
      store.client().run(etcd::Txn().read(store.keys().fabric())).find(store.keys().fabric()).exists();
  const Config config = exists ? session.with_applied_services() : session.config;
  Survey survey = exists ? session.surveyor.read(session.operations) : Survey{};
  const std::vector<std::string>& sites = exists ? survey.membership->site_record.names : config.sites;
  std::vector<Service> covered = services_to_cover(config, options.services);
  const std::vector<MappedNetwork> networks = read_network_file(session.options.target, sites);
  const MapRecord record = exists ? read_map_record(store) : MapRecord{};
  const std::vector<SiteId> places =
      exists ? present_places(store, record, *survey.membership->panels) : std::vector<SiteId>();
  const auto stored =
      StoredMap::of(StoredMap::encode(NetworkMap::lay_out(networks, std::move(covered), kShards, places)));

  const PanelTerms own = config.settings.founding_panels();
  if ((exists ? terms_in_force(*survey.membership, own) : own).copies >=
      (exists ? survey.membership->site_record.members.size() : sites.size()))
    fmt::print(stderr, "Every site votes, so the map gains nothing until `copies` is lower.\n");
  const bool is_in_force = record.map == stored->name && !record.next;
  if (exists && !is_in_force && record.next != stored->name) {
    session.surveyor.ask_forwarders(survey);
    session.heed(against_moving(survey));
  }
  nlohmann::json facts = facts_of_map(*stored);
  facts.update({{"networks", networks.size()}, {"changed", !options.dry_run && !is_in_force}});
  std::string outcome = "Nothing was written.";
  if (!options.dry_run) {
    const Time began = clock_now();
    const bool founds = apply_map(config, *stored, kMapPatience,
                                  Change::of_this_command().entry(store.keys())) == MapOutcome::kFounded;
    if (!founds && !is_in_force) await_move(session, store, stored->name, options.timeout_s);
    outcome = founds        ? "The fabric is founded with it. Start the nodes."
              : is_in_force ? "The fabric has it already."
                            : fmt::format("It is in force, after {:.1f} s.", in_seconds(clock_now() - began));
  }
  session.report_unconfirmed(
      fmt::format("{} networks were read. {} {}", networks.size(), describe_map(facts), outcome), facts);
}

void learn_map(Session& session, const MapOptions& options) {
  const auto look = [&] {
    Survey survey = session.survey();
    if (const Objection objection = against_learning(survey))
      throw Refused(fmt::format("refused: {}, so its players come in elsewhere", *objection));
    return survey;
  };
  const Survey survey = look();
  const std::vector<std::string>& sites = survey.membership->site_record.names;
  const std::filesystem::path file = session.options.target;
  const std::vector<MappedNetwork> earlier =
      exists(file) && !is_empty(file) ? read_network_file(file, sites) : std::vector<MappedNetwork>();
  NetworkCensus census(options.trusts_udp);
  const size_t silent = census.take(session.surveyor.admins(), survey);
  look();
  if (silent > 0) fmt::print(stderr, "{} hosts did not answer, so their clients are left out.\n", silent);
  if (census.connections() == 0)
    throw Refused(
        fmt::format("refused: no host has an open {}",
                    options.trusts_udp ? "connection" : "TCP connection; for UDP, see --trust-udp"));
  const std::vector<MappedNetwork> networks = census.networks(earlier);
  std::string text = "# Written by `flowfabric networks learn`.\n";
  for (const auto& [prefix, site] : networks) text += fmt::format("{} {}\n", prefix.to_string(), sites[site]);
  replace_file(file, text);
  const double agreeing = static_cast<double>(census.agreeing()) / static_cast<double>(census.connections());
  session.report_unconfirmed(
      fmt::format("{} connections came from {} networks, {:.1f}% of them at their network's usual site. {} "
                  "now lists {} networks.",
                  census.connections(), census.seen(), 100 * agreeing, file.string(), networks.size()),
      {{"connections", census.connections()},
       {"seen", census.seen()},
       {"at_usual_site", agreeing},
       {"networks", networks.size()},
       {"silent_hosts", silent}});
}

void show_map(Session& session) {
  const std::string& target = session.options.target;
  const std::optional<IpAddress> address = IpAddress::parse(target);
  if (!address && !target.empty()) throw InputError(fmt::format("expected an address, found {:?}", target));
  const KeySpace& keys = session.operations.keys();
  const etcd::Outcome read = session.operations.read(etcd::Txn().read(keys.map_record()));
  const MapRecord record = decode_map_record(read.find(keys.map_record()));
  const std::string_view stage = kMoveStageNames[static_cast<size_t>(record.stage())];
  const std::string move = record.next
                               ? fmt::format(" A move to {:016x} is under way: {}", record.next->digest,
                                             kWhatAStageDoes[static_cast<size_t>(record.stage())])
                               : "";
  if (!record.leading())
    return session.report_unconfirmed("The fabric has no map." + move, {{"stage", stage}});
  const auto stored = StoredMap::fetch(session.operations.client(), keys, *record.leading());
  nlohmann::json facts = facts_of_map(*stored);
  facts["stage"] = stage;
  if (!address) return session.report_unconfirmed(describe_map(facts) + move, facts);
  const std::vector<std::string> sites = decode_fabric(read.find(keys.fabric())).sites;
  const std::optional<SiteId> site = stored->map.site_of(*address);
  facts["site"] = site ? nlohmann::json(sites.at(*site)) : nlohmann::json();
  session.report_unconfirmed(
      fmt::format("{} {}.", target, site ? "belongs to " + sites.at(*site) : "is not in the map"), facts);
}

}  // namespace

void add_network_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("networks", "Let players connect within their regions");
  group.require_subcommand(1);
  const auto options = std::make_shared<MapOptions>();
  OperatorCommand apply =
      add_operator_command(group, "apply", "Put a map of the players' networks in force",
                           [options](Session& session) { apply_map_file(session, *options); });
  apply.target("A file with a network and its site on each line").forceable();
  apply->add_option("--timeout", options->timeout_s, "How many seconds to wait for the move")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  apply
      ->add_option("--service", options->services,
                   "One that the map covers. Default: all with nearest or claimed placement, or server ids")
      ->allow_extra_args(false);
  apply->add_flag("--dry-run", options->dry_run, "Only check the file");
  add_operator_command(group, "learn", "Write a map from where the open connections come in",
                       [options](Session& session) { learn_map(session, *options); })
      .target("The file to write. The networks that it has and that are not seen now stay")
      ->add_flag("--trust-udp", options->trusts_udp, "Count UDP flows too, whose addresses can be forged");
  add_operator_command(group, "show", "Describe the map, or find an address in it", show_map)
      .target("A player's address", /*required=*/false);
}

}  // namespace ff::cli
