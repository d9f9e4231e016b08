// The flood of `bench/run flood`: frames from random addresses, into one end of a virtual link in the lab.
#include <fmt/format.h>
#include <linux/if_ether.h>
#include <net/if.h>
#include <netinet/ether.h>
#include <netpacket/packet.h>

#include <CLI/CLI.hpp>
#include <random>
#include <thread>

#include "io/clock.h"
#include "io/descriptor.h"
#include "io/socket_address.h"
#include "packet/build.h"

namespace ff::bench {
namespace {

constexpr size_t kBatch = 64;
constexpr std::array<uint8_t, 100> kPayload{};

struct Flood {
  std::string device;
  std::string station;
  std::string kind;
  std::string target;
  int64_t per_second = 1000;
  int64_t span_ms = 1000;
};

// Its source is in 128.0.0.0/3 or 3fff::/19, each of which has 8,192 networks.
Bytes forge(MutableBytes room, const std::string& kind, const Endpoint& target, uint64_t bits) {
  Flow flow{{IpAddress::v4(0x80000000 | (bits & 0x1fffffff)), static_cast<uint16_t>(bits >> 32 | 0x400)},
            target};
  if (!target.address.is_v4()) store_be<uint32_t>(flow.client.address.bytes.data(), 0x3fff0000 | bits >> 51);
  if (kind == "udp") {
    flow.protocol = Protocol::kUdp;
    return build_udp(room, flow, Direction::kToServer, kPayload);
  }
  const auto number = static_cast<uint32_t>(bits >> 16);
  return build_tcp(room, flow, Direction::kToServer,
                   {number, ~number, kind == "syn" ? tcp::kSyn : tcp::kAck, 1000});
}

// Returns how many the link has taken.
int64_t pour(const Flood& flood) {
  const Endpoint target = Endpoint::parse(flood.target).value();
  sockaddr_ll to{.sll_family = AF_PACKET,
                 .sll_protocol = htons(target.address.is_v4() ? ETH_P_IP : ETH_P_IPV6),
                 .sll_ifindex = static_cast<int>(if_nametoindex(flood.device.c_str())),
                 .sll_halen = ETH_ALEN};
  if (ether_aton_r(flood.station.c_str(), reinterpret_cast<ether_addr*>(to.sll_addr)) == nullptr)
    throw std::runtime_error("that is no Ethernet address");
  const Descriptor link(checked(socket(AF_PACKET, SOCK_DGRAM, 0), "cannot open a packet socket"));
  std::array<std::array<uint8_t, kMaxHeaderBytes + kPayload.size()>, kBatch> rooms{};
  std::array<iovec, kBatch> pieces{};
  std::array<mmsghdr, kBatch> messages{};
  std::mt19937_64 random(std::random_device{}());
  int64_t sent = 0;
  for (const Time start = clock_now(); clock_now() - start < flood.span_ms * 1ms;) {
    std::this_thread::sleep_for(start + Duration{1s} * sent / flood.per_second - clock_now());
    for (size_t at = 0; at < kBatch; ++at) {
      pieces[at] = {rooms[at].data(), forge(rooms[at], flood.kind, target, random()).size()};
      messages[at].msg_hdr = {
          .msg_name = &to, .msg_namelen = sizeof(to), .msg_iov = &pieces[at], .msg_iovlen = 1};
    }
    sent += checked(sendmmsg(link.get(), messages.data(), kBatch, 0), "cannot send");
  }
  return sent;
}

}  // namespace
}  // namespace ff::bench

int main(int count, char** words) try {
  CLI::App app("Floods a forwarder of the lab");
  ff::bench::Flood flood;
  app.add_option("device", flood.device)->required();
  app.add_option("station", flood.station, "The Ethernet address at the other end")->required();
  app.add_option("kind", flood.kind)->required()->check(CLI::IsMember({"syn", "ack", "udp"}));
  app.add_option("target", flood.target)->required();
  app.add_option("--per-second", flood.per_second)->check(CLI::PositiveNumber);
  app.add_option("--ms", flood.span_ms);
  CLI11_PARSE(app, count, words);
  fmt::print("{}\n", ff::bench::pour(flood));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
