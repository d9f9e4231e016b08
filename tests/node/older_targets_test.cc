// An agent of 0.5.0 made the two files. Port 27015 went from a claim at .2 to one at .3, port 27016 is
// published at .4, and port 27017 had the host's own server before a claim led it to .2.
#include "host/older_targets.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace ff {
namespace {

class OlderTargets : public testing::Test {
 protected:
  OlderTargets() {
    std::string name = testing::TempDir() + "targets-XXXXXX";
    folder_ = mkdtemp(name.data());
    for (const char* file : {"port-targets", "flow-targets"})
      copy(std::filesystem::path(SOURCE_DIR "/tests/node/released-0.5.0") / file, folder_);
    for (uint16_t client = 0; const uint16_t port : std::array<uint16_t, 9>{27015, 27015, 27015, 27016, 27016,
                                                                            27017, 27017, 27017, 27017}) {
      const Flow flow{{IpAddress::v4(0x0a090009), static_cast<uint16_t>(10'000 + client)},
                      {IpAddress::v4(0xc6336401), port},
                      client == 0 || client % 2 == 1 ? Protocol::kTcp : Protocol::kUdp};
      holds_.push_back({.id = HoldId{++client}, .flow = flow});
    }
    holds_.erase(holds_.begin() + 5);  // Only its socket shows its server, as in the last test.
  }
  ~OlderTargets() override { remove_all(folder_); }

  std::vector<std::string> servers_after_a_start() {
    ServerRecords records(folder_);
    records.load();
    convert_older_targets(config_, holds_, records);
    std::vector<std::string> servers;
    for (const Hold& hold : holds_) {
      const ServerRecord* record = records.find(bpf::port_of(hold.flow), hold.server_number);
      servers.push_back(record != nullptr && record->is_away() ? record->target.server.to_string() : "own");
    }
    return servers;
  }

  Config config_;
  std::filesystem::path& folder_ = config_.agent.state_dir;
  std::vector<Hold> holds_;
  const std::vector<std::string> expected_{"172.17.1.2:7777", "172.17.1.3:7777", "172.17.1.3:7777",
                                           "172.17.1.4:7777", "172.17.1.4:7777", "own",
                                           "172.17.1.2:7777", "172.17.1.2:7777"};
};

TEST_F(OlderTargets, EachConnectionKeepsItsServer) {
  EXPECT_EQ(servers_after_a_start(), expected_);
  remove_older_targets(folder_);
  EXPECT_FALSE(exists(folder_ / "port-targets"));
  EXPECT_EQ(servers_after_a_start(), expected_);
}

TEST_F(OlderTargets, AUdpFlowThatIsOlderThanItsPortsClaimMayHaveFollowedThat) {
  ServerRecords records(folder_);
  convert_older_targets(config_, holds_, records);
  const ServerRecord* record = records.find(bpf::port_of(holds_[5].flow), holds_[5].server_number);
  ASSERT_NE(record, nullptr);
  EXPECT_NE(record->claim, 0U);
}

TEST_F(OlderTargets, SoItDoesIfTheAgentIsKilledHalfWay) {
  servers_after_a_start();
  for (Hold& hold : std::span(holds_).subspan(2)) hold.name_server(kServerAsAsked);
  EXPECT_EQ(servers_after_a_start(), expected_);
}

TEST_F(OlderTargets, AConnectionWithASocketOnTheHostStaysThere) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  tcp::acceptor listener(context, {boost::asio::ip::address_v4::loopback(), 0});
  tcp::socket client(context);
  client.connect(listener.local_endpoint());
  const tcp::socket server = listener.accept();
  const IpAddress own = IpAddress::v4(0x7f000001);
  const Endpoint service{own, listener.local_endpoint().port()};
  using Record = std::pair<bpf::PortKey, bpf::Target>;
  RecordFile<Record>(folder_ / "port-targets")
      .replace({Record{{service, 1}, {0, {IpAddress::v4(0xac110102), 7777}, bpf::Origin::kClaim}}});
  holds_ = {{.id = HoldId{1}, .flow = {{own, client.local_endpoint().port()}, service}},
            {.id = HoldId{2}, .flow = {{own, 1}, service}}};
  EXPECT_THAT(servers_after_a_start(), testing::ElementsAre("own", "172.17.1.2:7777"));
}

}  // namespace
}  // namespace ff
