#include "host/own_listeners.h"

#include "io/clock.h"
#include "table/shared_slots.h"

namespace ff {

void OwnListeners::load() {
  const std::vector<Member> members = file_.read();
  for (const Member& one : members) {
    if (one.cookie != 0) groups_[{one.asked, one.is_claimed != 0}].insert(one.cookie);
  }
  are_groups_lost_ = members.empty();
  if (are_groups_lost_) save();
}

void OwnListeners::save() {
  std::vector<Member> members(1);
  for (const auto& [group, cookies] : groups_) {
    if (cookies.size() < 2) continue;
    for (const uint32_t cookie : cookies) members.push_back({group.first, group.second, cookie});
  }
  file_.replace(members);
}

void OwnListeners::resume(std::span<const Hold> holds) {
  // After a reboot, the same cookies are other sockets'.
  if (holds.empty()) {
    are_groups_lost_ = false;
    if (!std::exchange(groups_, {}).empty()) save();
  }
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

const std::vector<UdpListener>& OwnListeners::all_at(uint16_t port) {
  const auto [found, is_new] = at_ports_.try_emplace(port);
  if (is_new) found->second = listeners_.all_at(port);
  return found->second;
}

bool OwnListeners::has_socket_of(const Hold& hold, const Endpoint& client, uint16_t port) {
  return std::ranges::count(all_at(port), hold.udp.socket, &UdpListener::cookie) > 0 ||
         is_connected_to(hold, client, port);
}

bool OwnListeners::is_connected_to(const Hold& hold, const Endpoint& client, uint16_t port) {
  return std::ranges::any_of(all_at(port), [&](const UdpListener& one) {
    return one.peer == client && one.user == hold.udp.sockets_user;
  });
}

void OwnListeners::end_batch() {
  found_.clear();
  at_ports_.clear();
}

void OwnListeners::meet_group(const Group& group, uint16_t port, const UdpListener& listener) {
  constexpr size_t kLargestGroup = 1024;
  absl::flat_hash_set<uint32_t>& cookies = groups_[{group.asked, group.is_claimed}];
  if (cookies.contains(listener.cookie) || !group_lists_.take(clock_now())) return;
  std::vector<UdpListener> all = listeners_.unconnected_at(port);
  std::erase_if(all, [&](const UdpListener& one) { return !one.is_beside(listener); });
  if (cookies.size() > kLargestGroup ||
      std::ranges::none_of(all, [&](const UdpListener& one) { return cookies.contains(one.cookie); }))
    cookies.clear();
  cookies.insert(listener.cookie);
  for (const UdpListener& one : all) cookies.insert(one.cookie);
  if (cookies.size() > 1) save();
}

void OwnListeners::inherit_group(const Group& group, uint16_t port, const UdpListener* listener) {
  const std::pair key(group.asked, group.is_claimed);
  if (!are_groups_lost_ || !groups_.try_emplace(key).second || listener == nullptr) return;
  meet_group(group, port, *listener);
  if (groups_[key].empty()) groups_.erase(key);  // Its next flow tries again.
}

bool OwnListeners::are_one_group(const Group& group, uint32_t cookie, uint32_t other) const {
  if (cookie == other) return true;
  const auto found = groups_.find(std::pair(group.asked, group.is_claimed));
  return found != groups_.end() && found->second.contains(cookie) && found->second.contains(other);
}

bool OwnListeners::has_stranger_beside(const Group& group, uint16_t port, const UdpListener& listener) {
  return std::ranges::any_of(all_at(port), [&](const UdpListener& one) {
    return one.is_beside(listener) && !are_one_group(group, listener.cookie, one.cookie);
  });
}

bool OwnListeners::may_hide_another(const Endpoint& server, const UdpListener& listener, uint64_t claim) {
  constexpr Duration kBetweenLooks = 1s;
  History& history = histories_[server];
  if (listener.cookie != history.last.cookie &&
      (listener.user != history.last.user || claim != history.claim)) {
    history.earlier = history.last.cookie;
    history.looked_at = {};
  }
  history.last = listener;
  history.claim = claim;
  if (history.earlier == 0) return false;
  if (const Time now = clock_now(); now - history.looked_at >= kBetweenLooks && group_lists_.take(now)) {
    history.looked_at = now;
    if (std::ranges::count(all_at(server.port), history.earlier, &UdpListener::cookie) == 0)
      history.earlier = 0;
    if (history.earlier != 0) history.hidden = history.earlier;
  }
  return history.earlier != 0;
}

bool OwnListeners::was_hidden(const Endpoint& server, uint32_t cookie) const {
  const auto found = histories_.find(server);
  return found != histories_.end() && (found->second.earlier == cookie || found->second.hidden == cookie);
}

}  // namespace ff
