#include "fabric/tcp/young_clients.h"

#include "fabric/tables/window.h"
#include "packet/headers.h"

namespace ff {
namespace {

constexpr Duration kLeastMargin = 200ms;  // Linux's.
// Two shorter timeouts fit the promised second, with some room for a longer way.
constexpr Duration kHarmlessTimeout = 460ms;
constexpr Duration kLongestRoundTrip = kClientRetriesAfter / 2;  // A longer one may be that of a resend.
constexpr Duration kYoungFor = 10s;
constexpr Duration kBetweenScans = 2 * kBeat;
constexpr Duration kGuardsTick = kBeat / 5;
constexpr Duration kHeardWithin = kOutageAllowed;  // Of the gap's beginning. Later, nothing is left to gain.
constexpr size_t kMostClients = size_t{1} << 14;
constexpr size_t kMostGuards = 1024;  // Four packets a beat each.

uint16_t window_of(const Packet& packet) {
  constexpr size_t kWindowAt = 14;
  return load_be<uint16_t>(&packet.bytes[headers::read_ip(packet.bytes).header_bytes + kWindowAt]);
}

}  // namespace

void YoungClients::on_admitted(Hold& hold, const msg::Admit& admit) {
  const Peer* ingress = node_.peers.find(admit.ingress);
  if (!node_.settings.nudge || ingress == nullptr || clients_.size() >= kMostClients) return;
  const Duration way = node_.peers.site(ingress->info.site).round_trip / 2;
  const Duration votes = std::max(time_between(admit.ballot, node_.clocks.ballot()) - way, Duration{});
  clients_[hold.id] = {.hold = &hold, .admitted = node_.now(), .way = way, .votes = votes};
}

void YoungClients::on_handshake(const Hold& hold, const Packet& last) {
  const auto found = clients_.find(hold.id);
  if (found == clients_.end()) return;
  Client& client = found->second;
  client.trip = node_.now() - client.admitted;
  client.smoothed = client.trip + client.votes;
  client.margin = std::max(2 * client.smoothed, kLeastMargin);
  client.acked = hold.client_acked;
  // After data, the handshake's last packet was lost, and we have timed the client's program.
  if (!is_bare_ack(last) || client.trip > kLongestRoundTrip || client.timeout() < kHarmlessTimeout)
    clients_.erase(found);
}

// A look that finds more bytes acknowledged counts for one round trip that the client has timed.
bool YoungClients::is_still_young(HoldId id, Client& client) const {
  Hold& hold = *client.hold;
  const Duration age = node_.now() - client.admitted;
  if (hold.id != id) return false;
  if (client.margin == Duration{}) return age <= kLongestRoundTrip;
  lent_.refresh(hold);
  if (std::exchange(client.acked, hold.client_acked) != hold.client_acked) {
    client.smoothed -= (client.smoothed - client.trip) / 8;
    client.margin -= (client.margin - kLeastMargin) / 4;
  }
  return hold.open() && age <= kYoungFor && client.timeout() >= kHarmlessTimeout;
}

// A timeout that finds the window shut resends only one segment. So the window is open again before the
// earliest that can follow a probe, which leaves two round trips after a write.
bool YoungClients::on_gap(const Hold& hold, Time began) {
  const auto found = clients_.find(hold.id);
  if (found == clients_.end() || found->second.margin == Duration{} || guards_.size() >= kMostGuards)
    return false;
  const Client& client = found->second;
  // That timeout is late itself. Or the client delayed its handshake's last ACK, and has a far shorter one.
  if (client.timeout() > kOutageAllowed) return false;
  if (const auto earlier = guards_.find(hold.id); earlier != guards_.end()) open(earlier->second);
  const Time until = began + 2 * client.smoothed + client.timeout() - (client.trip - client.way);
  guards_.insert_or_assign(hold.id, Guard{.hold = &hold,
                                          .timeout = client.timeout(),
                                          .until = until,
                                          .over = std::min(until, began + kHeardWithin),
                                          .window = hold.is_unused() ? client.first_window : uint16_t{0}});
  // A server that keeps no socket yet, but a SYN cookie, would answer a question for its window with a RST.
  if (hold.is_unused()) return true;
  std::array<uint8_t, kMaxHeaderBytes> buffer;
  ports_.send_to_server(hold.backend,
                        build_tcp(buffer, hold.flow, Direction::kToServer, hold.question_for_server()));
  return true;
}

void YoungClients::follow_client(const Hold& hold, const Packet& packet) {
  const auto found = guards_.find(hold.id);
  if (found == guards_.end() || packet.kind != PacketKind::kTcp) return;
  Guard& guard = found->second;
  if (node_.now() >= guard.over) return;
  if (is_bare_ack(packet) && static_cast<int32_t>(packet.seq - hold.client_acked) > 0) {
    if (std::exchange(guard.is_heard, true)) return;
    guard.over = std::min(guard.until, node_.now() + guard.timeout);
    return shut(guard);
  }
  // Either it has lost nothing, or the server's answer to this tells it what it has.
  guard.over = node_.now();
  if (is_bare_ack(packet)) return open(guard);
  if (std::exchange(guard.is_shut, false)) guard.repeat_at = node_.now() + kBeat;
}

void YoungClients::follow_syn_ack(const Hold& hold, const Packet& packet) {
  const auto found = clients_.find(hold.id);
  if (found == clients_.end()) return;
  found->second.first_window = scaled_window(packet);
  if (leaves_out_sack(packet)) clients_.erase(found);  // It has no probe to stop.
}

void YoungClients::follow_server(const Hold& hold, const Packet& packet) {
  const auto found = guards_.find(hold.id);
  if (found == guards_.end() || packet.kind != PacketKind::kTcp || packet.has(tcp::kSyn | tcp::kRst)) return;
  Guard& guard = found->second;
  guard.window = window_of(packet);
  if (guard.is_shut) shut(guard);
}

Time YoungClients::tick() {
  const Time now = node_.now();
  if (now >= looked_at_ + kBetweenScans) {
    looked_at_ = now;
    absl::erase_if(clients_, [&](auto& entry) { return !is_still_young(entry.first, entry.second); });
  }
  if (guards_.empty()) return Time::max();
  if (now < guards_due_) return guards_due_;
  absl::erase_if(guards_, [&](auto& entry) { return !keep(entry.first, entry.second); });
  return guards_due_ = now + kGuardsTick;
}

bool YoungClients::keep(HoldId id, Guard& guard) {
  const Hold& hold = *guard.hold;
  if (hold.id != id || !hold.open() || hold.connecting()) return false;
  const Time now = node_.now();
  const bool goes_on = hold.awaited && now < guard.over;
  // While its way is cut, a probe that is stopped only brings on a timeout that is lost too, and the next is
  // later.
  const bool stays_shut = goes_on && guard.is_heard && now + kGuardsTick <= guard.until;
  if (!stays_shut) open(guard);
  if (goes_on && now >= guard.pulse_at && guard.window != 0) {
    guard.pulse_at = now + kBeat;
    open(guard);
    if (!guard.is_heard && node_.peers.has_quorum()) ask(guard);
    if (stays_shut) shut(guard);
  }
  if (now >= guard.repeat_at) {
    guard.repeat_at = Time::max();
    // The server may have reopened its own window since we last saw it.
    if (guard.is_shut || guard.window != 0) send(hold, hold.server_next, guard.is_shut ? 0 : guard.window);
  }
  return goes_on || guard.repeat_at != Time::max();
}

void YoungClients::serialize(Archive& archive, std::span<Hold> records) {
  archive(clients_, guards_);
  const auto carry_holds = [&](auto& entries) {
    for (auto& [id, entry] : entries) {
      const size_t record = archive.count(archive.loading() ? 0 : entry.hold - records.data());
      Archive::require(record < records.size());
      entry.hold = &records[record];
    }
  };
  carry_holds(clients_);
  carry_holds(guards_);
}

// The answer's number shows whether bytes are missing, provided that the window is open. An old byte is
// always answered, unlike a bare ACK. It has the SYN's number, so no client can take it for data.
void YoungClients::ask(const Guard& guard) {
  const Hold& hold = *guard.hold;
  if (hold.server_next - hold.attempt_server_isn > window::kLargestWindow) return;
  static constexpr std::array<uint8_t, 1> kByte{};
  node_.counters.add(Counter::kProbeYoungClient);
  send(hold, hold.attempt_server_isn, guard.window, kByte);
}

void YoungClients::shut(Guard& guard) {
  if (guard.window == 0) return;
  guard.is_shut = true;
  guard.repeat_at = node_.now() + kGuardsTick;
  send(*guard.hold, guard.hold->server_next, 0);
}

void YoungClients::open(Guard& guard) {
  if (!std::exchange(guard.is_shut, false) || guard.window == 0) return;
  guard.repeat_at = node_.now() + kBeat;
  send(*guard.hold, guard.hold->server_next, guard.window);
}

void YoungClients::send(const Hold& hold, uint32_t seq, uint16_t window, Bytes payload) {
  std::array<uint8_t, kMaxHeaderBytes + 1> buffer;
  ports_.send_to_player(
      hold.flow.client.address,
      build_tcp(
          buffer, hold.flow, Direction::kToClient,
          {.seq = seq, .ack = hold.client_acked, .flags = tcp::kAck, .window = window, .payload = payload}));
}

}  // namespace ff
