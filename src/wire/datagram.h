// The envelope of a fabric datagram: its header and its authentication tag.
//
//   0 version   1 channel   2 sender's site   3 DSCP
//   4 receiver (32 bits)    8 sequence number (64)
//  16 sender (32)          20 destination (16)   22 counter (48): with the sender, the nonce
//  28 ping   29 pong       30 length (16)   32 salt (96)
//  44 sender's endpoint, as the receiver reaches it; then the messages; then the tag (12 bytes)
//
// The length runs to the end of the tag. Whatever follows is padding, and is not read.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <variant>

#include "membership/ids.h"
#include "wire/channel.h"
#include "wire/codec.h"
#include "wire/gmac.h"

namespace ff {

constexpr size_t kFixedHeaderBytes = 44;

struct Header {
  Channel channel = Channel::kTunnel;
  SiteId site = 0;
  NodeId to = NodeId::kNone;
  uint64_t sequence = 0;  // Counts the sender's datagrams to this receiver on this channel.
  NodeId from = NodeId::kNone;
  uint8_t dscp = 0;
  uint8_t ping = 0;  // Unless 0, the receiver is to return it as a pong.
  uint8_t pong = 0;
  uint16_t destination = 0;  // Unless 0, the digest of the endpoint that it was sent to.
};

// Never 0.
uint16_t digest_of(const Endpoint& destination);

using Salt = std::array<uint8_t, 12>;

struct Opened {
  Header header;
  Endpoint sender;
  Bytes body;
};

enum class Unopened : uint8_t { kTruncated, kUnknownVersion, kUnauthenticated, kMalformed };

// Leaves room for the header, which Sealer::seal fills in. Messages are appended next.
void begin_datagram(Writer& writer, const Endpoint& sender);

// What a datagram says, whoever made it. It is for tools: a node uses Sealer::open.
std::variant<Opened, Unopened> read_unchecked(Bytes datagram);

// Authenticates with AES-256-GMAC. Nothing is encrypted: the players' packets were public already.
//
// GMAC is broken by two datagrams with one key and one nonce. So every sealer signs with a key of its own,
// derived from the cluster key and a salt that it draws itself, and counts its nonces. No caller has a say in
// either, and a sealer cannot be copied.
class Sealer {
 public:
  explicit Sealer(const std::vector<ClusterKey>& keys);
  void set_keys(const std::vector<ClusterKey>& keys);

  // The finished datagram, in the writer's memory. The writer is left as it was, so it can be sealed again.
  Bytes seal(Writer& writer, const Header& header);
  std::variant<Opened, Unopened> open(Bytes datagram);

 private:
  void draw_salt();
  bool is_authentic(Bytes datagram);

  std::vector<ClusterKey> keys_;
  Salt salt_{};
  uint64_t counter_ = 0;
  std::unique_ptr<Gmac> own_;
  absl::flat_hash_map<Salt, Gmac> others_;  // Only salts that have come in an authentic datagram.
};

}  // namespace ff
