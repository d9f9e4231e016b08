// The flow log on a disk that fills.
#include "control/admin/flow_log.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <semaphore>

#include "tests/control/fixtures.h"

namespace ff::test {
namespace {

TEST(FlowLog, ALineThatWasCutShortSpoilsNoOther) {
  const Scratch folder;
  const auto config =
      std::make_shared<Config>(parse_config(forwarder_file({"http://127.0.0.1:1"}), folder / "n.toml"));
  config->flow_log = folder / "flows.jsonl";
  std::binary_semaphore rested{0};
  FlowLog flow_log([&] { rested.release(); });
  EndingLog refusals;
  const auto refuse = [&](uint16_t port) {
    refusals.add({{{IpAddress::v4(0xc0000201), port}, {IpAddress::v4(0xc6336401), 443}, Protocol::kUdp},
                  Counter::kRefusedBusy});
    flow_log.collect(std::array<const EndingLog*, 1>{&refusals}, config, nullptr);
    rested.acquire();
  };

  refuse(1);
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit nearly_full{std::filesystem::file_size(config->flow_log) + 20, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);  // The warning may go to a longer file.
  setrlimit(RLIMIT_FSIZE, &nearly_full);
  refuse(2);
  setrlimit(RLIMIT_FSIZE, &usual);
  std::ignore = std::signal(SIGXFSZ, handler);
  refuse(3);

  std::vector<std::string> clients;
  std::ifstream file(config->flow_log);
  for (std::string line; std::getline(file, line);) clients.push_back(nlohmann::json::parse(line)["client"]);
  EXPECT_EQ(clients, (std::vector<std::string>{"192.0.2.1:1", "192.0.2.1:3"}));
  EXPECT_EQ(flow_log.left_out(), 1);
}

}  // namespace
}  // namespace ff::test
