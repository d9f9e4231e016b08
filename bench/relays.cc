// A relay that does no work. It shows what the kernel alone costs.
#include <poll.h>

#include "bench/benchmarks.h"
#include "bench/measure.h"
#include "bench/population.h"
#include "bench/rig.h"
#include "io/frames.h"

namespace ff::bench {
namespace {

constexpr size_t kSourcePortOffset = 20;

void await(int fd) {
  pollfd readable{fd, POLLIN, 0};
  poll(&readable, 1, -1);
}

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

}  // namespace ff::bench
