#include "lab/spread/beacon.h"

#include <fmt/format.h>

#include "io/poller.h"
#include "lab/fleet/machine.h"
#include "lab/traffic/lab_clock.h"

namespace ff::lab {
namespace {

constexpr Duration kBeat = 50ms;
constexpr Duration kObservedBeat = 5ms;
constexpr Duration kPatience = 30s;
constexpr int kSamplesForEachAdjustment = 40;
// More than any quartz drifts between two adjustments, and less than the lab's tick.
constexpr Duration kLargestSlew = 200us;

template <typename Message>
Bytes bytes_of(const Message& message) {
  return {reinterpret_cast<const uint8_t*>(&message), sizeof(message)};
}

template <typename Message>
std::optional<Message> read_as(Bytes bytes, uint64_t run) {
  Message message;
  if (bytes.size() != sizeof(message)) return std::nullopt;
  std::memcpy(&message, bytes.data(), sizeof(message));
  return message.run == run ? std::optional(message) : std::nullopt;
}

}  // namespace

Beacon::Beacon(const Hosts& hosts, size_t machine, uint16_t port, uint64_t run, Observer observer)
    : hosts_(hosts),
      machine_(machine),
      port_(port),
      socket_({hosts.machines.at(machine).address, port}),
      own_{.run = run, .machine = static_cast<uint32_t>(machine)},
      latest_{.run = run},
      answered_(clock_now()),
      has_clock_(machine == 0),
      peers_(machine == 0 ? hosts.machines.size() : 0, {.heard = clock_now()}),
      observer_(std::move(observer)),
      thread_([this](const std::stop_token& stop) { serve(stop); }) {
  static_assert(sizeof(Beat) != sizeof(Answer), "the length tells them apart");
}

void Beacon::arrive() {
  const std::scoped_lock lock(mutex_);
  ++own_.arrivals;
}

std::optional<Time> Beacon::met() const {
  const std::scoped_lock lock(mutex_);
  return has_clock_ && latest_.meetings >= own_.arrivals ? std::optional(latest_.met_at) : std::nullopt;
}

void Beacon::check() const {
  const std::scoped_lock lock(mutex_);
  const auto expect = [&](size_t machine, Time heard) {
    if (clock_now() - heard < kPatience) return;
    throw std::runtime_error(
        fmt::format("machine {} ({}) has been silent for {} s; it must run with the same scenario, hosts, "
                    "start time and --slow",
                    machine, hosts_.machines[machine].address.to_string(), kPatience / 1s));
  };
  expect(0, answered_);
  for (size_t machine = 0; machine < peers_.size(); ++machine) {
    if (!is_dark(machine)) expect(machine, peers_[machine].heard);
  }
}

void Beacon::set_zero(Time zero) {
  const std::scoped_lock lock(mutex_);
  zero_ = zero;
}

std::vector<Time> Beacon::sightings() const {
  const std::scoped_lock lock(mutex_);
  return {latest_.seen_at.begin(), latest_.seen_at.begin() + latest_.sightings};
}

Duration Beacon::clock_error() const {
  const std::scoped_lock lock(mutex_);
  return clock_error_;
}

void Beacon::serve(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "lab-beacon");
  prefer_this_thread();
  Poller poller;
  poller.watch(socket_.fd(), 0);
  for (Time next_beat = clock_now(); !stop.stop_requested(); poller.wait_until(next_beat)) {
    const std::scoped_lock lock(mutex_);
    for (const Datagram& datagram : socket_.receive()) {
      if (const auto beat = read_as<Beat>(datagram.bytes, own_.run)) hear(*beat);
      if (const auto answer = read_as<Answer>(datagram.bytes, own_.run)) hear(*answer);
    }
    if (clock_now() >= next_beat) {
      next_beat = clock_now() + (hosts_.outside ? kObservedBeat : kBeat);
      if (machine_ == 0) sum_up();
      beat();
    }
    socket_.flush();
  }
}

void Beacon::beat() {
  own_.sent = clock_now();
  const bool shows_cuts = hosts_.outside && !hosts_.machines[machine_].sites.empty();
  for (size_t machine = 0; machine < hosts_.machines.size(); ++machine) {
    const Machine& to = hosts_.machines[machine];
    if (machine == 0 || (shows_cuts && !to.sites.empty())) socket_.send({to.address, port_}, bytes_of(own_));
  }
}

void Beacon::hear(const Beat& beat) {
  if (beat.machine >= hosts_.machines.size()) return;
  const Machine& from = hosts_.machines[beat.machine];
  for (const int site : from.sites) own_.heard.at(site) = lab_now();
  if (machine_ != 0) return;
  for (const int site : from.sites) observer_.hear(site, beat.heard, lab_now());
  Peer& peer = peers_[beat.machine];
  peer = {std::max(peer.arrivals, beat.arrivals), clock_now()};
  Answer answer = latest_;
  answer.echoed = beat.sent;
  answer.now = lab_now();
  socket_.send({from.address, port_}, bytes_of(answer));
}

void Beacon::hear(const Answer& answer) {
  answered_ = clock_now();
  if (machine_ == 0 || answer.sightings > answer.seen_at.size()) return;
  if (answer.now > latest_.now) latest_ = answer;
  const Duration round_trip = answered_ - answer.echoed;
  if (round_trip < best_.round_trip) best_ = {round_trip, answer.now - (answer.echoed + round_trip / 2)};
  if (++samples_ % kSamplesForEachAdjustment == 0) adjust_clock();
}

// The quickest exchange has waited in the fewest queues, and is wrong by half its round trip at most.
void Beacon::adjust_clock() {
  const Sample sample = std::exchange(best_, {});
  if (!std::exchange(has_clock_, true)) lab_clock_offset = sample.offset;
  const Duration wrong_by = sample.offset - lab_clock_offset.load();
  clock_error_ = std::max(clock_error_, abs(wrong_by) + sample.round_trip / 2);
  lab_clock_offset = lab_clock_offset.load() + std::clamp(wrong_by, -kLargestSlew, kLargestSlew);
}

void Beacon::sum_up() {
  const std::vector<Time>& seen = observer_.look(zero_, lab_now());
  std::ranges::copy(seen, latest_.seen_at.begin());
  latest_.sightings = static_cast<uint32_t>(seen.size());
  for (size_t machine = 0; machine < peers_.size(); ++machine) {
    if (peers_[machine].arrivals <= latest_.meetings && !is_dark(machine)) return;
  }
  ++latest_.meetings;
  latest_.met_at = lab_now();
}

bool Beacon::is_dark(size_t machine) const {
  return std::ranges::any_of(hosts_.machines[machine].sites,
                             [&](int site) { return observer_.is_dark(site); });
}

}  // namespace ff::lab
