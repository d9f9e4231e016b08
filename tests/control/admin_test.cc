// The admin port, with a stand-in for the state machine.
#include "control/admin/admin.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>

#include "control/asio_endpoint.h"
#include "control/config/key_file.h"
#include "control/http_client.h"
#include "control/registry/mirror.h"
#include "io/clock.h"
#include "tests/control/fixtures.h"

namespace ff::test {
namespace {

using boost::asio::ip::tcp;
using nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class AdminTest : public testing::Test {
 protected:
  AdminTest() {
    machine.sites = {
        {Health::kAlive, 0, 0ms, true}, {Health::kAlive, 1, 40ms, true}, {Health::kAlive, 2, 9ms, true}};
    machine.counters.add(Counter::kDropStray, 12'345'678'901);
    background.start();
  }
  ~AdminTest() override { background.stop(); }

  // The body, or why there is none. This thread plays the packet thread meanwhile, unless it is `stuck`.
  std::string fetch(const std::string& target, const std::string& header = "", bool post = false) {
    HttpClient http;
    const auto request = http.start(fmt::format("http://{}{}", address.to_string(), target));
    if (!header.empty()) request->add_header(header.c_str());
    if (post) request->post("");
    while (!request->done()) {
      http.run(1ms);
      if (stuck) continue;
      admin.answer({.status = [&] { return machine; },
                    .control = [&] { return control; },
                    .flow = [](const Flow& flow) { return json(flow.client.to_string()); },
                    .endings = {&resets, &refusals}});
    }
    return request->succeeded() ? request->body : request->failure();
  }

  Scratch folder;
  Config config = parse_config(forwarder_file({"http://127.0.0.1:1"}), folder / "n.toml");
  std::string token = change_token(config.settings.keys.cluster.front());
  ForwarderStatus machine{.announcement = Announcement::kPreferred, .votes = 7};
  ControlStatus control{std::make_shared<Config>(config), {.membership = Mirror(config).snapshot()}};
  EndingLog resets;
  EndingLog refusals;
  bool stuck = false;
  Endpoint address = free_endpoint();
  Background background;
  Admin admin{background, config, address, [] {}, [] { return "line 3 is wrong"; }};
};

TEST_F(AdminTest, StatusHasTheMachinesFields) {
  control.registry.draining = true;
  const json status = json::parse(fetch("/status"));
  EXPECT_EQ(status["ready"], true);
  EXPECT_EQ(status["draining"], true);
  EXPECT_EQ(status["votes"], 7);
  EXPECT_EQ(status["sites"][1]["name"], "s1");
  EXPECT_EQ(status["counters"]["dropped_packets"]["stray"], 12'345'678'901);
  machine.announcement = Announcement::kLastResort;
  EXPECT_THAT(fetch("/ready"), HasSubstr("503"));
}

TEST_F(AdminTest, MetricsHaveEveryCounter) {
  const std::string metrics = fetch("/metrics");
  for (const auto& [family, cause] : kCounterNames) {
    const bool has_service =
        cause != "no_service" &&
        (family == "ended_connections" || family == "refused_connections" || family == "reset_connections");
    const std::string labels =
        cause.empty() ? "" : fmt::format("{{cause=\"{}\"{}}}", cause, has_service ? ",service=\"game\"" : "");
    EXPECT_THAT(metrics, HasSubstr(fmt::format("\nflowfabric_{}_total{} ", family, labels)));
  }
  EXPECT_THAT(metrics, HasSubstr("{cause=\"stray\"} 12345678901\n"));
  EXPECT_THAT(metrics, HasSubstr("flowfabric_site_round_trip_seconds{peer=\"s1\"} 0.04"));
}

TEST_F(AdminTest, ThePageTellsOfEventsAndKeepsTextAsText) {
  fetch("/status");
  machine.sites[2] = {Health::kDead, 1};
  control.registry.trouble = "<script>alert(1)</script>";
  EXPECT_THAT(fetch("/"), AllOf(HasSubstr("site s2 is dead"), HasSubstr("the way to s2 is through s1"),
                                HasSubstr("&lt;script&gt;"), Not(HasSubstr("<script"))));
}

TEST_F(AdminTest, ACrowdOfQuestionsDoesNotHoldUpThePacketThread) {
  constexpr int kCrowd = 20;
  HttpClient http;
  std::vector<std::unique_ptr<HttpClient::Request>> requests(kCrowd);
  for (auto& request : requests)
    request = http.start(fmt::format("http://{}/flow?client=192.0.2.1:9&service=192.0.2.2:9&protocol=tcp",
                                     address.to_string()));
  for (const Time end = clock_now() + 200ms; clock_now() < end;) http.run(1ms);
  int answered = 0;
  const auto slowly = [&](const Flow& /*flow*/) {
    std::this_thread::sleep_for(5ms);
    return json(++answered);
  };
  for (const Time end = clock_now() + 60s; answered < kCrowd && clock_now() < end; http.run(1ms)) {
    const int before = answered;
    admin.answer({.status = [&] { return machine; }, .control = [&] { return control; }, .flow = slowly});
    EXPECT_LE(answered - before, 1);
  }
  EXPECT_EQ(answered, kCrowd);
}

TEST_F(AdminTest, AFlowNeedsItsWholeTuple) {
  EXPECT_EQ(fetch("/flow?client=[2001:db8::7]:9&service=[2001:db8::1]:443&protocol=tcp"),
            "\"[2001:db8::7]:9\"\n");
  EXPECT_EQ(fetch("/flow?client=192.0.2.1%3A9&service=198.51.100.1%3A443&protocol=tcp"), "\"192.0.2.1:9\"\n");
  EXPECT_THAT(fetch("/flow?client=192.0.2.1:9"), HasSubstr("400"));
}

TEST_F(AdminTest, AnEndingNamesItsHostEvenAfterThatIsRetired) {
  Mirror mirror(config);
  etcd::Entry host{KeySpace(config).host(2, "h7"), encode(Registration{.node = config.node}),
                   EtcdRevision{5}};
  mirror.apply(host);
  control.registry.membership = mirror.snapshot();
  fetch("/status");
  host.deleted = true;
  mirror.apply(host);
  control.registry.membership = mirror.snapshot();

  const auto flow = [](uint32_t player, uint16_t port) {
    return Flow{{IpAddress::v4(0xc0000200 + player), port}, {IpAddress::v4(0xc6336401), 443}, Protocol::kTcp};
  };
  resets.add({flow(1, 9), Counter::kResetDead, NodeId{5}, 0, clock_now() - 60s});
  resets.add({flow(2, 9), Counter::kResetGone});
  for (uint16_t port = 1000; port < 1200; ++port) refusals.add({flow(1, port), Counter::kRefusedBusy});
  const json endings = json::parse(fetch("/endings?client=192.0.2.1:9"))["endings"];
  ASSERT_EQ(endings.size(), 1);
  EXPECT_EQ(endings[0]["ending"], "reset");
  EXPECT_EQ(endings[0]["cause"], "dead");
  EXPECT_EQ(endings[0]["host"], "s2/h7");
  EXPECT_GE(endings[0]["age_ms"], 60'000);
  EXPECT_EQ(json::parse(fetch("/endings?client=192.0.2.1"))["endings"].size(), 101);
  EXPECT_EQ(json::parse(fetch("/endings?client=192.0.2.2/31&service=198.51.100.1:443"))["endings"].size(), 1);
  EXPECT_EQ(json::parse(fetch("/endings?service=198.51.100.1"))["endings"].size(), 102);
  EXPECT_EQ(json::parse(fetch("/endings?service=198.51.100.1:80"))["endings"].size(), 0);
  for (const char* bad : {"/endings?client=someone", "/endings?service=game", "/endings"})
    EXPECT_THAT(fetch(bad), HasSubstr("400"));
}

TEST_F(AdminTest, AnAnswerSaysWhetherItLeftEndingsOut) {
  const auto refuse = [&](uint16_t port) {
    refusals.add({{{IpAddress::v4(0xc0000201), port}, {IpAddress::v4(0xc6336401), 443}, Protocol::kTcp},
                  Counter::kRefusedBusy});
  };
  for (uint16_t port = 1; port <= 100; ++port) refuse(port);
  EXPECT_EQ(json::parse(fetch("/endings?client=192.0.2.1"))["has_older"], false);
  refuse(101);
  EXPECT_EQ(json::parse(fetch("/endings?client=192.0.2.1"))["has_older"], true);
  EXPECT_EQ(json::parse(fetch("/endings?client=192.0.2.1:1"))["has_older"], false);
}

TEST_F(AdminTest, ChangesAndForeignNamesNeedTheToken) {
  EXPECT_THAT(fetch("/reload", "", true), HasSubstr("401"));
  EXPECT_THAT(fetch("/reload", "Authorization: Bearer " + std::string(token.size(), '0'), true),
              HasSubstr("401"));
  EXPECT_THAT(fetch("/reload", "Authorization: Bearer " + token, true), HasSubstr("line 3 is wrong"));
  EXPECT_THAT(fetch("/reload", "Authorization: Basic " + absl::Base64Escape("any:" + token), true),
              HasSubstr("409"));
  EXPECT_THAT(fetch("/status", "Host: rebound.example"), HasSubstr("401"));
}

TEST_F(AdminTest, TheTokenForMetricsOnlyReads) {
  const std::string header =
      "Authorization: Basic " + absl::Base64Escape(":" + read_token(config.settings.keys.cluster.front()));
  EXPECT_THAT(fetch("/reload", header, true), AllOf(HasSubstr("401"), HasSubstr("key token --change")));
}

TEST_F(AdminTest, ARefusalNamesTheWeakestTokenThatWouldDo) {
  const std::string stale = "Authorization: Bearer " + std::string(token.size(), '0');
  for (const char* path : {"/claim?ports=1", "/release?ports=1", "/claim?owner=%3Cb%3E"})
    EXPECT_THAT(fetch(path, stale, true), HasSubstr("`flowfabric key token --claim`"));
  EXPECT_THAT(fetch("/claim?ports=1&owner=m-7", stale, true), HasSubstr("key token --claim --owner m-7`"));
  EXPECT_THAT(fetch("/server-id", "Host: far.example"), HasSubstr("`flowfabric key token --claim`"));
  EXPECT_THAT(fetch("/claims", "Host: far.example"), HasSubstr("`flowfabric key token`"));
}

TEST_F(AdminTest, TheHeadlineNamesADeadSiteAndALostQuorum) {
  const auto headline = [&] {
    const std::string page = fetch("/");
    return page.substr(page.find("<h1>"), page.find("</h1>") - page.find("<h1>"));
  };
  machine.hosts_accepting = 1;
  EXPECT_THAT(headline(), AllOf(HasSubstr(">ready<"), Not(HasSubstr("but"))));
  machine.sites[2].health = Health::kDead;
  EXPECT_THAT(headline(),
              AllOf(HasSubstr("site s2 is dead"), Not(HasSubstr("ready")), Not(HasSubstr("too few"))));
  machine.sites[1].settled = false;
  EXPECT_THAT(headline(), HasSubstr("too few sites vote"));
}

TEST_F(AdminTest, SilentClientsDoNotLockThePort) {
  boost::asio::io_context io;
  std::vector<tcp::socket> silent;
  for (int i = 0; i < 200; ++i) silent.emplace_back(io).connect(asio_endpoint<tcp>(address));
  EXPECT_EQ(fetch("/ready"), "ready\n");
}

TEST_F(AdminTest, AStuckPacketThreadIsReported) {
  stuck = true;
  EXPECT_THAT(fetch("/status"), HasSubstr("not serving"));
  stuck = false;
  EXPECT_EQ(fetch("/ready"), "ready\n");
}

}  // namespace
}  // namespace ff::test
