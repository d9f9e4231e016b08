#include "lab/traffic/crosslink.h"

#include "lab/traffic/plain_bytes.h"

namespace ff::lab {
namespace {

// A gateway that talks to all the others sends, and gets, about one datagram in this time.
constexpr Duration kDatagramGap = 70us;
constexpr Duration kShortestPeriod = 2ms;

}  // namespace

Crosslink::Crosslink(std::vector<Endpoint> gateways, uint32_t own, UdpSocket& socket, size_t datagram_bytes)
    : gateways_(std::move(gateways)),
      own_(own),
      socket_(socket),
      datagram_bytes_(datagram_bytes),
      period_(std::max(kShortestPeriod, std::ssize(gateways_) * kDatagramGap)),
      peers_(gateways_.size()) {
  for (uint32_t number = 0; number < gateways_.size(); ++number) numbers_[gateways_[number]] = number;
}

// A forwarder on a machine without players gets its packets straight from this gateway.
uint32_t Crosslink::gateway_beside(const IpAddress& address) const {
  const auto first = std::ranges::find(gateways_, address, &Endpoint::address);
  if (first == gateways_.end() || address == gateways_[own_].address) return own_;
  const auto count = std::ranges::count(gateways_, address, &Endpoint::address);
  return static_cast<uint32_t>(first - gateways_.begin() + (own_ % count));
}

bool Crosslink::carry(const World& world, const Transit& transit, Time now) {
  uint32_t gateway = transit.message.tuple.address % static_cast<uint32_t>(gateways_.size());
  if (transit.forwarder != Transit::kToPlayer) {
    for (auto next = static_cast<uint32_t>(beside_forwarder_.size()); next <= transit.forwarder; ++next) {
      beside_forwarder_.push_back(gateway_beside(world.routes.forwarder(next).players.address));
    }
    gateway = beside_forwarder_[transit.forwarder];
  }
  if (gateway == own_) return false;
  Peer& peer = peers_[gateway];
  if (peer.waiting.empty()) {
    turns_.emplace_back(now + period_, gateway);
  } else if (peer.waiting.size() + sizeof(transit) > datagram_bytes_) {
    send(gateway);
  }
  if (peer.waiting.empty()) append(peer.waiting, peer.sent);
  append(peer.waiting, transit);
  ++peer.sent;
  return true;
}

void Crosslink::send(uint32_t gateway) {
  socket_.send(gateways_[gateway], peers_[gateway].waiting);
  peers_[gateway].waiting.clear();
}

void Crosslink::send_due(Time now) {
  for (; !turns_.empty() && turns_.front().first <= now; turns_.pop_front()) send(turns_.front().second);
}

std::span<const Transit> Crosslink::unpack(const Datagram& datagram, Time now) {
  uint64_t sent_before = 0;
  const auto sender = numbers_.find(datagram.from);
  Bytes body = datagram.bytes;
  if (sender == numbers_.end() || !take(body, sent_before) || body.size() < sizeof(Transit)) return {};
  unpacked_.resize(body.size() / sizeof(Transit));
  std::memcpy(unpacked_.data(), body.data(), unpacked_.size() * sizeof(Transit));
  Peer& peer = peers_[sender->second];
  peer.received += unpacked_.size();
  peer.known_sent = std::max(peer.known_sent, sent_before + unpacked_.size());
  for (const Transit& transit : unpacked_) lateness_.add(now - transit.due);
  return unpacked_;
}

CrosslinkFigures Crosslink::figures() const {
  CrosslinkFigures figures{.lateness = lateness_};
  for (const Peer& peer : peers_) figures.lost += peer.known_sent - std::min(peer.known_sent, peer.received);
  return figures;
}

}  // namespace ff::lab
