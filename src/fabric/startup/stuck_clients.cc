#include "fabric/startup/stuck_clients.h"

namespace ff {
namespace {

constexpr size_t kMostStuckClients = 262'144;
constexpr uint32_t kFewestResends = 2;  // One may be the network's late copy.
constexpr uint32_t kSearches = 30;      // For 3 s at least.
constexpr Duration kLongestBackOff = 120s;

// One may have a byte that was acknowledged long ago.
bool may_be_keepalive(const Packet& packet) {
  return packet.payload.empty() || (packet.payload.size() == 1 && !packet.has(tcp::kPsh));
}

}  // namespace

bool StuckClients::resets(const Packet& packet, const Key& key, Time received) {
  if (packet.kind != PacketKind::kTcp || packet.has(tcp::kRst) || !packet.has(tcp::kAck)) return false;
  const NodeId id = routes_.host_of(key);
  const SilentHost* host = id != NodeId::kNone ? watch(id, packet.flow) : nullptr;
  if (id != NodeId::kNone && host == nullptr) {
    clients_.erase(packet.flow);
    return false;
  }
  if (!node_.is_genuine(packet) || !find_service(node_.settings.services, packet.flow)) return false;
  const bool may_be_stalled = host == nullptr || host->stall.goes_on(host->asked_at, node_.clocks);
  // An answer that left at the last moment is here by then.
  const Duration patience = (may_be_stalled ? kStalledIsDeadAfter : kDeadAfter) + 2 * kLongestTrip +
                            node_.services.grace_of(packet.flow);
  const Duration stuck_for = note_resend(packet, received);
  if (stuck_for == Duration{}) return false;
  Resends& resends = clients_.at(packet.flow);
  if (host == nullptr && !std::exchange(resends.is_sought, true)) sought_.push_back(packet.flow);
  if (stuck_for < patience || node_.clocks.since_pause() < kTimeToBeHeard) return false;
  if (host != nullptr ? node_.clocks.awake() - host->asked_at < patience : resends.searches < kSearches)
    return false;
  node_.counters.add(Counter::kDropNoRoute);
  node_.notifier.reset(packet.flow, packet.ack, host != nullptr ? Proof::kCut : Proof::kGone, id);
  return true;
}

bool StuckClients::has_answered(NodeId host, Time since) const {
  const Peer* peer = node_.peers.find(host);
  return peer != nullptr && peer->heard_at >= since;
}

const StuckClients::SilentHost* StuckClients::watch(NodeId host, const Flow& flow) {
  const Time now = node_.clocks.awake();
  if (has_answered(host, now - kSuspectAfter)) return nullptr;
  const auto [silent, is_new] = hosts_.try_emplace(host);
  if (is_new || has_answered(host, silent->second.asked_at)) {
    silent->second = {now, flow};
    routes_.ask_host(flow, host);
  }
  return &silent->second;
}

Duration StuckClients::note_resend(const Packet& packet, Time received) {
  const auto known = clients_.find(packet.flow);
  if (known != clients_.end() && received <= known->second.last_at) return {};
  if (known == clients_.end() || known->second.ack != packet.ack) {
    clients_.erase(packet.flow);
    if (!may_be_keepalive(packet) && clients_.size() < kMostStuckClients)
      clients_[packet.flow] = {packet.seq, packet.ack, 0, received, received};
    return {};
  }
  Resends& resends = known->second;
  const auto ahead = static_cast<int32_t>(packet.seq - resends.seq);
  if (ahead > 0 || may_be_keepalive(packet)) return {};
  if (ahead < 0) {
    resends = {packet.seq, packet.ack, 0, received, received};
    return {};
  }
  resends.last_at = received;
  return ++resends.count >= kFewestResends ? received - resends.first_at : Duration{};
}

void StuckClients::search(bool knows_every_host) {
  for (size_t left = sought_.size(); left > 0; --left, sought_.pop_front()) {
    const Flow flow = sought_.front();
    const auto client = clients_.find(flow);
    if (client == clients_.end() || !client->second.is_sought) continue;
    if (!routes_.ask_every_host(flow)) return;
    uint32_t& searches = client->second.searches;
    searches = knows_every_host ? searches + 1 : 0;
    if (searches < kSearches) sought_.push_back(flow);
  }
}

void StuckClients::on_kernel_echo(const KernelEcho& echo) {
  const auto host = hosts_.find(echo.host);
  if (host != hosts_.end()) host->second.stall.on_answer(echo, node_.clocks);
}

void StuckClients::tick(bool knows_every_host) {
  if (sweeps_.due(node_.now())) {
    absl::erase_if(clients_, [&](const auto& one) {
      return node_.now() - one.second.last_at > kLongestBackOff + kMargin;
    });
  }
  if (!questions_.due(node_.now())) return;
  search(knows_every_host);
  std::erase_if(hosts_, [&](const auto& one) { return has_answered(one.first, one.second.asked_at); });
  for (auto& [id, host] : hosts_) {
    routes_.ask_host(host.flow, id);
    if (const Peer* peer = node_.peers.find(id)) host.stall.ask(node_, peer->info);
  }
}

void StuckClients::forget_all() {
  hosts_.clear();
  clients_.clear();
  sought_.clear();
}

}  // namespace ff
