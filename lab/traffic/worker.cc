#include "lab/traffic/worker.h"

#include "io/pacer.h"
#include "io/poller.h"
#include "lab/traffic/lab_clock.h"
#include "lab/traffic/plain_packets.h"

namespace ff::lab {
namespace {

constexpr size_t kSocketBytes = size_t{256} << 20;
constexpr Duration kLeastReadBudget = 2ms;

}  // namespace

Worker::Worker(const Commons& commons)
    : commons_(commons),
      socket_(commons.bind, {.buffer_bytes = kSocketBytes,
                             .jumbo_bytes = commons.plan.is_spread ? 0 : commons.bundle_bytes}),
      address_(socket_.local()),
      frames_(socket_, commons.bundle_bytes),
      world_(commons.bulletin.read()),
      outbox_(commons.mailboxes.size()) {}

Progress Worker::progress() const {
  const std::scoped_lock lock(mutex_);
  return progress_;
}

void Worker::publish(const Progress& progress, bool is_settled) {
  is_settled_.store(is_settled, std::memory_order_relaxed);
  const std::scoped_lock lock(mutex_);
  progress_ = progress;
}

void Worker::start() {
  thread_ = std::thread([this] { run(); });
}

void Worker::ask_to_stop(bool abandon) {
  abandons_ = abandon;
  stops_ = true;
}

void Worker::join() {
  if (thread_.joinable()) thread_.join();
}

void Worker::send_plain(const Addressee& to, const Message& message, Direction direction) {
  if (to.index >= places_.size()) places_.resize(to.index + 1);
  std::optional<size_t>& place = places_[to.index];
  if (!place) place = frames_.place_of(*to.endpoint);
  encode_plain(message, direction, frames_.add(*place, to.channel, plain_size(message)));
}

void Worker::report(const Observation& seen) {
  outbox_[Clients::owner_of(seen.conn, outbox_.size())].push_back(seen);
}

void Worker::refresh_world() {
  if (commons_.bulletin.is_latest(world_.get())) return;
  world_ = commons_.bulletin.read();
  use(*world_);
}

// Observations first, so that none trails far behind the packets that it explains.
void Worker::flush() {
  for (size_t owner = 0; owner < outbox_.size(); ++owner) {
    if (outbox_[owner].empty()) continue;
    commons_.mailboxes[owner].post(outbox_[owner]);
    outbox_[owner].clear();
  }
  frames_.flush();
}

// Returns whether it left the socket empty.
bool Worker::read_socket(Duration budget) {
  const Time start = lab_now();
  for (Time now = start; now - start < budget;) {
    const std::span<const Datagram> datagrams = socket_.receive();
    now = lab_now();
    refresh_world();
    for (const Datagram& datagram : datagrams) take(datagram, now);
    if (socket_.drained()) return true;
  }
  return false;
}

void Worker::run() {
  pthread_setname_np(pthread_self(), wakes_for_packets_ ? "lab-servers" : "lab-clients");
  Poller poller;
  if (wakes_for_packets_ && !commons_.plan.is_spread) poller.watch(socket_.fd(), 0);
  Time caught_up = lab_now();
  Time counted = caught_up;
  Duration busy{};
  Pacer pacer = Pacer::under_load();

  while (!stops_) {
    // Reading keeps pace with the timers, or unread ACKs would cause resends and so more work.
    const bool is_drained = read_socket(std::max(kLeastReadBudget, 2 * busy));
    const Time now = lab_now();
    advance(now);
    flush();

    // Nothing that was due, or that came in, has waited longer than since the worker was last caught up.
    const Time done = lab_now();
    busy = done - now;
    const int64_t ticks = (done - counted) / kTick;
    counted += ticks * kTick;
    // Outside the timed part a stall counts towards the maximum alone.
    if (done < world_->settled)
      figures().lab_lateness.add(done - caught_up, world_->is_timed(done) ? ticks : 0);
    if (!is_drained) continue;
    caught_up = now;
    const Time next_beat{(now.time_since_epoch() / commons_.beat + 1) * commons_.beat};
    if (done >= next_beat) continue;
    if (!commons_.plan.is_spread)
      std::this_thread::sleep_for(std::min(pacer.next_pass(now), next_beat) - done);
    poller.wait_until(next_beat - lab_clock_offset.load());
  }
  figures()[Count::kLabDrops] = socket_.receive_drops() + socket_.send_drops();
  if (!abandons_) finish(lab_now());
}

ClientWorker::ClientWorker(const Commons& commons, int index)
    : Worker(commons),
      mailbox_(commons.mailboxes[index]),
      clients_(commons.plan, index, world(), *this, lab_now()) {
  if (commons.plan.is_spread) crosslink_.emplace(commons.gateways, index, socket(), commons.datagram_bytes);
}

Breakdown ClientWorker::breakdown() const {
  Breakdown breakdown = clients_.breakdown();
  if (crosslink_) breakdown.crosslink = crosslink_->figures();
  return breakdown;
}

void ClientWorker::take(const Datagram& datagram, Time now) {
  const auto site = world().site_of.find(datagram.from);
  if (site != world().site_of.end()) {
    for_each_frame(datagram.bytes,
                   [&](uint16_t, Bytes packet) { clients_.receive(site->second, packet, now); });
  } else if (crosslink_) {
    for (const Transit& transit : crosslink_->unpack(datagram, now)) clients_.receive(transit, now);
  }
}

void ClientWorker::read_mail(Time now) {
  mailbox_.take(mail_);
  refresh_world();  // The mail may name a server that is newer than this worker's world.
  clients_.observe(mail_, now);
}

void ClientWorker::advance(Time now) {
  read_mail(now);
  clients_.advance(now);
  if (crosslink_) crosslink_->send_due(now);
  publish(clients_.progress(), clients_.is_settled(now));
}

void ClientWorker::finish(Time now) {
  read_mail(now);
  clients_.finish(now);
}

ServerWorker::ServerWorker(const Commons& commons, double share)
    : Worker(commons), servers_(commons.plan, share, world(), *this, lab_now()) {
  wakes_for_packets_ = true;
}

std::vector<uint64_t> ServerWorker::accepted(size_t host) const {
  return host < servers_.accepted().size() ? servers_.accepted()[host] : std::vector<uint64_t>{};
}

void ServerWorker::take(const Datagram& datagram, Time now) {
  const auto host = world().host_of.find(datagram.from);
  if (host == world().host_of.end()) return;
  for_each_frame(datagram.bytes, [&](uint16_t channel, Bytes packet) {
    servers_.receive(host->second, channel, packet, now);
  });
}

void ServerWorker::advance(Time now) {
  servers_.advance(now);
  publish(servers_.progress(), true);
}

void ServerWorker::finish(Time /*now*/) {
  constexpr uint32_t kAtOnce = 4096;
  for (bool is_done = false; !is_done;) {
    is_done = servers_.finish(kAtOnce);
    flush();
  }
}

}  // namespace ff::lab
