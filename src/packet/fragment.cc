#include "packet/fragment.h"

#include <algorithm>

#include "packet/readers.h"

namespace ff {
namespace {

constexpr size_t kLeastMtu = 1280;
constexpr size_t kPieceBytes = kLeastMtu - headers::kIpv6Bytes - headers::kFragmentBytes;
static_assert(kPieceBytes % 8 == 0);
constexpr size_t kUsualMtu = 1500;
constexpr size_t kNextHeaderAt = 6;
constexpr std::array<uint8_t, headers::kFragmentBytes> kJoinedMark{headers::kUdp};

void seal(std::vector<uint8_t>& packet, uint8_t next_header) {
  store_be(&packet[4], static_cast<uint16_t>(packet.size() - headers::kIpv6Bytes));
  packet[kNextHeaderAt] = next_header;
}

}  // namespace

bool is_splittable(Bytes packet) {
  const headers::IpLayer ip = headers::read_ip(packet);
  return ip.valid && (ip.protocol == headers::kUdp || ip.is_fragment());
}

void for_each_fragment(Bytes packet, uint32_t id, absl::FunctionRef<void(Bytes)> send) {
  if (packet.size() <= kLeastMtu) {
    send(packet);
    return;
  }
  const headers::IpLayer ip = headers::read_ip(packet);
  const Bytes message = packet.subspan(ip.header_bytes);
  const size_t kept_bytes = headers::ip_bytes(ip.v4);
  const size_t header_bytes = kept_bytes + (ip.v4 ? 0 : headers::kFragmentBytes);
  if (ip.is_fragment()) id = ip.fragment_id;
  std::array<uint8_t, kLeastMtu> out{};
  std::ranges::copy(packet.first(kept_bytes), out.begin());

  for (size_t done = 0; done < message.size(); done += kPieceBytes) {
    const Bytes piece = message.subspan(done, std::min(kPieceBytes, message.size() - done));
    const size_t offset = ip.fragment_offset + done;
    const bool more = ip.more_fragments || done + piece.size() < message.size();
    if (ip.v4) {
      out[0] = headers::kPlainIpv4;
      store_be(&out[2], static_cast<uint16_t>(header_bytes + piece.size()));
      store_be(&out[4], static_cast<uint16_t>(id));
      store_be(&out[6], static_cast<uint16_t>((more ? headers::kMoreFragments : 0) | offset / 8));
      headers::seal_ipv4_header(MutableBytes(out).first(header_bytes));
    } else {
      store_be(&out[4], static_cast<uint16_t>(headers::kFragmentBytes + piece.size()));
      out[kNextHeaderAt] = headers::kFragment;
      store_be(&out[kept_bytes], uint64_t{ip.protocol} << 56 | uint64_t{offset + (more ? 1 : 0)} << 32 | id);
    }
    std::ranges::copy(piece, &out[header_bytes]);
    send(Bytes(out).first(header_bytes + piece.size()));
  }
}

std::optional<Packet> datagram_begun_by(const Packet& fragment, Direction direction) {
  if (fragment.kind != PacketKind::kFragment) return std::nullopt;
  headers::IpLayer ip = headers::read_ip(fragment.bytes);
  if (ip.fragment_offset != 0) return std::nullopt;
  ip.more_fragments = false;  // Its destination options follow the fragment header.
  if (!ip.v4) ip = headers::skip_extensions(fragment.bytes, ip);
  if (!ip.valid || ip.is_fragment() || ip.protocol != headers::kUdp ||
      ip.header_bytes + headers::kUdpBytes > std::min(ip.total_bytes, fragment.bytes.size()))
    return std::nullopt;
  Packet datagram{.kind = PacketKind::kUdp, .flow = fragment.flow, .bytes = fragment.bytes};
  datagram.flow.protocol = Protocol::kUdp;
  headers::read_ports(fragment.bytes.subspan(ip.header_bytes), headers::ends_of(datagram.flow, direction));
  return datagram;
}

Bytes marked_as_joined(Bytes packet, std::vector<uint8_t>& room) {
  if (packet.size() <= kLeastMtu || packet.size() > kUsualMtu) return packet;
  const headers::IpLayer ip = headers::read_ip(packet);
  if (!ip.valid || ip.v4 || ip.is_fragment() || ip.protocol != headers::kUdp) return packet;
  room.clear();
  for (const Bytes part :
       {packet.first(headers::kIpv6Bytes), Bytes(kJoinedMark), packet.subspan(ip.header_bytes)})
    room.insert(room.end(), part.begin(), part.end());
  seal(room, headers::kFragment);
  return room;
}

std::optional<std::vector<uint8_t>> without_joined_mark(Bytes packet) {
  if (packet.size() < headers::kIpv6Bytes + kJoinedMark.size() || packet[0] >> 4 != 6 ||
      packet[kNextHeaderAt] != headers::kFragment ||
      !std::ranges::equal(packet.subspan(headers::kIpv6Bytes, kJoinedMark.size()), kJoinedMark)) {
    return std::nullopt;
  }
  std::vector<uint8_t> plain(packet.begin(), packet.end());
  const auto mark = plain.begin() + headers::kIpv6Bytes;
  plain.erase(mark, mark + kJoinedMark.size());
  seal(plain, headers::kUdp);
  return plain;
}

}  // namespace ff
