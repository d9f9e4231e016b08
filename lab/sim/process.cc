#include "lab/sim/process.h"

#include "lab/sim/eavesdrop.h"
#include "wire/kernel_echo.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kBootStep = 10ms;
constexpr Duration kShortestSleep = 20us;
constexpr Duration kLongestSleep = 1s;
constexpr size_t kSocketBuffer = 2000;
constexpr int64_t kMillion = 1'000'000;

}  // namespace

Process::Process(World& world, SiteId site, std::string name)
    : world_(world),
      name_(std::move(name)),
      clock_offset_(world.random(Chance::kProcesses).any_scale(1s, 1000h)),
      clock_error_ppm_(
          static_cast<int64_t>(world.random(Chance::kProcesses).below(2 * world.plan.clock_error_ppm + 1)) -
          world.plan.clock_error_ppm) {
  node_ = world.network.attach(site, [this](const Endpoint& from, Buffer datagram) {
    if (unplugged_ || takes_in_kernel(from, datagram)) return;
    if (awake()) {
      read(datagram);
      run_tick();
    } else if (backlog_.size() < kSocketBuffer) {
      feed([this, bytes = std::move(datagram)] { read(bytes); });
    }
  });
  world.etcd.watch(site, [this](const Snapshot& snapshot) { feed_membership(snapshot); });
  keep_booting();
}

void Process::read(Bytes datagram) {
  if (world_.timeline.tracing() && !KernelEcho::is(datagram)) {
    for (const std::string& line : eavesdrop(datagram)) world_.timeline.trace("{} reads {}", name_, line);
  }
  on_datagram(datagram);
}

Counters Process::counters() const {
  Counters total = past_counters_;
  if (joined()) total.add(present_counters());
  return total;
}

void Process::crash() {
  ++crashes_;
  past_counters_ = counters();
  halt();
  backlog_.clear();
  revision_ = Revision::kNone;
}

void Process::restart() {
  if (--crashes_ == 0) keep_booting();
}

void Process::power_off() {
  crash();
  lose_power();
  clock_offset_ -= local_now().time_since_epoch();
}

void Process::exit() {
  crash();
  restart();
}

// A process that wakes may see its timer before its sockets, or the other way round.
void Process::resume() {
  if (--pauses_ > 0) return;
  const double tick_chance = world_.random(Chance::kProcesses).one_of({0.0, 0.1, 1.0});
  const NodeId id = node_.id;
  for (Action& input : std::exchange(backlog_, {})) {
    if (world_.random(Chance::kProcesses).chance(tick_chance)) run_tick();
    if (!alive() || node_.id != id) return;
    input();
  }
  run_tick();
}

void Process::starve(Duration waits, Duration runs, Time end) {
  if (world_.now() + waits > end) return;
  pause();
  world_.timeline.after(waits, [=, this] {
    resume();
    world_.timeline.after(runs, [=, this] { starve(waits, runs, end); });
  });
}

void Process::resume_watch() {
  --watch_stalls_;
  feed_membership(world_.etcd.view(node_.site));
}

void Process::feed(Action input) {
  if (awake()) {
    input();
    run_tick();
  } else if (alive()) {
    backlog_.push_back(std::move(input));
  }
}

void Process::feed_membership(const Snapshot& snapshot) {
  if (watch_stalls_ == 0) take_membership(snapshot);
}

void Process::take_membership(const Snapshot& snapshot) {
  if (!joined() || snapshot->revision <= revision_) return;
  revision_ = snapshot->revision;
  feed([this, snapshot] { on_membership(snapshot); });
}

Time Process::local_now() const {
  const Duration real = world_.now().time_since_epoch();
  return Time(clock_offset_ + real + real * clock_error_ppm_ / kMillion);
}

Settings Process::new_settings() {
  Settings settings = this->settings();
  settings.sites =
      std::max<size_t>(world_.plan.founders(), node_.site + 1);  // No file is brought up to date.
  settings.random_seed = world_.random(Chance::kProcesses).bits();
  return settings;
}

// After the start it goes on until the process has read etcd, which an agent does not wait for.
void Process::keep_booting() {
  world_.timeline.after(world_.random(Chance::kProcesses).between(1ms, kBootStep), [this] {
    if (crashes_ > 0) return;
    if (!joined() && pauses_ == 0) {
      boot();
      run_tick();
    }
    if (world_.etcd.reachable(node_.site)) feed_membership(world_.etcd.view(node_.site));
    if (revision_ == Revision::kNone) keep_booting();
  });
}

void Process::run_tick() {
  if (!awake()) return;
  const Time again = tick();
  const Duration local_wait = std::clamp(again - local_now(), kShortestSleep, kLongestSleep);
  const Time wake = world_.now() + local_wait * kMillion / (kMillion + clock_error_ppm_) + 1us;
  if (wake_ && *wake_ <= wake + kShortestSleep) return;
  wake_ = wake;
  world_.timeline.after(wake - world_.now(), [this, wake] {
    if (wake_ != wake) return;
    wake_.reset();
    run_tick();
  });
}

}  // namespace ff::lab::sim
