// `site`, and the subcommands of `forwarder`: take forwarders out of service and back.
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <thread>

#include "commands.h"
#include "control/operate/reports.h"
#include "control/operate/shortfalls.h"
#include "io/clock.h"
#include "operator_session.h"
#include "table.h"

namespace ff::cli {
namespace {

constexpr Duration kRateWindow = 1s;
constexpr Duration kViewLasts = 100ms;

// A site, or one of its forwarders.
struct SiteTarget {
  std::string name;
  SiteId site = 0;
  std::optional<uint16_t> forwarder;
};

SiteTarget site_target(Session& session) {
  return {session.options.target, session.operations.site_named(session.options.target)};
}

SiteTarget forwarder_target(Session& session) {
  const std::vector<std::string> parts = session.target_parts("SITE/NUMBER", 2, 2);
  uint32_t number = 0;
  if (!absl::SimpleAtoi(parts[1], &number) || number >= kMaxForwardersPerSite) {
    throw InputError(fmt::format("{:?} is not a forwarder's number", parts[1]));
  }
  return {parts[0], session.operations.site_named(parts[0]), number};
}

bool set_draining(Session& session, const SiteTarget& target, bool draining, const Premise& premise = {}) {
  return target.forwarder
             ? session.operations.set_forwarder_draining(target.name, *target.forwarder, draining, premise)
             : session.operations.set_site_draining(target.name, draining, premise);
}

// `left` is the count of players' packets since the forwarders started.
DrainProgress count_packets(Session& session, Survey& survey, const SiteTarget& target) {
  session.surveyor.ask_forwarders(survey, target.site);
  uint64_t packets = 0;
  bool withdrawn = true;
  const SurveyedSite& site = survey.sites[target.site];
  for (const SurveyedForwarder& forwarder : site.forwarders) {
    if (target.forwarder && !site.forwarder(*target.forwarder).shares_route_with(forwarder.record.number))
      continue;
    if (forwarder.status.is_null()) return {};
    packets += forwarder.status["counters"]["player_packets"].get<uint64_t>();
    withdrawn = withdrawn && forwarder.status["announcement"] == "withdrawn";
  }
  return {packets, withdrawn};
}

// A drain has ended when the routers send no more players.
DrainProgress packet_rate(Session& session, Survey& survey, const SiteTarget& target) {
  const DrainProgress before = count_packets(session, survey, target);
  if (!before.left) return {};
  std::this_thread::sleep_for(kRateWindow);
  const DrainProgress after = count_packets(session, survey, target);
  if (!after.left || *after.left < *before.left) return {};  // One that has restarted counts from 0.
  return {*after.left - *before.left, after.heard};
}

void drain(Session& session, const SiteTarget& target) {
  Survey survey = session.survey();
  session.change(survey, [&] {
    if (target.forwarder) survey.sites[target.site].forwarder(*target.forwarder);  // Throws if there is none.
    session.heed(against_draining(survey, target.site, target.forwarder));
    // Whoever waits for the end means to stop it. Until then it still sends replies.
    if (target.forwarder && session.options.wait)
      session.heed(lack_of_exits(survey, {Loss::Kind::kForwarder, target.site, target.forwarder}));
    return set_draining(session, target, true, {survey.read_at});
  });
  follow_drain(session, "packets a second", [&] { return packet_rate(session, survey, target); });
}

void undrain(Session& session, const SiteTarget& target) {
  if (!target.forwarder) session.require_member(target.site);
  set_draining(session, target, false);
  Survey survey = session.surveyor.read(session.operations);
  const SurveyedSite& site = survey.sites[target.site];
  std::string with = site.draining ? "its site" : "";
  if (target.forwarder && with.empty() &&
      std::ranges::any_of(site.forwarders, &SurveyedForwarder::draining)) {
    session.surveyor.ask_forwarders(survey, target.site);
    if (const SurveyedForwarder* drained = site.drained_thread_of(*target.forwarder))
      with = fmt::format("{}/{} of its process", site.name, drained->record.number);
  }
  session.report(
      session.options.target + (with.empty() ? " is no longer draining" : " is still draining, with " + with),
      {{"draining", !with.empty()}});
}

void remove_forwarder(Session& session) {
  const SiteTarget target = forwarder_target(session);
  const uint16_t number = target.forwarder.value_or(0);
  std::optional<NodeId> checked;
  session.heed_patiently([&] {
    Survey survey = session.survey();
    session.surveyor.renew_view(survey);
    checked = survey.sites[target.site].forwarder(number).record.node.id;
    return against_removing_forwarder(survey, target.site, number);
  });
  session.operations.remove_forwarder(target.name, number, checked);
  session.report(session.options.target + " is removed", {{"removed", true}});
}

void list_forwarders(Session& session) {
  session.confirm();
  const nlohmann::json rows = forwarder_report(session.survey());
  session.options.json ? print_json(rows)
                       : print_table(rows, {"name", "address", "announcement", "packet_path", "draining",
                                            "seats", "seats_caught_up", "votes", "version", "keys"});
}

// A site of many hosts takes long, and may come back meanwhile.
void retire_surveyed(Session& session, Survey& survey, SiteId site) {
  Time viewed_at = clock_now();
  const auto check_again = [&](const NodeInfo& node, const std::string& name) {
    if (session.options.force) return;
    if (clock_now() - viewed_at >= kViewLasts) {
      session.surveyor.renew_view(survey);
      viewed_at = clock_now();
    }
    if (const Objection objection = against_taking_for_stopped(survey, node, name))
      session.heed(fmt::format("{}; only the nodes before it are retired", *objection));
  };
  for (const SurveyedHost& host : survey.sites[site].hosts) {
    check_again(host.record.node, host.record.name);
    session.operations.retire(host.record);
  }
  for (const SurveyedForwarder& forwarder : survey.sites[site].forwarders) {
    check_again(forwarder.record.node, fmt::format("forwarder {}", forwarder.record.number));
    session.operations.retire(forwarder.record);
  }
}

void retire_site(Session& session) {
  const SiteTarget target = site_target(session);
  Survey survey = session.options.force ? session.surveyor.read(session.operations) : Survey();
  session.heed_patiently([&] {
    survey = session.survey();
    session.surveyor.ask_hosts(survey, [&](const HostRecord& host) { return host.node.site == target.site; });
    const Survey later = session.surveyor.read(session.operations);
    session.surveyor.renew_view(survey);
    const Objection objection = against_retiring_site(survey, target.site);
    return objection ? objection : against_newcomers(survey.sites[target.site], later.sites[target.site]);
  });
  retire_surveyed(session, survey, target.site);
  session.report(fmt::format("the hosts and forwarders of {} are retired", target.name), {{"retired", true}});
}

void add_drains(CLI::App& group, const std::string& form, SiteTarget (*target_of)(Session&)) {
  add_operator_command(group, "drain", "Withdraw the route, so that players move; voting goes on",
                       [target_of](Session& session) { drain(session, target_of(session)); })
      .target(form)
      .forceable()
      .waitable();
  add_operator_command(group, "undrain", "Announce the route again", [target_of](Session& session) {
    undrain(session, target_of(session));
  }).target(form);
}

}  // namespace

void add_site_commands(CLI::App& app) {
  CLI::App& site =
      *app.add_subcommand("site", "Add, drain, retire or remove a whole site")->require_subcommand(1);
  add_drains(site, "SITE", site_target);
  add_operator_command(site, "retire", "Declare that all of a dark site's nodes have stopped", retire_site)
      .target("SITE")
      .forceable();

  CLI::App& forwarder = *app.get_subcommand("forwarder");
  add_operator_command(forwarder, "list", "List the registered forwarders", list_forwarders);
  add_drains(forwarder, "SITE/NUMBER", forwarder_target);
  add_operator_command(forwarder, "remove", "Forget a forwarder that has stopped for good", remove_forwarder)
      .target("SITE/NUMBER")
      .forceable();
}

}  // namespace ff::cli
