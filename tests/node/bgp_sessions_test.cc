// What a forwarder makes of its routing daemon's sockets.
#include "node/bgp_sessions.h"

#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>

#include "tests/known_issue.h"

namespace ff {
namespace {

namespace ip = boost::asio::ip;

struct Daemon {
  boost::asio::io_context context;
  ip::tcp::acceptor listener{context, {ip::address_v4::loopback(), 0}};
  BgpSessions sessions{listener.local_endpoint().port()};
};

// It listens on its usual port whatever its routers' is.
TEST(BgpSessions, ADaemonThatSpeaksAtAnotherPortIsNoFault) {
  EXPECT_FALSE(Daemon().sessions.check(Time{1s}).has_value());
}

TEST(KnownIssueBgpSessions, OneThatHasBeenDownSinceTheForwardersStartIsNoticed) {
  expect_known_issue("has_value", [] { EXPECT_TRUE(Daemon().sessions.check(Time{1s}).has_value()); });
}

}  // namespace
}  // namespace ff
