// What a host sends to a forwarder to learn whether packets from some source address get there: see
// fabric/tcp/reply_test.h. It is not sealed, since its loss must leave no gap in a link's numbers. The
// answer, a ProbeHeard, is sealed, and counts only with a nonce that the host has just used.
//
//   0 kProbeMarker   1 channel   2 host's site   3 DSCP (these three only for those who watch the network)
//   4 host (32 bits)   8 nonce (64)   16 room for the address that it came from (128)
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "membership/ids.h"
#include "packet/address.h"
#include "wire/channel.h"

namespace ff {

// In the place of a sealed datagram's version.
constexpr uint8_t kProbeMarker = 0x40 | kWireVersion;

struct ReplyProbe {
  static constexpr size_t kBytes = 32;

  static std::optional<ReplyProbe> read(Bytes datagram) {
    if (datagram.size() != kBytes || datagram[0] != kProbeMarker) return std::nullopt;
    ReplyProbe probe{NodeId{load_be<uint32_t>(&datagram[4])}, load_be<uint64_t>(&datagram[8])};
    std::ranges::copy(datagram.subspan(16), probe.sender.bytes.begin());
    return probe;
  }
  // For whoever reads the socket. It leaves any other datagram as it is.
  static void note_sender(MutableBytes datagram, const IpAddress& sender) {
    if (read(datagram)) std::ranges::copy(sender.bytes, &datagram[16]);
  }
  std::array<uint8_t, kBytes> write(SiteId site) const {
    std::array<uint8_t, kBytes> datagram{kProbeMarker, 0, site};
    store_be(&datagram[4], static_cast<uint32_t>(host));
    store_be(&datagram[8], nonce);
    return datagram;
  }

  NodeId host = NodeId::kNone;
  uint64_t nonce = 0;
  IpAddress sender{};
};

}  // namespace ff
