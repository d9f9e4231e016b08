#include "host/own_listeners.h"

#include "table/shared_slots.h"

namespace ff {

void OwnListeners::resume(std::span<const Hold> holds) {
  uint32_t newest = bpf::kNoSocketsNumber;
  for (const Hold& hold : holds) {
    if (hold.id != HoldId::kNone && !hold.flow.is_tcp()) newest = std::max(newest, hold.udp.sockets_met);
  }
  store_once(state_.sockets_met, newest);
}

OwnListeners::Found OwnListeners::find(const Endpoint& server) {
  const auto [found, is_new] = found_.try_emplace(server);
  if (is_new) found->second = {load_once(state_.sockets_met), listeners_.find(server)};
  return found->second;
}

bool OwnListeners::has_socket_of(const Hold& hold, uint16_t port) {
  const auto [found, is_new] = at_ports_.try_emplace(port);
  if (is_new) found->second = listeners_.all_at(port);
  return std::ranges::any_of(found->second, [&](const UdpListener& one) {
    return one.cookie == hold.udp.socket || one.peer_port == hold.flow.client.port;
  });
}

void OwnListeners::end_batch() {
  found_.clear();
  at_ports_.clear();
}

}  // namespace ff
