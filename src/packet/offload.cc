#include "packet/offload.h"

#include <algorithm>
#include <utility>

#include "packet/headers.h"

namespace ff {
namespace {

constexpr size_t kIpv4IdAt = 4;
constexpr size_t kIpv4FlagsAt = 6;
constexpr size_t kSeqAt = 4;
constexpr size_t kFlagsAt = 13;

// Gives the IP header the packet's size.
void set_length(MutableBytes packet, const headers::IpLayer& ip) {
  if (!ip.v4) return store_be(&packet[4], static_cast<uint16_t>(packet.size() - headers::kIpv6Bytes));
  store_be(&packet[2], static_cast<uint16_t>(packet.size()));
  headers::seal_ipv4_header(packet.first(ip.header_bytes));
}

// Data with nothing special about it: no flag but ACK and PSH, and no IP option or extension header.
bool is_plain_data(const Packet& packet) {
  if (packet.kind != PacketKind::kTcp || (packet.flags & ~tcp::kPsh) != tcp::kAck || packet.payload.empty())
    return false;
  const headers::IpLayer ip = headers::read_ip(packet.bytes);
  // A packet that may be fragmented must keep its id.
  return ip.header_bytes == headers::ip_bytes(ip.v4) &&
         (!ip.v4 || load_be<uint16_t>(&packet.bytes[kIpv4FlagsAt]) == headers::kDontFragment);
}

// Whether two plain headers of one size differ only in lengths, checksums, id, sequence number and flags.
bool headers_match(Bytes one, Bytes other, bool v4) {
  const auto same = [&](size_t from, size_t to) {
    return std::equal(&one[from], one.data() + to, &other[from]);
  };
  const size_t tcp_at = headers::ip_bytes(v4);
  return (v4 ? same(0, 2) && same(6, 10) && same(12, tcp_at) : same(0, 4) && same(6, tcp_at)) &&
         same(tcp_at, tcp_at + kSeqAt) && same(tcp_at + kSeqAt + 4, tcp_at + kFlagsAt) &&
         same(tcp_at + kFlagsAt + 1, tcp_at + kTcpChecksumOffset) &&
         same(tcp_at + kTcpChecksumOffset + 2, one.size());
}

}  // namespace

Bytes with_finished_checksum(const Packet& packet, std::vector<uint8_t>& room) {
  const headers::IpLayer ip = headers::read_ip(packet.bytes);
  const size_t checksum_at = ip.header_bytes + (packet.flow.is_tcp() ? kTcpChecksumOffset : 6);
  Checksum partial;
  partial.add_pseudo_header(packet.flow.client.address, packet.flow.service.address, ip.protocol,
                            packet.bytes.size() - ip.header_bytes);
  if (load_be<uint16_t>(&packet.bytes[checksum_at]) != static_cast<uint16_t>(~partial.value()) ||
      checksums_hold(packet)) {
    return packet.bytes;
  }
  room.assign(packet.bytes.begin(), packet.bytes.end());
  finish_checksum(room, ip.header_bytes, checksum_at);
  return room;
}

void finish_checksum(MutableBytes packet, size_t from, size_t field_at) {
  if (field_at < from || field_at + 2 > packet.size()) return;
  const uint16_t checksum = Checksum().add(packet.subspan(from)).value();
  // The same to TCP, but to UDP 0 would mean "none".
  store_be<uint16_t>(&packet[field_at], checksum == 0 ? 0xffff : checksum);
}

MutableBytes split_segments(const Packet& whole, size_t segment_bytes, size_t most, MutableBytes room,
                            std::vector<MutableBytes>& segments) {
  const headers::IpLayer ip = headers::read_ip(whole.bytes);
  const Bytes header = whole.bytes.first(whole.bytes.size() - whole.payload.size());
  for (size_t count = 0, at = 0; count < most && at < whole.payload.size(); ++count, at += segment_bytes) {
    const Bytes payload = whole.payload.subspan(at, std::min(segment_bytes, whole.payload.size() - at));
    if (room.size() < header.size() + payload.size()) break;
    const MutableBytes packet = segments.emplace_back(room.first(header.size() + payload.size()));
    room = room.subspan(packet.size());
    std::ranges::copy(payload, std::ranges::copy(header, packet.begin()).out);

    if (ip.v4) store_be(&packet[kIpv4IdAt], static_cast<uint16_t>(ip.fragment_id + count));
    set_length(packet, ip);
    const MutableBytes segment = packet.subspan(ip.header_bytes);
    store_be(&segment[kSeqAt], static_cast<uint32_t>(whole.seq + at));
    if (at + payload.size() < whole.payload.size()) segment[kFlagsAt] &= ~(tcp::kFin | tcp::kPsh);
    store_be<uint16_t>(&segment[kTcpChecksumOffset], 0);
    store_be(&segment[kTcpChecksumOffset],
             headers::sum_transport(whole.flow, headers::kTcp, segment).value());
  }
  return room;
}

bool SegmentJoiner::begin(Bytes bytes) {
  const Packet packet = parse_packet(bytes, Direction::kToServer);
  if (packet.has(tcp::kPsh) || !is_plain_data(packet) || packet.bytes.size() > bytes_.size() ||
      !checksums_hold(packet)) {
    return false;
  }
  std::ranges::copy(packet.bytes, bytes_.begin());
  flow_ = packet.flow;
  size_ = packet.bytes.size();
  segment_bytes_ = packet.payload.size();
  header_bytes_ = size_ - segment_bytes_;
  segments_ = 1;
  next_seq_ = packet.end_seq();
  ended_ = false;
  return true;
}

bool SegmentJoiner::continues(const Packet& packet) const {
  const size_t payload_bytes = packet.payload.size();
  return packet.seq == next_seq_ && is_plain_data(packet) && payload_bytes <= segment_bytes_ &&
         size_ + payload_bytes <= bytes_.size() && packet.bytes.size() - payload_bytes == header_bytes_ &&
         headers_match(packet.bytes.first(header_bytes_), bytes_, flow_.is_v4()) && checksums_hold(packet);
}

bool SegmentJoiner::append(Bytes bytes) {
  if (empty() || ended_) return false;
  const Packet packet = parse_packet(bytes, Direction::kToServer);
  if (!continues(packet)) return false;
  std::ranges::copy(packet.payload, &bytes_[size_]);
  bytes_[headers::ip_bytes(flow_.is_v4()) + kFlagsAt] = packet.flags;
  size_ += packet.payload.size();
  ++segments_;
  next_seq_ = packet.end_seq();
  ended_ = packet.has(tcp::kPsh) || packet.payload.size() < segment_bytes_;
  return true;
}

SegmentJoiner::Joined SegmentJoiner::take() {
  const MutableBytes packet = MutableBytes(bytes_).first(size_);
  const headers::IpLayer ip = headers::read_ip(packet);
  const Joined joined{packet, std::exchange(segments_, 0), segment_bytes_, ip.header_bytes, header_bytes_};
  if (joined.segments == 1) return joined;

  set_length(packet, ip);
  Checksum pseudo_header;
  pseudo_header.add_pseudo_header(flow_.client.address, flow_.service.address, headers::kTcp,
                                  size_ - ip.header_bytes);
  store_be(&packet[ip.header_bytes + kTcpChecksumOffset], static_cast<uint16_t>(~pseudo_header.value()));
  return joined;
}

}  // namespace ff
