#include "bench/hosts.h"

#include "fabric/common/clocks.h"

namespace ff::bench {
namespace {

constexpr size_t kAnnouncementBytes = 1400;

}  // namespace

Hosts::Hosts(std::vector<NodeInfo> hosts, const Population& population, const Keys& keys)
    : hosts_(std::move(hosts)), population_(population), sealer_(keys.cluster) {}

Route Hosts::route_of(const Flow& flow) const {
  const uint64_t mark = population_.mark(flow);
  return {hosts_[host_of(mark)].id, HoldId{static_cast<uint32_t>(mark) | 1}};
}

void Hosts::seal_and_send(Writer& writer, const NodeInfo& from, const NodeInfo& to, Channel channel,
                          Send send) {
  const uint64_t sequence = sent_[{from.id, channel}]++;
  send(to.address, sealer_.seal(writer, {channel, from.site, to.id, sequence, from.id}));
}

void Hosts::beat(const std::vector<NodeInfo>& monitors, Time now, Send send) {
  Writer writer;
  for (const NodeInfo& host : hosts_) {
    begin_datagram(writer, host.address);
    msg::write(writer, msg::Beat{.sent = to_wire(now), .host = true});
    seal_and_send(writer, host, monitors[host.site], Channel::kLiveness, send);
  }
}

// One host speaks for all, as a home that passes routes on does.
void Hosts::announce(const NodeInfo& home, uint32_t first, uint32_t end, Send send) {
  Writer writer;
  while (first < end) {
    begin_datagram(writer, hosts_.front().address);
    for (; first < end && writer.size() < kAnnouncementBytes; ++first) {
      const Flow flow = population_.flow(first);
      // A home doubts a TCP route unless it has seen a SYN near the packet.
      if (flow.is_tcp())
        msg::write(writer, msg::Propose{.flow = flow, .host = route_of(flow).host, .isn = first});
      msg::write(writer, msg::Routed{.flow = flow, .route = route_of(flow)});
    }
    seal_and_send(writer, hosts_.front(), home, Channel::kTable, send);
  }
}

void Hosts::check(Bytes datagram, Tally& tally) {
  const auto result = sealer_.open(datagram);
  const Opened* opened = std::get_if<Opened>(&result);
  const uint64_t packets_before = tally.packets;
  const auto check_message = [&]<typename Message>(const Message& message) {
    if constexpr (std::is_same_v<Message, msg::Data>) {
      const Packet packet = parse_packet(message.packet, Direction::kToServer);
      const bool right =
          population_.intact(packet) && route_of(packet.flow) == Route{opened->header.to, message.hold};
      ++(right ? tally.packets : tally.wrong);
    }
  };
  if (opened == nullptr || !msg::read_all(opened->body, check_message)) ++tally.wrong;
  if (tally.packets > packets_before) ++tally.datagrams;
}

}  // namespace ff::bench
