#include "host/own_listeners.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include "io/clock.h"
#include "io/socket_buffer.h"

namespace ff {
namespace {

// With port 0 it takes a free one, which the next call may share.
Endpoint add_worker(std::vector<Descriptor>& sockets, uint16_t port) {
  const int one = sockets.emplace_back(checked(socket(AF_INET, SOCK_DGRAM, 0), "socket")).get();
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  set_socket_option(one, SOL_SOCKET, SO_REUSEADDR, port != 0 ? 1 : 0);
  checked(bind(one, reinterpret_cast<sockaddr*>(&address), size), "bind");
  set_socket_option(one, SOL_SOCKET, SO_REUSEADDR, 1);
  getsockname(one, reinterpret_cast<sockaddr*>(&address), &size);
  return {IpAddress::v4(INADDR_LOOPBACK), ntohs(address.sin_port)};
}

class OwnListenersTest : public testing::Test {
 protected:
  ~OwnListenersTest() override { remove_all(folder_); }

  const std::filesystem::path folder_ = mkdtemp((testing::TempDir() + "listeners-XXXXXX").data());
};

TEST_F(OwnListenersTest, ListTheWorkersOfOnlyTwentyPortsASecond) {
  bpf::HostState state;
  OwnListeners listeners(folder_, state);
  const UdpListeners kernel;
  std::vector<Descriptor> sockets;
  const Time began = clock_now();
  int met = 0;
  for (int ports = 0; ports < 300; ++ports) {
    const Endpoint server = add_worker(sockets, 0);
    const std::optional<UdpListener> first = kernel.find(server);
    if (!first) GTEST_SKIP() << "this kernel has no module for `udp_diag`";
    const UdpListener second = kernel.find(add_worker(sockets, server.port)).value();
    listeners.meet_group({server}, server.port, second);
    met += listeners.are_one_group({server}, first->cookie, second.cookie) ? 1 : 0;
  }
  EXPECT_GE(met, 20);
  EXPECT_LE(met, 21 + (clock_now() - began) / 50ms);
}

TEST_F(OwnListenersTest, InheritAGroupOnlyFromAnAgentWithNoFileAndKeepItUntilAReboot) {
  bpf::HostState state;
  const UdpListeners kernel;
  std::vector<Descriptor> sockets;
  const Endpoint server = add_worker(sockets, 0);
  const std::optional<UdpListener> first = kernel.find(server);
  if (!first) GTEST_SKIP() << "this kernel has no module for `udp_diag`";
  const UdpListener second = kernel.find(add_worker(sockets, server.port)).value();
  const auto next_agent_sees_one_group = [&](bool has_rebooted) {
    OwnListeners listeners(folder_, state);
    listeners.load();
    if (has_rebooted) listeners.resume({});
    listeners.inherit_group({server}, server.port, &second);
    return listeners.are_one_group({server}, first->cookie, second.cookie);
  };
  EXPECT_TRUE(next_agent_sees_one_group(false));
  EXPECT_TRUE(next_agent_sees_one_group(false));
  EXPECT_FALSE(next_agent_sees_one_group(true));
  EXPECT_FALSE(next_agent_sees_one_group(false));
}

}  // namespace
}  // namespace ff
