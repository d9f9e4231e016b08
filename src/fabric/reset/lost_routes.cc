#include "fabric/reset/lost_routes.h"

namespace ff {
namespace {

constexpr size_t kHoldsPerTick = 512;
constexpr Duration kLapGap = 200ms;
constexpr Duration kRestWithoutFault = 20ms;  // Such a host looks for as long as it runs.

}  // namespace

Time LostRoutes::tick(bool has_fault) {
  if (!has_fault && !ports_.routes_by_player()) {
    if (next_ != 0 || !last_lap_.empty()) last_lap_ = this_lap_ = Outages();
    next_ = 0;
    return Time::max();
  }
  if (node_.now() < due_) return due_;
  const std::span<Hold> records = table_.records();
  for (const size_t last = std::min(records.size(), next_ + kHoldsPerTick); next_ < last; ++next_) {
    Hold& hold = records[next_];
    if (hold.id != HoldId::kNone && (hold.open() || !hold.flow.is_tcp())) look_at(hold);
  }
  if (next_ < records.size()) return due_ = node_.now() + (has_fault ? 0ms : kRestWithoutFault);
  next_ = 0;
  last_lap_ = std::exchange(this_lap_, {});
  return due_ = node_.now() + kLapGap;
}

// A forwarder drops a UDP client's notice that has waited, and nothing shows that one has arrived. So a
// silent client is told again ever more seldom, and one that sends in each lap.
void LostRoutes::look_at(Hold& hold) {
  replies_.watch(hold);
  const Time now = node_.now();
  const auto known = last_lap_.find(hold.id);
  Outage outage = known != last_lap_.end() ? known->second : Outage{now};
  const bool rests = now < outage.repeat_at && to_seconds(now) > hold.heard_at + Seconds{1};
  if (!rests && has_route(hold) && !replies_.has_lost_replies_of(hold)) return;
  const Duration grace = node_.services.grace_of(hold.flow);
  const bool is_due =
      outage.first_told_at ||
      now - outage.since >= grace + (replies_.has_lost_all_replies_of(hold) ? 0s : kOutageAllowed);
  const HoldId id = hold.id;
  if (is_due && !rests && end(hold)) {
    outage.first_told_at = outage.first_told_at.value_or(now);
    outage.repeat_at = now + std::max((now - *outage.first_told_at) / 2, 2 * kLapGap);
  }
  this_lap_[id] = outage;
}

// The agent cannot know a server's mark. But a reply gets to it only if Linux has found a route.
bool LostRoutes::has_route(const Hold& hold) {
  const ReplyRoute reach = ports_.reply_route(hold.flow);
  if (reach != ReplyRoute::kOnlyIfMarked) return reach == ReplyRoute::kFound;
  return hold.flow.is_tcp() || !hold.unconfirmed() || hold.udp.replied_at != Seconds{};
}

// A UDP flow keeps its hold, or a client that goes on sending would reach another server.
bool LostRoutes::end(Hold& hold) {
  Peer* teller = node_.peers.find(hold.via);
  if (teller == nullptr || !node_.peers.alive(*teller))
    teller = view_.spreader(node_.hasher.key(hold.flow).shard);
  if (teller == nullptr) return false;
  node_.transport.send(*teller, msg::NoWayBack{hold.flow, hold.server_next, node_.clocks.ballot()});
  if (hold.flow.is_tcp()) expiry_.abort(hold);
  return true;
}

}  // namespace ff
