#include "fabric/startup/passer.h"

#include <ranges>

namespace ff {
namespace {

// Until then, word from another site may be a dead forwarder's last, and the registration is likely to come
// sooner than a detour would end.
constexpr Duration kOtherSitesCountAfter = 200ms;

}  // namespace

bool Passer::hear(const Peer& monitor, Ballot clock, size_t sites_missed) {
  node_.clocks.adopt(clock);
  // If our numbers are outdated, it says so before a player's packet is lost.
  if (greeted_.insert(monitor.info.id).second) node_.transport.send(monitor.info.id, msg::Present{true});
  // One that has just started has yet to adopt the fabric's clock. After that, our packets would seem old.
  if (clock + kDeadline / 2 < node_.clocks.ballot()) return false;
  if (monitor.info.site != node_.self.site && node_.now() - started_at_ < kOtherSitesCountAfter) return false;
  const bool has_quorum = sites_missed + node_.settings.roll().majority() <= node_.settings.roll().size();
  return monitors_.insert_or_assign(monitor.info.id, Heard{monitor.info.site, clock, node_.now(), has_quorum})
      .second;
}

bool Passer::may_strand() const {
  const auto heard = std::views::values(monitors_);
  return std::ranges::count(heard, node_.self.site, &Heard::site) == 0 &&
         !std::ranges::all_of(heard, &Heard::has_quorum);
}

// The packet's time is given on the monitor's own clock, which can only make it seem older.
bool Passer::pass_on(Bytes packet, const Key& key, Time received) {
  absl::InlinedVector<NodeId, kMaxSites> near;
  absl::InlinedVector<NodeId, kMaxSites> far;
  for (const auto& [id, heard] : monitors_) (heard.site == node_.self.site ? near : far).push_back(id);
  const auto& choices = near.empty() ? far : near;
  if (choices.empty()) return false;
  const NodeId monitor = choices[key.position() % choices.size()];
  const Heard& heard = monitors_.at(monitor);
  const Ballot on_its_clock =
      heard.clock + std::chrono::floor<std::chrono::milliseconds>(received - heard.at);
  // The monitor has no replay window for this, and the transport sends twice on a lossy link.
  const bool is_datagram = parse_packet(packet, Direction::kToServer).kind == PacketKind::kUdp;
  node_.transport.send(
      monitor, msg::Passed{on_its_clock, packet, is_datagram ? node_.name_datagram() : DatagramName{}});
  node_.counters.add(Counter::kPassedBeforeRegistering);
  return true;
}

void Passer::tick() {
  std::erase_if(monitors_,
                [&](const auto& entry) { return node_.now() - entry.second.at >= 2 * kMonitorsSpeakWithin; });
}

}  // namespace ff
