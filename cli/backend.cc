// `backend`: add, list, weigh, drain and retire game servers.
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include "commands.h"
#include "control/operate/reports.h"
#include "control/operate/starter.h"
#include "control/replace_file.h"
#include "io/descriptor.h"
#include "operator_session.h"
#include "table.h"

namespace ff::cli {
namespace {

using nlohmann::json;

constexpr const char* kBackendForm = "SITE/HOST/BACKEND, or SITE/HOST for all of the host's";
constexpr const char* kDrainForm = "SITE/HOST/BACKEND, or SITE/HOST or SITE for all of its backends";

struct Target {
  explicit Target(Session& session) {
    const std::vector<std::string> parts = session.target_parts(kBackendForm, 2, 3);
    site = parts[0];
    site_id = session.operations.site_named(site);
    host = parts[1];
    if (parts.size() == 3) backend = parts[2];
  }

  // Asks the host's agent for its status.
  const SurveyedHost& ask(Session& session, Survey& survey) const {
    const SurveyedHost& found = survey.sites[site_id].host(host);
    session.surveyor.ask_hosts(survey,
                               [&](const HostRecord& one) { return one.node.id == found.record.node.id; });
    return found;
  }

  std::string site;
  SiteId site_id = 0;
  std::string host;
  std::optional<std::string> backend;
};

// It asks few nodes, so that a fleet manager's many calls stay cheap.
Survey close_backends(Session& session, const Target& target,
                      const std::function<bool(const Premise&)>& write) {
  Survey survey = session.surveyor.read(session.operations);
  session.surveyor.ask_near_forwarders(survey);
  session.change(survey, [&] {
    const SurveyedHost& host =
        target.backend ? target.ask(session, survey) : survey.sites[target.site_id].host(target.host);
    session.heed(against_closing_backends(survey, {&host, 1}, target.backend));
    Premise premise = premise_of_closing(survey, {&host, 1}, target.backend);
    premise.backends.emplace();
    for (const BackendRecord& backend : host.record.backends) premise.backends->insert(backend.name);
    return write(premise);
  });
  return survey;
}

DrainProgress connections_left(const json& status, const std::optional<std::string>& only) {
  if (status.is_null()) return {};
  uint64_t left = 0;
  uint64_t claims = 0;
  bool heard = true;
  for (const json& backend : status["backends"]) {
    if (only && backend["name"] != *only) continue;
    left += backend["holds"].get<uint64_t>();
    if (only) left += backend.value("inherited_holds", uint64_t{0});
    claims += backend.value("claims", uint64_t{0});
    heard = heard && backend["draining"];
  }
  return {left, heard, claims};
}

bool names_a_site(const Session& session) { return session.options.target.find('/') == std::string::npos; }

DrainProgress connections_left_in(SiteId site, Session& session) {
  Survey survey = session.surveyor.read(session.operations);
  session.surveyor.ask_hosts(survey, [&](const HostRecord& host) { return host.node.site == site; });
  DrainProgress sum{0, true};
  for (const SurveyedHost& host : survey.sites[site].hosts) {
    const DrainProgress one = connections_left(host.status, {});
    if (!one.left) return {};
    sum = {sum.left.value_or(0) + *one.left, sum.heard && one.heard, sum.claims + one.claims};
  }
  return sum;
}

void drain_site(Session& session) {
  const std::string& name = session.options.target;
  const SiteId site = session.operations.site_named(name);
  Survey survey = session.surveyor.read(session.operations);
  session.surveyor.ask_near_forwarders(survey);
  session.change(survey, [&] {
    const std::vector<SurveyedHost>& hosts = survey.sites[site].hosts;
    session.heed(against_closing_backends(survey, hosts, {}));
    return session.operations.set_servers_draining(name, true, premise_of_closing(survey, hosts, {}));
  });
  follow_drain(session, "connections", [&] { return connections_left_in(site, session); });
}

void drain(Session& session) {
  if (names_a_site(session)) return drain_site(session);
  const Target target(session);
  Survey survey = close_backends(session, target, [&](const Premise& premise) {
    return session.operations.set_backend_draining(target.site, target.host, target.backend, true, premise);
  });
  follow_drain(session, "connections",
               [&] { return connections_left(target.ask(session, survey).status, target.backend); });
}

void undrain(Session& session) {
  bool with_site = false;
  if (names_a_site(session)) {
    session.require_member(session.operations.site_named(session.options.target));
    session.operations.set_servers_draining(session.options.target, false);
  } else {
    const Target target(session);
    session.operations.set_backend_draining(target.site, target.host, target.backend, false);
    with_site = session.surveyor.read(session.operations).sites[target.site_id].servers_draining;
  }
  session.report(
      session.options.target + (with_site ? " is still draining, with its site" : " is no longer draining"),
      {{"draining", with_site}});
}

void weigh(Session& session, const std::string& text) {
  const Target target(session);
  std::optional<uint32_t> weight;
  if (text != "default" && !absl::SimpleAtoi(text, &weight.emplace())) {
    throw InputError(
        fmt::format("expected a weight from 0 to {}, or \"default\", found {:?}", kMaxWeight, text));
  }
  const auto write = [&](const Premise& premise) {
    return session.operations.set_backend_weight(target.site, target.host, target.backend, weight, premise);
  };
  const auto has_none_of_its_own = [&] {
    const std::vector<BackendRecord> own =
        session.operations.registered_backends(target.site_id, target.host, target.backend);
    return std::ranges::count(own, 0, &BackendRecord::weight) > 0;
  };
  if (weight ? weight == 0 : has_none_of_its_own()) {
    close_backends(session, target, write);
  } else {
    write({});
  }
  session.report(
      fmt::format("{} has {}", session.options.target, weight ? "weight " + text : "the weight in its file"),
      {{"weight", weight ? json(*weight) : json()}});
}

void retire(Session& session) {
  const Target target(session);
  if (target.backend)
    throw InputError("a host is retired whole, as SITE/HOST; to take one backend out, drain it");
  Survey survey = session.surveyor.read(session.operations);
  NodeId checked = NodeId::kNone;
  // A host that fell silent is no longer registered, but may have left its drains.
  if (std::ranges::count(survey.sites[target.site_id].hosts, target.host,
                         [](const SurveyedHost& one) { return one.record.name; }) > 0) {
    const SurveyedHost& host = target.ask(session, survey);
    checked = host.record.node.id;
    session.heed(against_retiring_host(host));
    session.heed_patiently([&] {
      survey.view = nullptr;
      session.surveyor.ask_near_forwarders(survey);
      if (survey.view.is_null()) session.surveyor.ask_forwarders(survey);
      session.surveyor.renew_view(survey);
      return against_taking_for_stopped(survey, host.record.node, host.record.name);
    });
  }
  session.operations.retire_host(target.site, target.host,
                                 session.options.force ? std::nullopt : std::optional(checked));
  session.report(session.options.target + " is retired", {{"retired", true}});
}

void list(Session& session) {
  session.confirm();
  Survey survey = session.surveyor.read(session.operations);
  const std::string prefix = session.options.target.empty() ? "" : session.options.target + "/";
  for (SurveyedSite& site : survey.sites) {
    std::erase_if(site.hosts, [&](const SurveyedHost& host) {
      return !fmt::format("{}/{}/", site.name, host.record.name).starts_with(prefix);
    });
  }
  session.surveyor.ask_hosts(survey, [](const HostRecord& /*any*/) { return true; });
  const json rows = backend_report(survey, session.with_applied_services().settings.services);
  if (rows.empty() && !prefix.empty())
    throw InputError(fmt::format("no site or host {:?} has backends", session.options.target));
  session.options.json
      ? print_json(rows)
      : print_table(rows, {"name", "service", "weight", "draining", "healthy", "packet_path", "connections"});
}

void add(Session& session, NewBackend backend) {
  const Config& config = session.config;
  backend.name = session.options.target;
  // The file is replaced, so the lock that keeps two additions apart is on its folder.
  const Descriptor folder(open(config.path.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  checked(flock(folder.get(), LOCK_EX), "lock the file's folder");
  replace_file(config.path, with_backend(read_small_file(config.path), config.path, backend));
  try {
    if (!config.admin) throw std::runtime_error("node.admin is not set");
    session.surveyor.admins().reload(reachable_admin(*config.admin, config.node.address));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{} is in {}, and serves once the agent reloads or starts with that file; {}",
                    backend.name, config.path.string(), error.what()));
  }
  const std::string name =
      fmt::format("{}/{}/{}", config.sites[config.node.site], config.agent.name, backend.name);
  session.report_unconfirmed(name + " is added", {{"name", name}});
}

}  // namespace

void add_backend_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("backend", "Add, list, weigh, drain and retire game servers")
                         ->require_subcommand(1);
  add_operator_command(group, "list", "List backends", list)
      .target("Only those of this SITE or SITE/HOST", false);

  const auto fresh = std::make_shared<NewBackend>();
  OperatorCommand adding = add_operator_command(
      group, "add", "Add a backend to an agent's file, on its host, and reload the agent",
      [fresh](Session& session) { add(session, *fresh); });
  adding.target("The backend's name");
  adding->add_option("--service", fresh->service, "Needed if the fabric has more than one");
  adding->add_option("--weight", fresh->weight, "Default: 100");
  adding->add_option("--check", fresh->tcp_check, "An ADDRESS:PORT that must accept TCP connections");

  const auto weight = std::make_shared<std::string>();
  add_operator_command(group, "weight", "Set a backend's share of new connections",
                       [weight](Session& session) { weigh(session, *weight); })
      .target(kBackendForm)
      .forceable()
      ->add_option("WEIGHT", *weight, "0 to 10000, or \"default\" for the one in the agent's file")
      ->required();

  add_operator_command(group, "drain", "Stop new connections; the old ones go on", drain)
      .target(kDrainForm)
      .forceable()
      .waitable();
  add_operator_command(group, "undrain", "Take new connections again", undrain).target(kDrainForm);
  add_operator_command(group, "retire", "Declare that a host has stopped for good", retire)
      .target("SITE/HOST")
      .forceable();
}

}  // namespace ff::cli
