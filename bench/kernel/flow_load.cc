// The two ends of `bench/run kernel_loss`: UDP flows that send in turn, whatever comes back, and the servers
// that echo them. A socket sends from many addresses, so that there can be more flows than descriptors.
#include <fmt/format.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <future>
#include <list>
#include <nlohmann/json.hpp>

#include "bench/measure.h"
#include "io/clock.h"
#include "io/poller.h"
#include "io/socket_address.h"
#include "io/udp_socket.h"

namespace ff::bench {
namespace {

constexpr uint32_t kFirstPlayer = 0x64400001;  // 100.64.0.1
constexpr int64_t kOpeningPerSecond = 30'000;
constexpr uint64_t kOpeningLaps = 4;  // They confirm each flow, and let the kernel take it over.
constexpr Duration kPatience = 1s;
constexpr Duration kLost = Duration::max();
constexpr Duration kStep = 100ms;

struct Message {
  static Message numbered(uint64_t number) {
    Message message{number};
    std::ranges::generate(message.filling, [&] { return ++number * 0x9e3779b97f4a7c15; });
    return message;
  }

  uint64_t number;
  uint64_t server;
  std::array<uint64_t, 14> filling;
};

[[noreturn]] void echo(const Endpoint& at) {
  UdpSocket socket(at, {.offload = false, .shared = true});
  Poller poller;
  poller.watch(socket.fd(), 0);
  for (const auto server = static_cast<uint64_t>(getpid());; socket.flush()) {
    if (socket.drained()) poller.wait_until(clock_now() + 1s);
    for (const Datagram& datagram : socket.receive()) {
      std::memcpy(&datagram.bytes[offsetof(Message, server)], &server, sizeof(server));
      socket.send(datagram.from, datagram.bytes);
    }
  }
}

struct Trip {
  Time sent;
  Duration took = kLost;
};

class Players {
 public:
  Players(const Endpoint& to, size_t flows) : to_(SocketAddress::of(to)), servers_(flows) {}

  // Until the last echo has had its time.
  void play(uint64_t count, double per_second) {
    const uint64_t first = trips.size();
    trips.reserve(first + count);
    for (const Time start = clock_now(); trips.size() < first + count; collect()) {
      const auto due = static_cast<uint64_t>(in_seconds(clock_now() - start) * per_second);
      const uint64_t end = std::min(first + std::min(due, count), trips.size() + 32);
      if (end <= trips.size()) std::this_thread::sleep_for(50us);
      while (trips.size() < end) send();
    }
    for (const Time end = clock_now() + kPatience; clock_now() < end; collect())
      std::this_thread::sleep_for(50us);
  }

  std::vector<Trip> trips;

 private:
  void send() {
    Message message = Message::numbered(trips.size());
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(in_pktinfo))> source{};
    auto* part = new (source.data()) cmsghdr{CMSG_LEN(sizeof(in_pktinfo)), IPPROTO_IP, IP_PKTINFO};
    const in_pktinfo from{.ipi_spec_dst = {htonl(kFirstPlayer + message.number % servers_.size())}};
    std::memcpy(CMSG_DATA(part), &from, sizeof(from));
    iovec piece{&message, sizeof(message)};
    const msghdr header{&to_, to_.size(), &piece, 1, &source, sizeof(source), 0};
    trips.push_back({clock_now()});
    sendmsg(socket_.fd(), &header, 0);
  }

  void collect() {
    for (bool more = true; more; more = !socket_.drained()) {
      for (const Datagram& datagram : socket_.receive()) check(datagram.bytes);
    }
  }

  void check(Bytes bytes) {
    Message echo{};
    require(bytes.size() == sizeof(echo), "an echo was cut short");
    std::memcpy(&echo, bytes.data(), sizeof(echo));
    require(echo.number < trips.size() && echo.filling == Message::numbered(echo.number).filling,
            "an echo was wrong");
    uint64_t& server = servers_[echo.number % servers_.size()];
    require(server == 0 || server == echo.server, "a flow changed its server");
    server = echo.server;
    Trip& trip = trips[echo.number];
    trip.took = std::min(trip.took, clock_now() - trip.sent);
  }

  SocketAddress to_;
  UdpSocket socket_{{IpAddress::v4(0), 0}, {.offload = false}};
  std::vector<uint64_t> servers_;
};

// A line for each step of time, of the datagrams that were sent in it.
nlohmann::json summarise(const std::list<Players>& crowds, Time start) {
  std::vector<std::vector<Duration>> steps;
  for (const Players& players : crowds) {
    for (const Trip& trip : players.trips) {
      if (trip.sent < start) continue;
      const auto step = static_cast<size_t>((trip.sent - start) / kStep);
      steps.resize(std::max(steps.size(), step + 1));
      steps[step].push_back(trip.took);
    }
  }
  nlohmann::json lines;
  for (std::vector<Duration>& took : steps) {
    const size_t sent = took.size();
    std::erase(took, kLost);
    std::ranges::sort(took);
    const auto ms = [&](size_t percent) {
      return took.empty() ? 0 : ratio(took[(took.size() - 1) * percent / 100].count(), 1000);
    };
    lines.push_back({{"sent", sent},
                     {"lost", sent - took.size()},
                     {"p50_ms", ms(50)},
                     {"p99_ms", ms(99)},
                     {"max_ms", ms(100)}});
  }
  return lines;
}

void play(const Endpoint& to, size_t flows, size_t threads, int64_t per_second, Duration span) {
  std::list<Players> crowds;
  while (crowds.size() < threads) crowds.emplace_back(to, flows / threads);
  const auto all_play = [&](uint64_t count, int64_t rate) {
    std::vector<std::future<void>> ends;
    for (Players& players : crowds)
      ends.push_back(
          std::async(std::launch::async, &Players::play, &players, count / threads, ratio(rate, threads)));
    for (std::future<void>& end : ends) end.get();
  };
  all_play(kOpeningLaps * flows, kOpeningPerSecond);
  fmt::print("ready\n");
  fflush(stdout);
  const Time start = clock_now();
  all_play(per_second * span / 1s, per_second);
  fmt::print("{}\n", summarise(crowds, start).dump());
}

}  // namespace
}  // namespace ff::bench

int main(int count, char** words) try {
  CLI::App app("UDP flows and their echo server");
  std::string mode;
  std::string address;
  int64_t per_second = 1000;
  int64_t span_ms = 1000;
  size_t flows = 1024;
  size_t threads = 1;
  app.add_option("mode", mode)->required()->check(CLI::IsMember({"serve", "play"}));
  app.add_option("address", address)->required();
  app.add_option("--per-second", per_second);
  app.add_option("--ms", span_ms);
  app.add_option("--flows", flows);
  app.add_option("--threads", threads);
  CLI11_PARSE(app, count, words);
  const ff::Endpoint endpoint = ff::Endpoint::parse(address).value();
  if (mode == "play") {
    ff::bench::play(endpoint, flows, threads, per_second, std::chrono::milliseconds{span_ms});
    return 0;
  }
  while (--threads > 0) std::thread(ff::bench::echo, endpoint).detach();
  ff::bench::echo(endpoint);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
