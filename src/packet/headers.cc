// Walks IPv6's chain of extension headers.
#include "packet/headers.h"

namespace ff::headers {
namespace {

// Bounds the work that one packet can cause. RFC 8200 has use for five of those that are skipped here.
constexpr int kMaxExtensionHeaders = 8;

IpLayer skip_extension(Bytes bytes, IpLayer ip) {
  const size_t at = ip.header_bytes;
  const bool sized = ip.protocol != kFragment && at + 2 <= bytes.size();
  ip.header_bytes += sized ? (size_t{bytes[at + 1]} + 1) * 8 : 8;
  if (ip.header_bytes > ip.total_bytes) return {.fault = PacketKind::kMalformed};
  if (ip.header_bytes > bytes.size()) return {.fault = PacketKind::kTruncated};
  if (ip.protocol == kHopByHop && at != kIpv6Bytes) return {.fault = PacketKind::kMalformed};
  // With segments left, the packet is on its way to somewhere else.
  if (ip.protocol == kRouting && bytes[at + 3] != 0) return {.fault = PacketKind::kUnsupported};

  if (ip.protocol == kFragment) {
    ip.fragment_offset = load_be<uint16_t>(&bytes[at + 2]) & 0xfff8U;
    ip.more_fragments = (bytes[at + 3] & 1) != 0;
    ip.fragment_id = load_be<uint32_t>(&bytes[at + 4]);
  }
  if (!ip.is_fragment()) ip.protocol_at = at;
  ip.protocol = bytes[at];
  return ip;
}

}  // namespace

IpLayer skip_extensions(Bytes bytes, IpLayer ip) {
  for (int skipped = 0; ip.valid && !ip.is_fragment() && is_extension(ip.protocol); ++skipped) {
    if (skipped == kMaxExtensionHeaders) return {.fault = PacketKind::kUnsupported};
    ip = skip_extension(bytes, ip);
  }
  return ip;
}

}  // namespace ff::headers
