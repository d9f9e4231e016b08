// A table records its agent's last heartbeat, and so do the monitors, whose views repeat its time. If they
// know of a later one, the table is an older copy, and would deny the flows that have opened since.
#pragma once

#include "fabric/base/clocks.h"
#include "fabric/tables/hold_table.h"

namespace ff {

class LastBeat {
 public:
  LastBeat(HoldTable::Header& header, const Clocks& clocks)
      : header_(header),
        clocks_(clocks),
        started_(clocks.now()),
        waits_until_(clocks.awake() + kSuspectAfter),
        known_(read(header)),
        surely_sent_(has_record(header) ? known_ : header.fenced_at - kFenceAfter) {
    note(std::min(known_, started_));
  }

  // Nothing on this machine shows that the table is the latest. Before the first beat.
  void doubt() { is_doubted_ = waits_ = true; }
  // For its own site's first view, or for as long as that takes if any monitor has one.
  bool waits() const { return waits_; }
  bool is_trusted() const { return !waits_ && !is_outdated_; }
  bool is_outdated() const { return is_outdated_; }
  Time known() const { return known_; }
  // The table's last agent sent a beat then, or later.
  Time surely_sent() const { return surely_sent_; }

  // The time for the next beat. A later one than the table's would replace the monitors' own.
  Time stamp() {
    const Time now = clocks_.now();
    waits_ = waits_ && clocks_.awake() < waits_until_;
    const Time sent = waits_ ? std::min(known_, now) : now;
    note(sent);
    return sent;
  }

  // Another site's monitor may have had only earlier beats, so it cannot vouch for the table.
  void on_view(const msg::View& view, bool is_local) {
    if (!is_doubted_ || view.touched == 0) return;
    const Time heard = from_wire(view.touched);
    is_outdated_ |= heard > known_ && heard < started_;
    waits_ = waits_ && (is_outdated_ || !is_local);
  }

 private:
  static bool has_record(const HoldTable::Header& header) {
    return header.beat_life == static_cast<uint16_t>(header.lives - 1);
  }
  // No beat of the table's last agent was later. Earlier releases recorded only those that were answered, and
  // a host that has had no answer for so long has been taken for dead.
  static Time read(const HoldTable::Header& header) {
    const Time answered = std::chrono::floor<std::chrono::milliseconds>(header.fenced_at - kFenceAfter);
    const Duration since = 1ms * (header.beat_ms - static_cast<uint32_t>(answered.time_since_epoch() / 1ms));
    const bool is_recorded = has_record(header) && since <= kFenceAfter;
    return answered + (is_recorded ? since + 1ms : kAdmitsFor);
  }

  void note(Time sent) {
    header_.beat_ms = static_cast<uint32_t>(sent.time_since_epoch() / 1ms);
    order_stores();
    header_.beat_life = static_cast<uint16_t>(header_.lives);
    order_stores();
  }

  HoldTable::Header& header_;
  const Clocks& clocks_;
  Time started_;
  Time waits_until_;  // On the awake clock, since an agent that stalls has asked nobody meanwhile.
  Time known_;
  Time surely_sent_;
  bool is_doubted_ = false;
  bool waits_ = false;
  bool is_outdated_ = false;
};

}  // namespace ff
