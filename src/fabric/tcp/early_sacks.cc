#include "fabric/tcp/early_sacks.h"

namespace ff {
namespace {

// A question is a byte from before the server's SYN, and the answer quotes its number. The low bits are those
// of the next byte that the host expects.
constexpr uint32_t kQuotedBits = 0x3fff;
constexpr uint32_t kOnlyForAFin = kQuotedBits + 1;
// The server may have sent more since the answer, and a segment from before that is ignored.
constexpr uint32_t kAhead = 8192;

uint32_t missing_bytes(const Packet& answer, uint32_t quoted) { return (answer.seq - quoted) & kQuotedBits; }

}  // namespace

void ask_what_is_missing(const TcpEnds& ends, const Hold& hold, bool is_busy) {
  const uint32_t expected = hold.open() ? hold.client_next : hold.attempt_isn + 1;
  const uint32_t distance =
      ((hold.attempt_server_isn - 1 - expected) & kQuotedBits) | (is_busy ? kOnlyForAFin : 0);
  ends.ask_client(hold, distance + 1, Counter::kProbeYoungClient);
}

bool is_needless_answer(const Packet& packet) {
  const std::optional<uint32_t> quoted = old_byte_reported_by(packet);
  return quoted && missing_bytes(packet, *quoted) < 2;
}

// It acknowledges nothing, not even the SYN. So no byte can be lost by it, and it opens no shut window.
void send_early_sack(Ports& ports, Counters& counters, const Packet& packet, Isns isns) {
  const std::optional<uint32_t> quoted = old_byte_reported_by(packet);
  if (!quoted || !isns.known || packet.seq - isns.client > UINT16_MAX) return;
  const uint32_t distance = isns.server - 1 - *quoted;
  if (distance > (kOnlyForAFin | kQuotedBits)) return;
  const uint32_t covered = (distance & kOnlyForAFin) != 0 ? 1 : missing_bytes(packet, *quoted) - 1;
  counters.add(Counter::kEarlySacks);
  std::array<uint8_t, kMaxHeaderBytes> buffer;
  const Segment segment{packet.ack + kAhead, isns.client, tcp::kAck, UINT16_MAX};
  ports.send_to_player(packet.flow.client.address,
                       build_sack(buffer, packet.flow, segment, packet.seq - covered, packet.seq));
}

}  // namespace ff
