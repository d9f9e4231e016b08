#include "lab/sim/network.h"

#include <algorithm>

#include "fabric/messages.h"
#include "lab/sim/eavesdrop.h"
#include "wire/datagram.h"
#include "wire/kernel_echo.h"
#include "wire/reply_probe.h"

namespace ff::lab::sim {
namespace {

Bytes body_of(Bytes datagram) { return std::get<Opened>(read_unchecked(datagram)).body; }

Chance dice_for(Bytes datagram) {
  return !KernelEcho::is(datagram) && msg::checks_a_path(body_of(datagram)) ? Chance::kPathChecks
                                                                            : Chance::kLinks;
}

}  // namespace

NodeInfo Network::attach(SiteId site, Receiver receiver) {
  constexpr uint16_t kPort = 7000;
  const auto machine = static_cast<uint32_t>(site << 12 | receivers_.size());
  const NodeInfo node{.site = site,
                      .address = {IpAddress::v4(0x0a000000 | machine), kPort},
                      .wan_address = {IpAddress::v4(0xac100000 | machine), kPort}};
  addresses_[node.address] = {site, false, receivers_.size()};
  addresses_[node.wan_address] = {site, true, receivers_.size()};
  receivers_.push_back(std::move(receiver));
  return node;
}

void Network::break_path(const NodeInfo& from, const NodeInfo& to, Duration duration, size_t largest) {
  std::erase_if(broken_paths_, [this](const BrokenPath& path) { return path.until <= timeline_.now(); });
  broken_paths_.push_back({machine_of(from), machine_of(to), timeline_.now() + duration, largest});
}

void Network::degrade_path(const NodeInfo& from, const NodeInfo& to, Duration duration, double loss) {
  break_path(from, to, duration);
  broken_paths_.back().loss = loss;
}

bool Network::loses(Bytes datagram, double chance) {
  if (!timeline_.random(dice_for(datagram)).chance(chance)) return false;
  if (!KernelEcho::is(datagram) &&
      !(tunnelled_packets(datagram).empty() && packets_to_relay(datagram).empty()))
    packet_lost_at_ = timeline_.now();
  return true;
}

void Network::send(const NodeInfo& sender, const Endpoint& to, Bytes datagram) {
  ++datagrams_sent_;
  const SiteId from = sender.site;
  // The salt and the tag are random.
  if (!KernelEcho::is(datagram)) {
    timeline_.absorb(datagram.first(kFixedHeaderBytes - sizeof(Salt)));
    timeline_.absorb(body_of(datagram));
    if (tap) tap(datagram);
  }
  const auto found = addresses_.find(to);
  if (found == addresses_.end() || (found->second.site != from && !found->second.wide_area)) {
    throw Violation(Breach::kMalfunction, fmt::format("s{} cannot reach {}", from, to.to_string()));
  }
  if (ceilings_ && !KernelEcho::is(datagram))
    ceilings_->count(machine_of(sender), found->second.receiver, datagram, timeline_.now());
  const auto loses_it = [&](const BrokenPath& path) {
    return path.to == found->second.receiver && timeline_.now() < path.until &&
           path.from == machine_of(sender) && datagram.size() > path.largest &&
           (path.loss >= 1 || loses(datagram, path.loss));
  };
  if (std::ranges::any_of(broken_paths_, loses_it)) return;
  if (found->second.site == from) {
    deliver(sender.address, found->second, datagram, plan_.delay(from, from));
  } else if (other_links) {
    other_links(sender, to, found->second.site, datagram);
  } else {
    cross(sender, found->second, datagram);
  }
}

bool Network::carry_if_probe(SiteId from, const Packet& packet) {
  const auto listener = addresses_.find(packet.flow.client);
  if (listener == addresses_.end() || !ReplyProbe::read(packet.payload)) return false;
  const Address& to = listener->second;
  const bool is_from_anycast = !addresses_.contains(packet.flow.service);
  if ((is_from_anycast && checks_sources_at(from)) || link(from, to.site).cuts > 0) return true;
  Buffer probe = copy_of(packet.payload);
  ReplyProbe::note_sender(probe, packet.flow.service.address);
  timeline_.after(plan_.delay(from, to.site),
                  [this, source = packet.flow.service, to, bytes = std::move(probe)]() mutable {
                    receivers_[to.receiver](source, std::move(bytes));
                  });
  return true;
}

void Network::cross(const NodeInfo& sender, const Address& to, Bytes datagram) {
  const SiteId from = sender.site;
  Random& random = timeline_.random(dice_for(datagram));
  const Link& way = link(from, to.site);
  if (way.cuts > 0 || datagram.size() > way.largest ||
      loses(datagram, weather_.loss + way.loss_percent / 100.0))
    return;

  const uint8_t channel = datagram[kChannelOffset];
  Duration delay =
      plan_.delay(from, to.site) + way.delay + way.lag.at(channel) + random.up_to(weather_.jitter);
  const auto very_late = [&] { return delay + random.any_scale(100ms, weather_.longest_straggle); };

  deliver(sender.wan_address, to, datagram,
          random.chance(weather_.straggle.at(channel)) ? very_late() : delay);
  if (random.chance(weather_.duplicate))
    deliver(sender.wan_address, to, datagram, delay + random.up_to(weather_.jitter));
  if (random.chance(weather_.replay)) deliver(sender.wan_address, to, datagram, very_late());
}

void Network::deliver(const Endpoint& from, const Address& to, Bytes datagram, Duration delay) {
  if (overflows && overflows(addresses_.at(from).receiver, to.receiver, datagram)) return;
  if (lateness) delay += lateness(addresses_.at(from).receiver, to.receiver);
  timeline_.after(delay, [this, from, receiver = to.receiver, bytes = copy_of(datagram)]() mutable {
    receivers_[receiver](from, std::move(bytes));
  });
}

}  // namespace ff::lab::sim
