#include "fabric/connection/former_holds.h"

namespace ff {
namespace {

constexpr Duration kBetweenNotices = 1s;
// They outlast the silence that an agent is allowed while its host still counts as alive.
constexpr uint32_t kNoticesOfALeaving = kStalledResetDue / kBetweenNotices + 1;
constexpr size_t kMostNotices = size_t{1} << 20;
constexpr size_t kNoticesPerTick = 1024;

}  // namespace

void FormerHolds::tell(NodeId host, const msg::Left& left) {
  transport_.send(host, left);
  if (notices_.size() < kMostNotices) notices_.push_back({host, left, node_.now() + kBetweenNotices, 1});
}

void FormerHolds::tick() {
  for (size_t turn = 0; turn < kNoticesPerTick && !notices_.empty() && notices_.front().due <= node_.now();
       ++turn) {
    Notice notice = notices_.front();
    notices_.pop_front();
    const Peer* host = node_.peers.find(notice.host);
    if (host == nullptr || host->departed) continue;  // Its holds have ended with it.
    notice.sent = node_.peers.alive(*host) ? notice.sent + 1 : 0;
    if (notice.sent > 0) transport_.send(notice.host, notice.left);
    notice.due = node_.now() + kBetweenNotices;
    if (notice.sent < kNoticesOfALeaving) notices_.push_back(notice);
  }
}

}  // namespace ff
