// A network card's work, for a device that has no card: it cuts a long TCP packet into the segments that a
// wire carries, and joins such segments again. The kernel's stack then runs once for all of them.
#pragma once

#include <vector>

#include "packet/build.h"

namespace ff {

constexpr size_t kTcpChecksumOffset = 16;

// The field at `field_at` holds the sum of the pseudo-header, and gets the checksum of all from `from` on.
// Does nothing if the field lies outside the packet.
void finish_checksum(MutableBytes packet, size_t from, size_t field_at);

// Cuts a TCP packet into segments with `segment_bytes` of payload and right checksums, whatever its own is.
// Writes and lists the first `most`, or as many as fit in `room`, and returns the rest of `room`.
MutableBytes split_segments(const Packet& whole, size_t segment_bytes, size_t most, MutableBytes room,
                            std::vector<MutableBytes>& segments);

// Gathers consecutive TCP segments that split_segments() would give back, but for IPv4's ids. It takes none
// with a wrong checksum, since nobody will look at their checksums again.
class SegmentJoiner {
 public:
  // One segment is as it came. The checksum of several is still to be finished.
  struct Joined {
    Bytes packet;  // Valid until the next begin().
    size_t segments = 1;
    size_t segment_bytes = 0;
    size_t tcp_at = 0;
    size_t payload_at = 0;
  };

  bool empty() const { return segments_ == 0; }
  // Call when empty. False if no segment could follow this packet.
  bool begin(Bytes bytes);
  // False if the packet does not continue what is here.
  bool append(Bytes bytes);
  // Call when not empty.
  Joined take();

 private:
  bool continues(const Packet& packet) const;

  std::vector<uint8_t> bytes_ = std::vector<uint8_t>(kMaxPacketBytes);
  Flow flow_;
  size_t size_ = 0;
  size_t header_bytes_ = 0;
  size_t segment_bytes_ = 0;
  size_t segments_ = 0;
  uint32_t next_seq_ = 0;
  bool ended_ = false;  // By a short or pushed segment.
};

// Between virtual devices a packet may still have the partial checksum that its sender left to the card.
// Returns a finished copy in `room` of such a TCP or UDP packet, and any other as it is.
Bytes with_finished_checksum(const Packet& packet, std::vector<uint8_t>& room);

}  // namespace ff
