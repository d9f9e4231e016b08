#include "node/udp_sources.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include "packet/fragment.h"

namespace ff {
namespace {

bpf::AddressNat nat_of(const TrackedFlow& flow) {
  const bool is_led = flow.asked.service.address != flow.delivered.service.address;
  return is_led ? bpf::AddressNat::kSome : bpf::AddressNat::kNone;
}

struct AddressNats {
  bpf::AddressNat of(const Flow& flow) const {
    const auto found = known.find(flow);
    return found != known.end() ? nat_of(found->second) : others;
  }

  absl::flat_hash_map<Flow, TrackedFlow> known;
  bpf::AddressNat others = bpf::AddressNat::kUnasked;
};

// The agent is not heard meanwhile, so what netfilter does not say quickly is left until it matters.
AddressNats list_nats(Conntrack& conntrack) {
  AddressNats nats;
  try {
    for (const TrackedFlow& flow : conntrack.redirected()) nats.known[flow.asked] = flow;
    nats.others = bpf::AddressNat::kNone;
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());
  }
  return nats;
}

bpf::AddressNat find_nat(Conntrack& conntrack, const Flow& flow) {
  try {
    const std::optional<TrackedFlow> tracked = conntrack.find(flow);
    return tracked && tracked->asked == flow ? nat_of(*tracked) : bpf::AddressNat::kNone;
  } catch (const std::system_error& error) {
    spdlog::debug("{}", error.what());
    return bpf::AddressNat::kUnknown;
  }
}

std::optional<Endpoint> service_asked_by(Conntrack& conntrack, const Endpoint& player,
                                         const Endpoint& server) {
  try {
    const std::optional<TrackedFlow> tracked = conntrack.find({server, player, Protocol::kUdp});
    if (tracked && tracked->asked.client == player) return tracked->asked.service;
  } catch (const std::system_error& error) {
    spdlog::debug("{}", error.what());
  }
  return std::nullopt;
}

}  // namespace

UdpSources::UdpSources(const BpfObject& programs, const std::filesystem::path& state_dir,
                       std::span<const Flow> left)
    : flows_(programs.map<bpf::UdpPeer, bpf::UdpFlow>("udp_flows_map")),
      own_(programs.map<uint32_t, bpf::OwnAddresses>("own_map")),
      mapped_ports_(programs, state_dir),
      nat_(programs) {
  if (!left.empty()) remember(left.first(std::min<size_t>(left.size(), bpf::kMostUdpFlows)));
}

void UdpSources::remember(std::span<const Flow> left) {
  const AddressNats nats = list_nats(conntrack_);
  may_have_unasked_ = nats.others == bpf::AddressNat::kUnasked;
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  std::vector<bpf::UdpPeer> peers;
  std::vector<bpf::UdpFlow> flows;
  const auto add = [&](const Flow& flow, uint16_t server_port) {
    peers.push_back({flow.client, server_port});
    flows.push_back({.used_at_s = static_cast<uint32_t>(now.tv_sec),
                     .service = flow.service,
                     .nat = nats.of(flow),
                     .is_new = false});
  };
  for (const Flow& flow : left) add(flow, flow.service.port);
  // These come last, since a port that was asked may itself be mapped.
  for (const Flow& flow : left) {
    if (const std::optional<uint16_t> port = mapped_ports_.recall(flow.service)) add(flow, *port);
  }
  flows_.put_all(peers, flows);
  for (const Flow& flow : left) {
    if (const auto found = nats.known.find(flow); found != nats.known.end()) nat_.note_later(found->second);
  }
}

bool UdpSources::ask_for_nat(Bytes datagram) {
  const Packet packet = parse_packet(datagram, Direction::kToServer);
  if (packet.kind == PacketKind::kUdp) nat_.release(packet.flow.client);
  if (!may_have_unasked_ || packet.kind != PacketKind::kUdp) return false;
  const Flow& asked = packet.flow;
  for (const uint16_t port : {asked.service.port, mapped_ports_.find(asked.service).value_or(0)}) {
    std::optional<bpf::UdpFlow> flow = flows_.find({asked.client, port});
    if (!flow || flow->nat != bpf::AddressNat::kUnasked) continue;
    flow->nat = find_nat(conntrack_, asked);
    if (!flows_.try_put({asked.client, port}, *flow)) return false;
  }
  return true;
}

// If netfilter has made a new flow of the container's datagram, it has forgotten both of the player's.
void UdpSources::settle_doubt(const Flow& reply, bpf::UdpFlow flow) {
  std::optional<TrackedFlow> tracked;
  try {
    tracked = conntrack_.find(reply);
  } catch (const std::system_error& error) {
    spdlog::debug("{}", error.what());
  }
  if (tracked && tracked->asked.client != reply.client) {
    const std::optional<bpf::OwnAddresses> own = own_.find(reply.is_v4() ? 1 : 0);
    flow.asks_host_too = flow.is_doubted = false;
    flow.is_masqueraded = own && own->addresses[0] == reply.service.address;
  } else {
    flow.nat = bpf::AddressNat::kSome;
  }
  flows_.try_put({reply.client, reply.service.port}, flow);
}

void UdpSources::settle(Bytes reply) {
  const Packet packet = parse_packet(reply, Direction::kToClient);
  const Packet datagram = datagram_begun_by(packet, Direction::kToClient).value_or(packet);
  if (datagram.kind == PacketKind::kUdp && nat_.settle(datagram.flow)) return;
  const bpf::UdpPeer peer{datagram.flow.client, datagram.flow.service.port};
  std::optional<bpf::UdpFlow> flow = datagram.kind == PacketKind::kUdp ? flows_.find(peer) : std::nullopt;
  if (flow && flow->is_doubted) return settle_doubt(datagram.flow, *flow);
  if (!flow || !flow->is_guess) return;
  const Endpoint asked = service_asked_by(conntrack_, peer.player, {flow->service.address, peer.server_port})
                             .value_or(flow->service);
  if (asked != flow->service) mapped_ports_.correct(peer.server_port, flow->service, asked);
  flow->service = asked;
  flow->is_guess = false;
  flows_.try_put(peer, *flow);
}

}  // namespace ff
