#include "lab/net/trunk.h"

#include <netinet/in.h>

#include <algorithm>

#include "lab/traffic/lab_clock.h"
#include "lab/traffic/plain_bytes.h"

namespace ff::lab {
namespace {

constexpr Duration kTrunkPass = 500us;
constexpr Duration kTrunkIdleWait = 20ms;

struct BundleHeader {
  uint64_t sent_before;
  Time begun;
};

struct FrameHeader {
  uint16_t stop;
  uint16_t bytes;
};
static_assert(sizeof(BundleHeader) + sizeof(FrameHeader) == Trunk::kOverheadBytes);

}  // namespace

Trunk::Trunk(std::vector<Endpoint> ends, size_t own, std::vector<TrunkStop> stops, size_t bundle_bytes,
             Duration gap)
    : ends_(std::move(ends)),
      own_(own),
      stops_(std::move(stops)),
      bundle_bytes_(bundle_bytes),
      gap_(gap),
      to_machines_({ends_.at(own).address, 0}),
      bundles_(ends_.size()),
      from_machines_(ends_[own]),
      to_nodes_({IpAddress::v4(INADDR_LOOPBACK), 0}),
      tallies_(ends_.size()) {
  if (stops_.size() > UINT16_MAX) throw std::length_error("a trunk serves at most 32,767 nodes");
  for (size_t stop = 0; stop < stops_.size(); ++stop) {
    if (stops_[stop].machine == own_) continue;
    inlets_.emplace_back(stop, UdpSocket(stops_[stop].address, {.batch = 8}));
    poller_.watch(inlets_.back().second.fd(), static_cast<uint32_t>(inlets_.size() - 1));
  }
  outward_ = std::jthread([this](const std::stop_token& stop) { run_outward(stop); });
  inward_ = std::jthread([this](const std::stop_token& stop) { run_inward(stop); });
}

RelayFigures Trunk::figures() const {
  const std::scoped_lock lock(mutex_);
  RelayFigures figures = figures_;
  for (const Tally& tally : tallies_)
    figures.overflowed += tally.known_sent - std::min(tally.known_sent, tally.received);
  for (const auto& [stop, socket] : inlets_) figures.overflowed += socket.receive_drops();
  figures.overflowed += to_nodes_.send_drops();
  return figures;
}

// Datagrams wait in their sockets between two passes, so a pass counts their time from the last.
void Trunk::run_outward(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "trunk-out");
  const Duration period = std::max(kTrunkPass, std::ssize(ends_) * gap_);
  for (Time last_pass = lab_now(); !stop.stop_requested();) {
    const Time began = lab_now();
    for (size_t read = 0; read < inlets_.size();) {
      const std::span<const uint32_t> ready = poller_.wait_until(Time{});
      if (ready.empty()) break;
      read += ready.size();
      for (const uint32_t inlet : ready) {
        auto& [number, socket] = inlets_[inlet];
        for (const Datagram& datagram : socket.receive()) pack(number, datagram.bytes, last_pass);
      }
    }
    // Each begins with the next machine, so that they do not all send to one at once.
    for (size_t step = 1; step < ends_.size(); ++step) send((own_ + step) % ends_.size());
    to_machines_.flush();
    last_pass = began;
    std::this_thread::sleep_for(began + period - lab_now());
  }
}

void Trunk::pack(uint16_t stop, Bytes datagram, Time now) {
  const size_t machine = stops_[stop].machine;
  Bundle& bundle = bundles_[machine];
  if (bundle.bytes.size() + sizeof(FrameHeader) + datagram.size() > bundle_bytes_) send(machine);
  if (bundle.bytes.empty()) append(bundle.bytes, BundleHeader{bundle.sent, now});
  append(bundle.bytes, FrameHeader{stop, static_cast<uint16_t>(datagram.size())});
  bundle.bytes.insert(bundle.bytes.end(), datagram.begin(), datagram.end());
  ++bundle.sent;
}

void Trunk::send(size_t machine) {
  std::vector<uint8_t>& bytes = bundles_[machine].bytes;
  if (!bytes.empty()) to_machines_.send(ends_[machine], bytes);
  bytes.clear();
}

void Trunk::run_inward(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "trunk-in");
  Poller poller;
  poller.watch(from_machines_.fd(), 0);
  while (!stop.stop_requested()) {
    poller.wait_until(clock_now() + kTrunkIdleWait);
    const Time began = lab_now();
    {
      const std::scoped_lock lock(mutex_);
      for (const Datagram& bundle : from_machines_.receive()) unpack(bundle, began);
      to_nodes_.flush();
    }
    if (from_machines_.drained()) std::this_thread::sleep_for(began + kTrunkPass - lab_now());
  }
}

void Trunk::unpack(const Datagram& bundle, Time now) {
  const auto sender = std::ranges::find(ends_, bundle.from.address, &Endpoint::address);
  Bytes rest = bundle.bytes;
  BundleHeader header{};
  if (sender == ends_.end() || !take(rest, header)) return;
  uint64_t count = 0;
  for (FrameHeader frame{}; take(rest, frame) && frame.bytes <= rest.size(); ++count) {
    if (frame.stop >= stops_.size() || stops_[frame.stop].machine != own_) break;
    to_nodes_.send(stops_[frame.stop].address, rest.first(frame.bytes));
    rest = rest.subspan(frame.bytes);
  }
  Tally& tally = tallies_[sender - ends_.begin()];
  tally.received += count;
  tally.known_sent = std::max(tally.known_sent, header.sent_before + count);
  figures_.note_late(now - header.begun, count);
}

}  // namespace ff::lab
