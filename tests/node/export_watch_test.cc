// What a forwarder learns from a real BIRD, whose router is another. Both run in a network of the test's own.
#include "node/export_watch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "io/descriptor.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr const char* kForwardersBird = R"(router id 10.0.0.1;
protocol device {{}}
protocol static {{ ipv4; route 198.51.100.0/24 blackhole; }}
protocol static {{ ipv6; route 2001:db8::1/128 blackhole; }}
template bgp any {{ multihop; strict bind; connect delay time 1; connect retry time 1; }}
protocol bgp dark from any {{
  local 127.0.0.1 as 1; neighbor 127.0.0.3 as 2;
  ipv4 {{ import none; export all; }};
  ipv6 {{ import none; export all; }};
}}
protocol bgp 'router-a' from any {{
  local 127.0.0.1 as 1; neighbor 127.0.0.2 as 2;
  ipv4 {{ import none; export {}; }};
  ipv6 {{ import none; export {}; next hop address 2001:db8::9; }};
}}
)";

constexpr const char* kRoutersBird = R"(router id 10.0.0.2;
protocol device {}
protocol bgp {
  local 127.0.0.2 as 2; neighbor 127.0.0.1 as 1; multihop; strict bind; passive;
  ipv4 { import all; export none; };
  ipv6 { import all; export none; };
}
)";

class Bird {
 public:
  Bird(const fs::path& socket, const std::string& text) {
    const std::string file = socket.string() + ".conf";
    std::ofstream(file) << text;
    process_ = checked(fork(), "cannot fork");
    if (process_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execlp("bird", "bird", "-f", "-c", file.c_str(), "-s", socket.c_str(), nullptr);
    std::_Exit(EXIT_FAILURE);
  }
  Bird(const Bird&) = delete;
  ~Bird() {
    kill(process_, SIGKILL);
    waitpid(process_, nullptr, 0);
  }

  void signal(int number) const { kill(process_, number); }

 private:
  pid_t process_ = 0;
};

class ExportWatchTest : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network of its own needs root";
    ASSERT_EQ(std::system("ip link set lo up"), 0);
    fs::create_directories(folder_ / "other");
    config_.settings.services = {
        {.addresses = {IpAddress::parse("198.51.100.1").value(), IpAddress::parse("2001:db8::1").value()}}};
  }
  void TearDown() override {
    setns(home_.get(), CLONE_NEWNET);
    fs::remove_all(folder_);
  }

  void start_bird(const char* v4_filter = "all", const char* v6_filter = "all",
                  const char* name = "bird.ctl") {
    bird_.emplace(folder_ / name, fmt::format(kForwardersBird, v4_filter, v6_filter));
  }
  void start_router() { router_.emplace(folder_ / "router.ctl", kRoutersBird); }

  // With no words: it has no doubt.
  static testing::AssertionResult comes_to_say(ExportWatch& watch, std::string_view words) {
    for (int look = 0; look < 3000; ++look, std::this_thread::sleep_for(10ms)) {
      if (words.empty() ? watch.doubt().empty() : watch.doubt().find(words) != std::string::npos)
        return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << "it says: " << watch.doubt();
  }

  const Descriptor home_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
  const fs::path folder_ = fs::temp_directory_path() / fmt::format("flowfabric-bird-{}", getpid());
  Config config_;
  std::optional<Bird> bird_;
  std::optional<Bird> router_;
};

TEST_F(ExportWatchTest, ASessionThatHasAlwaysBeenDownIsAFaultUntilItIsUp) {
  start_bird();
  ExportWatch watch(config_);
  ASSERT_TRUE(comes_to_say(watch, "no BGP session"));
  EXPECT_NE(watch.fault(), "");
  start_router();
  ASSERT_TRUE(comes_to_say(watch, ""));
  EXPECT_EQ(watch.fault(), "");
  router_.reset();
  EXPECT_TRUE(comes_to_say(watch, "no BGP session"));
}

// The session that is down would export both routes.
TEST_F(ExportWatchTest, AFilterThatDropsOneRouteIsADoubtAndNoFault) {
  start_router();
  start_bird("all", "none");
  ExportWatch watch(config_);
  ASSERT_TRUE(comes_to_say(watch, "no route for 2001:db8::1"));
  std::this_thread::sleep_for(1s);
  EXPECT_EQ(watch.doubt(), "BIRD exports no route for 2001:db8::1");
  EXPECT_EQ(watch.fault(), "");
}

TEST_F(ExportWatchTest, ARouteCountsOnlyWithANextHop) {
  const auto start_with_no_address = [this](const char* filter) {
    std::string text = fmt::format(kForwardersBird, "all", filter);
    const std::string setting = "next hop address 2001:db8::9;";
    start_router();
    bird_.emplace(folder_ / "bird.ctl", text.erase(text.find(setting), setting.size()));
  };
  start_with_no_address("all");
  ExportWatch watch(config_);
  ASSERT_TRUE(comes_to_say(watch, "no route for 2001:db8::1"));
  std::this_thread::sleep_for(1s);
  EXPECT_EQ(watch.doubt(), "BIRD exports no route for 2001:db8::1");
  start_with_no_address("filter { bgp_next_hop = 2001:db8::9; accept; }");
  EXPECT_TRUE(comes_to_say(watch, ""));
}

TEST_F(ExportWatchTest, ALinkLocalNextHopIsEnough) {
  ASSERT_EQ(std::system("ip link add e1 up type veth peer name e2 && ip link set e2 up && "
                        "ip address add fe80::1/64 dev e1 nodad && ip address add fe80::2/64 dev e2 nodad"),
            0);
  const auto file = [](int own, int other, const char* more) {
    return fmt::format(R"(router id 10.0.0.{0};
protocol device {{}}
protocol static {{ ipv6; route 2001:db8::{0}/128 blackhole; }}
protocol bgp {{
  local fe80::{0} as {0}; neighbor fe80::{1} as {1}; interface "e{0}"; strict bind; {2}
  ipv6 {{ import none; export all; }};
}})",
                       own, other, more);
  };
  config_.settings.services[0].addresses.erase(config_.settings.services[0].addresses.begin());
  router_.emplace(folder_ / "router.ctl", file(2, 1, "passive;"));
  bird_.emplace(folder_ / "bird.ctl", file(1, 2, "connect delay time 1; connect retry time 1;"));
  config_.settings.services[0].addresses.push_back(IpAddress::parse("2001:db8::7").value());
  ExportWatch watch(config_);
  EXPECT_TRUE(comes_to_say(watch, "no route for 2001:db8::7"));
}

TEST_F(ExportWatchTest, ARouteForANeighbouringPrefixDoesNotCount) {
  config_.settings.services.push_back({.addresses = {IpAddress::parse("198.51.101.1").value()}});
  start_router();
  start_bird();
  ExportWatch watch(config_);
  EXPECT_TRUE(comes_to_say(watch, "no route for 198.51.101.1"));
}

TEST_F(ExportWatchTest, ABirdThatFreezesOrEndsIsAFaultButOneThatWasNeverFoundIsNot) {
  start_router();
  ExportWatch watch(config_);
  ASSERT_TRUE(comes_to_say(watch, "no socket is named bird.ctl"));
  EXPECT_EQ(watch.fault(), "");
  start_bird();
  ASSERT_TRUE(comes_to_say(watch, ""));
  bird_->signal(SIGSTOP);
  ASSERT_TRUE(comes_to_say(watch, "no answer"));
  EXPECT_NE(watch.fault(), "");
  bird_->signal(SIGCONT);
  ASSERT_TRUE(comes_to_say(watch, ""));
  bird_.reset();
  ASSERT_TRUE(comes_to_say(watch, "no socket"));
  EXPECT_NE(watch.fault(), "");
}

TEST_F(ExportWatchTest, OfTwoBirdsOnlyTheConfiguredOneIsAsked) {
  router_.emplace(folder_ / "other/bird.ctl", kRoutersBird);
  start_bird();
  config_.routing.socket = folder_ / "bird.ctl";
  ExportWatch told(config_);
  ASSERT_TRUE(comes_to_say(told, ""));
  config_.routing.socket.clear();
  ExportWatch untold(config_);
  EXPECT_TRUE(comes_to_say(untold, "set routing.socket"));
}

}  // namespace
}  // namespace ff
