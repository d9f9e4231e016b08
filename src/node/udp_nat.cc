#include "node/udp_nat.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/clock.h"

namespace ff {
namespace {

// About 10 ms of questions.
constexpr size_t kMostAskedInALook = 512;
constexpr size_t kMostAskedAgainInALook = 128;
constexpr Duration kLapForEachPlayer = 100us;  // To list one takes about a hundredth of that.
constexpr uint32_t kActiveWithinS = 30;

uint32_t seconds_now() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  return static_cast<uint32_t>(now.tv_sec);
}

}  // namespace

UdpNat::UdpNat(const BpfObject& programs)
    : new_flows_(programs.map<bpf::WatchedFlow, bool>("new_flows_map")),
      players_(programs.map<Endpoint, bpf::NatPlayer>("nat_players_map")),
      strays_(programs.map<bpf::UdpPeer, bpf::Stray>("strays_map")),
      waiting_(programs.map<Endpoint, bool>("waiting_map")),
      flows_(programs.map<bpf::UdpPeer, bpf::UdpFlow>("udp_flows_map")) {}

void UdpNat::note(const TrackedFlow& flow) {
  const auto& [asked, delivered] = flow;
  const bool is_led = delivered.service.address != asked.service.address && delivered.client == asked.client;
  const std::optional<bpf::NatPlayer> known = players_.find(asked.client);
  if (!is_led && !known) return;
  if (is_led) servers_.push_back(delivered.service.address);
  bpf::NatPlayer player{.used_at_s = seconds_now()};
  size_t count = 0;
  if (is_led) player.flows[count++] = {asked.service, delivered.service};
  for (const bpf::LedFlow& other : known.value_or(bpf::NatPlayer{}).flows) {
    if (count < player.flows.size() && other.service != asked.service) player.flows[count++] = other;
  }
  if (known) strays_.erase({asked.client, delivered.service.port});
  players_.try_put(asked.client, player);
}

std::vector<IpAddress> UdpNat::ask_about_new_flows() {
  if (!std::exchange(has_looked_, true)) return {};  // A starting agent's players wait for the first.
  for (const TrackedFlow& flow : std::exchange(listed_, {})) note(flow);
  const std::vector<Flow> earlier = std::exchange(unknown_, {});
  const auto learn = [&](const Flow& flow) {
    const std::optional<TrackedFlow> tracked = asked_.find(flow);
    if (tracked && tracked->asked == flow) note(*tracked);
    return tracked.has_value();
  };
  try {
    for (const Flow& flow : earlier) learn(flow);
    for (const auto& [watched, unused] : new_flows_.entries(kMostAskedInALook)) {
      new_flows_.erase(watched);
      if (const Flow flow{watched.player, watched.service, Protocol::kUdp}; !learn(flow))
        unknown_.push_back(flow);
    }
    ask_again();
  } catch (const std::system_error& error) {
    spdlog::debug("{}", error.what());
  }
  return std::exchange(servers_, {});
}

void UdpNat::begin_lap() {
  const auto players = players_.entries(bpf::kMostNatPlayers);
  next_lap_at_ = clock_now() + kLapForEachPlayer * std::ssize(players);
  const uint32_t now = seconds_now();
  for (const auto& [player, known] : players) {
    for (const bpf::LedFlow& flow : known.flows) {
      if (flow.server.port != 0 && now <= known.used_at_s + kActiveWithinS) lap_.emplace_back(player, flow);
    }
  }
}

// After a flush NAT may have chosen another server, as when a container has come back at a new address.
void UdpNat::ask_again() {
  if (lap_.empty() && clock_now() >= next_lap_at_) begin_lap();
  for (size_t count = 0; count < kMostAskedAgainInALook && !lap_.empty(); ++count) {
    const auto [player, known] = lap_.back();
    lap_.pop_back();
    const Flow flow{player, known.service, Protocol::kUdp};
    const std::optional<TrackedFlow> tracked = asked_.find(flow);
    if (!tracked || tracked->asked != flow || tracked->delivered.client != player) continue;
    tracked->delivered.service == known.server ? servers_.push_back(known.server.address) : note(*tracked);
  }
}

bool UdpNat::settle(const Flow& reply) {
  const bpf::UdpPeer peer{reply.client, reply.service.port};
  std::optional<bpf::Stray> stray = strays_.find(peer);
  if (!stray) return false;
  std::optional<Endpoint> service;
  std::optional<TrackedFlow> tracked;
  try {
    tracked = told_.find(reply);
    service = restore(reply, tracked, stray->service);
  } catch (const std::system_error& error) {
    if (!std::exchange(has_warned_, true))
      spdlog::warn("this host's NAT may have forgotten a UDP flow: {}", error.what());
  }
  stray->service = service.value_or(Endpoint{});
  // One look proves nothing: a flush that is still running may have removed the mistaken entry too.
  stray->is_unrelated = !service && (tracked || stray->was_in_vain);
  stray->was_in_vain = !service && !tracked;
  strays_.try_put(peer, *stray);
  if (std::optional<bpf::UdpFlow> flow =
          stray->is_unrelated && stray->is_masqueraded ? flows_.find(peer) : std::nullopt) {
    flow->is_masqueraded = true;
    flows_.try_put(peer, *flow);
  }
  release(reply.client);
  return true;
}

std::optional<Endpoint> UdpNat::restore(const Flow& reply, const std::optional<TrackedFlow>& mistaken,
                                        const Endpoint& earlier) {
  const Endpoint& player = reply.client;
  // The server has sent this one before its last was settled.
  if (earlier.port != 0 && (!mistaken || mistaken->asked == Flow{player, earlier, Protocol::kUdp}))
    return earlier;
  const std::optional<bpf::NatPlayer> known = players_.find(player);
  if (!known || !mistaken || mistaken->asked.service != player) return std::nullopt;
  const auto* const led = std::ranges::find(known->flows, mistaken->asked.client, &bpf::LedFlow::server);
  if (led == known->flows.end()) return std::nullopt;
  const std::optional<bpf::UdpFlow> flow = flows_.find({player, led->service.port});
  if (flow && flow->asked_host_last) return std::nullopt;

  // If the player has sent meanwhile, NAT has given it another port. It may also have chosen another server.
  const Flow asked{player, led->service, Protocol::kUdp};
  if (const std::optional<TrackedFlow> second = told_.find(asked)) {
    if (second->delivered.service != led->server) return std::nullopt;
    told_.remove(asked);
  }
  told_.remove(reply);
  try {
    told_.add_redirected(asked, led->server);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::file_exists) throw;  // Otherwise its server's next one is on its way here.
  }
  return led->service;
}

}  // namespace ff
