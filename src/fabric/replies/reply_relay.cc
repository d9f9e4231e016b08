#include "fabric/replies/reply_relay.h"

#include "packet/offload.h"

namespace ff {

ExitKeys ReplyRelay::keys() const {
  const std::vector<SipKey>& keys = transport_.tokens().reply_keys();
  return {keys.front(), keys.back()};
}

std::optional<ExitKeys> ReplyRelay::keys_for_kernel() const {
  return wants_kernel_ ? std::optional(keys()) : std::nullopt;
}

void ReplyRelay::count_for_kernel(uint64_t packets) {
  for (const Counter counter : {Counter::kRelayedReplies, Counter::kKernelPackets})
    counters_.add(counter, packets);
}

void ReplyRelay::on_get_pass(Peer& host, const msg::GetPass& question) {
  wants_kernel_ |= question.has_kernel;
  give_pass(host, /*heard_ports=*/0);
}

void ReplyRelay::give_pass(Peer& host, uint8_t heard_ports) {
  Lanes::talk_directly_to(host);
  if (const auto late = late_at_.find(host.info.id);
      late != late_at_.end() && node_.now() - late->second > kOutageAllowed)
    late_at_.erase(late);
  transport_.send(
      host, msg::Pass{ExitPass::at(node_.now()), is_fit_ && !late_at_.contains(host.info.id), heard_ports});
}

void ReplyRelay::on_reply(NodeId host, const msg::Reply& reply) {
  const bool is_late = reply.pass != 0 && !ExitPass::is_valid(reply.pass, SlotTime::of(node_.now()));
  if (is_late) late_at_[host] = node_.now();
  if (reply.packet.empty()) return;
  is_late ? counters_.add(Counter::kDropTooOld) : send_on(parse_packet(reply.packet, Direction::kToClient));
}

// It may have been sent by anybody who has seen the flow's tunnels, so it does not show that the host lives.
void ReplyRelay::on_tunnel(Bytes datagram) {
  const ReplyHeader header = ReplyHeader::read(datagram.data());
  Packet packet = parse_packet(datagram.subspan(ReplyHeader::kBytes), Direction::kToClient);
  const bool only_tries_way = datagram.size() == ReplyHeader::kBytes;
  if (header.exit != node_.self.id) return counters_.add(Counter::kDatagramMisaddressed);
  if ((packet.kind > PacketKind::kUdp && !only_tries_way) ||
      !keys().accepts(header, packet.flow, SlotTime::of(node_.now())))
    return counters_.add(Counter::kDatagramUnauthenticated);
  if (only_tries_way) {
    Peer* host = node_.peers.find(header.host);
    const uint8_t mark = datagram[ReplyHeader::kKernelsMarkAt];
    if (host != nullptr && mark % 2 != 0) give_pass(*host, 1U << mark / 2 % kReplyPorts);
    return;
  }
  packet.bytes = with_finished_checksum(packet, room_);
  send_on(packet);
}

void ReplyRelay::send_on(const Packet& packet) {
  if (packet.kind >= PacketKind::kUnsupported) return counters_.add(Counter::kDropMalformed);
  counters_.add(Counter::kRelayedReplies);
  ports_.send_to_player(packet.flow.client.address, packet.bytes);
}

}  // namespace ff
