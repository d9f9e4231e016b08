#include "lab/net/relay.h"

#include <sys/resource.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <random>
#include <thread>

#include "io/clock.h"
#include "io/poller.h"
#include "io/udp_socket.h"
#include "packet/offload.h"
#include "wire/datagram.h"
#include "wire/kernel_echo.h"
#include "wire/reply_tunnel.h"
#include "wire/tunnel.h"

namespace ff::lab {
namespace {

// A pass starts no sooner than this after the last, so that under load system calls carry batches.
constexpr Duration kPass = 500us;
constexpr Duration kIdleWait = 20ms;
constexpr size_t kMaxWaitingBytes = size_t{2} << 30;

template <typename Operation>
void combine(RelayFigures& into, const RelayFigures& other, Operation operation) {
  std::ranges::transform(into.datagrams, other.datagrams, into.datagrams.begin(), operation);
  std::ranges::transform(into.bytes, other.bytes, into.bytes.begin(), operation);
  std::ranges::transform(into.late, other.late, into.late.begin(), operation);
  into.lost = operation(into.lost, other.lost);
  into.overflowed = operation(into.overflowed, other.overflowed);
}

// Each route is a socket, and each node has several more through etcd's proxy.
void allow_most_descriptors() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

// A real link would have had a network card do this.
void finish_inner_checksum(MutableBytes inner, Direction direction) {
  const Packet packet = parse_packet(inner, direction);
  std::vector<uint8_t> room;
  if (packet.kind <= PacketKind::kUdp && with_finished_checksum(packet, room).data() == room.data())
    std::ranges::copy(room, inner.begin());
}

}  // namespace

RelayFigures& RelayFigures::operator+=(const RelayFigures& other) {
  combine(*this, other, std::plus());
  return *this;
}

RelayFigures& RelayFigures::operator-=(const RelayFigures& other) {
  combine(*this, other, std::minus());
  return *this;
}

void RelayFigures::note_late(Duration lateness, uint64_t count) {
  late.at(std::clamp<int64_t>(lateness / kBucket, 0, std::ssize(late) - 1)) += count;
}

Duration RelayFigures::lateness(double share) const {
  const double wanted = share * static_cast<double>(std::reduce(late.begin(), late.end()));
  uint64_t seen = 0;
  int buckets = 0;
  while (static_cast<double>(seen) < wanted) seen += late.at(buckets++);
  return buckets * kBucket;
}

// One thread, and the nodes whose incoming datagrams it carries.
class Relay::Lane {
 public:
  Lane(const Network& network, const std::vector<RelayRoute>& routes, const RelayOptions& options,
       uint64_t seed)
      : network_(network),
        on_loss_(options.on_loss),
        random_(seed),
        out_({routes.front().listen.address, 0}, {.jumbo_bytes = options.jumbo_bytes}) {
    // Each message of a batch has a buffer of its own, which many sockets cannot afford.
    const UdpOptions udp{.batch = std::clamp<size_t>(1024 / routes.size(), 8, 64)};
    for (const RelayRoute& route : routes) {
      inlets_.push_back({route, UdpSocket(route.listen, udp)});
      poller_.watch(inlets_.back().socket.fd(), static_cast<uint32_t>(inlets_.size() - 1));
    }
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }

  RelayFigures figures() const {
    std::unique_lock lock(mutex_);
    RelayFigures figures = figures_;
    figures.overflowed += out_.send_drops();
    lock.unlock();
    for (const Inlet& inlet : inlets_) figures.overflowed += inlet.socket.receive_drops();
    return figures;
  }

 private:
  struct Inlet {
    RelayRoute route;
    UdpSocket socket;
  };

  struct Waiting {
    Time due;
    uint64_t order = 0;
    uint32_t inlet = 0;
    uint32_t unread_us = 0;  // The longest that it may have lain in the socket.
    // Set while replication_lag keeps it inside its site: the site's outages so far.
    std::optional<uint32_t> outages;
    std::vector<uint8_t> bytes;
  };

  static bool is_later(const Waiting& a, const Waiting& b) {
    return std::tie(a.due, a.order) > std::tie(b.due, b.order);
  }

  void run(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "relay");
    for (Time start = clock_now(); !stop.stop_requested();) {
      const Time idle_until = clock_now() + kIdleWait;
      const auto ready =
          poller_.wait_until(waiting_.empty() ? idle_until : std::min(idle_until, waiting_.front().due));
      // If this pass is overdue, the thread has stalled, and datagrams may have lain in the sockets since.
      const Time due = std::exchange(start, clock_now()) + kPass + kIdleWait;
      conditions_ = network_.conditions();
      for (const uint32_t inlet : ready) read(inlet, std::min(start, due));
      send_due();
      std::this_thread::sleep_for(start + kPass - clock_now());
    }
  }

  // Empties the socket unless it fills as fast as it is read.
  void read(uint32_t inlet, Time unread_since) {
    constexpr int kMaxBatches = 256;
    UdpSocket& socket = inlets_[inlet].socket;
    for (int batch = 0; batch == 0 || (!socket.drained() && batch < kMaxBatches); ++batch) {
      const auto datagrams = socket.receive();
      const Time now = clock_now();
      const std::scoped_lock lock(mutex_);
      for (const Datagram& datagram : datagrams) {
        if (is_on_broken_path(datagram, inlets_[inlet].route) ||
            answers_for_kernel(datagram, inlets_[inlet].route))
          continue;
        accept({.due = now, .inlet = inlet, .unread_us = static_cast<uint32_t>((now - unread_since).count())},
               datagram.bytes);
      }
    }
  }

  bool is_on_broken_path(const Datagram& datagram, const RelayRoute& route) const {
    if (conditions_->broken_paths.empty()) return false;
    const std::variant<Opened, Unopened> contents = read_unchecked(datagram.bytes);
    const Opened* opened = std::get_if<Opened>(&contents);
    return opened != nullptr && std::ranges::any_of(conditions_->broken_paths, [&](const BrokenPath& path) {
             return path.loses(opened->sender, datagram.from.port, route.listen);
           });
  }

  bool answers_for_kernel(const Datagram& datagram, const RelayRoute& route) {
    if (!KernelEcho::is(datagram.bytes) || datagram.bytes[kSiteOffset] >= kMaxSites) return false;
    const auto kernel = conditions_->kernels.find(KernelEcho::read(datagram.bytes.data()).host);
    const uint8_t asker = datagram.bytes[kSiteOffset];
    if (kernel == conditions_->kernels.end() || kernel->second != route.listen ||
        conditions_->links.at(asker).at(route.site).cut || conditions_->links.at(route.site).at(asker).cut)
      return false;
    KernelEcho::make_answer(datagram.bytes.data());
    out_.send(datagram.from, datagram.bytes);
    return true;
  }

  void accept(Waiting datagram, Bytes bytes) {
    if (bytes.size() <= kSiteOffset || bytes[kSiteOffset] >= kMaxSites || bytes[kChannelOffset] >= kChannels)
      return;
    const uint8_t channel = bytes[kChannelOffset];
    ++figures_.datagrams.at(channel);
    figures_.bytes.at(channel) += bytes.size();
    datagram.bytes.assign(bytes.begin(), bytes.end());
    const MutableBytes copy = datagram.bytes;
    if (TunnelHeader::begins(bytes))
      finish_inner_checksum(copy.subspan(TunnelHeader::kBytes), Direction::kToServer);
    if (ReplyHeader::begins(bytes))
      finish_inner_checksum(copy.subspan(ReplyHeader::kBytes), Direction::kToClient);

    const SiteConditions& origin = conditions_->sites.at(bytes[kSiteOffset]);
    if (Channel{channel} != Channel::kTable || origin.replication_lag == Duration::zero() || origin.down) {
      return depart(std::move(datagram));
    }
    datagram.due += origin.replication_lag;
    datagram.outages = origin.outages;
    wait(std::move(datagram));
  }

  void depart(Waiting datagram) {
    const uint8_t from = datagram.bytes[kSiteOffset];
    const LinkConditions& link = conditions_->links.at(from).at(inlets_[datagram.inlet].route.site);
    const uint32_t outages = conditions_->sites.at(from).outages;
    if (link.cut || std::exchange(datagram.outages, std::nullopt).value_or(outages) != outages) return;
    if (happens(link.loss)) {
      ++figures_.lost;
      if (on_loss_) on_loss_(datagram.bytes, inlets_[datagram.inlet].route.site);
      return;
    }
    if (happens(link.duplicate)) travel(datagram, link);
    travel(std::move(datagram), link);
  }

  void travel(Waiting datagram, const LinkConditions& link) {
    datagram.due += link.delay;
    if (link.jitter > Duration::zero()) datagram.due += Duration(random_() % (link.jitter.count() + 1));
    wait(std::move(datagram));
  }

  bool happens(double chance) { return chance > 0 && std::bernoulli_distribution(chance)(random_); }

  void wait(Waiting datagram) {
    if (waiting_bytes_ > kMaxWaitingBytes) {
      ++figures_.overflowed;
      return;
    }
    waiting_bytes_ += datagram.bytes.size();
    datagram.order = next_order_++;
    waiting_.push_back(std::move(datagram));
    std::ranges::push_heap(waiting_, is_later);
  }

  void send_due() {
    const Time now = clock_now();
    const std::scoped_lock lock(mutex_);
    sent_.clear();
    while (!waiting_.empty() && waiting_.front().due <= now) {
      std::ranges::pop_heap(waiting_, is_later);
      Waiting datagram = std::move(waiting_.back());
      waiting_.pop_back();
      waiting_bytes_ -= datagram.bytes.size();
      if (datagram.outages) {
        depart(std::move(datagram));
      } else {
        out_.send(inlets_[datagram.inlet].route.node, datagram.bytes);
        sent_.push_back(datagram.due - Duration(datagram.unread_us));
      }
    }
    out_.flush();
    const Time gone = clock_now();
    for (const Time due : sent_) figures_.note_late(gone - due);
  }

  const Network& network_;
  const std::function<void(Bytes, SiteId)> on_loss_;
  std::shared_ptr<const Conditions> conditions_;
  std::mt19937_64 random_;
  std::vector<Inlet> inlets_;
  UdpSocket out_;
  Poller poller_;

  std::vector<Waiting> waiting_;  // A heap, the soonest first.
  size_t waiting_bytes_ = 0;
  uint64_t next_order_ = 0;
  std::vector<Time> sent_;

  mutable std::mutex mutex_;  // For the figures.
  RelayFigures figures_;
  std::jthread thread_;
};

Relay::Relay(const Network& network, const std::vector<RelayRoute>& routes, const RelayOptions& options) {
  allow_most_descriptors();
  std::vector<std::vector<RelayRoute>> shares(std::min(options.threads, routes.size()));
  for (size_t i = 0; i < routes.size(); ++i) shares[i % shares.size()].push_back(routes[i]);
  for (const auto& share : shares) {
    lanes_.push_back(std::make_unique<Lane>(network, share, options, options.seed + lanes_.size()));
  }
}

Relay::~Relay() = default;

RelayFigures Relay::figures() const {
  RelayFigures total;
  for (const auto& lane : lanes_) total += lane->figures();
  return total;
}

}  // namespace ff::lab
