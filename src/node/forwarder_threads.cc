// Several forwarders in one process. They share only the kernel's programs, which spread the players' packets
// over them. The main thread passes on signals and announces one route for all.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <list>

#include "io/clock.h"
#include "node/forwarder_node.h"
#include "node/node.h"

namespace ff {
namespace {

constexpr Duration kWatchInterval = 10ms;

// What one thread would announce.
class ThreadAnnouncer final : public Announcer {
 public:
  ThreadAnnouncer() : Announcer(kAnnounceEvery) {}

  Announcement in_force() const override { return shared_; }
  void set_in_force(Announcement shared) { shared_ = shared; }
  void set_addresses(const std::vector<IpAddress>& addresses) override {
    addresses_ = std::make_shared<std::vector<IpAddress>>(addresses);
  }
  std::shared_ptr<std::vector<IpAddress>> take_addresses() { return addresses_.exchange(nullptr); }

  // Once in kWatchInterval. A stall of the whole process then counts as only one of those.
  Announcement look() {
    return looks_since_said_++ < kWithdrawAfterSilence / kWatchInterval ? said_.load()
                                                                        : Announcement::kWithdrawn;
  }

 private:
  void say(Announcement announcement) override {
    said_ = announcement;
    looks_since_said_ = 0;
  }

  std::atomic<Announcement> said_ = Announcement::kWithdrawn;
  std::atomic<int64_t> looks_since_said_ = 0;
  std::atomic<Announcement> shared_ = Announcement::kWithdrawn;
  std::atomic<std::shared_ptr<std::vector<IpAddress>>> addresses_;
};

class Thread {
 public:
  Thread(Config config, ForwarderPrograms& programs)
      : worker_(std::move(config), inheritance_, programs, signals_.receiver()) {}
  ~Thread() {
    // A second signal ends the wait for the players.
    signal(SIGTERM);
    signal(SIGTERM);
  }

  void start() {
    end_ = std::async(std::launch::async, [this] { worker_.run(announcer_, std::nullopt); });
  }
  void signal(int number) const { signals_.pass_on(number); }
  ThreadAnnouncer& announcer() { return announcer_; }
  // Throws what the forwarder threw.
  bool has_ended() {
    if (end_.valid() && end_.wait_for(0s) == std::future_status::ready) end_.get();
    return !end_.valid();
  }

 private:
  SignalRelay signals_;
  Inheritance inheritance_;
  ThreadAnnouncer announcer_;
  ForwarderWorker worker_;
  std::future<void> end_;  // Its destructor waits for the thread.
};

void pass_on(const Signals& signals, const std::list<Thread>& threads) {
  while (const std::optional<int> signal = signals.take()) {
    if (signal == SIGUSR2) {
      spdlog::error("a forwarder with several threads cannot hand over: stop it and start it");
      continue;
    }
    for (const Thread& thread : threads) thread.signal(*signal);
  }
}

}  // namespace

void run_forwarder_threads(const Config& config, uint16_t count) {
  Inheritance inheritance;
  const std::unique_ptr<Announcer> announcer = Announcer::make(config, inheritance);
  const Signals signals = node_signals();
  ForwarderPrograms programs(count);
  std::list<Thread> threads;
  for (uint16_t index = 0; index < count; ++index)
    threads.emplace_back(thread_config(config, index, count), programs);
  std::ranges::for_each(threads, &Thread::start);

  Poller poller;
  poller.watch(signals.fd(), 0);
  while (std::ranges::count_if(threads, &Thread::has_ended) < count) {
    pass_on(signals, threads);
    // Any thread may be given any player, so the route is as good as the worst of them.
    const Time now = clock_now();
    Announcement worst = Announcement::kPreferred;
    for (Thread& thread : threads) worst = std::min(worst, thread.announcer().look());
    if (const auto addresses = threads.front().announcer().take_addresses())
      announcer->set_addresses(*addresses);
    announcer->announce(worst, now);
    for (Thread& thread : threads) thread.announcer().set_in_force(announcer->in_force());
    poller.wait_until(now + kWatchInterval);
  }
}

}  // namespace ff
