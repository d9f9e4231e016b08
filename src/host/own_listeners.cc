#include "host/own_listeners.h"

#include "io/clock.h"
#include "table/shared_slots.h"

namespace ff {

void OwnListeners::resume(std::span<const Hold> holds) {
  uint32_t newest = bpf::kNoSocketsNumber;
  for (const Hold& hold : holds) {
    if (hold.id != HoldId::kNone && !hold.flow.is_tcp()) newest = std::max(newest, hold.udp.sockets_met);
  }
  store_once(state_.sockets_met, newest);
}

void OwnListeners::set_uplinks(uint32_t v4, uint32_t v6) {
  uplinks_[0] = v6;
  uplinks_[1] = v4;
}

OwnListeners::Found OwnListeners::find(const Endpoint& server) {
  const auto [found, is_new] = found_.try_emplace(server);
  if (is_new)
    found->second = {load_once(state_.sockets_met),
                     listeners_.find(server, uplinks_[server.address.is_v4()])};
  return found->second;
}

bool OwnListeners::has_socket_of(const Hold& hold, const Endpoint& client, uint16_t port) {
  const auto [found, is_new] = at_ports_.try_emplace(port);
  if (is_new) found->second = listeners_.all_at(port);
  return std::ranges::any_of(found->second, [&](const UdpListener& one) {
    return one.cookie == hold.udp.socket || one.peer == client;
  });
}

void OwnListeners::end_batch() {
  found_.clear();
  at_ports_.clear();
}

void OwnListeners::meet_group(const Endpoint& server, const UdpListener& listener) {
  constexpr size_t kLargestGroup = 1024;
  absl::flat_hash_set<uint32_t>& group = groups_[server];
  if (group.contains(listener.cookie) || !group_lists_.take(clock_now())) return;
  const std::vector<UdpListener> all = listeners_.unconnected_at(server.port);
  if (group.size() > kLargestGroup ||
      std::ranges::none_of(all, [&](const UdpListener& one) { return group.contains(one.cookie); }))
    group.clear();
  group.insert(listener.cookie);
  for (const UdpListener& one : all) {
    if (one.address == listener.address) group.insert(one.cookie);
  }
}

bool OwnListeners::are_one_group(const Endpoint& server, uint32_t cookie, uint32_t other) const {
  const auto group = groups_.find(server);
  return group != groups_.end() && group->second.contains(cookie) && group->second.contains(other);
}

}  // namespace ff
