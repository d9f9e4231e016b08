// A UDP flow's idle time passes only while an agent runs with a quorum in sight. Each hold notes how far its
// time has been counted, so the next agent gives back whatever the last ones have not.
#pragma once

#include <vector>

#include "fabric/gate/host_view.h"
#include "fabric/tables/hold_table.h"

namespace ff {

class IdleTime {
 public:
  IdleTime(const HoldTable& table, const HostView& view, Time started)
      : table_(table), view_(view), stood_until_(started) {}

  void tick(Time now) {
    const Duration missed = view_.time_without_quorum();
    if (std::exchange(stood_for_, missed) != missed) stood_until_ = now;
  }

  // A long split begins a flow's idle time again, since its client may need time to come back. A short one
  // only stops it, or a flapping link would keep every ended flow.
  void count(Hold& hold, Seconds now) {
    const Seconds afresh = now + kAfterLastDatagram;
    hold.keep_until = std::min(hold.keep_until + take_owed(hold, now), std::max(hold.keep_until, afresh));
    if (view_.quorum_in_sight()) return;
    hold.keep_until =
        std::max(hold.keep_until, view_.without_quorum_for() >= kLinger ? afresh : now + kUntilCountedAgain);
  }

  void forget(const Hold& hold) { repaid(hold) = kNeverCounted; }
  void serialize(Archive& archive) { archive(stood_until_, stood_for_); }

 private:
  static constexpr Seconds kUntilCountedAgain{5};
  static constexpr Seconds kNeverCounted = Seconds::max();

  Seconds take_owed(Hold& hold, Seconds now) {
    const Seconds missed = view_.time_without_quorum();
    const Seconds counted_until = std::exchange(hold.udp.counted_until, now);
    if (const Seconds before = std::exchange(repaid(hold), missed); before != kNeverCounted)
      return missed - before;
    const Seconds heard_at = std::min(std::max(hold.heard_at, hold.udp.replied_at), now);
    const Seconds since = counted_until > now ? heard_at : std::max(counted_until, heard_at);
    return std::max(to_seconds(stood_until_), since) - since;
  }

  Seconds& repaid(const Hold& hold) {
    const size_t record = table_.record_of(hold);
    if (record >= repaid_.size()) repaid_.resize(record + 1, kNeverCounted);
    return repaid_[record];
  }

  const HoldTable& table_;
  const HostView& view_;
  Time stood_until_;  // No flow's time has stood still since.
  Duration stood_for_{};
  std::vector<Seconds> repaid_;  // By record: how much of this agent's time without a quorum it has had back.
};

}  // namespace ff
