// Applied services: their file, their numbers, their record in etcd, and the nodes' copies.
#include <future>

#include "control/claim_request.h"
#include "control/operate/claim_list.h"
#include "control/services/apply.h"
#include "control/services/local_backends.h"
#include "control/services/token_names.h"
#include "fabric/placement/backends.h"
#include "tests/control/registry_fixture.h"

namespace ff::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::string service_table(const std::string& name, int port, const std::string& more = "") {
  return fmt::format(
      "[[service]]\nname = {:?}\naddresses = ['198.51.100.1']\nprotocols = ['udp']\nports = [{}]\n{}\n", name,
      port, more);
}

ServiceList services_named(const std::vector<std::string>& names) {
  std::string text;
  for (int port = 1; const std::string& name : names) text += service_table(name, port++);
  return read_service_file(text, "services.toml");
}

std::vector<Service> removed(const std::vector<std::string>& names) {
  std::vector<Service> services;
  services.reserve(names.size());
  for (const std::string& name : names) services.push_back({.name = name});
  return services;
}

std::vector<std::string> names_in(const ServiceList& list) {
  std::vector<std::string> names;
  for (const Service& one : list.services) names.push_back(one.addresses.empty() ? "-" + one.name : one.name);
  return names;
}

TEST(ServiceFile, SurvivesEtcdWithEveryKey) {
  const ServiceList list =
      read_service_file(service_table("game", 7,
                                      "udp_goodbye = \"it's\\n\\u0000é\"\naffinity = { offset = 1, length = "
                                      "6 }\nudp_timeout_ms = 1e4\n[service.limits]\ntable_share = 0.1"),
                        "file");
  const ServiceRecord read =
      decode_services({"key", encode(ServiceRecord{.in_force = list}), EtcdRevision{1}});
  EXPECT_EQ(read.in_force.services, list.services);
  EXPECT_EQ(read_service_file("[[service]]\n" + read.in_force.tables.at(0), "shown").services, list.services);
}

TEST(ServiceFile, SurvivesEtcdWithAnyCharacterInItsGoodbye) {
  for (int code = 0; code < 256; ++code) {
    const ServiceList list = read_service_file(
        service_table("game", 7, fmt::format("udp_goodbye = \"bye\\u{:04x}\"", code)), "file");
    EXPECT_EQ(
        decode_services({"key", encode(ServiceRecord{.in_force = list}), EtcdRevision{1}}).in_force.services,
        list.services)
        << code;
  }
}

TEST(ServiceFile, MayHaveNoUnknownKeyThoughTheRecordMay) {
  EXPECT_THAT([] { read_service_file(service_table("game", 7, "colour = 1"), "file"); },
              ThrowsMessage<InputError>(HasSubstr("file:6: service[0].colour: unknown key")));
  EXPECT_THROW(read_service_file("", "file"), InputError);
  EXPECT_THROW(read_service_file(service_table("a", 7) + service_table("b", 7), "file"), InputError);
  EXPECT_THROW(read_service_file(service_table("a", 7) + "[[servce]]", "file"), InputError);
  EXPECT_THAT(names_in(read_service_file(agent_file({"http://127.0.0.1:1"}), "file")), ElementsAre("game"));
  ServiceList list = services_named({"game"});
  list.tables[0] += "colour = 1\n";
  EXPECT_EQ(
      decode_services({"key", encode(ServiceRecord{.in_force = list}), EtcdRevision{1}}).in_force.services,
      list.services);
}

TEST(ServiceFile, SaysWhereDatagramsNameTheirServer) {
  const auto place_of = [](const std::string& affinity) {
    return read_service_file(service_table("game", 7, "affinity = " + affinity), "file")
        .services.at(0)
        .id_place;
  };
  EXPECT_EQ(place_of("'quic'"), IdPlace::of_quic());
  EXPECT_EQ(place_of("{ offset = 0, length = 8 }"), (IdPlace{0, 8}));
  for (const char* bad :
       {"{ offset = 0 }", "{ offset = 0, length = 3 }", "{ offset = 0, length = 8, x = 1 }", "7"})
    EXPECT_THROW(place_of(bad), InputError) << bad;
}

TEST(ServiceNumbers, StayWithTheirNames) {
  EXPECT_THAT(names_in(numbered(services_named({"d", "c", "a"}), removed({"a", "b", "c"}), 0)),
              ElementsAre("a", "-b", "c", "d"));
}

TEST(ServiceNumbers, StayThroughARename) {
  ServiceList list = services_named({"game", "chat"});
  for (const char* name : {"arena", "cup", "game"}) {
    list = numbered(services_named({name, "chat"}), list.services, 0, {{list.services[0].name, name}});
    EXPECT_THAT(names_in(list), ElementsAre(name, "chat"));
    EXPECT_EQ(find_named(list.services, "arena"), 0);
  }
  EXPECT_THAT(list.services[0].former_names, ElementsAre("arena", "cup"));
  EXPECT_EQ(
      decode_services({"key", encode(ServiceRecord{.in_force = list}), EtcdRevision{1}}).in_force.services,
      list.services);
  std::vector<Service> with_closed = list.services;
  with_closed.push_back({.name = "closed"});
  EXPECT_THAT(names_in(numbered(services_named({"closed", "chat"}), with_closed, 0)),
              ElementsAre("-game", "chat", "closed"));
  ServiceList merged = services_named({"both"});
  merged.services[0].ports = {{1, 2}};
  EXPECT_THAT(names_in(numbered(merged, list.services, 0)), ElementsAre("-game", "-chat", "both"));
}

TEST(TokenNames, StayWithOneServiceAndGoToNoOther) {
  ServiceRecord record;
  const auto apply = [&](const std::vector<std::string>& names, const Renames& renames = {}) {
    ServiceList next = numbered(services_named(names), record.in_force.services, 0, renames);
    name_tokens(next.services, record.in_force.services, record.spent_token_names);
    record.in_force = next;
    record = decode_services({"key", encode(record), EtcdRevision{1}});
    return token_names_of(record.in_force.services.at(find_named(next.services, names[0]).value()));
  };
  EXPECT_THAT(apply({"racer"}), ElementsAre("racer"));
  EXPECT_THAT(apply({"poker"}), ElementsAre("poker"));
  EXPECT_THAT(apply({"racer"}), ElementsAre("racer@2"));
  EXPECT_THAT(apply({"rally"}, {{"racer", "rally"}}), ElementsAre("racer@2", "rally"));
  EXPECT_THAT(apply({"racer", "rally"}), ElementsAre("racer@3"));
  EXPECT_THAT(apply({"rally"}), ElementsAre("racer@2", "rally"));
  // Nor once the lists have forgotten them, and their numbers have gone to others.
  for (size_t count = 0; count < 2 * kMaxServices; ++count) {
    apply({fmt::format("s{}", count)});
    if (count == kMaxServices) record.in_force = {};
  }
  EXPECT_THAT(apply({"poker"}), ElementsAre("poker@2"));
}

TEST(ServiceNumbers, AreGivenAgainOnlyWhenNoneIsLeftAndNothingUsesThem) {
  std::vector<std::string> all;
  for (size_t id = 0; id < kMaxServices; ++id) all.push_back(fmt::format("s{}", id));
  const std::vector<std::string> next =
      names_in(numbered(services_named({"x", "y", "s0"}), removed(all), 0b0110));
  EXPECT_THAT(std::vector(next.begin(), next.begin() + 6), ElementsAre("s0", "-s1", "-s2", "x", "y", "-s5"));
  EXPECT_THROW(numbered(services_named({"x", "s0"}), removed(all), ~uint64_t{1}), Refused);
}

class AppliedServicesTest : public WithEtcd {
 protected:
  Config forwarder(int site = 0) const {
    return parse(replaced(forwarder_file(cluster.urls(), site), "[routing]", "state_dir = '.'\n[routing]"));
  }
  AppliedServices force(const std::vector<std::string>& names) const {
    return apply_services(forwarder(), services_named(names), {.force = true});
  }
  static auto has_backend(ServiceId service, uint32_t weight) {
    return [=](const Membership& membership) {
      const std::vector<HostRecord>& hosts = *membership.sites[0].hosts;
      return !hosts.empty() && hosts[0].backends.at(0).service == service &&
             hosts[0].backends[0].weight == weight;
    };
  }
};

TEST_F(AppliedServicesTest, TakeThePlaceOfThoseInTheFiles) {
  Node first(forwarder());
  first.join();
  EXPECT_FALSE(run(etcd::Txn().read(KeySpace(forwarder()).services()))
                   .find(KeySpace(forwarder()).services())
                   .exists());
  const AppliedServices done = force({"chat", "game"});
  EXPECT_THAT(done.added, ElementsAre("chat"));
  EXPECT_THAT(done.changed, ElementsAre("game"));
  Node second(forwarder(1));
  EXPECT_THAT(names_in(second.join()->view().services->in_force), ElementsAre("game", "chat"));
  EXPECT_EQ(second->view().services->former_udp_timeout, 60s);
  EXPECT_EQ(second->view().service_difference, "");
  EXPECT_THAT([&] { Operator(forwarder()).update_services(); },
              ThrowsMessage<Refused>(HasSubstr("service apply")));
}

TEST_F(AppliedServicesTest, ABackendFindsItsServiceByNameWithOrWithoutEtcd) {
  Node watcher(forwarder());
  watcher.join();
  const std::string text =
      replaced(agent_file(cluster.urls()), "name = \"b0\"", "name = \"b0\"\nservice = \"chat\"");
  const auto load = [&] { return load_config(text, folder / "node.toml"); };
  EXPECT_THAT(load, ThrowsMessage<InputError>(HasSubstr("backend[0].service")));
  force({"game", "talk", "chat"});
  Node host(load());
  ASSERT_TRUE(watcher.sees(has_backend(2, 100)));
  EXPECT_THAT(force({"game"}).removed, ElementsAre("chat", "talk"));
  EXPECT_TRUE(watcher.sees(has_backend(2, 0)));
  force({"chat", "game"});
  EXPECT_TRUE(watcher.sees(has_backend(2, 100)));
  cluster.crash(0);
  EXPECT_EQ(load().backends.at(0).service, 2);
  EXPECT_EQ(load().settings.service_change.version, EtcdRevision::kNone);
}

TEST(BackendsOfServices, OneWhoseServiceHasGoneLeavesTheLastNumberAlone) {
  Config config{
      .backends = {{.name = "old", .service_name = "closed"}, {.name = "new", .service_name = "s63"}}};
  config.backends[0].targets = {Endpoint::parse("172.17.0.2:7000").value()};
  std::vector<std::string> all;
  for (size_t id = 0; id < kMaxServices; ++id) all.push_back(fmt::format("s{}", id));
  config = with_services(config, ServiceRecord{.in_force = services_named(all)});
  std::vector<LocalBackend> local{{.service = kLastService}, {.service = kLastService, .accepting = false}};
  EXPECT_THAT(add_servers(local, config, {}).of_backends, testing::IsEmpty());
  Backends backends;
  backends.set(local, Time{});
  EXPECT_EQ(backends.pick(kLastService, 64, 0), 1);
  EXPECT_EQ(backends.of_rank(kLastService, 0), 1);
  EXPECT_EQ(overridden(backend_records(config.backends), {{"old", {.weight = 5}}}).at(0).weight, 0);
}

TEST(BackendsOfServices, AClaimIsRenewedWithATargetOfAFamilyThatHasGone) {
  const Scratch folder;
  Config config = with_services(parse_config(agent_file({"http://127.0.0.1:1"}), folder / "node.toml"),
                                ServiceRecord{.in_force = services_named({"game"})});
  config.agent.servers.kind = LinkKind::kTun;
  const AdminRequest request{true, "/claim", {{"ports", "1"}, {"backend", "b0"}, {"target", "[fd17::2]:1"}}};
  EXPECT_THROW(read_claim_request(config, request), InputError);
  EXPECT_NO_THROW(read_claim_request(config, request, [](const ClaimRequest& /*any*/) { return true; }));
}

TEST(BackendsOfServices, OneOfTheNewNameTakesNoPlayersFromAnotherTarget) {
  const Scratch folder;
  const ServiceRecord renamed{
      .in_force =
          numbered(services_named({"arena"}), services_named({"game"}).services, 0, {{"game", "arena"}})};
  Config running =
      with_services(parse_config(agent_file({"http://127.0.0.1:1"}), folder / "node.toml"), renamed);
  running.backends[0].targets = {Endpoint::parse("172.17.0.2:7000").value()};
  Config next = running;
  next.backends.push_back({.name = "new", .targets = running.backends[0].targets, .service_name = "arena"});
  next = with_services(next, renamed);
  EXPECT_TRUE(next.backends[0].is_superseded);
  EXPECT_NO_THROW(check_reload(running, next));
  const ServiceRecord back{
      .in_force = numbered(services_named({"game"}), renamed.in_force.services, 0, {{"arena", "game"}})};
  EXPECT_FALSE(with_services(next, back).backends.back().is_superseded);
  ++next.backends.back().targets[0].port;
  EXPECT_THAT([&] { check_reload(running, next); }, ThrowsMessage<InputError>(HasSubstr("drain it")));
  EXPECT_NO_THROW(check_reload(running, next, {.drained_backends = {"b0"}}));
}

class AStrayMember : public WithEtcd {
 protected:
  AStrayMember() : WithEtcd(3) {}
};

TEST_F(AStrayMember, IsNotAskedForTheServices) {
  Node(forwarder()).join();
  cluster.force_the_first_apart();
  for (const std::string& url : cluster.urls()) etcd::Client({{url}}, 60s).run(etcd::Txn().read("ready"));
  apply_services(forwarder(), services_named({"game", "chat"}), {.force = true});
  EXPECT_THAT(names_in(read_service_record(forwarder()).in_force), ElementsAre("game", "chat"));
  const std::string text = agent_file(cluster.urls()) + "service = 'chat'\n";
  EXPECT_EQ(load_config(text, folder / "node.toml").backends.at(1).service, 1);
  const Config config = forwarder();
  etcd::Client({{cluster.urls()[1]}}, 60s)
      .run(etcd::Txn().put(KeySpace(config).claim({0, 1}),
                           encode(ClaimRecord{NodeId{9}, KeySpace(config).host(0, "h0")})));
  Operator operations(config, 60s);
  Surveyor surveyor(config);
  EXPECT_EQ(list_claims(config, surveyor.read(operations), surveyor.admins()).size(), 1);
}

TEST(KeptServices, AreNotGivenUpForOlderOnes) {
  const Scratch folder;
  const std::string text = agent_file({"http://127.0.0.1:1"});
  const Config config = load_config(text, folder / "node.toml");
  const auto entry = [](const std::vector<std::string>& names, uint64_t revision) {
    return etcd::Entry{"key", encode(ServiceRecord{.in_force = services_named(names)}),
                       EtcdRevision{revision}};
  };
  ASSERT_TRUE(ServiceReader(config, false).take(entry({"game", "chat"}, 20)));
  ServiceReader restarted(config, true);
  EXPECT_THROW(restarted.take({}), Refused);
  EXPECT_THROW(restarted.take(entry({"game"}, 10)), Refused);
  EXPECT_EQ(load_config(text, folder / "node.toml").settings.services.size(), 2);
  EXPECT_TRUE(restarted.take(entry({"game", "chat"}, 20)));
  EXPECT_TRUE(ServiceReader(config, false).take({}));
  EXPECT_FALSE(load_config(text, folder / "node.toml").settings.service_change.is_applied);
}

TEST(KeptServices, OutliveAForwardersReboot) {
  const Scratch folder;
  for (const char* name : {"run", "disk"}) std::filesystem::create_directory(folder / name);
  const std::string text =
      replaced(forwarder_file({"http://127.0.0.1:1"}, 0), "[routing]", "state_dir = 'run'\n[routing]");
  setenv("STATE_DIRECTORY", (folder / "disk").c_str(), 1);  // NOLINT(concurrency-mt-unsafe): no thread runs.
  const Config config = load_config(text, folder / "node.toml");
  ServiceReader(config, false)
      .take({"key", encode(ServiceRecord{.in_force = services_named({"game", "chat"})}), EtcdRevision{20}});
  std::filesystem::remove_all(folder / "run");
  EXPECT_EQ(load_config(text, folder / "node.toml").settings.services.size(), 2);
  unsetenv("STATE_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
}

TEST(WholeHostsDrain, EndsWithAnUndrainOfTheLastRelease) {
  const std::string left = encode(Overrides{{kWholeHost, {.draining = true}}});
  EXPECT_THAT(decode_overrides({"key", left, EtcdRevision{1}}), testing::IsEmpty());
}

TEST_F(AppliedServicesTest, NothingChangesWithoutTheNodesConsent) {
  Node node(forwarder());
  node.join();
  force({"game"});
  const auto ask = [&](Duration patience) {
    apply_services(forwarder(), services_named({"chat"}), {.patience = patience});
  };
  EXPECT_THAT([&] { ask(0s); }, ThrowsMessage<Refused>(HasSubstr("has not got ready")));
  const EtcdRevision withdrawn = read_service_record(forwarder()).version;
  std::future<void> asking = std::async(std::launch::async, ask, 60s);
  ASSERT_TRUE(eventually([&] { return node->view().services->version > withdrawn; }));
  node->answer(node->view().services->version, "no room");
  EXPECT_THAT([done = asking.share()] { done.get(); }, ThrowsMessage<Refused>(HasSubstr("s0/0: no room")));
  const ServiceRecord record = read_service_record(forwarder());
  EXPECT_THAT(names_in(record.in_force), ElementsAre("game"));
  EXPECT_THAT(names_in(record.proposed), ElementsAre());
}

TEST_F(AppliedServicesTest, ANodeThatCannotReadThemObjectsAndGoesOn) {
  Node node(forwarder());
  node.join();
  const KeySpace keys(forwarder());
  ServiceList later = services_named({"game"});
  later.tables[0] += "placement = 'of a later release'\n";
  run(etcd::Txn().put(keys.services(), encode(ServiceRecord{.proposed = later})));
  EXPECT_TRUE(eventually([&] {
    const std::string key = keys.service_answer();
    return decode_service_answer(run(etcd::Txn().read(key)).find(key)).objection.find("placement") !=
           std::string::npos;
  }));
  EXPECT_TRUE(node.reaches(Node(forwarder(1)).id()));
}

}  // namespace
}  // namespace ff::test
