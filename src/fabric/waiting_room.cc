#include "fabric/waiting_room.h"

#include <utility>

#include "fabric/constants.h"
#include "packet/build.h"

namespace ff {
namespace {

constexpr size_t kMaxKept = 16384;
// Long enough for etcd to elect a leader. After that, a site that is merely cut off serves players better.
constexpr Duration kRegistersWithin = 4s;

bool asks_for_service(const std::vector<Service>& services, const Packet& packet) {
  return packet.is_syn() && checksums_hold(packet) && find_service(services, packet.flow) &&
         !is_service_address(services, packet.flow.client.address);
}

}  // namespace

void WaitingRoom::keep(Bytes packet, Time received) {
  if (kept_.size() < kMaxKept) kept_.push_back({{packet.begin(), packet.end()}, received});
}

void WaitingRoom::expire(Time now, Send send_to_player) {
  for (; !kept_.empty() && now - kept_.front().received >= kDeadline; kept_.pop_front()) {
    const Packet packet = parse_packet(kept_.front().bytes, Direction::kToServer);
    if (!asks_for_service(services_, packet)) continue;
    std::array<uint8_t, kMaxHeaderBytes> buffer;
    const Segment refusal{.ack = packet.seq + 1, .flags = tcp::kRst | tcp::kAck};
    send_to_player(packet.flow.client.address, build_tcp(buffer, packet.flow, Direction::kToClient, refusal));
  }
}

void WaitingRoom::empty_into(absl::FunctionRef<void(Bytes packet, Time received)> take) {
  for (const Kept& kept : std::exchange(kept_, {})) take(kept.bytes, kept.received);
}

// The router takes longer to return than etcd to answer. A last resort draws players only if they have no
// other way in.
Announcement WaitingRoom::announcement(Time now) const {
  return now - opened_at_ < kRegistersWithin ? Announcement::kLastResort : Announcement::kWithdrawn;
}

}  // namespace ff
