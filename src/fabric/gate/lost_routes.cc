#include "fabric/gate/lost_routes.h"

namespace ff {
namespace {

constexpr size_t kHoldsPerTick = 512;
constexpr Duration kLapGap = 500ms;

}  // namespace

Time LostRoutes::tick(bool has_fault) {
  if (!has_fault) return due_ = Time::max();
  if (due_ == Time::max()) {
    due_ = node_.now() + kOutageAllowed;
    next_ = 0;
    is_first_lap_ = true;
  }
  if (node_.now() < due_) return due_;
  const std::span<Hold> records = table_.records();
  for (const size_t last = std::min(records.size(), next_ + kHoldsPerTick); next_ < last; ++next_) {
    Hold& hold = records[next_];
    if (hold.id == HoldId::kNone) continue;
    const bool is_heard = to_seconds(node_.now()) <= hold.heard_at + Seconds{1};
    const bool is_due = hold.flow.is_tcp() ? hold.open() : is_first_lap_ || is_heard;
    if (is_due && !ports_.reaches(hold.flow.client.address)) end(hold);
  }
  if (next_ < records.size()) return node_.now();
  next_ = 0;
  is_first_lap_ = false;
  return due_ = node_.now() + kLapGap;
}

// A UDP flow keeps its hold, or a client that goes on sending would reach another server.
void LostRoutes::end(Hold& hold) {
  Peer* teller = node_.peers.find(hold.via);
  if (teller == nullptr || !node_.peers.alive(*teller))
    teller = gate_.spreader(node_.hasher.key(hold.flow).shard);
  if (teller == nullptr) return;
  node_.post.send(*teller, msg::NoWayBack{hold.flow, hold.server_next});
  if (hold.flow.is_tcp()) gate_.abort(hold);
}

}  // namespace ff
