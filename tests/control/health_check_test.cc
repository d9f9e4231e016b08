// Health checks against servers on loopback.
#include "control/health_check.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/read_until.hpp>
#include <mutex>

#include "control/asio_endpoint.h"
#include "tests/control/fixtures.h"

namespace ff::test {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using asio::ip::udp;
using testing::ElementsAre;

class HealthCheckTest : public testing::Test {
 protected:
  ~HealthCheckTest() override { background_.stop(); }

  void start(CheckKind kind) {
    config.kind = kind;
    check_.emplace(background_, config, [this](bool healthy, const std::string& reason) {
      const std::lock_guard lock(mutex_);
      verdicts_.push_back(healthy ? "healthy" : reason);
    });
    background_.start();
  }

  // Waits until there are `count`.
  std::vector<std::string> verdicts(size_t count) {
    std::vector<std::string> copy;
    eventually([&] {
      const std::lock_guard lock(mutex_);
      copy = verdicts_;
      return copy.size() >= count;
    });
    return copy;
  }

  CheckConfig config{.address = free_endpoint(), .interval = 10ms, .timeout = 1min};
  asio::io_context io;

 private:
  std::mutex mutex_;
  std::vector<std::string> verdicts_;
  Background background_;
  std::optional<HealthCheck> check_;
};

TEST_F(HealthCheckTest, TcpFollowsTheListener) {
  start(CheckKind::kTcp);
  verdicts(1);
  tcp::acceptor listener(io, asio_endpoint<tcp>(config.address));
  verdicts(2);
  listener.close();
  EXPECT_THAT(verdicts(3),
              ElementsAre("Connection refused", "healthy", testing::StartsWith("Connection re")));
}

TEST_F(HealthCheckTest, HttpChangesItsVerdictOnlyAfterResultsInARow) {
  tcp::acceptor listener(io, asio_endpoint<tcp>(config.address));
  config.path = "/healthz";
  config.rise = 3;
  start(CheckKind::kHttp);
  for (const int status : {200, 500, 204, 501, 302, 200, 200, 503, 504, 200, 200, 200}) {
    tcp::socket client = listener.accept();
    std::string request;
    asio::read_until(client, asio::dynamic_buffer(request), "\r\n\r\n");
    EXPECT_THAT(request, testing::StartsWith("GET /healthz HTTP/1.1\r\n"));
    client.send(asio::buffer("HTTP/1.1 " + std::to_string(status) + " X\r\nContent-Length: 0\r\n\r\n"));
  }
  EXPECT_THAT(verdicts(3), ElementsAre("healthy", "HTTP 302", "healthy"));
}

TEST_F(HealthCheckTest, AServerThatAcceptsAndSaysNothingFails) {
  const tcp::acceptor listener(io, asio_endpoint<tcp>(config.address));
  config.timeout = 50ms;
  start(CheckKind::kHttp);
  EXPECT_THAT(verdicts(1), ElementsAre("no answer in time"));
}

TEST_F(HealthCheckTest, UdpNeedsTheExpectedAnswer) {
  udp::socket server(io, asio_endpoint<udp>(config.address));
  config.send = "ping";
  config.expect = "pong";
  start(CheckKind::kUdp);
  for (const std::string answer : {"pong, 12 players", "pon", "busy"}) {
    std::string question(16, '\0');
    udp::endpoint client;
    question.resize(server.receive_from(asio::buffer(question), client));
    EXPECT_EQ(question, "ping");
    server.send_to(asio::buffer(answer), client);
  }
  EXPECT_THAT(verdicts(2), ElementsAre("healthy", "an unexpected answer"));
}

}  // namespace
}  // namespace ff::test
