// The envelope of a fabric datagram: its header and its authentication tag.
//
//   0 version   1 channel   2 site last left   3 sender's site
//   4 receiver (32 bits)    8 sequence number (64)
//  16 sender (32)          20 counter (64): with the sender, the nonce
//  28 sender's endpoint, as the receiver reaches it; then the messages; then the tag (12 bytes)
//
// The endpoint's first byte also holds a flag, in a bit that version 0.1.0 neither sets nor reads.
#pragma once

#include <variant>

#include "membership/ids.h"
#include "wire/channel.h"
#include "wire/codec.h"
#include "wire/gmac.h"

namespace ff {

constexpr size_t kFixedHeaderBytes = 28;

struct Header {
  Channel channel = Channel::kTunnel;
  SiteId via = 0;
  SiteId site = 0;
  NodeId to = NodeId::kNone;
  uint64_t sequence = 0;  // Counts the sender's datagrams to this receiver on this channel.
  NodeId from = NodeId::kNone;
  bool reads_short = false;  // The sender knows the messages' short forms.
};

struct Opened {
  Header header;
  Endpoint sender;
  Bytes body;
};

enum class Unopened : uint8_t { kTruncated, kUnknownVersion, kUnauthenticated, kMalformed };

// Leaves room for the header, which Sealer::seal fills in. Messages are appended next.
void begin_datagram(Writer& writer, const Endpoint& sender);

// Authenticates with AES-256-GMAC. Nothing is encrypted: the players' packets were public already.
class Sealer {
 public:
  // `first_nonce` must be random, since a restarted agent keeps its id.
  Sealer(const std::vector<ClusterKey>& keys, uint64_t first_nonce);
  void set_keys(const std::vector<ClusterKey>& keys);

  // The finished datagram, in the writer's memory. The writer is left as it was, so it can be sealed again.
  Bytes seal(Writer& writer, const Header& header);
  std::variant<Opened, Unopened> open(Bytes datagram);

 private:
  std::vector<Gmac> keys_;
  uint64_t nonce_;
};

}  // namespace ff
