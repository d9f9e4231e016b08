// The two ends of `bench/run kernel`: ordinary sockets that echo, and that check every echo.
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>
#include <future>
#include <list>

#include "io/clock.h"
#include "io/poller.h"
#include "io/socket_address.h"

namespace ff {
namespace {

using Message = std::array<uint64_t, 16>;

constexpr size_t kConnections = 256;
constexpr size_t kMostInFlight = 128;  // Of one thread's datagrams.
constexpr Duration kPatience = 5s;
constexpr Duration kLostAfter = 100ms;

Message message_for(uint64_t number) {
  Message message;
  std::ranges::generate(message, [&] { return number++ * 0x9e3779b97f4a7c15; });
  return message;
}

void require(bool holds, std::string_view otherwise) {
  if (!holds) throw std::runtime_error(std::string(otherwise));
}

Descriptor open_socket(int kind) {
  Descriptor made(checked(socket(AF_INET, kind, 0), "cannot open a socket"));
  const int on = 1;
  const int buffer_bytes = 1 << 22;
  setsockopt(made.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof(on));
  setsockopt(made.get(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof(buffer_bytes));
  return made;
}

Descriptor listen_at(const Endpoint& at, int kind) {
  Descriptor made = open_socket(kind);
  const int on = 1;
  setsockopt(made.get(), SOL_SOCKET, SO_REUSEPORT, &on, sizeof(on));
  const SocketAddress address = SocketAddress::of(at);
  checked(bind(made.get(), &address.any, address.size()), "cannot bind");
  if (kind == SOCK_STREAM) checked(listen(made.get(), SOMAXCONN), "cannot listen");
  return made;
}

Descriptor connect_to(const Endpoint& to, int kind) {
  Descriptor made = open_socket(kind);
  const SocketAddress address = SocketAddress::of(to);
  checked(connect(made.get(), &address.any, address.size()), "cannot connect");
  return made;
}

[[noreturn]] void echo_datagrams(const Descriptor& socket) {
  for (Message message;;) {
    SocketAddress from{};
    socklen_t size = sizeof(from);
    if (recvfrom(socket.get(), &message, sizeof(message), 0, &from.any, &size) == sizeof(message))
      sendto(socket.get(), &message, sizeof(message), 0, &from.any, size);
  }
}

[[noreturn]] void echo_streams(const Descriptor& listener) {
  Poller poller;
  poller.watch(listener.get(), static_cast<uint32_t>(listener.get()));
  for (Message message;;) {
    for (const uint32_t token : poller.wait_until(clock_now() + 1s)) {
      const int fd = static_cast<int>(token);
      if (fd == listener.get()) {
        const int peer = checked(accept(fd, nullptr, nullptr), "cannot accept");
        poller.watch(peer, static_cast<uint32_t>(peer));
      } else if (const ssize_t size = recv(fd, &message, sizeof(message), 0); size > 0) {
        send(fd, &message, static_cast<size_t>(size), MSG_NOSIGNAL);
      } else {
        close(fd);
      }
    }
  }
}

[[noreturn]] void serve(const Endpoint& at, size_t threads) {
  for (size_t thread = 0; thread < threads; ++thread)
    std::thread(echo_datagrams, listen_at(at, SOCK_DGRAM)).detach();
  for (size_t thread = 1; thread < threads; ++thread)
    std::thread(echo_streams, listen_at(at, SOCK_STREAM)).detach();
  echo_streams(listen_at(at, SOCK_STREAM));
}

// Each socket has at most one message on its way.
class Callers {
 public:
  Callers(const Endpoint& to, int kind, size_t count) : callers_(count) {
    for (uint32_t index = 0; index < count; ++index) {
      callers_[index].socket = connect_to(to, kind);
      poller_.watch(callers_[index].socket.get(), index);
      idle_.push_back(index);
    }
  }

  size_t in_flight() const { return callers_.size() - idle_.size(); }
  size_t size() const { return callers_.size(); }

  void call() {
    Caller& caller = callers_[idle_.front()];
    idle_.pop_front();
    caller.number += callers_.size() + 1;
    caller.sent_at = clock_now();
    const Message message = message_for(caller.number);
    checked(send(caller.socket.get(), &message, sizeof(message), 0), "cannot send");
  }

  void collect(Time until) {
    for (const uint32_t index : poller_.wait_until(until)) {
      Caller& caller = callers_[index];
      Message echo;
      require(recv(caller.socket.get(), &echo, sizeof(echo), MSG_WAITALL) == sizeof(echo),
              "an echo was cut short");
      require(echo == message_for(caller.number) && caller.sent_at, "an echo was wrong");
      round_trips.push_back(clock_now() - *std::exchange(caller.sent_at, std::nullopt));
      idle_.push_back(index);
    }
  }

  void finish() {
    for (const Time end = clock_now() + kPatience; in_flight() > 0; collect(clock_now() + kLostAfter))
      require(clock_now() < end, "an echo never came");
  }

  std::vector<Duration> round_trips;

 private:
  struct Caller {
    Descriptor socket;
    uint64_t number = 0;
    std::optional<Time> sent_at;
  };

  std::vector<Caller> callers_;
  std::deque<uint32_t> idle_;
  Poller poller_;
};

Duration own_cpu() {
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return std::chrono::seconds{used.tv_sec} + Duration{used.tv_nsec / 1000};
}

// Three exchanges confirm each flow, and let the kernel take it over.
void warm_up(Callers& callers) {
  for (size_t calls = 0; calls < 3 * callers.size(); ++calls) {
    for (const Time end = clock_now() + kPatience; callers.in_flight() >= kMostInFlight; callers.collect(end))
      require(clock_now() < end, "a flow did not open");
    callers.call();
  }
  callers.finish();
  callers.round_trips.clear();
}

// The driver reads the other processes' CPU time between the two lines.
void begin_measuring() {
  fmt::print("ready\n");
  fflush(stdout);
}

void keep_pace(Callers& callers, int64_t per_second, Duration span) {
  const Time start = clock_now();
  for (int64_t sent = 0; clock_now() < start + span;) {
    const Time due = start + Duration{sent * 1'000'000 / per_second};
    const bool can_call = callers.in_flight() < callers.size();
    callers.collect(can_call ? due : start + span);
    if (!can_call || due > clock_now()) continue;
    callers.call();
    ++sent;
  }
  callers.finish();
}

void call_at_rate(const Endpoint& to, int64_t per_second, size_t threads, Duration span) {
  prctl(PR_SET_TIMERSLACK, 1000);
  std::list<Callers> crowds;
  for (size_t thread = 0; thread < threads; ++thread)
    warm_up(crowds.emplace_back(to, SOCK_STREAM, kConnections));
  begin_measuring();
  const Duration cpu_before = own_cpu();
  std::vector<std::future<void>> ends;
  for (Callers& callers : crowds)
    ends.push_back(std::async(std::launch::async, keep_pace, std::ref(callers),
                              per_second / static_cast<int64_t>(threads), span));
  for (std::future<void>& end : ends) end.get();
  std::vector<Duration> trips;
  for (const Callers& callers : crowds)
    trips.insert(trips.end(), callers.round_trips.begin(), callers.round_trips.end());
  std::ranges::sort(trips);
  fmt::print(R"({{"trips": {}, "p50_us": {}, "p99_us": {}, "client_cpu_us": {}}})"
             "\n",
             trips.size(), trips[trips.size() / 2] / 1us, trips[trips.size() * 99 / 100] / 1us,
             (own_cpu() - cpu_before) / 1us);
  fflush(stdout);
}

void call_flat_out(const Endpoint& to, size_t flows, size_t threads, Duration span) {
  std::list<Callers> crowds;
  for (size_t thread = 0; thread < threads; ++thread)
    warm_up(crowds.emplace_back(to, SOCK_DGRAM, flows / threads));
  begin_measuring();
  const Time end = clock_now() + span;
  std::vector<std::future<size_t>> counts;
  for (Callers& callers : crowds) {
    counts.push_back(std::async(std::launch::async, [&] {
      while (clock_now() < end) {
        while (callers.in_flight() < kMostInFlight) callers.call();
        callers.collect(end);
      }
      const size_t in_time = callers.round_trips.size();
      callers.finish();
      return in_time;
    }));
  }
  size_t trips = 0;
  for (std::future<size_t>& count : counts) trips += count.get();
  fmt::print("{{\"trips\": {}}}\n", trips);
}

}  // namespace
}  // namespace ff

int main(int count, char** words) try {
  CLI::App app("An echo server and its callers");
  std::string mode;
  std::string address;
  int64_t per_second = 1000;
  int64_t span_ms = 1000;
  size_t flows = 1024;
  size_t threads = 1;
  app.add_option("mode", mode)->required()->check(CLI::IsMember({"serve", "paced", "peak"}));
  app.add_option("address", address)->required();
  app.add_option("--per-second", per_second);
  app.add_option("--ms", span_ms);
  app.add_option("--flows", flows);
  app.add_option("--threads", threads);
  CLI11_PARSE(app, count, words);
  const ff::Endpoint endpoint = ff::Endpoint::parse(address).value();
  const std::chrono::milliseconds span{span_ms};
  if (mode == "serve") ff::serve(endpoint, threads);
  mode == "paced" ? ff::call_at_rate(endpoint, per_second, threads, span)
                  : ff::call_flat_out(endpoint, flows, threads, span);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
