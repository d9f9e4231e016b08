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

  // The table was kept. Before the first beat, like the next.
  void check() { is_checked_ = asks_own_site_ = awaits_answer_ = true; }
  // And nothing on this machine shows that it is the latest.
  void doubt() { waits_ = true; }
  // For its own site's first view, or for as long as that takes if any monitor has one.
  bool waits() const { return waits_; }
  // No monitor has had its say yet, however long that has taken.
  bool awaits_answer() const { return awaits_answer_; }
  bool is_trusted() const { return !waits_ && !is_outdated_; }
  bool is_outdated() const { return is_outdated_; }
  void note_outdated() { is_outdated_ = awaits_answer_ = true; }
  Time known() const { return known_; }
  // The table's last agent sent a beat then, or later.
  Time surely_sent() const { return surely_sent_; }

  // The times for the next beat. A later one than the table's would replace a monitor's own.
  struct Stamps {
    Time own_site;
    Time other_sites;
  };
  Stamps stamp() {
    const Time now = clocks_.now();
    waits_ = waits_ && is_early();
    const Time own_site = asks_own_site_ ? std::min(known_, now) : now;
    const Time other_sites = is_early() ? own_site : now;
    note(other_sites);
    return {own_site, other_sites};
  }

  // Another site's monitor may have had only earlier beats, so its word counts only if ours are silent.
  void on_view(const msg::View& view, bool is_local) {
    if (!is_checked_ || view.touched == 0 || is_outdated_) return;
    const Time heard = from_wire(view.touched);
    if (heard > known_ && heard < started_) return note_outdated();
    if (is_local) waits_ = asks_own_site_ = false;
    if (is_local || heard >= started_ + kSuspectAfter) awaits_answer_ = false;
  }

  void serialize(Archive& archive) { archive(started_, known_, is_checked_, asks_own_site_, awaits_answer_); }

 private:
  bool is_early() const { return clocks_.awake() < waits_until_; }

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
  bool is_checked_ = false;
  bool asks_own_site_ = false;
  bool awaits_answer_ = false;
  bool waits_ = false;
  bool is_outdated_ = false;
};

}  // namespace ff
