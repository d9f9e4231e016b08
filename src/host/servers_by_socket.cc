// The part of HostServers that says whether a flow still has its server. It knows a UDP server on the host
// itself by its socket.
#include "control/claim_request.h"
#include "host/host_servers.h"

namespace ff {
namespace {

bool knows_socket(const Hold& hold) {
  return hold.udp.socket != UdpHold::kNoSocketYet && hold.udp.socket != UdpHold::kUnknownSocket;
}

}  // namespace

using bpf::Origin;

// A container that is silent or has gone has no target. A TCP connection cannot pass to another socket.
HostServers::Identity HostServers::identify(Hold& hold) {
  if (hold.flow.is_tcp()) return is_there(hold) ? Identity::kSame : Identity::kUnknown;
  UdpHold& udp = hold.udp;
  if (udp.socket == UdpHold::kNoSocketYet && is_settled(hold)) udp.socket = UdpHold::kUnknownSocket;
  if (!knows_socket(hold) && target_of(hold) == bpf::Target{}) choose_again(hold);
  const std::optional<bpf::Target> target = target_of(hold);
  if (!target) return Identity::kUnknown;
  if (target->origin != Origin::kNone && !target->is_local) return Identity::kSame;
  const Identity identity = check_listener(hold, target->is_local ? target->server : hold.flow.service);
  if (identity == Identity::kOther) hold.lose_server();
  if (identity == Identity::kUnknown) unreached_.push_back(hold.flow);
  return identity;
}

// It also notes the socket in the hold, and which sockets the kernel may give the flow to by itself.
HostServers::Identity HostServers::check_listener(Hold& hold, const Endpoint& server) {
  if (!sees_sockets_) return Identity::kOther;  // It would stay unknown for good.
  UdpHold& udp = hold.udp;
  const Endpoint client = redirected_.client_of(hold);
  const auto [sockets_met, listener] = listeners_.find(server);
  if ((!listener || (knows_socket(hold) && listener->cookie != udp.socket)) && first_target_of(hold) &&
      !listeners_.has_socket_of(hold, client, server.port) && follow_first_target(hold))
    return Identity::kSame;
  if (listener) {
    if (const Identity identity = identify_listener(hold, server, *listener); identity != Identity::kSame) {
      if (listeners_.is_connected_to(hold, client, server.port)) return Identity::kSame;
      udp.sockets_met = 0;
      // The other socket may close again.
      return listeners_.has_socket_of(hold, client, server.port) ? Identity::kUnknown : identity;
    }
    udp.sockets_user = listener->user;
    udp.socket = listener->cookie;
    note_claimants_socket(hold);
  }
  // Until then its datagrams keep coming to the agent.
  if (udp.socket != UdpHold::kNoSocketYet) udp.sockets_met = sockets_met;
  if (listener && listeners_.may_hide_another(server, *listener, shares_target(hold) ? 0 : claim_of(hold)))
    udp.sockets_met = 0;
  return Identity::kSame;
}

HostServers::Identity HostServers::identify_listener(const Hold& hold, const Endpoint& server,
                                                     const UdpListener& listener) {
  if (knows_socket(hold) && listener.user != hold.udp.sockets_user) return Identity::kOther;
  const OwnListeners::Group group{hold.flow.service, claim_of(hold) != 0};
  const ClaimedTarget* claim = claim_on(bpf::port_of(hold.flow));
  const bool is_contested = is_claimed_by_another(hold, server, listener);
  const bool needs_group = is_contested && listener.cookie == hold.udp.socket;
  listeners_.inherit_group(group, server.port, needs_group ? &listener : nullptr);
  // Most claims vouch for their server's sockets, which then need not be listed.
  if (is_contested ? !knows_socket(hold) : !group.is_claimed || (claim != nullptr && claim->ends_with_socket))
    listeners_.meet_group(group, server.port, listener);
  if (!knows_socket(hold)) return Identity::kSame;
  if (!listeners_.are_one_group(group, hold.udp.socket, listener.cookie))
    return is_contested || listeners_.was_hidden(server, listener.cookie) ? Identity::kOther
                                                                          : identify_new_socket(hold);
  return is_contested && listeners_.has_stranger_beside(group, server.port, listener) ? Identity::kUnknown
                                                                                      : Identity::kSame;
}

// One of the same user's, to which no other server's claim leads. A backend may restart, but a match is the
// same only by what its claim says. The claim book hears of a process's end too late.
HostServers::Identity HostServers::identify_new_socket(const Hold& hold) const {
  if (claim_of(hold) == 0) return Identity::kSame;
  const ClaimedTarget* claim = claim_on(bpf::port_of(hold.flow));
  if (claim == nullptr) return is_shared(hold) ? Identity::kSame : Identity::kUnknown;
  if (claim->ends_with_socket && !claim->is_shared) return Identity::kOther;
  return claim->processes.empty() || std::ranges::any_of(claim->processes, is_running) ? Identity::kSame
                                                                                       : Identity::kOther;
}

// A wildcard socket hears the same port of every service, and any claim may name a socket as its target.
bool HostServers::is_claimed_by_another(const Hold& hold, const Endpoint& server,
                                        const UdpListener& listener) {
  const uint64_t own = claim_of(hold);
  const bpf::PortKey port = bpf::port_of(hold.flow);
  // The claim may have lapsed since this socket heard its player.
  if (own == 0 && knows_socket(hold) && claim_on(port) == nullptr &&
      !listeners_.are_one_group({hold.flow.service}, hold.udp.socket, listener.cookie)) {
    const auto heard = claimants_sockets_.find(port);
    if (heard != claimants_sockets_.end() && heard->second.cookie == listener.cookie && !shares_target(hold))
      return true;
  }
  if (const ClaimedTarget* claim = claim_on(port); claim != nullptr && claim->server != own) {
    // It came after the flow, so the socket is the claimant's unless that listens elsewhere.
    const std::optional<bpf::Target> named = target_among(claim->targets, port, Origin::kClaim);
    if (!named || (named->is_local && named->server.port == server.port)) return true;
  }
  const auto claimed = claimed_sockets_.find(server.port);
  if (claimed == claimed_sockets_.end()) return false;
  const bool shares = is_shared(hold);
  return std::ranges::any_of(claimed->second, [&](const ClaimedSocket& one) {
    if (one.claim == own || (one.is_shared && (shares || own == 0))) return false;
    const std::optional<UdpListener> its = listeners_.find({one.address, server.port}).listener;
    return its && its->is_beside(listener);
  });
}

// All claims with no target of their own have the backend's, if it has one, and so share that.
void HostServers::index_claimed_sockets() {
  claimed_sockets_.clear();
  for (const auto& [port, claim] : named_.of_claims) {
    if (port.service >= services_.in_force.size() || !has_udp(port)) continue;
    for (const Endpoint& target : claim.targets) {
      if (is_own(target.address))
        claimed_sockets_[target.port].push_back({target.address, claim.server, claim.is_shared});
    }
    if (!claim.targets.empty() || named_.of_backends.contains(port.service)) continue;
    for (const IpAddress& address : services_.in_force[port.service].addresses)
      claimed_sockets_[port.port].push_back({address, claim.server, claim.is_shared});
  }
}

// 0 if it began with none.
uint64_t HostServers::claim_of(const Hold& hold) const {
  const ServerRecord* record = records_.find(bpf::port_of(hold.flow), hold.server_number);
  return record != nullptr ? record->claim : 0;
}

bool HostServers::is_shared(const Hold& hold) const {
  const ServerRecord* record = records_.find(bpf::port_of(hold.flow), hold.server_number);
  if (record == nullptr) return false;
  if (const ClaimedTarget* claim = claim_on(record->port)) return claim->is_shared;
  return record->target.origin == Origin::kSetting ||
         (record->target.origin == Origin::kClaim && !record->has_target_alone);
}

// All such flows, and those with no claim, have one server there.
bool HostServers::shares_target(const Hold& hold) const {
  const ServerRecord* record = records_.find(bpf::port_of(hold.flow), hold.server_number);
  return record != nullptr && record->is_named() &&
         (record->target.origin == Origin::kSetting || is_shared(hold));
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
  // The claim's player may have gone to another socket than the one that was found.
  const Endpoint& server = record.target.is_local ? record.target.server : port.end;
  const std::optional<UdpListener> listener = listeners_.find(server).listener;
  if (listener && listeners_.has_stranger_beside({port.end}, server.port, *listener)) return;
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

}  // namespace ff
