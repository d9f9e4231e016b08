// `site add`, `site remove` and `site copies`: change the sites of a running fabric, and how many vote.
#include <fmt/ranges.h>

#include <thread>

#include "commands.h"
#include "control/operate/site_removal.h"
#include "io/clock.h"
#include "membership/panel_plan.h"
#include "operator_session.h"

namespace ff::cli {
namespace {

constexpr Duration kBetweenLooks = 250ms;
constexpr Duration kVotesMoveWithin = 2min;

// Shows each new obstacle until there is none. Only --wait waits without end.
void await_change(const Session& session, const std::function<std::string()>& obstacle) {
  const OperatorOptions& options = session.options;
  const Time start = clock_now();
  std::string shown;
  for (std::string found = obstacle(); !found.empty(); found = obstacle()) {
    const Duration waited = clock_now() - start;
    if (options.wait ? options.timeout_s > 0 && waited > options.timeout_s * 1s : waited > kVotesMoveWithin)
      throw std::runtime_error(fmt::format("the change has not ended in time, and goes on: {}", found));
    if (std::exchange(shown, found) != found) fmt::print(stderr, "waiting: {}\n", found);
    std::this_thread::sleep_for(kBetweenLooks);
  }
}

std::string unfinished_change(Session& session, const std::string& joining = "") {
  const Survey survey = session.survey();
  if (survey.view.is_null())
    throw std::runtime_error(
        "cannot wait, since no forwarder's admin port answers from here; the change goes on");
  const SiteRecord& record = survey.membership->site_record;
  if (const std::optional<SiteId> site = record.find(joining); site && !record.roll.has(*site))
    return fmt::format("no forwarder of {} is heard yet", joining);
  const bool is_done =
      survey.view["revision"] >= survey.revision && survey.view["panels_in_place"] == true &&
      std::ranges::all_of(survey.view["sites"], [](const nlohmann::json& site) {
        return site["settled"] == true || site["health"] == "dead" || site["standing"] != "member";
      });
  return is_done ? "" : "votes are moving between sites";
}

void add_site(Session& session) {
  const std::string& name = session.options.target;
  if (!is_plain_name(name))
    throw InputError(fmt::format("{:?} is no name for a site: use letters, digits, '.', '_' and '-'", name));
  Survey survey = session.survey();
  session.change(survey, [&] {
    const SiteRecord& record = survey.membership->site_record;
    if (const std::optional<SiteId> site = record.find(name); site && record.members.has(*site)) return true;
    session.heed(against_changing_sites(survey));
    return session.operations.add_site(name, *survey.membership);
  });
  survey = session.surveyor.read(session.operations);
  const std::vector<std::string> names = survey.membership->site_record.names;
  const SurveyedSite& site = survey.sites[session.operations.site_named(name)];
  const bool has_drains = site.draining || site.servers_draining ||
                          std::ranges::any_of(site.forwarders, &SurveyedForwarder::draining);
  if (has_drains) fmt::print(stderr, "Your own drains in {} stay until you undrain them.\n", name);
  if (session.options.wait) await_change(session, [&] { return unfinished_change(session, name); });
  session.report(fmt::format("{} is added. Its nodes' files need: sites = {}", name, names),
                 {{"added", true}, {"draining", has_drains}, {"sites", names}});
}

void remove_site(Session& session) {
  const std::string& name = session.options.target;
  const SiteId site = session.operations.site_named(name);
  Survey survey = session.survey();
  session.change(survey, [&] {
    if (!survey.membership->site_record.members.has(site)) return true;
    session.heed(against_removing_site(survey, site));
    return session.operations.remove_site(site, *survey.membership, premise_of_removing(survey, site));
  });
  SiteRemoval removal(session.operations, session.surveyor, site, session.options.force);
  SiteRemoval::Progress progress;
  await_change(session, [&] {
    progress = removal.advance();
    return progress.stage == SiteRemoval::Stage::kBusy || session.options.wait ? progress.obstacle : "";
  });
  const bool is_done = progress.stage == SiteRemoval::Stage::kDone;
  session.report(
      is_done ? name + " is removed"
              : fmt::format("{} no longer votes, and is draining: {}. Run this again later, or with --wait",
                            name, progress.obstacle),
      {{"removed", is_done}, {"draining", !is_done}});
}

void set_copies(Session& session, size_t copies, const std::string& panels) {
  Survey survey = session.survey();
  session.change(survey, [&] {
    session.heed(against_changing_sites(survey));
    const bool is_central = terms_in_force(*survey.membership, session.config.settings.panels).central;
    return session.operations.set_panel_terms({copies, panels.empty() ? is_central : panels == "central"},
                                              *survey.membership);
  });
  if (session.options.wait) await_change(session, [&] { return unfinished_change(session); });
  const size_t kept = std::min(copies, survey.membership->site_record.electors().size());
  session.report(fmt::format("the fabric {} {} copies{}", session.options.wait ? "keeps" : "is changing to",
                             kept, kept < copies ? ", until it has more sites" : ""),
                 {{"copies", copies}});
}

}  // namespace

void add_site_changes(CLI::App& app) {
  CLI::App& site = *app.get_subcommand("site");
  add_operator_command(site, "add", "Let a new site's nodes join, or undo a removal", add_site)
      .target("SITE")
      .forceable()
      .waitable();
  add_operator_command(site, "remove", "Drain a site, and take it out of the fabric for good", remove_site)
      .target("SITE")
      .forceable()
      .waitable();

  const auto terms = std::make_shared<std::pair<size_t, std::string>>();
  OperatorCommand copies =
      add_operator_command(site, "copies", "Change how many sites record each connection",
                           [terms](Session& session) { set_copies(session, terms->first, terms->second); });
  copies.forceable().waitable();
  copies->add_option("COPIES", terms->first, "Or every site, if those are fewer")
      ->required()
      ->check(CLI::Range(kFewestCopies, kMaxSites));
  copies->add_option("--panels", terms->second, "Which sites, if those are not all")
      ->check(CLI::IsMember({"anchored", "central"}));
}

}  // namespace ff::cli
