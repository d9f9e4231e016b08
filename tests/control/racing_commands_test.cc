// Two guarded commands run at once, in every order of their reads and writes.
#include "control/operate/safety.h"
#include "tests/control/registry_fixture.h"

namespace ff::test {
namespace {

enum class Command : uint8_t {
  kDrainSite,
  kDrainForwarder,
  kDrainServers,
  kDrainHost,
  kWeighHost,
  kRemoveSite
};
constexpr std::array kCommands{Command::kDrainSite, Command::kDrainForwarder, Command::kDrainServers,
                               Command::kDrainHost, Command::kWeighHost,      Command::kRemoveSite};

// Site 0 is drained, so the commands on sites 1 and 2 contend for the last way in and the last backend.
class RacingCommands : public WithEtcd {
 protected:
  RacingCommands() {
    for (int site = 0; site < 3; ++site) {
      Node(forwarder(site)).join();
      Node(agent(site)).join();
    }
    operations_.set_site_draining("s0", true);
    operations_.set_servers_draining("s0", true);
  }

  Survey survey() {
    Survey seen = surveyor_.read(operations_);
    for (SurveyedSite& site : seen.sites) {
      seen.view["sites"].push_back({{"health", "alive"}, {"settled", true}});
      site.forwarders.at(0).status = {{"announcement", "preferred"}};
    }
    return seen;
  }

  // False if it must look again.
  bool decide(Command command, SiteId site, const Survey& seen) {
    const std::string& name = seen.sites[site].name;
    const std::vector<SurveyedHost>& hosts = seen.sites[site].hosts;
    if (command == Command::kDrainSite)
      return against_draining(seen, site, {}) || operations_.set_site_draining(name, true, {seen.read_at});
    if (command == Command::kDrainForwarder)
      return against_draining(seen, site, 0) ||
             operations_.set_forwarder_draining(name, 0, true, {seen.read_at});
    if (command == Command::kRemoveSite)
      return against_removing_site(seen, site) ||
             operations_.remove_site(site, *seen.membership, premise_of_removing(seen, site));
    if (against_closing_backends(seen, hosts, {})) return true;
    const Premise premise = premise_of_closing(seen, hosts, {});
    if (command == Command::kDrainServers) return operations_.set_servers_draining(name, true, premise);
    if (command == Command::kDrainHost)
      return operations_.set_backend_draining(name, "h0", {}, true, premise);
    return operations_.set_backend_weight(name, "h0", {}, 0, premise);
  }

  bool serves_players() {
    bool has_way_in = false;
    bool has_backend = false;
    for (const SurveyedSite& site : survey().sites) {
      const BackendRecord& backend = site.hosts.at(0).record.backends.at(0);
      has_way_in |= !site.forwarders.at(0).draining;
      has_backend |= !backend.draining && backend.weight > 0;
    }
    return has_way_in && has_backend;
  }

  void undo() {
    const KeySpace& keys = operations_.keys();
    etcd::Txn txn = etcd::Txn().erase(keys.site_record());
    for (const SiteId site : {1, 2})
      txn.erase(keys.drain(site)).erase(keys.drained_servers(site)).erase(keys.overrides(site, "h0"));
    run(txn);
  }

  const Config config_ = forwarder();
  Operator operations_{config_, 60s};
  Surveyor surveyor_{config_};
};

TEST_F(RacingCommands, LeaveAWayInAndABackend) {
  for (const Command first : kCommands) {
    for (const Command second : kCommands) {
      for (const bool reads_early : {true, false}) {
        const Survey early = survey();
        ASSERT_TRUE(decide(first, 1, early));
        ASSERT_GT(survey().read_at, early.read_at);
        ASSERT_TRUE((reads_early && decide(second, 2, early)) || decide(second, 2, survey()));
        EXPECT_TRUE(serves_players()) << int{fmt::underlying(first)} << ", " << int{fmt::underlying(second)};
        undo();
      }
    }
  }
}

}  // namespace
}  // namespace ff::test
