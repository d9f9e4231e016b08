// What an operator's command can learn of a fabric: etcd's record, and the word of the nodes in reach.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "control/operate/admin_client.h"
#include "control/registry/operator.h"

namespace ff {

struct SurveyedForwarder {
  ForwarderRecord record;
  bool draining = false;
  std::optional<Endpoint> admin;
  nlohmann::json status;  // Null if it was not asked or did not answer.

  // The forwarder of its site with that number is this one, or by its status a thread of the same process.
  bool shares_route_with(uint16_t number) const;
};

struct SurveyedHost {
  HostRecord record;
  std::optional<Endpoint> admin;
  nlohmann::json status;  // Likewise.
};

struct SurveyedSite {
  std::string name;
  bool draining = false;
  bool servers_draining = false;
  std::vector<SurveyedForwarder> forwarders;
  std::vector<SurveyedHost> hosts;
  std::shared_ptr<const Seating> seating;
  std::string standing = "member";

  const SurveyedForwarder& forwarder(uint16_t number) const;  // Both throw InputError if there is none.
  const SurveyedHost& host(const std::string& host_name) const;
  // One whose drain withdraws the route of the forwarder with that number, or null.
  const SurveyedForwarder* drained_thread_of(uint16_t number) const;
};

struct Survey {
  std::vector<SurveyedSite> sites;
  Revision revision = Revision::kNone;  // kNone if etcd did not answer; the sites are then empty.
  EtcdRevision read_at = EtcdRevision::kNone;
  std::string etcd_alarm;  // Why etcd takes no writes, if it was asked and does not.
  // The status of the forwarder that hears the most sites, or null. It says which are alive and caught up.
  nlohmann::json view;

  std::shared_ptr<const Membership> membership{};  // Null if etcd did not answer.
  std::vector<Service> services{};                 // By number.
  std::set<ServiceId> once_served{};               // By a host that is no longer registered.
  std::vector<std::string> etcd_machines{};        // As in etcd::Cluster, if it was asked.
  std::vector<std::string> etcd_members_behind{};  // As in etcd::members_behind, likewise.

  Roll roll() const {
    const auto is_on_it = [&](SiteId site) {
      return sites[site].standing == "member" || sites[site].standing == "leaving";
    };
    return {SiteSet::first(sites.size()).where(is_on_it)};
  }
  size_t quorum() const { return roll().majority(); }
  // Takes what the nodes told an earlier survey.
  void recall(const Survey& earlier);
};

// What etcd knows. No node has been asked.
Survey survey_of(const std::shared_ptr<const Membership>& membership, const Marks& marks,
                 std::vector<Service> services);

absl::flat_hash_set<NodeId> nodes_listed(const nlohmann::json& view, const char* list);
// By the survey's view.
bool has_health(const Survey& survey, SiteId site, const char* health);
bool is_listed(const Survey& survey, const char* list, const NodeInfo& node);
bool is_dead(const Survey& survey, const NodeInfo& node);
// It is dead, and no player waits for its return.
bool is_given_up(const Survey& survey, const NodeInfo& node);

class Surveyor {
 public:
  explicit Surveyor(const Config& config) : config_(config), admins_(config) {}

  // From etcd alone.
  Survey read(Operator& operations) const;
  // From the configuration's own node alone, for when etcd does not answer.
  Survey without_etcd();

  // With no `site`, those of every site.
  void ask_forwarders(Survey& survey, std::optional<SiteId> site = {});
  // Enough for a view: a few of the configuration's own site, and its own node.
  void ask_near_forwarders(Survey& survey);
  // Asks again only those that have answered, which is quick. A wait for silent nodes outdates a view.
  void renew_view(Survey& survey);
  void ask_hosts(Survey& survey, absl::FunctionRef<bool(const HostRecord&)> wanted);
  // These leave out the nodes that a view has for silent, which would only make the operator wait.
  void ask_live_hosts(Survey& survey);
  void ask_live_forwarders(Survey& survey, const nlohmann::json& earlier_view);

  AdminClient& admins() { return admins_; }

 private:
  template <typename Node>
  void ask(const std::vector<Node*>& nodes);
  void take_view(Survey& survey, const std::vector<SurveyedForwarder*>& forwarders);

  const Config& config_;
  AdminClient admins_;
};

}  // namespace ff
