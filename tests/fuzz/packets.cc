// The packet parser and all that reads its results. The input is a run of packets, each after its length.
#include "packet/build.h"
#include "packet/reassembly.h"
#include "tests/fuzz/fuzz.h"

namespace ff::fuzzing {
namespace {

constexpr size_t kReassemblyBytes = 16384;

// A fuzzer seldom guesses an IPv4 header's checksum.
void mend_header_checksum(MutableBytes packet) {
  if (packet.size() < 20 || packet[0] >> 4 != 4) return;
  const size_t header_bytes = std::clamp<size_t>((packet[0] & 15) * 4, 20, packet.size() & ~size_t{1});
  store_be(&packet[10], uint16_t{0});
  uint32_t sum = 0;
  for (size_t at = 0; at < header_bytes; at += 2) sum += load_be<uint16_t>(&packet[at]);
  store_be(&packet[10], static_cast<uint16_t>(0xffff - sum % 0xffff));
}

void examine(Bytes bytes) {
  const Packet packet = parse_packet(bytes, Direction::kToServer);
  require(parse_packet(bytes, Direction::kToClient).kind == packet.kind, "the kind is the same both ways");
  if (packet.kind == PacketKind::kTruncated || packet.kind == PacketKind::kMalformed) return;
  require(packet.bytes.size() <= bytes.size(), "a packet lies within its buffer");
  require(
      packet.payload.empty() || std::to_address(packet.payload.end()) <= std::to_address(packet.bytes.end()),
      "a payload lies within its packet");
  const bool summed_right = checksums_hold(packet);

  std::vector<uint8_t> copy(bytes.begin(), bytes.end());
  clamp_mss(copy, 1280);
  decline_multipath(copy);
  const Packet clamped = parse_packet(copy, Direction::kToServer);
  require(clamped.kind == packet.kind && clamped.flow == packet.flow, "clamping keeps the flow");
  require(checksums_hold(clamped) == summed_right, "clamping neither breaks nor mends a checksum");

  if (packet.kind != PacketKind::kEchoRequest) return;
  std::vector<uint8_t> room(packet.payload.size() + kMaxHeaderBytes);
  require(build_echo_reply(room, packet).size() <= packet.bytes.size(), "an echo does not amplify");
}

}  // namespace

void fuzz(Bytes input) {
  Reassembly reassembly(kReassemblyBytes, 1s);
  Time now{};
  while (!input.empty()) {
    const Bytes next = input.subspan(1, std::min<size_t>(input[0], input.size() - 1));
    input = input.subspan(1 + next.size());
    now += 100ms;

    // A buffer of its own, so that a read past its end is seen.
    std::vector<uint8_t> bytes(next.begin(), next.end());
    examine(bytes);
    mend_header_checksum(bytes);
    examine(bytes);

    const Packet packet = parse_packet(bytes, Direction::kToServer);
    if (packet.kind != PacketKind::kFragment) continue;
    if (const std::optional<Bytes> whole = reassembly.add(packet, now)) examine(*whole);
    require(reassembly.used_bytes() <= kReassemblyBytes, "reassembly keeps within its memory");
  }
}

}  // namespace ff::fuzzing
