// IP packets carried in UDP. A datagram is one or more frames: the packet's length and a channel number,
// both 16 bits and big-endian, then the packet. Zeros may follow the last frame of a jumbo datagram.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "io/udp_socket.h"

namespace ff {

constexpr size_t kFrameHeaderBytes = 4;

// Calls `visit(channel, packet)` for each frame. Returns false if the datagram ends inside a frame.
template <typename Byte, typename Visit>
bool for_each_frame(std::span<Byte> datagram, Visit&& visit) {
  while (datagram.size() >= kFrameHeaderBytes) {
    const size_t size = load_be<uint16_t>(datagram.data());
    if (size == 0) return true;
    if (size > datagram.size() - kFrameHeaderBytes) return false;
    visit(load_be<uint16_t>(&datagram[2]), datagram.subspan(kFrameHeaderBytes, size));
    datagram = datagram.subspan(kFrameHeaderBytes + size);
  }
  return std::ranges::all_of(datagram, [](uint8_t byte) { return byte == 0; });
}

void append_frame(std::vector<uint8_t>& datagram, uint16_t channel, Bytes packet);

// Bundles the packets that are sent to one destination between two flushes. Nothing waits for a bundle to
// fill.
class FrameWriter {
 public:
  // Frames share a datagram up to `bundle_bytes`, and a larger one goes alone. With 0, every frame does.
  FrameWriter(UdpSocket& socket, size_t bundle_bytes) : socket_(socket), bundle_bytes_(bundle_bytes) {}

  // A number for the destination, which spares each packet a search.
  size_t place_of(const Endpoint& to);
  void send(size_t place, uint16_t channel, Bytes packet);
  void send(const Endpoint& to, uint16_t channel, Bytes packet) { send(place_of(to), channel, packet); }
  // Adds a frame, and returns where its packet must be written before the next call.
  uint8_t* add(size_t place, uint16_t channel, size_t packet_bytes);
  // Flushes the socket too.
  void flush();

 private:
  struct Bundle {
    Endpoint to;
    std::vector<uint8_t> room;
    size_t size = 0;
  };

  UdpSocket& socket_;
  size_t bundle_bytes_;
  std::vector<Bundle> bundles_;  // By place.
  absl::flat_hash_map<Endpoint, size_t> places_;
  std::vector<size_t> open_;
};

}  // namespace ff
