#include "io/xdp_receiver.h"

#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/if_ether.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <xdp/xsk.h>

#include <thread>

#include "io/arrival_bound.h"
#include "io/bpf_object.h"
#include "io/clock.h"
#include "io/mapping.h"

namespace ff {
namespace {

constexpr uint32_t kQueuePackets = 16384;
constexpr uint32_t kBatchPackets = 1024;
constexpr uint32_t kFrameBytes = 2048;
constexpr int kLargestMtu = kFrameBytes - XDP_PACKET_HEADROOM - ETH_HLEN;

struct Interface {
  unsigned index = 0;
  uint32_t queues = 1;
};

Interface inspect(const std::string& name) {
  const Descriptor probe(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a UDP socket"));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  checked(ioctl(probe.get(), SIOCGIFMTU, &request), "cannot use the interface " + name);
  if (request.ifr_mtu > kLargestMtu) {
    throw std::runtime_error(
        fmt::format("{} has an MTU of {}, and AF_XDP takes {} at most", name, request.ifr_mtu, kLargestMtu));
  }
  // A driver that does not answer has one queue.
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  request.ifr_data = reinterpret_cast<char*>(&channels);
  ioctl(probe.get(), SIOCETHTOOL, &request);
  return {if_nametoindex(name.c_str()), std::max(1U, channels.rx_count + channels.combined_count)};
}

}  // namespace

class XdpReceiver::Queue {
 public:
  Queue(const std::string& interface, uint32_t number)
      : frames_(Mapping::anonymous(size_t{kQueuePackets} * kFrameBytes)) {
    const xsk_umem_config memory_config{
        .fill_size = kQueuePackets, .comp_size = 1, .frame_size = kFrameBytes};
    xsk_umem* memory = nullptr;
    checked_bpf(xsk_umem__create(&memory, frames_.bytes().data(), frames_.bytes().size(), &fill_,
                                 &completions_, &memory_config),
                "cannot lock memory for AF_XDP (it takes CAP_NET_RAW and CAP_IPC_LOCK)");
    memory_.reset(memory);

    xsk_socket_config config{.rx_size = kQueuePackets};
    config.libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD;
    // Without the copy, all of the queue's packets would need our frames, so a backlog of players' packets
    // would drop heartbeats and BFD too.
    config.bind_flags = XDP_COPY;
    xsk_socket* socket = nullptr;
    int result = 0;
    // The kernel frees a predecessor's queue a moment after its end.
    for (const Time end = clock_now() + 2s;; std::this_thread::sleep_for(5ms)) {
      result = xsk_socket__create(&socket, interface.c_str(), number, memory, &received_, nullptr, &config);
      if (result != -EBUSY || clock_now() > end) break;
    }
    checked_bpf(result, fmt::format("cannot open an AF_XDP socket on queue {} of {}", number, interface));
    socket_.reset(socket);

    for (uint64_t frame = 0; frame < kQueuePackets; ++frame) lent_.push_back(frame * kFrameBytes);
    refill();
  }

  int fd() const { return xsk_socket__fd(socket_.get()); }

  // Returns whether that emptied the queue.
  bool receive(Time now, std::vector<MutableBytes>& packets) {
    refill();
    uint32_t at = 0;
    const uint32_t count = xsk_ring_cons__peek(&received_, kBatchPackets, &at);
    for (uint32_t index = 0; index < count; ++index) {
      const xdp_desc& frame = *xsk_ring_cons__rx_desc(&received_, at + index);
      packets.push_back(frames_.bytes().subspan(frame.addr + ETH_HLEN, frame.len - ETH_HLEN));
      lent_.push_back(frame.addr);
    }
    xsk_ring_cons__release(&received_, count);
    // Not xsk_cons_nb_avail(), which may answer from what it saw before.
    const uint32_t left = __atomic_load_n(received_.producer, __ATOMIC_ACQUIRE) - received_.cached_cons;
    arrivals_.after_read(now, count, left == 0);
    arrivals_.note_left(left);
    return left == 0;
  }

  Time earliest() const { return arrivals_.earliest(); }

  uint64_t drops() const {
    xdp_statistics statistics{};
    socklen_t size = sizeof(statistics);
    checked(getsockopt(fd(), SOL_XDP, XDP_STATISTICS, &statistics, &size), "cannot read a socket's counters");
    return statistics.rx_dropped + statistics.rx_ring_full;
  }

 private:
  // The ring has room for every frame.
  void refill() {
    const auto count = static_cast<uint32_t>(lent_.size());
    uint32_t at = 0;
    if (xsk_ring_prod__reserve(&fill_, count, &at) != count) return;
    for (const uint64_t frame : lent_) *xsk_ring_prod__fill_addr(&fill_, at++) = frame;
    xsk_ring_prod__submit(&fill_, count);
    lent_.clear();
  }

  ArrivalBound arrivals_{kQueuePackets, clock_now()};
  Mapping frames_;
  xsk_ring_prod fill_{};
  xsk_ring_cons completions_{};
  xsk_ring_cons received_{};
  std::unique_ptr<xsk_umem, int (*)(xsk_umem*)> memory_{nullptr, xsk_umem__delete};
  std::unique_ptr<xsk_socket, void (*)(xsk_socket*)> socket_{nullptr, xsk_socket__delete};
  std::vector<uint64_t> lent_;  // The frames that the kernel does not have.
};

XdpReceiver::XdpReceiver(const std::string& interface, const std::vector<IpAddress>& addresses,
                         bool generic) {
  const Interface device = inspect(interface);
  filter_ = std::make_unique<XdpFilter>(device.index, device.queues, addresses, generic);
  for (uint32_t number = 0; number < device.queues; ++number) {
    const Queue& queue = *queues_.emplace_back(std::make_unique<Queue>(interface, number));
    filter_->add_socket(number, queue.fd());
    poller_.watch(queue.fd(), number);
  }
}

XdpReceiver::~XdpReceiver() = default;

std::span<const MutableBytes> XdpReceiver::receive(Time now) {
  packets_.clear();
  drained_ = true;
  for (const auto& queue : queues_) drained_ &= queue->receive(now, packets_);
  return packets_;
}

Time XdpReceiver::earliest() const {
  Time earliest = Time::max();
  for (const auto& queue : queues_) earliest = std::min(earliest, queue->earliest());
  return earliest;
}

uint64_t XdpReceiver::drops() const {
  uint64_t drops = 0;
  for (const auto& queue : queues_) drops += queue->drops();
  return drops;
}

}  // namespace ff
