// Relays that do no work. They show what the kernel alone costs.
#include <linux/if_ether.h>
#include <net/if.h>
#include <poll.h>
#include <sys/socket.h>
#include <xdp/xsk.h>

#include "bench/benchmarks.h"
#include "bench/measure.h"
#include "bench/population.h"
#include "bench/rig.h"
#include "io/frames.h"
#include "io/mapping.h"
#include "io/xdp_filter.h"

namespace ff::bench {
namespace {

constexpr size_t kSourcePortOffset = 20;

void await(int fd) {
  pollfd readable{fd, POLLIN, 0};
  poll(&readable, 1, -1);
}

// Sends each frame back out of the interface, from the memory in which it arrived.
class XdpRelay {
 public:
  XdpRelay() {
    const xsk_umem_config memory_config{
        .fill_size = kFrames, .comp_size = kFrames, .frame_size = kFrameBytes};
    xsk_socket_config config{.rx_size = kFrames, .tx_size = kFrames};
    config.libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD;  // NOLINT(*-union-access)
    config.bind_flags = XDP_COPY;
    xsk_umem* memory = nullptr;
    xsk_socket* socket = nullptr;
    require(xsk_umem__create(&memory, frames_.bytes().data(), frames_.bytes().size(), &fill_, &sent_,
                             &memory_config) == 0 &&
                xsk_socket__create(&socket, "inside", 0, memory, &received_, &to_send_, &config) == 0,
            "cannot open an AF_XDP socket");
    fd_ = xsk_socket__fd(socket);
    set_socket_buffers(fd_, kSocketBufferBytes);
    filter_.add_socket(0, fd_);
    for (uint64_t frame = 0; frame < kFrames; ++frame) refill(frame * kFrameBytes);
  }

  void step() {
    uint32_t from = 0;
    uint32_t to = 0;
    const uint32_t count = xsk_ring_cons__peek(&received_, kBatch, &from);
    xsk_ring_prod__reserve(&to_send_, count, &to);
    for (uint32_t index = 0; index < count; ++index) {
      const xdp_desc& frame = *xsk_ring_cons__rx_desc(&received_, from + index);
      readdress(&frames_.bytes()[frame.addr]);
      *xsk_ring_prod__tx_desc(&to_send_, to + index) = frame;
    }
    xsk_ring_cons__release(&received_, count);
    xsk_ring_prod__submit(&to_send_, count);
    // In copy mode, one call sends only a few frames.
    while (count > 0 && sendto(fd_, nullptr, 0, MSG_DONTWAIT, nullptr, 0) < 0 && errno == EAGAIN) {
    }

    const uint32_t done = xsk_ring_cons__peek(&sent_, kFrames, &from);
    for (uint32_t index = 0; index < done; ++index) refill(*xsk_ring_cons__comp_addr(&sent_, from + index));
    xsk_ring_cons__release(&sent_, done);
    if (count == 0) await(fd_);
  }

 private:
  static constexpr uint32_t kFrames = 16384;
  static constexpr uint32_t kFrameBytes = 2048;
  static constexpr uint32_t kBatch = 1024;

  static void readdress(uint8_t* frame) {
    std::ranges::copy(kOutsideMac, frame);
    std::ranges::copy(kInsideMac, frame + ETH_ALEN);
    uint8_t* udp = frame + ETH_HLEN + kSourcePortOffset;
    store_be(&udp[2], host_address(load_be<uint16_t>(udp)).port);
    store_be(&udp[6], uint16_t{0});  // No checksum.
  }

  void refill(uint64_t frame) {
    uint32_t at = 0;
    require(xsk_ring_prod__reserve(&fill_, 1, &at) == 1, "the fill ring is full");
    *xsk_ring_prod__fill_addr(&fill_, at) = frame;
    xsk_ring_prod__submit(&fill_, 1);
  }

  Mapping frames_ = Mapping::anonymous(size_t{kFrames} * kFrameBytes);
  XdpFilter filter_{if_nametoindex("inside"), 1, {kServiceAddress}, true};
  xsk_ring_prod fill_{};
  xsk_ring_cons received_{};
  xsk_ring_prod to_send_{};
  xsk_ring_cons sent_{};
  int fd_ = -1;
};

}  // namespace

// It has the forwarder's own batched socket, and as many next hops.
void run_udp_relay(uint32_t hosts) {
  UdpSocket socket({kInside, kPlayersPort}, {.shared = true});
  while (true) {
    constexpr size_t kBatchesPerFlush = kQueueDatagrams / UdpOptions().batch;
    for (size_t batch = 0; batch < kBatchesPerFlush; ++batch) {
      for (const Datagram& datagram : socket.receive()) {
        const auto port = load_be<uint16_t>(&datagram.bytes[kFrameHeaderBytes + kSourcePortOffset]);
        socket.send(host_address(port % hosts), datagram.bytes);
      }
      if (socket.drained()) break;
    }
    socket.flush();
    if (socket.drained()) await(socket.fd());
  }
}

void run_xdp_relay() {
  for (XdpRelay relay;;) relay.step();
}

}  // namespace ff::bench
