#include "bench/trials.h"

#include "bench/measure.h"
#include "bench/rig.h"
#include "fabric/base/timing.h"
#include "io/clock.h"
#include "io/frames.h"

namespace ff::bench {
namespace {

constexpr double kTrialSeconds = 1;
constexpr double kMostLoss = 0.001;
constexpr double kStep = 1.5;
constexpr int kHalvings =
    4;  // Which leaves 2.6% between the last rate that passed and the first that failed.
constexpr double kLowestRate = 1000;

}  // namespace

double find_highest_rate(double first_rate, absl::FunctionRef<std::optional<double>(double)> trial) {
  double best = 0;
  const auto passes = [&](double rate) {
    const std::optional<double> reached = trial(rate);
    best = std::max(best, reached.value_or(0));
    // A queue may have hidden the excess, or the senders fell behind.
    return reached.value_or(0) > rate * 0.97;
  };
  double rate = first_rate;
  while (!passes(rate)) {
    rate /= kStep;
    require(rate >= kLowestRate, "too much is lost at every rate");
  }
  while (passes(rate * kStep)) rate *= kStep;
  double step = kStep;
  for (int halving = 0; halving < kHalvings; ++halving) {
    step = std::sqrt(step);
    if (passes(rate * step)) rate *= step;
  }
  return std::round(best);
}

void check_frames(const Population& population, Bytes datagram, Tally& tally, Hosts::Send /*answer*/) {
  const bool whole = for_each_frame(datagram, [&](uint16_t /*channel*/, Bytes bytes) {
    const Packet packet = parse_packet(bytes, Direction::kToServer);
    tally.count(population.intact(packet), packet.payload);
  });
  ++(whole ? tally.datagrams : tally.wrong);
}

Trials::Trials(const Population& population, decltype(Offer::make_sender) make_sender,
               const std::function<Check()>& make_check, size_t cores)
    : population_(population),
      make_sender_(std::move(make_sender)),
      lanes_(cores),
      senders_(cores * kSenderThreads) {
  for (uint16_t port = kFirstSinkPort; port < kFirstSinkPort + kSinks; ++port) {
    sinks_.emplace_back(std::bind_front(&Trials::sink, this),
                        UdpSocket({IpAddress::v4(0), port}, {.buffer_bytes = 4 * kSocketBufferBytes}),
                        make_check());
  }
}

// A sink never waits on its socket, since the contestant's core would pay for waking it.
void Trials::sink(const std::stop_token& stop, UdpSocket socket, const Check& check) {
  std::vector<uint64_t> serials;
  while (!stop.stop_requested()) {
    const std::span<const Datagram> datagrams = socket.receive();
    Tally tally{.now = clock_now(), .serials = &serials};
    for (const Datagram& datagram : datagrams)
      check(datagram.bytes, tally, [&](const Endpoint& to, Bytes answer) { socket.send(to, answer); });
    socket.flush();
    if (tally.packets + tally.wrong > 0) {
      const std::scoped_lock lock(mutex_);
      tally.forget_copies(seen_);
      arrivals_.tally += tally;
      arrivals_.last = clock_now();
    }
    if (socket.drained()) std::this_thread::sleep_for(100us);
  }
}

Trials::Arrivals Trials::await_arrivals() {
  constexpr Duration kQuiet = 100ms;
  while (true) {
    std::this_thread::sleep_for(kQuiet);
    const std::scoped_lock lock(mutex_);
    if (clock_now() - arrivals_.last <= kQuiet / 2) continue;
    seen_.clear();
    return std::exchange(arrivals_, {});
  }
}

std::optional<double> Trials::run(uint64_t count, double pps,
                                  const std::function<uint32_t(uint64_t)>& flow_at) {
  const auto send = [&](Sender& sender, uint64_t position) {
    PacketBuffer buffer;  // NOLINT(*-member-init)
    sender.send(population_.packet(flow_at(position), buffer, clock_now(), position));
  };
  const Time start = send_paced({make_sender_, send, count, pps, senders_});
  const auto [tally, last] = await_arrivals();
  require(tally.wrong == 0, "{} packets arrived changed, or at the wrong host", tally.wrong);
  const double loss = 1 - static_cast<double>(tally.packets) / static_cast<double>(count);
  // The time runs to the last arrival, so what waited in a queue earns nothing.
  const double reached = static_cast<double>(tally.packets) / in_seconds(last - start);
  const double late = static_cast<double>(tally.late) / static_cast<double>(count);
  last_missed_ = loss + late;
  fmt::print(stderr, "  offered {:9.0f}/s  arrived {:9.0f}/s  lost {:6.2f}%", pps, reached, 100 * loss);
  if (tally.longest_wait > Duration{})
    fmt::print(stderr, "  late {:6.2f}%  longest {:.1f} ms", 100 * late,
               1000 * in_seconds(tally.longest_wait));
  fmt::print(stderr, "\n");
  if (loss >= kMostLoss) return std::nullopt;
  if (reached > best_pps_) {
    packets_per_datagram_ = ratio(tally.packets, tally.datagrams);
    longest_wait_ = tally.longest_wait;
  }
  best_pps_ = std::max(best_pps_, reached);
  return reached;
}

void Trials::open_flows() {
  const auto each = [](uint64_t position) { return static_cast<uint32_t>(position); };
  const double first_pps = std::min(200'000.0, population_.flows() / 2.0);
  double pps = first_pps;
  while (!run(population_.flows(), pps, each)) {
    require(pps > first_pps / 4, "the flows could not be opened");
    pps /= kStep;
    std::this_thread::sleep_for(kDeadline);  // A forwarder may still hold some of the packets.
    await_arrivals();
  }
}

void Trials::pass_over_flows(bool forward) {
  constexpr uint64_t kMostWaiting = 4000;
  const std::unique_ptr<Sender> sender = make_sender_(0);
  const Time start = clock_now();
  uint64_t written_off = 0;
  Time written_off_at = start;
  for (uint32_t sent = 0; sent < population_.flows();) {
    std::unique_lock lock(mutex_);
    const Arrivals so_far = arrivals_;
    lock.unlock();
    require(clock_now() - std::max(start, so_far.last) < kLinger, "the flows could not be opened");
    if (clock_now() - std::max(written_off_at, so_far.last) > kDeadline) {
      written_off = sent - so_far.tally.packets;
      written_off_at = clock_now();
    }
    const uint64_t end =
        std::min<uint64_t>(so_far.tally.packets + written_off + kMostWaiting, population_.flows());
    for (PacketBuffer buffer{}; sent < end; ++sent)
      sender->send(
          population_.packet(forward ? sent : population_.flows() - 1 - sent, buffer, clock_now(), sent));
    sender->flush();
    std::this_thread::sleep_for(1ms);
  }
  const auto [tally, last] = await_arrivals();
  require(tally.wrong == 0, "{} packets arrived changed, or at the wrong host", tally.wrong);
  fmt::print(stderr, "  {} of the flows in {:.1f} s\n", tally.packets, in_seconds(last - start));
}

// Going back and forth, it reaches the latest flows again before they are forgotten.
void Trials::keep_flows_open() {
  constexpr int kMostTries = 4;
  flows_take_turns_ = true;
  for (int tries = 0; tries < kMostTries; ++tries) {
    pass_over_flows(false);
    if (time_of([&] { pass_over_flows(true); }) < kLinger / 2) return;
  }
  throw std::runtime_error("the flows could not be kept open");
}

std::optional<double> Trials::run_at(double pps) {
  const auto count = static_cast<uint64_t>(pps * kTrialSeconds);
  const uint64_t first = std::exchange(sent_, sent_ + count);
  return run(count, pps, [&](uint64_t position) {
    if (flows_take_turns_) return static_cast<uint32_t>((first + position) % population_.flows());
    // A flow keeps to one lane, which is its sender's.
    const uint32_t flow = population_.draw(first + position);
    return static_cast<uint32_t>((flow - flow % lanes_ + position % lanes_) % population_.flows());
  });
}

double Trials::highest_pps(double first_pps, const std::function<void()>& recover) {
  return find_highest_rate(first_pps, [&](double pps) {
    const std::optional<double> reached = run_at(pps);
    if (!reached) recover();
    return reached;
  });
}

double Trials::cores_used_at(double pps, const std::function<double()>& cpu_s) {
  const double before = cpu_s();
  const Time start = clock_now();
  run_at(pps);
  return ratio(cpu_s() - before, in_seconds(clock_now() - start));
}

double Trials::highest_pps_in_time() {
  constexpr int kSteps = 15;
  double pps = best_pps_;
  for (int step = 0; step < kSteps; ++step, pps *= 0.9) {
    const std::optional<double> reached = run_at(pps);
    if (reached && last_missed_ < kMostLoss) return std::round(*reached);
  }
  return 0;
}

}  // namespace ff::bench
