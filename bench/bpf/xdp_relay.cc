// An XDP program that does no work: it sends a datagram for the service back, to one of the rig's sinks.
#include <linux/if_ether.h>

#include "kernel/helpers.h"
#include "packet/bytes.h"

// The numbers are those of bench/rig.h and bench/population.h, which do not compile for the kernel.
BPF_PROGRAM("xdp") int relay(xdp_md* frame) {
  constexpr uint32_t kService = 0xc6336401;
  constexpr uint16_t kFirstSinkPort = 7000;
  constexpr uint16_t kSinks = 4;
  // NOLINTBEGIN(*-no-int-to-ptr)
  auto* link = reinterpret_cast<uint8_t*>(uintptr_t{frame->data});
  const auto* end = reinterpret_cast<uint8_t*>(uintptr_t{frame->data_end});
  // NOLINTEND(*-no-int-to-ptr)
  uint8_t* udp = link + ETH_HLEN + 20;
  if (udp + 8 > end || ff::load_be<uint32_t>(udp - 4) != kService) return XDP_PASS;
  std::swap_ranges(link, link + ETH_ALEN, link + ETH_ALEN);
  ff::store_be<uint16_t>(&udp[2], kFirstSinkPort + ff::load_be<uint16_t>(udp) % kSinks);
  ff::store_be(&udp[6], uint16_t{0});  // No checksum.
  return XDP_TX;
}
