#include "io/frames.h"

#include <algorithm>

namespace ff {
namespace {

uint8_t* write_header(uint8_t* at, uint16_t channel, size_t packet_bytes) {
  store_be(at, static_cast<uint16_t>(packet_bytes));
  store_be(at + 2, channel);
  return at + kFrameHeaderBytes;
}

}  // namespace

void append_frame(std::vector<uint8_t>& datagram, uint16_t channel, Bytes packet) {
  const size_t size = datagram.size();
  datagram.resize(size + kFrameHeaderBytes + packet.size());
  std::ranges::copy(packet, write_header(&datagram[size], channel, packet.size()));
}

size_t FrameWriter::place_of(const Endpoint& to) {
  const auto [place, is_new] = places_.try_emplace(to, bundles_.size());
  if (is_new) bundles_.push_back({.to = to});
  return place->second;
}

void FrameWriter::send(size_t place, uint16_t channel, Bytes packet) {
  std::copy_n(packet.data(), packet.size(), add(place, channel, packet.size()));  // ranges::copy is a loop.
}

uint8_t* FrameWriter::add(size_t place, uint16_t channel, size_t packet_bytes) {
  Bundle& bundle = bundles_[place];
  const size_t frame_bytes = kFrameHeaderBytes + packet_bytes;
  if (bundle.size == 0) {
    open_.push_back(place);
  } else if (bundle.size + frame_bytes > bundle_bytes_) {
    socket_.send(bundle.to, {bundle.room.data(), std::exchange(bundle.size, 0)});
  }
  if (bundle.room.size() < bundle.size + frame_bytes) bundle.room.resize(2 * (bundle.size + frame_bytes));
  return write_header(&bundle.room[std::exchange(bundle.size, bundle.size + frame_bytes)], channel,
                      packet_bytes);
}

void FrameWriter::flush() {
  for (const size_t place : open_) {
    Bundle& bundle = bundles_[place];
    socket_.send(bundle.to, {bundle.room.data(), std::exchange(bundle.size, 0)});
  }
  open_.clear();
  socket_.flush();
}

}  // namespace ff
