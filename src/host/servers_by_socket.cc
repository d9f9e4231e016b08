// The part of HostServers that knows a UDP server on the host itself by its socket.
#include "control/claim_request.h"
#include "host/host_servers.h"

namespace ff {

using bpf::Origin;

// Ends a UDP flow whose datagram would reach the socket of its server's successor.
void HostServers::check_listener(Hold& hold) {
  UdpHold& udp = hold.udp;
  if (udp.socket == UdpHold::kNoSocketYet && is_settled(hold)) udp.socket = UdpHold::kUnknownSocket;
  const bool knows_socket = udp.socket != UdpHold::kNoSocketYet && udp.socket != UdpHold::kUnknownSocket;
  if (!knows_socket && target_of(hold) == bpf::Target{}) choose_again(hold);
  const std::optional<bpf::Target> target = target_of(hold);
  if (!target || (target->origin != Origin::kNone && !target->is_local)) return;
  const Endpoint& server = target->is_local ? target->server : hold.flow.service;
  const auto [sockets_met, listener] = listeners_.find(server);
  if (listener && hold.server_number == kServerAsAsked) listeners_.meet_group(server, *listener);
  if ((!listener || (knows_socket && listener->cookie != udp.socket)) && first_target_of(hold) &&
      !listeners_.has_socket_of(hold, redirected_.client_of(hold), server.port) && follow_first_target(hold))
    return;
  if (listener && listener->cookie != udp.socket) {
    if (!knows_socket || may_be_restart(hold, *listener) ||
        listeners_.are_one_group(server, udp.socket, listener->cookie)) {
      udp.sockets_user = listener->user;
      udp.socket = listener->cookie;
    } else if (!listeners_.has_socket_of(hold, redirected_.client_of(hold), server.port)) {
      return hold.lose_server();
    }
  }
  if (listener && listener->cookie == udp.socket) note_claimants_socket(hold);
  // Until then its datagrams keep coming to the agent.
  if (udp.socket != UdpHold::kNoSocketYet) udp.sockets_met = sockets_met;
}

// The one that a UDP flow's own claim or backend has named since the flow began with none.
std::optional<ServerRecord> HostServers::first_target_of(const Hold& hold) const {
  const bpf::PortKey port = bpf::port_of(hold.flow);
  const ServerRecord* own = records_.find(port, hold.server_number);
  if (own != nullptr && own->is_named()) return std::nullopt;
  const std::optional<ServerRecord> next = server_for_newcomers(port);
  const bool is_own = next && next->is_named() && next->claim == (own != nullptr ? own->claim : 0);
  return is_own && is_there(hold) ? next : std::nullopt;
}

// For a flow whose first way has gone.
bool HostServers::follow_first_target(Hold& hold) {
  const std::optional<ServerRecord> next = first_target_of(hold);
  const std::optional<ServerNumber> number = next ? number_of(*next) : std::nullopt;
  if (!number) return false;
  hold.name_server(*number);
  on_moved(hold);
  return true;
}

// Its datagrams come to the agent from now on, so that none meets a closed port.
void HostServers::await_first_target(const Hold& hold) {
  const std::optional<ServerRecord> next = first_target_of(hold);
  if (!next || target_of(hold) != bpf::Target{}) return;
  notes_.add_port(next->port, next->target);
  notes_.forget(hold.flow);
}

// A socket that hears a claim's player is the claimant's. A claim alone does not show that, since a successor
// may claim the port before it listens.
void HostServers::note_claimants_socket(const Hold& hold) {
  const ServerRecord* own = records_.find(bpf::port_of(hold.flow), hold.server_number);
  if (own == nullptr || own->claim == 0 || own->target.origin == Origin::kClaim) return;
  const ClaimantsSocket socket{own->claim, hold.udp.socket};
  if (std::exchange(claimants_sockets_[own->port], socket) != socket) note_changed({&own->port, 1});
}

// So are its players who have come before the claim, or while that had lapsed.
void HostServers::give_to_claimant(const Hold& hold, FindHold find_hold) {
  const bpf::PortKey port = bpf::port_of(hold.flow);
  const ServerRecord* own = records_.find(port, hold.server_number);
  if (own != nullptr ? own->claim != 0 : hold.server_number != kServerAsAsked) return;
  const ClaimedTarget* claim = claim_on(port);
  const auto has_heard_claims_player = [&](const IpAddress& address) {
    const auto found = claimants_sockets_.find(bpf::PortKey{{address, port.end.port}});
    return found != claimants_sockets_.end() &&
           found->second == ClaimantsSocket{claim->server, hold.udp.socket};
  };
  if (claim == nullptr || std::ranges::none_of(anycast_, has_heard_claims_player)) return;
  ServerRecord record = own != nullptr ? *own : ServerRecord{port};
  record.claim = claim->server;
  Hold* same = find_hold(hold.flow);
  if (const std::optional<ServerNumber> number = number_of(record); number && same == &hold)
    same->name_server(*number);
}

// A client that nobody has heard is still a newcomer. Any other can only be tied to its port's claim.
void HostServers::choose_again(Hold& hold) {
  const std::optional<ServerRecord> next = server_for_newcomers(bpf::port_of(hold.flow));
  if (!next || (next->is_named() ? hold.udp.socket != UdpHold::kNoSocketYet
                                 : next->claim == 0 || hold.server_number != kServerAsAsked))
    return;
  if (const std::optional<ServerNumber> number = number_of(*next)) hold.name_server(*number);
}

// Whether a new socket may be the flow's own server's. The claim book hears of a process's end too late.
bool HostServers::may_be_restart(const Hold& hold, const UdpListener& listener) const {
  if (listener.user != hold.udp.sockets_user) return false;
  const bpf::PortKey port = bpf::port_of(hold.flow);
  const ClaimedTarget* claim = claim_on(port);
  const ServerRecord* record = records_.find(port, hold.server_number);
  const uint64_t server = record != nullptr ? record->claim : 0;
  const bpf::Target own = target_of(hold).value_or(bpf::Target{});
  const auto names_target = [&](const auto& other) {
    const ClaimedTarget& next = other.second;
    return next.server != server && std::ranges::count(next.targets, own.server) > 0 && !next.is_shared &&
           has_udp(other.first);
  };
  if (claim == nullptr)
    return own.origin != Origin::kClaim || std::ranges::none_of(named_.of_claims, names_target);
  if (server == claim->server)
    return claim->processes.empty() || std::ranges::any_of(claim->processes, is_running);
  // The claim came after the flow, so the socket is the claimant's unless that listens elsewhere.
  const std::optional<bpf::Target> named = target_among(claim->targets, port, Origin::kClaim);
  return named && !(named->is_local && named->server.port == (own.is_local ? own.server : port.end).port);
}

}  // namespace ff
