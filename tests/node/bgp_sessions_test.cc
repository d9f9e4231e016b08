// What a forwarder makes of its routing daemon's sockets.
#include "node/bgp_sessions.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>

#include "tests/known_issue.h"

namespace ff {
namespace {

namespace ip = boost::asio::ip;

struct Daemon {
  // As Debian runs BIRD. False without the privilege.
  bool take_a_user_of_its_own() {
    user = 40'000 + static_cast<uid_t>(getpid()) % 20'000;
    return fchown(listener.native_handle(), user, -1) == 0;
  }
  void connect_at_another_port() {
    connection.connect(other.local_endpoint());
    ASSERT_EQ(fchown(connection.native_handle(), user, -1), 0);
  }

  uid_t user = geteuid();
  boost::asio::io_context context;
  ip::tcp::acceptor listener{context, {ip::address_v4::loopback(), 0}};
  ip::tcp::acceptor other{context, {ip::address_v4::loopback(), 0}};
  ip::tcp::socket connection{context};
  BgpSessions sessions{listener.local_endpoint().port()};
};

// It listens on its usual port whatever its routers' is.
TEST(BgpSessions, ADaemonThatSpeaksAtAnotherPortIsNoFault) {
  Daemon daemon;
  daemon.connect_at_another_port();
  EXPECT_FALSE(daemon.sessions.check(Time{1s}).has_value());
}

TEST(BgpSessions, NorIsOneThatBeganToListenAsRoot) {
  if (geteuid() != 0) GTEST_SKIP() << "it needs root";
  EXPECT_FALSE(Daemon().sessions.check(Time{1s}).has_value());
}

TEST(BgpSessions, OneThatHasBeenDownSinceTheForwardersStartIsNoticedUntilItIsUp) {
  Daemon daemon;
  if (!daemon.take_a_user_of_its_own()) GTEST_SKIP() << "another user needs root";
  EXPECT_TRUE(daemon.sessions.check(Time{1s}).has_value());
  daemon.connect_at_another_port();
  EXPECT_FALSE(daemon.sessions.check(Time{1200ms}).has_value());
}

// The connection is another program's, and looks like a session at another port.
TEST(KnownIssueBgpSessions, OneThatHasAlwaysBeenDownIsNoticedThoughItsDaemonSharesAUser) {
  Daemon daemon;
  daemon.connect_at_another_port();
  expect_known_issue("has_value", [&] { EXPECT_TRUE(daemon.sessions.check(Time{1s}).has_value()); });
}

}  // namespace
}  // namespace ff
