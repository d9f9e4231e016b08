#include "bench/hosts.h"

#include "fabric/base/clocks.h"
#include "wire/kernel_echo.h"

namespace ff::bench {
namespace {

constexpr size_t kAnnouncementBytes = 1400;

}  // namespace

HostChoices choices_of_lane(const std::vector<NodeInfo>& hosts, uint32_t lanes, double off_lane) {
  constexpr uint32_t kChoices = 1 << 18;
  std::vector<std::vector<HostRecord>> by_site(std::ranges::max(hosts, {}, &NodeInfo::site).site + 1U);
  for (const NodeInfo& host : hosts) by_site[host.site].push_back({host, host.address.to_string(), {{"b0"}}});
  Membership membership;
  for (std::vector<HostRecord>& records : by_site)
    membership.sites.push_back(
        {.hosts = std::make_shared<const std::vector<HostRecord>>(std::move(records))});
  build_steering(membership, nullptr);

  HostChoices choices;
  for (uint32_t index = 0; index < kChoices; ++index) {
    const Lane lane{index < off_lane * kChoices ? 1 + index % (lanes - 1) : 0, lanes};
    const NodeId host = membership.pick_host(0, remix(index), [](NodeId) { return true; }, lane);
    choices.push_back(static_cast<uint32_t>(std::ranges::find(hosts, host, &NodeInfo::id) - hosts.begin()));
  }
  return choices;
}

Hosts::Hosts(std::vector<NodeInfo> hosts, const Population& population, const Keys& keys, HostChoices choices)
    : hosts_(std::move(hosts)),
      choices_(std::move(choices)),
      population_(population),
      sealer_(keys.cluster),
      tokens_(keys.cluster) {}

Route Hosts::route_of(const Flow& flow) const {
  const uint64_t mark = population_.mark(flow);
  return {hosts_[host_of(mark)].id, HoldId{static_cast<uint32_t>(mark) | 1}};
}

void Hosts::seal_and_send(Writer& writer, const NodeInfo& from, const NodeInfo& to, Channel channel,
                          Send send) {
  const uint64_t sequence = sent_[{from.id, to.id, channel}]++;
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

void Hosts::answer(const Opened& opened, Send send) {
  const Header& asked = opened.header;
  const auto host = std::ranges::lower_bound(hosts_, asked.to, {}, &NodeInfo::id);
  if (host == hosts_.end() || host->id != asked.to) return;
  Writer writer;
  begin_datagram(writer, host->address);
  for (const msg::Query& query : std::exchange(queries_, {}))
    msg::write(writer, msg::Mine{query.id, query.flow, route_of(query.flow).hold, query.asker});
  for (const msg::DepositKept& receipt : std::exchange(receipts_, {})) msg::write(writer, receipt);
  // The rig has one path, so every port is as good as any.
  if (const auto used = std::exchange(ports_used_, std::nullopt))
    msg::write(writer, msg::PortsHeard{used->sent, used->sent});
  send(opened.sender, sealer_.seal(writer, {.site = host->site,
                                            .to = asked.from,
                                            .sequence = sent_[{host->id, asked.from, Channel::kTunnel}]++,
                                            .from = host->id,
                                            .pong = asked.ping}));
}

void Hosts::check_packet(const Packet& packet, Route route, Tally& tally) const {
  const bool right = population_.intact(packet) && route_of(packet.flow) == route;
  tally.count(right, packet.payload);
  if (!right) return;
  const Duration wait = tally.now - Population::sent_at(packet);
  tally.late += wait > kLongestWait ? 1 : 0;
  tally.longest_wait = std::max(tally.longest_wait, wait);
}

void Hosts::check_tunnelled(Bytes datagram, Tally& tally) const {
  if (datagram.size() == TunnelHeader::kBytes) return;
  const TunnelHeader header = TunnelHeader::read(datagram.data());
  const Packet packet = parse_packet(datagram.subspan(TunnelHeader::kBytes), Direction::kToServer);
  const NodeId host = route_of(packet.flow).host;
  check_packet(packet, {tokens_.accepts(header, packet.flow, host) ? host : NodeId::kNone, header.hold},
               tally);
  ++tally.datagrams;
}

void Hosts::check(Bytes datagram, Tally& tally, Send send) {
  if (datagram.size() == kKnockBytes || KernelEcho::is(datagram)) return;
  if (TunnelHeader::begins(datagram)) return check_tunnelled(datagram, tally);
  const auto result = sealer_.open(datagram);
  const Opened* opened = std::get_if<Opened>(&result);
  const uint64_t packets_before = tally.packets;
  const auto check_message = [&]<typename Message>(const Message& message) {
    if constexpr (std::is_same_v<Message, msg::Query>) {
      if (route_of(message.flow).host == opened->header.to) {
        queries_.push_back(message);
      } else {
        ++tally.wrong;
      }
    } else if constexpr (std::is_same_v<Message, msg::Deposit>) {
      if (message.page.last == UINT32_MAX) receipts_.push_back({message.page.id, message.page.shard});
    } else if constexpr (std::is_same_v<Message, msg::Data> || std::is_same_v<Message, msg::NamedData>) {
      check_packet(parse_packet(message.packet, Direction::kToServer), {opened->header.to, message.hold},
                   tally);
    } else if constexpr (std::is_same_v<Message, msg::PortsUsed>) {
      ports_used_ = message;
    }
  };
  if (opened == nullptr || !msg::read_all(opened->body, check_message)) ++tally.wrong;
  if (tally.packets > packets_before) ++tally.datagrams;
  if (opened != nullptr && (opened->header.ping != 0 || !queries_.empty() || !receipts_.empty()))
    answer(*opened, send);
}

}  // namespace ff::bench
