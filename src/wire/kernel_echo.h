// A dead host and a stalled agent are equally silent, but only the first has lost its connections. So a
// monitor asks a silent host's kernel, which sends the datagram back with its last two words swapped. That
// leaves the checksum as it is, and no kernel answers an answer.
//
//   0 kMarker   1 channel   2 asker's site   3 DSCP (these three only for those who watch the network)
//   4 the host that is asked (32 bits)   8 nonce (64)   16 is a question (16)   18 is an answer (16)
#pragma once

#include <array>

#include "membership/ids.h"
#include "packet/bytes.h"
#include "wire/channel.h"

namespace ff {

struct KernelEcho {
  // In the place of a sealed datagram's version.
  static constexpr uint8_t kMarker = 0xc0 | kWireVersion;
  // Network control. Cards and kernels join only datagrams of one DSCP, and this one must arrive by itself.
  static constexpr uint8_t kDscp = 48;
  static constexpr size_t kBytes = 20;
  using Datagram = std::array<uint8_t, kBytes>;
  // A monitor's nonce begins with the host's password, which only a holder of the key can work out. There is
  // one for each key that the host accepts.
  using Passwords = std::array<uint32_t, 3>;

  static bool is(Bytes datagram) { return datagram.size() == kBytes && datagram[0] == kMarker; }
  static KernelEcho read(const uint8_t* at) {
    return {NodeId{load_be<uint32_t>(at + 4)}, load_be<uint64_t>(at + 8),
            load_be<uint32_t>(at + kKindAt) == kQuestion};
  }
  static Datagram question(SiteId asker, NodeId host, uint64_t nonce) {
    Datagram datagram{kMarker, static_cast<uint8_t>(Channel::kTunnel), static_cast<uint8_t>(asker), kDscp};
    store_be(&datagram[4], static_cast<uint32_t>(host));
    store_be(&datagram[8], nonce);
    store_be(&datagram[kKindAt], kQuestion);
    return datagram;
  }
  static void make_answer(uint8_t* question) { store_be(question + kKindAt, kAnswer); }

  bool knows_one_of(const Passwords& passwords) const {
    const auto offered = static_cast<uint32_t>(nonce >> 32);
    return offered != 0 && (offered == passwords[0] || offered == passwords[1] || offered == passwords[2]);
  }

  NodeId host = NodeId::kNone;
  uint64_t nonce = 0;
  bool is_question = false;

 private:
  static constexpr size_t kKindAt = 16;
  static constexpr uint32_t kQuestion = 1U << 16;
  static constexpr uint32_t kAnswer = 1;
};

}  // namespace ff
