#include "io/knocks.h"

#include <linux/filter.h>

#include <array>

namespace ff {
namespace {

// The kernel makes it its least, a few knocks. One says as much as many.
constexpr size_t kKnockQueueBytes = 2;

}  // namespace

// `main` is shared only once it is bound, so a second node at its address is still refused.
Descriptor Knocks::bind_beside(const UdpSocket& main, size_t bytes) {
  checked(set_socket_option(main.fd(), SOL_SOCKET, SO_REUSEPORT, 1), "cannot share a socket's address");
  Descriptor second = UdpSocket::bind(main.local(), {.buffer_bytes = kKnockQueueBytes, .shared = true});
  // It returns a socket's number, in the order of binding.
  std::array<sock_filter, 4> steps{{{BPF_LD | BPF_W | BPF_LEN, 0, 0, 0},
                                    {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, static_cast<uint32_t>(bytes)},
                                    {BPF_RET | BPF_K, 0, 0, 1},
                                    {BPF_RET | BPF_K, 0, 0, 0}}};
  const sock_fprog program{steps.size(), steps.data()};
  checked(setsockopt(second.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)),
          "cannot steer knocks to their socket");
  return second;
}

}  // namespace ff
