// Node files and key files, right and wrong.
#include "control/config/config.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "control/claim_request.h"
#include "control/config/key_file.h"
#include "control/operate/starter.h"
#include "tests/control/fixtures.h"

namespace ff::test {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

std::string complaint(const std::function<void()>& action) {
  try {
    action();
  } catch (const InputError& error) {
    return error.what();
  }
  return "accepted";
}

class ConfigTest : public testing::Test {
 protected:
  Config parse(const std::string& text) const { return read_config(folder.write("n.toml", text)); }
  std::string mistakes(const std::string& text) const {
    return complaint([&] { parse(text); });
  }
  std::string reload_problems(const std::string& next) const {
    return complaint([&] { check_reload(parse(agent), parse(next)); });
  }

  Scratch folder;
  const fs::path key = folder / "fabric.key";
  const std::string forwarder = forwarder_file({"http://127.0.0.1:1/"}, 1, 5);
  const std::string agent = agent_file({"http://127.0.0.1:1"});
};

TEST_F(ConfigTest, ReadsAForwarder) {
  const Config config = parse(forwarder);
  EXPECT_EQ(config.role, Role::kForwarder);
  EXPECT_EQ(config.node.site, 1);
  EXPECT_EQ(config.forwarder_number, 5);
  EXPECT_EQ(config.node.wan_address, config.node.address);
  EXPECT_EQ(config.admin, std::nullopt);
  EXPECT_THAT(config.etcd.endpoints, ElementsAre("http://127.0.0.1:1"));
  EXPECT_EQ(config.settings.roll().majority(), 2);
  EXPECT_EQ(config.settings.services[0].ports[0].last, 7009);
  EXPECT_EQ(config.settings.services[0].ports[1].first, 443);
  EXPECT_EQ(config.settings.keys.cluster, read_key_file(key).cluster);
  EXPECT_NE(config.settings.random_seed, parse(forwarder).settings.random_seed);
}

TEST_F(ConfigTest, ANodeTakesItsSiteAddressAndNameFromTheEnvironment) {
  const Config plain = parse(agent);
  const std::string file = absl::StrReplaceAll(
      agent, {{fmt::format("site = {:?}", plain.sites[plain.node.site]), R"(site = "${TEST_SITE}")"},
              {plain.node.address.to_string(), "[${TEST_IP}]:6900"},
              {fmt::format("{:?}", plain.agent.name), R"("${TEST_SITE}-${TEST_NAME}")"}});
  setenv("TEST_SITE", "nowhere", 1);
  setenv("TEST_IP", "fd00::7", 1);
  unsetenv("TEST_NAME");
  EXPECT_THAT(mistakes(file), AllOf(HasSubstr(R"(agent.name: the environment has no variable "TEST_NAME")"),
                                    HasSubstr(R"(found "nowhere")")));
  setenv("TEST_SITE", plain.sites[2].c_str(), 1);
  setenv("TEST_NAME", "seven", 1);
  const Config config = parse(file);
  EXPECT_EQ(config.node.site, 2);
  EXPECT_EQ(config.node.address.to_string(), "[fd00::7]:6900");
  EXPECT_EQ(config.agent.name, plain.sites[2] + "-seven");
}

TEST_F(ConfigTest, AGoodbyeIsTextOrBytes) {
  const auto with = [&](const std::string& value) {
    return replaced(agent, "[[service]]", "[[service]]\nudp_goodbye = " + value);
  };
  EXPECT_THAT(parse(with(R"("\u0000é")")).settings.services[0].udp_goodbye, ElementsAre(0, 0xc3, 0xa9));
  EXPECT_THAT(parse(with("[0xff, 0]")).settings.services[0].udp_goodbye, ElementsAre(0xff, 0));
  EXPECT_THAT(mistakes(with("[256]")), HasSubstr("from 0 to 255"));
  EXPECT_THAT(mistakes(with("'" + std::string(129, 'x') + "'")), HasSubstr("128 bytes at most"));
}

TEST_F(ConfigTest, ReadsAFileSavedOnWindows) {
  const std::string windows =
      "\xef\xbb\xbf" + absl::StrReplaceAll(replaced(agent, "50", "5e1"), {{"\n", "\r\n"}});
  EXPECT_EQ(parse(windows).backends, parse(agent).backends);
  EXPECT_THAT(mistakes("\xff\xfes"), HasSubstr("saved as UTF-16"));
}

TEST_F(ConfigTest, NamesTheLineAndKeyOfEachMistake) {
  const std::string text = absl::StrReplaceAll(
      agent, {{"7000-7009", "9-1"}, {"site = \"s0\"", "site = \"s9\""}, {"weight = 50", "wieght = 50"}});
  EXPECT_THAT(mistakes(text), AllOf(HasSubstr("n.toml:8: service[0].ports[0]: expected a port"),
                                    HasSubstr(R"(n.toml:15: node.site: expected one of "s0", "s1", "s2")"),
                                    HasSubstr("n.toml:28: backend[1].wieght: unknown key")));
}

TEST_F(ConfigTest, RefusesWhatCannotWork) {
  const std::vector<std::array<std::string, 3>> cases{
      {R"("s2")",
       R"("a","b","c","d","e","f","g","h","i","j","k","l","m","n","o","p","q","r","s","t","u","v","w","x",
                     "y","z","aa","ab","ac","ad","ae")",
       "sites: expected 1 to 32 entries, found 33"},
      {R"("s2")", R"("s1")", R"("s1" is used twice)"},
      {R"("h0")", R"("<b>/")", "agent.name: a name has"},
      {"127.0.0.1:7000", "0.0.0.0:7000", "cannot be a wildcard"},
      {"127.0.0.1:7000", "localhost:7000", "node.address: expected an IP address and a port"},
      {"198.51.100.1", "198.51.100.0/24", "no port or prefix length"},
      {"http://", "", "etcd.endpoints[0]: expected a URL"},
      {"[etcd]", "[etcd]\nca_file = \"fabric.key\"", "must begin with https://"},
      {"[etcd]", "[etcd]\ncert_file = \"fabric.key\"", "cert_file and key_file go together"},
      {"[etcd]", "[etcd]\nca_file = \"none.pem\"", "none.pem: cannot read: No such file"},
      {"[[service]]", "[service]", "write [[service]]"},
      {"weight = 50", "weight = 0.5", "expected a whole number from 0 to 10000, found 0.5"},
      {"weight = 50", "weight = \"50\"", "found the text \"50\""},
      {"weight = 50", "weight = nan", "found nan"},
      {"weight = 50", "check = { kind = \"udp\", address = \"127.0.0.1:1\" }", "check.send: missing"},
      {"kind = \"udp\"\nlisten = \"127.0.0.1:7006\"\nlink = \"127.0.0.1:7007\"",
       "kind = \"tun\"\ninterface = \"ff0\"", "backend[1].service: behind a TUN device"},
      {"[servers]", "[servers]\nreplies = 'tunnel'", "servers.replies: expected one of"},
      {"[servers]", "[servers]\nexit_sites = ['s1']", R"(needs replies = "forwarder")"},
      {"[servers]", "[servers]\nreplies = 'forwarder'\nexit_sites = []", "servers.exit_sites: expected 1 to"},
      {"[servers]", "[servers]\nreplies = 'forwarder'\nexit_sites = ['s9']",
       "exit_sites[0]: expected one of"},
      {"[servers]", "[servers]\nforward_replies = true", "servers.forward_replies: unknown key"},
      {"[agent]", "[forwarder]\n[agent]", "either [forwarder] or [agent]"},
      {"[players]",
       "[[service]]\nname = \"web\"\naddresses = [\"2001:db8::1\"]\nprotocols = [\"tcp\"]\nports = "
       "[443]\n[players]",
       "overlaps service \"game\""}};
  for (const auto& [from, to, message] : cases)
    EXPECT_THAT(mistakes(replaced(agent, from, to)), HasSubstr(message));
}

TEST_F(ConfigTest, RefusesInputPastTheLimits) {
  std::string text = agent;
  for (size_t i = 2; i < kMaxBackendsPerHost; ++i) text += fmt::format("[[backend]]\nname = \"b{}\"\n", i);
  EXPECT_EQ(parse(text).backends.size(), kMaxBackendsPerHost);
  EXPECT_THAT(mistakes(text + "[[backend]]\nname = \"more\"\n"), HasSubstr("0 to 1024 entries, found 1025"));
  EXPECT_THAT(mistakes(replaced(forwarder, "number = 5", "number = 1024")), HasSubstr("from 0 to 1023"));
  EXPECT_EQ(mistakes(agent + std::string(kMaxFileBytes - agent.size(), ' ')), "accepted");
  EXPECT_THAT(mistakes(agent + std::string(kMaxFileBytes, ' ')), HasSubstr("larger than the limit"));
}

TEST_F(ConfigTest, NoNodeStartsWithoutAWholeKey) {
  EXPECT_EQ(fs::status(key).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  folder.write("fabric.key", "hash_seed = \"0123456789abcdef\"\nkey = \"5ec2e7\"\n");
  EXPECT_THAT(mistakes(agent), AllOf(HasSubstr("fabric.key:2: key: expected 64"), Not(HasSubstr("5ec2e7"))));
  EXPECT_THAT(mistakes(agent), Not(HasSubstr("key new")));
  fs::remove(key);
  EXPECT_THAT(mistakes(agent), AllOf(HasSubstr("No such file"), HasSubstr("flowfabric key new")));
}

TEST_F(ConfigTest, RefusesAnOpenEtcdUnlessTheFileAllowsIt) {
  for (const char* url : {"http://127.0.0.1:2379", "http://[::1]:2379", "http://localhost:2379"})
    EXPECT_THAT(warnings_about(parse(agent_file({url}))), testing::IsEmpty());
  for (const std::string url : {"http://192.0.2.5:2379", "http://[2001:db8::5]:2379",
                                "http://127.example:2379", "http://localhost:1@192.0.2.5:2379"}) {
    const std::string file = agent_file({"http://127.0.0.1:2379", url});
    EXPECT_THAT(mistakes(file), HasSubstr("etcd.endpoints[1]: whoever can reach")) << url;
    EXPECT_THAT(warnings_about(parse(replaced(file, "[etcd]", "[etcd]\ninsecure = true"))),
                ElementsAre(HasSubstr("whoever can reach " + url)));
  }
}

TEST_F(ConfigTest, WarnsOfAnEtcdThatAsksForNoCertificate) {
  const Starter starter{.etcd = {"https://192.0.2.5:2379"}};
  EXPECT_THAT(warnings_about(read_config(write_starter(folder / "new", starter).at(1))), testing::IsEmpty());
  EXPECT_THAT(warnings_about(parse(agent_file(starter.etcd))),
              ElementsAre(HasSubstr("no client certificate")));
}

// A time-out lets a client that outstays it reach a second server.
TEST_F(ConfigTest, InitWritesNoUdpTimeOutAndNoWarningAsksForOne) {
  const Config config = parse(read_small_file(write_starter(folder / "new", {}).at(1)));
  EXPECT_EQ(config.settings.services.at(0).udp_timeout, std::nullopt);
  EXPECT_THAT(warnings_about(config), testing::IsEmpty());
}

TEST_F(ConfigTest, AServiceMayPutItsResetsOffForUpToHalfAMinute) {
  const std::string text = read_small_file(write_starter(folder / "new", {}).at(1));
  const auto with = [&](const std::string& value) {
    return parse(replaced(text, R"(["7777"])", "[7777]\nreset_after_ms = " + value)).settings.services.at(0);
  };
  EXPECT_EQ(with("1000"), parse(text).settings.services.at(0));
  EXPECT_EQ(with("30000").grace, 29s);
  for (const char* bad : {"999", "30001", "-1", "\"10s\"", "1.5"})
    EXPECT_THAT(complaint([&] { with(bad); }), HasSubstr("reset_after_ms")) << bad;
}

TEST_F(ConfigTest, RefusesAServiceWithOneOfItsAgentsPorts) {
  Starter starter{.etcd = {"http://127.0.0.1:2379"}};
  for (const char* name : {"a", "b", "c"})
    starter.sites.push_back({name, IpAddress::v4(1), IpAddress::v4(2)});
  const std::vector<fs::path> files = write_starter(folder / "new", starter);
  const auto clash = [&](const fs::path& file, const std::string& protocols, const std::string& ports) {
    const std::string text = replaced(read_small_file(file), R"(["tcp", "udp"])", protocols);
    return complaint([&] { require_own_ports(parse(replaced(text, R"(["7777"])", ports))); });
  };
  EXPECT_THAT(clash(files.at(2), R"(["udp"])", R"([443, "7000-7099"])"),
              HasSubstr("node.address: port 7010"));
  EXPECT_THAT(clash(files.at(2), R"(["tcp"])", R"([443, "7000-7099"])"), HasSubstr("node.admin: port 7011"));
  EXPECT_EQ(clash(files.at(2), R"(["tcp"])", "[7010]"), "accepted");
  EXPECT_EQ(clash(files.at(2), R"(["udp"])", "[7011]"), "accepted");
  EXPECT_EQ(clash(files.at(1), R"(["tcp", "udp"])", R"(["7000-7099"])"), "accepted") << "a forwarder's";
  EXPECT_EQ(clash(files.at(2), R"(["udp"])", R"(["1-65535"])"), "accepted");
  EXPECT_THAT(warnings_about(parse(replaced(read_small_file(files.at(2)), R"(["7777"])", R"(["1-65535"])"))),
              ElementsAre(HasSubstr("port 7010"), HasSubstr("port 7011")));

  const Config clashing = parse(replaced(read_small_file(files.at(2)), R"(["7777"])", R"(["7000-7099"])"));
  const auto claim = [&](const std::string& ports) {
    return complaint([&] { read_claim_request(clashing, {true, "/claim", {{"ports", ports}}}); });
  };
  EXPECT_THAT(claim("7005-7010"), HasSubstr("node.address: port 7010"));
  EXPECT_EQ(claim("7005-7009"), "accepted");

  starter.sites.back().agent = starter.sites.back().forwarder;
  EXPECT_THAT(complaint([&] { write_starter(folder / "other", starter); }),
              HasSubstr("cannot share a machine"));
}

TEST_F(ConfigTest, RefusesKeysThatAreOpenToEveryUser) {
  const Starter starter{.etcd = {"https://127.0.0.1:2379"}};
  const fs::path file = write_starter(folder / "new", starter).at(1);
  for (const fs::path& secret : {folder / "new/fabric.key", folder / "new/node-key.pem"}) {
    for (const fs::perms open : {fs::perms::others_read, fs::perms::others_write}) {
      fs::permissions(secret, fs::perms::owner_all | open);
      EXPECT_THAT(complaint([&] { read_config(file); }), HasSubstr("chmod o= " + secret.string()));
    }
    fs::permissions(secret, fs::perms::owner_all | fs::perms::group_read);
    EXPECT_EQ(complaint([&] { read_config(file); }), "accepted");
  }
}

TEST_F(ConfigTest, NodesOneStepOfARotationApartAcceptEachOther) {
  const Config first = parse(agent);
  Config before = first;
  EXPECT_THAT(complaint([&] { rotate_key_file(key, RotationStep::kPromote); }), HasSubstr("is `add`"));
  for (const RotationStep step : {RotationStep::kAdd, RotationStep::kPromote, RotationStep::kDrop}) {
    rotate_key_file(key, step);
    const Config after = parse(agent);
    EXPECT_THAT(before.settings.keys.cluster, testing::Contains(after.settings.keys.cluster.front()));
    EXPECT_THAT(after.settings.keys.cluster, testing::Contains(before.settings.keys.cluster.front()));
    EXPECT_NO_THROW(check_reload(before, after));
    before = after;
  }
  EXPECT_THAT(before.settings.keys.cluster, ElementsAre(Not(first.settings.keys.cluster.front())));
  EXPECT_THAT(complaint([&] { check_reload(first, before); }), HasSubstr("skips a step"));
}

TEST_F(ConfigTest, AReloadMayOnlyAppendAndWeighBackends) {
  EXPECT_EQ(reload_problems(replaced(agent, "50", "60") + "[[backend]]\nname = \"b2\"\n"), "accepted");
  EXPECT_THAT(reload_problems(replaced(agent, "[[backend]]\nname = \"b0\"\n", "")),
              HasSubstr("keep their order"));
  EXPECT_THAT(reload_problems(replaced(agent, "443", "444")),
              HasSubstr("service: changes only with a restart"));
  EXPECT_THAT(reload_problems(replaced(agent, ":7000", ":7001")),
              HasSubstr("node: changes only with a restart"));
}

TEST_F(ConfigTest, ABackendsNameStaysText) {
  const fs::path path = folder / "n.toml";
  EXPECT_EQ(parse(with_backend(agent, path, {.name = "b2", .weight = 3})).backends.at(2).weight, 3);
  EXPECT_THAT(complaint([&] { with_backend(agent, path, {.name = "x\"\nweight = 1 #"}); }),
              HasSubstr("a name has"));
}

TEST_F(ConfigTest, InitOverwritesNothingAndLeavesNothingInvalid) {
  EXPECT_THAT(complaint([&] { write_starter(folder / "", {}); }), HasSubstr("fabric.key exists already"));
  EXPECT_THAT(complaint([&] { write_starter(folder / "new", {.etcd = {"nonsense"}}); }),
              HasSubstr("expected a URL"));
  EXPECT_THAT(complaint([&] { write_starter(folder / "new", {.etcd = {"http://192.0.2.5:2379"}}); }),
              HasSubstr("a URL with https"));
  EXPECT_THAT(complaint([&] {
                write_starter(folder / "new", {.service_addresses = {"x"}, .etcd = {"https://[::1]:2379"}});
              }),
              HasSubstr("expected one IP address"));
  EXPECT_TRUE(fs::is_empty(folder / "new"));
  Starter real;
  for (const char* name : {"a", "b", "c"}) real.sites.push_back({name, IpAddress::v4(1), IpAddress::v4(2)});
  const Config config = read_config(write_starter(folder / "new", real).at(1));
  EXPECT_EQ(config.routing.kind, RoutingKind::kBird);
  EXPECT_THAT(config.etcd.endpoints, testing::Each("https://0.0.0.1:2379"));
  EXPECT_EQ(config.etcd.cert_file, folder / "new/node.pem");
}

TEST(StarterEtcdTest, HasThreeOrFiveMembersHoweverManySitesThereAre) {
  for (const auto& [sites, members] : {std::pair{1, 1U}, {3, 3U}, {4, 3U}, {5, 5U}, {16, 5U}}) {
    Starter starter;
    for (int site = 0; site < sites; ++site) starter.sites.push_back({"s", IpAddress::v4(site + 1), {}});
    EXPECT_EQ(starter.etcd_urls().size(), members) << sites;
  }
}

}  // namespace
}  // namespace ff::test
