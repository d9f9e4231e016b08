#include "control/admin/own_verdicts.h"

#include "control/operate/safety.h"

namespace ff {
namespace {

Survey own_survey(const nlohmann::json& status, const ControlStatus& control) {
  Survey survey =
      survey_of(control.registry.membership, *control.registry.marks, control.config->settings.services);
  survey.view = status;
  for (SurveyedForwarder& forwarder : survey.sites[control.config->node.site].forwarders) {
    if (status["self"]["id"] == nlohmann::json(forwarder.record.node.id)) forwarder.status = status;
  }
  return survey;
}

}  // namespace

nlohmann::json can_lose_each_site(const nlohmann::json& status, const ControlStatus& control) {
  std::optional<Survey> survey;
  if (control.registry.marks && status["etcd_reachable"]) survey = own_survey(status, control);
  nlohmann::json verdicts = nlohmann::json::object();
  for (SiteId id = 0; id < status["sites"].size(); ++id) {
    const nlohmann::json& site = status["sites"][id];
    if (site["standing"] != "removed")
      verdicts[site["name"].get<std::string>()] = survey && !against_losing_site(*survey, id);
  }
  return verdicts;
}

}  // namespace ff
