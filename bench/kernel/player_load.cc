// The two ends of `bench/run kernel_share`: players with a socket each, who come, talk and go as Kestrel's
// do, and a server that echoes them. Each end has several processes, since one may have too few descriptors.
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <bit>
#include <csignal>
#include <nlohmann/json.hpp>
#include <queue>
#include <random>
#include <thread>

#include "bench/measure.h"
#include "io/clock.h"
#include "io/poller.h"
#include "io/socket_address.h"
#include "io/tun.h"

namespace ff::bench {
namespace {

constexpr uint32_t kFirstPlayer = 0x64400001;  // 100.64.0.1
constexpr uint16_t kPlayersPort = 40'000;
constexpr Duration kPatience = 3s;
constexpr size_t kMostSeconds = 120;

struct Options {
  Endpoint service;
  uint32_t processes = 1;
  uint32_t matches = 0;   // UDP, 30 to 60 datagrams a second.
  uint32_t presence = 0;  // TCP, a message every 5 s.
  uint32_t lobby = 0;     // TCP, about a message a second, and another player after 8 s.
  uint32_t opening_s = 10;
  uint32_t seconds = 10;
  uint32_t delay_ms = 0;
};

struct Message {
  static Message of(uint32_t player, uint32_t number, Time sent) {
    Message message{player, number, sent};
    uint64_t word =
        (uint64_t{player} << 32 | number) ^ static_cast<uint64_t>(sent.time_since_epoch().count());
    std::ranges::generate(message.filling, [&] { return ++word * 0x9e3779b97f4a7c15; });
    return message;
  }
  bool operator==(const Message&) const = default;

  uint32_t player;
  uint32_t number;
  Time sent;
  std::array<uint64_t, 14> filling;
};

// Eight buckets for each doubling.
struct Delays {
  void add(Duration delay) {
    ++counts[static_cast<size_t>(8 * std::log2(static_cast<double>(std::max<int64_t>(delay / 1us, 1))))];
  }
  // Each bucket's upper bound in microseconds, and its count.
  nlohmann::json json() const {
    nlohmann::json pairs = nlohmann::json::array();
    for (size_t at = 0; at < counts.size(); ++at) {
      if (counts[at] > 0) pairs.push_back({std::round(std::exp2(ratio(at + 1, 8))), counts[at].load()});
    }
    return pairs;
  }

  std::array<std::atomic<uint64_t>, 256> counts;
};

// Of what began in one second. All the processes write to it.
struct Second {
  std::atomic<uint64_t> segments, datagrams, connects, refused, broken, pieces;
  Delays segment_trips, datagram_trips, handshakes;
};

Descriptor open_socket(int kind, const Endpoint& at) {
  Descriptor made(checked(socket(AF_INET, kind | SOCK_NONBLOCK, 0), "cannot open a socket"));
  const int on = 1;
  setsockopt(made.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof(on));
  setsockopt(made.get(), SOL_SOCKET, SO_REUSEPORT, &on, sizeof(on));
  const SocketAddress address = SocketAddress::of(at);
  checked(bind(made.get(), &address.any, address.size()), "cannot bind");
  return made;
}

[[noreturn]] void serve(const Endpoint& at) {
  const Descriptor listener = open_socket(SOCK_STREAM, at);
  const Descriptor datagrams = open_socket(SOCK_DGRAM, at);
  const int buffer_bytes = 1 << 23;
  setsockopt(datagrams.get(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof(buffer_bytes));
  checked(listen(listener.get(), SOMAXCONN), "cannot listen");
  Poller poller;
  for (const int fd : {listener.get(), datagrams.get()}) poller.watch(fd, static_cast<uint32_t>(fd));
  for (std::array<Message, 16> bytes;;) {
    for (const uint32_t token : poller.wait_until(clock_now() + 1s)) {
      const int fd = static_cast<int>(token);
      if (fd == listener.get()) {
        for (int peer = 0; (peer = accept(fd, nullptr, nullptr)) >= 0;)
          poller.watch(peer, static_cast<uint32_t>(peer));
      } else if (fd == datagrams.get()) {
        SocketAddress from{};
        socklen_t size = sizeof(from);
        for (int left = 64; left-- > 0 && recvfrom(fd, &bytes, sizeof(Message), 0, &from.any, &size) > 0;)
          sendto(fd, &bytes, sizeof(Message), 0, &from.any, size);
      } else if (const ssize_t size = recv(fd, &bytes, sizeof(bytes), 0); size > 0) {
        send(fd, &bytes, static_cast<size_t>(size), MSG_NOSIGNAL);
      } else {
        close(fd);
      }
    }
  }
}

// Whatever is sent to the device `far` comes back from it so much later.
[[noreturn]] void delay(Duration by) {
  TunDevice device("far");
  Poller poller;
  poller.watch(device.fd(), 0);
  fmt::print("ready\n");
  fflush(stdout);
  for (std::queue<std::pair<Time, std::vector<uint8_t>>> waiting;;) {
    poller.wait_until(waiting.empty() ? clock_now() + 1s : waiting.front().first);
    for (const Bytes packet : device.receive())
      waiting.emplace(clock_now() + by, std::vector(packet.begin(), packet.end()));
    for (; !waiting.empty() && waiting.front().first <= clock_now(); waiting.pop())
      device.send_at_once(waiting.front().second);
  }
}

// One process's players.
class Players {
 public:
  Players(const Options& options, uint32_t process, Time start, std::span<Second> seconds)
      : options_(options), start_(start), seconds_(seconds), random_(process), next_name_(process) {
    for (const auto& [kind, count] : {std::pair{Kind::kMatch, options.matches},
                                      {Kind::kPresence, options.presence},
                                      {Kind::kLobby, options.lobby}}) {
      for (uint32_t one = process; one < count; one += options.processes) {
        turns_.emplace(start - between(1s, 1s * options.opening_s), players_.size());
        players_.push_back({.kind = kind, .gap = kind == Kind::kMatch ? between(1s / 60.0, 1s / 30.0) : 0s});
      }
    }
  }

  void play() {
    const Time end = start_ + 1s * options_.seconds;
    for (Time now = clock_now(); now < end + kPatience; now = clock_now()) {
      for (int left = 32; left-- > 0 && !turns_.empty() && turns_.top().first <= now;) {
        const auto [due, place] = turns_.top();
        turns_.pop();
        if (due < end) turns_.emplace(due + take_turn(players_[place], place), place);
      }
      for (const uint32_t place : poller_.wait_until(turns_.empty() ? end + kPatience : turns_.top().first))
        hear(players_[place]);
    }
  }

 private:
  enum class Kind : uint8_t { kMatch, kPresence, kLobby };
  using Turn = std::pair<Time, uint32_t>;

  struct Player {
    Kind kind;
    Duration gap;
    std::optional<Descriptor> socket{};
    uint32_t name = 0;
    uint32_t sent = 0;
    uint32_t heard = 0;
    std::optional<Time> connecting_since{};
    Time leaves_at = Time::max();
    std::array<uint8_t, sizeof(Message)> echo{};  // A stream may bring it in pieces.
    size_t echo_bytes = 0;
  };

  Duration between(std::chrono::duration<double> least, std::chrono::duration<double> most) {
    return std::chrono::round<Duration>(least + (most - least) * std::uniform_real_distribution()(random_));
  }
  Second& second_of(Time time) const {
    return time < start_ ? seconds_.back() : seconds_[(time - start_) / 1s];
  }

  // Returns the time until its next.
  Duration take_turn(Player& player, uint32_t place) {
    if (clock_now() >= player.leaves_at && player.heard == player.sent) player.socket.reset();
    if (!player.socket) {
      join(player, place);
    } else if (!player.connecting_since) {
      speak(player);
    }
    if (player.kind == Kind::kMatch) return player.gap;
    return player.kind == Kind::kPresence ? between(0s, 10s) : between(0s, 1700ms);
  }

  // A stream is readable when it has failed, and writable when it is open.
  void join(Player& player, uint32_t place) {
    player = {player.kind, player.gap, std::nullopt, next_name_ += options_.processes};
    const bool is_stream = player.kind != Kind::kMatch;
    player.socket = open_socket(is_stream ? SOCK_STREAM : SOCK_DGRAM,
                                {IpAddress::v4(kFirstPlayer + player.name), kPlayersPort});
    const int fd = player.socket->get();
    const Time now = clock_now();
    const SocketAddress to = SocketAddress::of(options_.service);
    if (connect(fd, &to.any, to.size()) < 0 && errno != EINPROGRESS) return give_up(player);
    poller_.watch(fd, place);
    if (!is_stream) return speak(player);
    ++second_of(now).connects;
    player.connecting_since = now;
    if (player.kind == Kind::kLobby) player.leaves_at = now + between(0s, 14800ms);
    wake_for(player, EPOLLOUT);
  }

  void wake_for(const Player& player, uint32_t events) const {
    epoll_event wanted{events, {.u32 = static_cast<uint32_t>(&player - players_.data())}};
    checked(epoll_ctl(poller_.fd(), EPOLL_CTL_MOD, player.socket.value().get(), &wanted), "cannot watch");
  }

  void speak(Player& player) {
    const Message message = Message::of(player.name, player.sent++, clock_now());
    Second& second = second_of(message.sent);
    ++(player.kind == Kind::kMatch ? second.datagrams : second.segments);
    if (send(player.socket.value().get(), &message, sizeof(message), MSG_NOSIGNAL) < 0) give_up(player);
  }

  void hear(Player& player) {
    const ssize_t size = recv(player.socket.value().get(), &player.echo[player.echo_bytes],
                              sizeof(Message) - player.echo_bytes, 0);
    if (size == 0 || (size < 0 && errno != EAGAIN)) return give_up(player);
    if (const std::optional<Time> since = std::exchange(player.connecting_since, std::nullopt)) {
      second_of(*since).handshakes.add(clock_now() - *since);
      wake_for(player, EPOLLIN);
      speak(player);
    }
    if (size < 0) return;
    const bool is_match = player.kind == Kind::kMatch;
    player.echo_bytes += static_cast<size_t>(size);
    if (!is_match && player.echo_bytes < sizeof(Message)) return void(++second_of(clock_now()).pieces);
    const auto echo = std::bit_cast<Message>(player.echo);
    require(
        std::exchange(player.echo_bytes, 0) == sizeof(echo) &&
            echo == Message::of(player.name, echo.number, echo.sent) &&
            (is_match ? echo.number < player.sent : echo.number == player.heard++),
        "an echo was wrong: player {} of kind {} has sent {}, and got {} bytes with number {} of player {}",
        player.name, static_cast<int>(player.kind), player.sent, size, echo.number, echo.player);
    Second& second = second_of(echo.sent);
    (is_match ? second.datagram_trips : second.segment_trips).add(clock_now() - echo.sent);
  }

  void give_up(Player& player) {
    Second& second = second_of(clock_now());
    ++(player.connecting_since ? second.refused : second.broken);
    player.socket.reset();
  }

  const Options& options_;
  const Time start_;
  std::span<Second> seconds_;  // The last is for the time before the start.
  std::mt19937_64 random_;
  uint32_t next_name_;
  std::vector<Player> players_;
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns_;
  Poller poller_;
};

void fork_each(uint32_t processes, auto work) {
  for (uint32_t process = 0; process < processes; ++process) {
    if (checked(fork(), "cannot fork") != 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    work(process);
    _exit(0);
  }
}

void await_children() {
  for (int status = 0; wait(&status) > 0;) require(status == 0, "a process has failed");
}

// It prints "ready" when all have joined, and a line with each second's counts at the end.
void play(const Options& options) {
  void* shared =
      mmap(nullptr, kMostSeconds * sizeof(Second), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  require(shared != MAP_FAILED, "cannot share memory");
  const std::span<Second> seconds(static_cast<Second*>(shared), kMostSeconds);
  const Time start = clock_now() + 1s * options.opening_s;
  fork_each(options.processes, [&](uint32_t process) { Players(options, process, start, seconds).play(); });
  std::this_thread::sleep_for(start - clock_now());
  fmt::print("ready\n");
  fflush(stdout);
  await_children();
  nlohmann::json lines;
  for (const Second& second : seconds.first(options.seconds)) {
    lines.push_back({{"segments", second.segments.load()},
                     {"datagrams", second.datagrams.load()},
                     {"connects", second.connects.load()},
                     {"refused", second.refused.load()},
                     {"broken", second.broken.load()},
                     {"pieces", second.pieces.load()},
                     {"segment_trips", second.segment_trips.json()},
                     {"datagram_trips", second.datagram_trips.json()},
                     {"handshakes", second.handshakes.json()}});
  }
  fmt::print("{}\n", lines.dump());
}

}  // namespace
}  // namespace ff::bench

int main(int count, char** words) try {
  CLI::App app("Players and their echo server");
  std::string mode;
  std::string address;
  ff::bench::Options options;
  app.add_option("mode", mode)->required()->check(CLI::IsMember({"serve", "play", "delay"}));
  app.add_option("address", address);
  app.add_option("--delay-ms", options.delay_ms);
  app.add_option("--processes", options.processes)->check(CLI::Range(1, 256));
  app.add_option("--matches", options.matches);
  app.add_option("--presence", options.presence);
  app.add_option("--lobby", options.lobby);
  app.add_option("--opening-s", options.opening_s)->check(CLI::Range(1, 600));
  app.add_option("--seconds", options.seconds)->check(CLI::Range(1, 100));
  CLI11_PARSE(app, count, words);
  if (mode == "delay") ff::bench::delay(std::chrono::milliseconds(options.delay_ms));
  options.service = ff::Endpoint::parse(address).value();
  if (mode == "play") {
    ff::bench::play(options);
    return 0;
  }
  ff::bench::fork_each(options.processes, [&](uint32_t /*process*/) { ff::bench::serve(options.service); });
  ff::bench::await_children();
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
