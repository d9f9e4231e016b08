// `init`, `certificates`, `config`, `service`, `key` and `etcd`: the commands that work on files.
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <csignal>

#include "commands.h"
#include "control/config/key_file.h"
#include "control/operate/admin_client.h"
#include "control/operate/etcd_files.h"
#include "control/operate/starter.h"
#include "control/registry/rebuild.h"
#include "control/services/node_services.h"
#include "control/services/token_names.h"
#include "io/descriptor.h"
#include "operator_session.h"

namespace ff::cli {
namespace {

constexpr std::array kAfterRotationStep{
    "Added a new key. Copy the file to every node and reload them all; then run the step `promote`.",
    "The new key now signs. Copy the file to every node and reload them all; then run the step `drop`.",
    "Dropped the old key. Copy the file to every node and reload them all, and the rotation is complete."};

constexpr std::string_view kAboutCertificates = R"(Wrote etcd's certificates in {}.
Every node needs etcd-ca.pem, node.pem and node-key.pem. Keep etcd-ca-key.pem away from all hosts.
On each member of etcd, with its folder etcd0, etcd1 and so on:
  install -D -o etcd -m 600 -t /etc/etcd etcd0/*.pem
  install -m 644 etcd0/etcd.env /etc/default/etcd
  systemctl restart --no-block etcd
Those settings begin a new, empty etcd. For one that has data, first read "etcd" in docs/operate/deploy.md.
)";

StarterSite read_site(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, absl::ByAnyChar("=,"));
  const auto forwarder = IpAddress::parse(parts.size() == 3 ? parts[1] : "");
  const auto agent = IpAddress::parse(parts.back());
  if (!forwarder || !agent) {
    throw InputError(
        fmt::format("--site {}: expected a name and two addresses, like ams=10.1.0.2,10.1.0.3", text));
  }
  return {parts[0], *forwarder, *agent};
}

void add_init(CLI::App& app) {
  struct Arguments {
    std::string folder;
    std::vector<std::string> sites;
    Starter starter;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* init = app.add_subcommand("init", "Write the key, certificates and node files of a small fabric");
  init->add_option("FOLDER", arguments->folder, "Where to write them")->required();
  init->add_option("--site", arguments->sites,
                   "NAME=FORWARDER_ADDRESS,AGENT_ADDRESS, once for each of 1 to 32 sites (default: three "
                   "sites on loopback)")
      ->allow_extra_args(false);
  init->add_option("--address", arguments->starter.service_addresses, "An anycast address; may be repeated")
      ->allow_extra_args(false);
  init->add_option("--etcd", arguments->starter.etcd,
                   "The https URL of an etcd member; may be repeated (default: one beside each of the first "
                   "three or five forwarders)")
      ->allow_extra_args(false);
  init->add_option("--copies", arguments->starter.copies,
                   "How many sites record each connection (default: every site, or 5 of eight or more)")
      ->check(CLI::Range(kFewestCopies, kMaxSites));
  init->add_option("--panels", arguments->starter.panels,
                   "Which sites, if those are not all (default: anchored)")
      ->check(CLI::IsMember({"anchored", "central"}));
  init->callback([arguments] {
    std::ranges::transform(arguments->sites, std::back_inserter(arguments->starter.sites), read_site);
    const auto paths = write_starter(arguments->folder, arguments->starter);
    fmt::print("Wrote the key {}; every node needs it beside its own file.\n", paths.front().string());
    if (arguments->starter.uses_tls()) fmt::print(kAboutCertificates, arguments->folder);
    fmt::print("With etcd at {}, start the nodes:\n", fmt::join(arguments->starter.etcd_urls(), ", "));
    for (const auto& path : std::span(paths).subspan(1)) {
      fmt::print("  flowfabric {} --config {}\n",
                 path.string().ends_with("-agent.toml") ? "agent" : "forwarder", path.string());
    }
    fmt::print("Then: flowfabric status --config {}\n", paths[1].string());
  });
}

void add_certificates(CLI::App& app) {
  const auto folder = std::make_shared<std::string>();
  const auto urls = std::make_shared<std::vector<std::string>>();
  CLI::App* command =
      app.add_subcommand("certificates", "Write new certificates and settings for etcd and its clients");
  command->add_option("FOLDER", *folder, "Where to write them; an authority that is there signs them")
      ->required();
  command->add_option("--etcd", *urls, "The https URL of an etcd member; once for each")
      ->required()
      ->allow_extra_args(false);
  command->callback([folder, urls] {
    write_files(etcd_files(*folder, *urls));
    fmt::print(kAboutCertificates, *folder);
  });
}

void clear_mark(Session& session) {
  const bool cleared = session.operations.clear_mark();
  session.report_unconfirmed(
      cleared ? "cleared the mark; restart any node that still says that etcd has lost its history"
              : "this etcd has no mark",
      {{"cleared", cleared}});
}

void accept_etcd(Session& session) {
  const EtcdMembers members = session.operations.accept_etcd();
  session.report_unconfirmed(
      fmt::format("accepted this etcd, which has {} member{}; nodes that were waiting now register",
                  members.ids.size(), members.ids.size() == 1 ? "" : "s"),
      {{"members", members.ids}});
}

void record_keys(Session& session) {
  session.operations.record_keys();
  const KeyNames names = names_of(session.config.settings.keys);
  session.report_unconfirmed(fmt::format("recorded the keys {}", fmt::join(names, " ")), {{"keys", names}});
}

void rebuild(Session& session) {
  const auto [copy, silent, following] = session.confirmers.find_newest_copy();
  if (!following.empty())
    throw Refused(fmt::format("refused: {} follows an etcd that has all of its data", following.front()));
  if (!silent.empty()) {
    session.heed(
        fmt::format("no copy came from {}, which may know of later changes; make sure that each has "
                    "stopped or restarted",
                    fmt::join(silent, ", ")));
  }
  rebuild_etcd(session.config, copy, [](uint64_t writes) {
    fmt::print(stderr, "raising etcd's revision past the lost one's, with {} writes\n", writes);
  });
  const std::string key = session.operations.keys().rebuilt();
  session.confirm(session.operations.read(etcd::Txn().read(key)).find(key).modified);
  session.report(fmt::format("rebuilt etcd as it was at revision {}; the nodes now follow it",
                             etcd::number_of(copy.revision)),
                 {{"rebuilt", true}, {"revision", copy.revision}});
}

void add_etcd(CLI::App& app) {
  CLI::App* group = app.add_subcommand("etcd", "Correct what etcd says of the fabric")->require_subcommand(1);
  add_operator_command(*group, "rebuild", "Fill an etcd that has lost its data, from the running forwarders",
                       rebuild)
      .forceable();
  add_operator_command(*group, "unmark", "Clear a false mark that etcd has lost its history", clear_mark);
  add_operator_command(*group, "accept", "Let nodes register at an etcd that has lost most of its members",
                       accept_etcd);
  add_operator_command(*group, "record-key", "Make a node's key file the one that every node must have",
                       record_keys);
}

void check_files(const std::vector<std::string>& paths) {
  bool valid = true;
  for (const std::string& path : paths) {
    try {
      const Config config = load_config(read_small_file(path), path);
      require_known_services(config);
      require_own_ports(config);
      fmt::print("{}: valid, for {} in {}\n", path,
                 config.role == Role::kAgent ? "host " + config.agent.name
                                             : fmt::format("forwarder {}", config.forwarder_number),
                 config.sites[config.node.site]);
      for (const std::string& warning : warnings_about(config))
        fmt::print(stderr, "{}: warning: {}\n", path, warning);
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "{}\n", error.what());
      valid = false;
    }
  }
  if (!valid) throw CLI::RuntimeError(kBadInput);
}

void reload_node(const std::string& path, pid_t process) {
  const Config config = read_config(path, ServiceNames::kAny);
  if (!config.admin) {
    if (process == 0) throw InputError(path + ": node.admin is not set; send the node SIGHUP instead");
    checked(kill(process, SIGHUP), "cannot signal the node");
    return fmt::print("node.admin is not set, so only the node's log says whether it has reloaded.\n");
  }
  AdminClient(config).reload(reachable_admin(*config.admin, config.node.address));
  fmt::print("The node has reloaded {}.\n", path);
}

void add_config(CLI::App& app) {
  const auto paths = std::make_shared<std::vector<std::string>>();
  CLI::App* config = app.add_subcommand("config", "Check or reload a node's file")->require_subcommand(1);
  CLI::App* check = config->add_subcommand("check", "Name every mistake in node files");
  default_to_own_file(*check->add_option("FILE,-c,--config", *paths, "Node files"));
  check->callback([paths] { check_files(*paths); });
  const auto path = std::make_shared<std::string>();
  CLI::App* reload =
      config->add_subcommand("reload", "Make a running node read its file again, and say if it refuses");
  default_to_own_file(*reload->add_option("FILE,-c,--config", *path, "The node's file"));
  const auto process = std::make_shared<pid_t>();
  reload->add_option("--pid", *process, "The node's process, which gets SIGHUP if it has no admin port")
      ->check(CLI::PositiveNumber);
  reload->callback([path, process] { reload_node(*path, *process); });
}

void add_key(CLI::App& app) {
  const auto path = std::make_shared<std::string>();
  const auto step = std::make_shared<std::string>();
  CLI::App* key = app.add_subcommand("key", "Make and rotate the fabric's key")->require_subcommand(1);
  key->add_subcommand("new", "Write the key of a new fabric")->callback([path] {
    if (std::filesystem::exists(*path))
      throw InputError(*path + " exists already; `key rotate` replaces a key in use");
    write_key_file(*path, generate_keys());
    fmt::print("Wrote {}. Copy this one file to every node.\n", *path);
  });
  CLI::App* rotate = key->add_subcommand("rotate", "Take one of the three steps that replace the key");
  rotate->add_option("STEP", *step, "In this order")
      ->required()
      ->check(CLI::IsMember(std::vector<std::string>(kRotationSteps.begin(), kRotationSteps.end())));
  rotate->callback([path, step] {
    const size_t position = std::ranges::find(kRotationSteps, *step) - kRotationSteps.begin();
    rotate_key_file(*path, static_cast<RotationStep>(position));
    fmt::print("{}\n", kAfterRotationStep.at(position));
  });
  key->add_subcommand("show", "Print the keys' fingerprints, the signing one first, as nodes report them")
      ->callback([path] {
        for (const ClusterKey& one : read_key_file(*path).cluster) fmt::print("{}\n", fingerprint(one));
      });
  CLI::App* token = key->add_subcommand("token", "Print the password for reading nodes' admin ports");
  const CLI::Option* change =
      token->add_flag("--change")->description("Print the one that may also reload a node");
  const CLI::Option* claim = token->add_flag("--claim")
                                 ->description("Print the one with which game servers claim ports")
                                 ->excludes("--change");
  const CLI::Option* owner =
      token->add_option("--owner", "With --claim: the one that is good only for this owner")
          ->type_name("NAME")
          ->check([](const std::string& text) { return is_plain_name(text) ? "" : "not a name"; })
          ->needs("--claim");
  const CLI::Option* service =
      token->add_option("--service", "With --claim: the one that is good only for this service")
          ->type_name("NAME")
          ->needs("--claim")
          ->check([](const std::string& text) { return is_token_name(text) ? "" : "not a name"; });
  token->callback([path, change, claim, owner, service] {
    const ClusterKey own = read_key_file(*path).cluster.front();
    if (*service)
      return fmt::print(
          "{}\n", services_token(own, service->as<std::string>(), *owner ? owner->as<std::string>() : ""));
    if (*owner) return fmt::print("{}\n", owners_token(own, owner->as<std::string>()));
    const auto derive = *claim ? claim_token : read_token;
    fmt::print("{}\n", (*change ? change_token : derive)(own));
  });
  for (CLI::App* command : key->get_subcommands({}))
    command->add_option("FILE", *path, "The key file")->required();
}

}  // namespace

void add_setup_commands(CLI::App& app) {
  add_init(app);
  add_certificates(app);
  add_config(app);
  add_key(app);
  add_etcd(app);
}

}  // namespace ff::cli
