#include "node/udp_sources.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include "packet/fragment.h"

namespace ff {
namespace {

struct AddressNats {
  void note(const TrackedFlow& flow) {
    const bool is_led = flow.asked.service.address != flow.delivered.service.address;
    known[flow.asked] = is_led ? bpf::AddressNat::kSome : bpf::AddressNat::kNone;
  }
  bpf::AddressNat of(const Flow& flow) const {
    const auto found = known.find(flow);
    return found != known.end() ? found->second : others;
  }

  absl::flat_hash_map<Flow, bpf::AddressNat> known;
  bpf::AddressNat others = bpf::AddressNat::kUnknown;
};

// The agent is not heard meanwhile, so what netfilter does not say quickly stays unknown.
AddressNats ask_for_nats(Conntrack& conntrack, std::span<const Flow> flows) {
  constexpr size_t kMostQuestions = 2048;
  AddressNats nats;
  try {
    for (const TrackedFlow& flow : conntrack.redirected()) nats.note(flow);
    nats.others = bpf::AddressNat::kNone;
    return nats;
  } catch (const std::system_error& error) {
    spdlog::warn("{}", error.what());
  }
  try {
    for (const Flow& flow : flows.first(std::min(flows.size(), kMostQuestions))) {
      if (const std::optional<TrackedFlow> tracked = conntrack.find(flow)) nats.note(*tracked);
    }
  } catch (const std::system_error& error) {
    spdlog::debug("{}", error.what());
  }
  return nats;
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
    : flows_(programs.map<bpf::UdpPeer, bpf::UdpFlow>("udp_flows_map")), mapped_ports_(programs, state_dir) {
  if (!left.empty()) remember(left.first(std::min<size_t>(left.size(), bpf::kMostUdpFlows)));
}

void UdpSources::remember(std::span<const Flow> left) {
  const AddressNats nats = ask_for_nats(conntrack_, left);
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
}

void UdpSources::settle(Bytes reply) {
  const Packet packet = parse_packet(reply, Direction::kToClient);
  const Packet datagram = datagram_begun_by(packet, Direction::kToClient).value_or(packet);
  const bpf::UdpPeer peer{datagram.flow.client, datagram.flow.service.port};
  std::optional<bpf::UdpFlow> flow = datagram.kind == PacketKind::kUdp ? flows_.find(peer) : std::nullopt;
  if (!flow || !flow->is_guess) return;
  const Endpoint asked = service_asked_by(conntrack_, peer.player, {flow->service.address, peer.server_port})
                             .value_or(flow->service);
  if (asked != flow->service) mapped_ports_.correct(peer.server_port, flow->service, asked);
  flow->service = asked;
  flow->is_guess = false;
  flows_.try_put(peer, *flow);
}

}  // namespace ff
