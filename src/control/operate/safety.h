// Whether a fabric can stand a change or a loss. Each function returns its objection, if it has one.
#pragma once

#include "control/operate/survey.h"

namespace ff {

using Objection = std::optional<std::string>;

// The site is alive, and its homes have caught up.
bool is_voting(const Survey& survey, SiteId site);
size_t voting_sites(const Survey& survey);
// A majority of the sites votes, and so does one of every panel.
bool has_quorum(const Survey& survey);

// To the sudden loss of any one site. Without etcd only the votes are known, so the lack of one proves
// little.
Objection against_losing_a_site(const Survey& survey);
Objection against_losing_site(const Survey& survey, SiteId site);

// With no `forwarder`, the change is to all of the site's.
Objection against_draining(const Survey& survey, SiteId site, std::optional<uint16_t> forwarder);
Objection against_removing_forwarder(const Survey& survey, SiteId site, uint16_t forwarder);
Objection against_retiring_site(const Survey& survey, SiteId site);
// The stewards carry out a change of the sites or the copies, and need a quorum for it.
Objection against_changing_sites(const Survey& survey);
Objection against_removing_site(const Survey& survey, SiteId site);
// What must still be so when it is written.
Premise premise_of_removing(const Survey& survey, SiteId site);
// A node that has only just registered in a dead site still passes for dead.
Objection against_newcomers(const SurveyedSite& surveyed, const SurveyedSite& later);

// To a drain, or a weight of 0. With no `backend`, it is for all of the host's.
Objection against_closing_backends(const Survey& survey, std::span<const SurveyedHost> hosts,
                                   const std::optional<std::string>& backend);
// What must still be so when it is written.
Premise premise_of_closing(const Survey& survey, std::span<const SurveyedHost> hosts,
                           const std::optional<std::string>& backend);
Objection against_retiring_host(const SurveyedHost& host);
// An admin port is also silent behind a firewall, or to an outdated key, so the forwarders must also have
// declared the node dead, and a host's grace must be over.
Objection against_taking_for_stopped(const Survey& survey, const NodeInfo& node, const std::string& name);

}  // namespace ff
