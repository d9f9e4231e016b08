#include "node/packet_loop.h"

#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <algorithm>
#include <thread>

#include "io/clock.h"
#include "io/huge_pages.h"
#include "node/node.h"
#include "wire/reply_probe.h"

namespace ff {
namespace {

enum LoopSource : uint8_t { kPackets, kKnock, kDoorbell, kSignals, kSuccessor };

// A packet that ends a sleep may, for all we know, have arrived at its start.
constexpr Duration kLongestSleep = 25ms;
// Only a backlog fills a turn. What is sent after one shares datagrams and system calls.
constexpr Duration kShortestTurn = 1ms;
constexpr Duration kLongestTurn = 20ms;
// A pass pays a trip through the kernel for each destination, however little it sends there. With many of
// them, a short turn would spend the thread on those trips and never work its backlog off.
constexpr Duration kTurnPerDestination = 64us;
constexpr Duration kLongestGathering = 8ms;
// Datagrams of one length make one trip through the kernel together. A little padding is always worth that,
// and much of it when the thread has no time left to rest.
constexpr size_t kPaddingAtEase = 16;
constexpr size_t kPaddingWhenBusy = 512;
constexpr Duration kDropReportGap = 10s;
constexpr Duration kLongestFirstCheck = 20s;  // A predecessor waits 30 s.

void sleep_until(Time end) {
  if (const Time now = clock_now(); end > now) std::this_thread::sleep_for(end - now);
}

// Calls `read_batch(now)` until it returns true, for "drained", or `turn` is over. Returns how long the
// slowest batch took.
template <typename ReadBatch>
Duration take_turn(Duration turn, ReadBatch read_batch) {
  Time now = clock_now();
  const Time end = now + turn;
  Duration slowest{};
  for (bool drained = false; !drained && now <= end;) {
    drained = read_batch(now);
    const Time began = std::exchange(now, clock_now());
    slowest = std::max(slowest, now - began);
  }
  return std::clamp(slowest, kShortestTurn, kLongestTurn);
}

}  // namespace

// With SIGPIPE and SIGXFSZ blocked, a closed pipe or a limit on file sizes only fails the write.
void defer_signals() { const Signals stay_blocked({SIGHUP, SIGUSR2, SIGPIPE, SIGXFSZ}); }

Signals node_signals() { return Signals({SIGTERM, SIGINT, SIGHUP, SIGUSR2, SIGPIPE, SIGXFSZ}); }

PacketLoop::PacketLoop(const Config& config, Link& link, Inheritance& inheritance, Signals signals)
    : signals_(std::move(signals)),
      fabric_(inheritance.open("fabric", [&] { return UdpSocket::bind(config.node.address); }),
              {.jumbo_bytes = config.settings.max_datagram}),
      knocks_(inheritance.open("knocks", [&] { return Knocks::bind_beside(fabric_, kKnockBytes); })),
      former_(config, inheritance),
      link_(link),
      inheritance_(inheritance),
      batch_(config.settings.batch),
      pacer_(batch_ > 0us ? Pacer(batch_, 0) : Pacer::under_load()) {
  use_huge_pages_for_tables();
}

std::function<void()> PacketLoop::waker() const {
  return [this] { doorbell_.ring(); };
}

bool PacketLoop::take_signals(ControlPlane& control) const {
  bool stop = false;
  while (const std::optional<int> signal = signals_.take()) {
    if (signal == SIGHUP) control.reload();
    if (signal == SIGUSR2) start_successor(control);
    stop = stop || signal == SIGTERM || signal == SIGINT;
  }
  return stop;
}

std::optional<ControlPlane::Joined> PacketLoop::join(ControlPlane& control,
                                                     const std::optional<Predecessor>& predecessor,
                                                     Interim* interim) {
  Poller poller;
  poller.watch(doorbell_.fd(), kDoorbell);
  poller.watch(signals_.fd(), kSignals);
  if (interim != nullptr) {
    poller.watch(fabric_.fd(), kPackets);
    poller.watch(link_.fd(), kPackets);
  }
  // Its devices and the fabric's port are open. It does not wait for etcd, without which a node may serve for
  // long.
  if (!predecessor) sd_notify(0, "READY=1");
  const Time checks_end = clock_now() + kLongestFirstCheck;
  while (!take_signals(control)) {
    doorbell_.clear();
    std::optional<ControlPlane::Joined> joined = control.joined();
    // A backend takes nobody until its first check, which its players must not notice in a handover.
    const bool is_checked = control.has_checked_backends() || clock_now() > checks_end;
    if (joined && (!predecessor || (joined->membership && is_checked))) return joined;
    // This process has the node's sockets and lock too, and would keep the node from starting again.
    if (predecessor) predecessor->check_line();
    Time next = clock_now() + kLongestSleep;
    if (interim != nullptr) next = std::min(next, serve(*interim));
    if (unread_.empty()) poller.wait_until(next);
  }
  return std::nullopt;
}

Time PacketLoop::serve(Interim& interim) {
  read_inputs(interim);
  const Time next = interim.tick(clock_now());
  flush();
  return next;
}

PacketLoop::End PacketLoop::run(Node& node, ControlPlane& control, Announcer* announcer) {
  Succession succession(control, inheritance_, node, announcer);
  Pollers pollers;
  for (Poller* poller : {&pollers.idle, &pollers.resting}) {
    poller->watch(succession.fd(), kSuccessor);
    poller->watch(doorbell_.fd(), kDoorbell);
    poller->watch(signals_.fd(), kSignals);
  }
  pollers.idle.watch(fabric_.fd(), kPackets);
  pollers.idle.watch(link_.fd(), kPackets);
  former_.wake(pollers.idle, kPackets);
  pollers.resting.watch(knocks_.fd(), kKnock);
  node.on_control(clock_now());
  while (true) {
    const Time began = clock_now();
    const bool drained = read_inputs(node);
    const Time now = clock_now();
    watch_queues(node, drained, now);
    const std::optional<Time> next = node.tick(now);
    const bool rests = drained && next > now;
    if (rests && batch_ > 0us) node.before_rest();
    flush();
    if (!next) return End::kByItself;
    const Time wake_at = std::min({*next, now + kLongestSleep, keep_order(began, drained, now)});
    report_drops(now);
    succession.tick(now);
    if (drained) trimmer_.tick(now);
    note_pass(node, began, drained);

    const Rest rest = rests ? plan_rest(began) : Rest{};
    for (const uint32_t source : wait(pollers, rest, wake_at)) {
      if (source == kSignals && take_signals(control)) node.on_stop(clock_now());
      // A successor finds only what is still in the socket.
      if (source == kSuccessor && unread_.empty() && succession.serve(control.config(), clock_now()))
        return End::kHandedOver;
      if (source == kDoorbell) {
        doorbell_.clear();
        control.note(drops());
        node.on_control(clock_now());
      }
    }
  }
}

void PacketLoop::watch_queues(Node& node, bool drained, Time now) {
  if (queues_.is_overloaded(fabric_, drained, now)) node.on_overload();
  if (queues_.has_dropped(now) || (!is_fabric_drained() && backlog_.wait(now) > kSuspectAfter))
    node.on_backlog();
}

Time PacketLoop::keep_order(Time began, bool drained, Time now) {
  SlotsControl* kernel = link_.kernel_control();
  Time due = Time::max();
  for (Handling* handling : {kernel != nullptr ? &kernel->handling : nullptr, link_.exit_handling()}) {
    if (handling != nullptr) due = std::min(due, order_.on_pass(*handling, began, drained, now));
  }
  return due;
}

void PacketLoop::note_pass(const Node& node, Time began, bool drained) {
  crowd_.note(inputs_, began);
  rests_long_ = batch_ == 0us && (node.in_large_fabric() || crowd_.is_there());
  busy_ = !drained || clock_now() - began > std::max(batch_, Pacer::kShortGap);
  fabric_.allow_padding(busy_ ? kPaddingWhenBusy : kPaddingAtEase);
}

// A pass that read nothing is followed by a sleep until something comes.
PacketLoop::Rest PacketLoop::plan_rest(Time began) {
  Rest rest{.at_least = pacer_.next_pass(began)};
  if (!rests_long_ || inputs_ == 0) return rest;
  long_pacer_.fit_gap(inputs_, destinations_);
  rest.unless_knocked = long_pacer_.next_pass(began);
  return rest;
}

std::span<const uint32_t> PacketLoop::wait(Pollers& pollers, Rest rest, Time idle_until) {
  if (!unread_.empty()) return pollers.idle.wait_until(clock_now());
  if (rest.unless_knocked <= std::max(rest.at_least, clock_now())) {
    sleep_until(rest.at_least);
    return sleep_on(pollers.idle, idle_until);
  }
  const std::span<const uint32_t> sources = sleep_on(pollers.resting, rest.unless_knocked);
  if (std::ranges::count(sources, kKnock) > 0) {
    sleep_until(rest.at_least);
    knocks_.clear();
  }
  return sources;
}

std::span<const uint32_t> PacketLoop::sleep_on(Poller& poller, Time until) {
  const bool sleeps = rests_long_ && until > clock_now();
  const std::span<const uint32_t> sources = poller.wait_until(until);
  if (sleeps && sources.empty()) long_pacer_.note_wait_for_core(std::max(clock_now() - until, Duration{}));
  return sources;
}

void PacketLoop::knock(const Endpoint& to, Bytes datagram) {
  has_urgent_ = true;
  if (rests_long_ && knocked_.insert(to).second) fabric_.send(to, datagram.first(kKnockBytes));
}

void PacketLoop::flush() {
  knocked_.clear();
  has_urgent_ = false;
  destinations_ = static_cast<int64_t>(fabric_.flush());
  link_.flush();
}

void PacketLoop::receive_datagrams(Time now) {
  for (const std::span<const Datagram> batch : {fabric_.receive(), former_.receive(now)}) {
    for (const Datagram& datagram : batch) {
      ReplyProbe::note_sender(datagram.bytes, datagram.from.address);
      // A network card may have joined a knock to the datagram before it.
      if (datagram.bytes.size() != kKnockBytes) unread_.add(datagram.bytes);
    }
  }
  backlog_.note_batch(fabric_, now);
}

void PacketLoop::read_datagrams(Reader& reader) {
  inputs_ += unread_.read_some(clock_now, std::bind_front(&Reader::on_datagrams, &reader));
}

// A batch of large bundles costs a thousand times a batch of heartbeats, so turns are measured in time: each
// input may use as much as the other's slowest batch just did. A flood on either gets half of the thread.
bool PacketLoop::read_inputs(Reader& reader) {
  const Duration gathering =
      std::max(batch_, std::min(destinations_ * kTurnPerDestination, kLongestGathering));
  bool link_drained = false;
  inputs_ = 0;
  turn_ = take_turn(std::max(turn_, gathering), [&](Time began) {
    if (reader.beat_if_late(began)) fabric_.flush();
    if (unread_.empty()) receive_datagrams(began);
    backlog_.drop_stale(unread_, began);
    read_datagrams(reader);
    return is_fabric_drained();
  });
  if (busy_ && batch_ == 0us) {
    reader.send_urgent();
    if (std::exchange(has_urgent_, false)) fabric_.flush();
  }
  turn_ = take_turn(std::max(turn_, gathering), [&](Time began) {
    if (reader.beat_if_late(began)) fabric_.flush();
    const Link::Batch batch = link_.receive(began);
    inputs_ += batch.packets.size();
    if (!batch.packets.empty()) reader.on_packets(batch, clock_now());
    return link_drained = batch.drained;
  });
  return link_drained && is_fabric_drained();
}

ControlPlane::SocketDrops PacketLoop::drops() const {
  return {fabric_.receive_drops() + fabric_.send_drops() + backlog_.drops(), link_.drops()};
}

void PacketLoop::report_drops(Time now) {
  if (now < report_at_) return;
  report_at_ = now + kDropReportGap;
  const auto [fabric_drops, link_drops] = drops();
  if (fabric_drops + link_drops == reported_drops_) return;
  reported_drops_ = fabric_drops + link_drops;
  spdlog::warn("dropped at the sockets so far: {} fabric datagrams, {} of players and servers", fabric_drops,
               link_drops);
}

}  // namespace ff
