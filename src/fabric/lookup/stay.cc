#include "fabric/lookup/stay.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "fabric/base/marks.h"

namespace ff {
namespace {

constexpr Duration kCopiesWithin = 20ms;
// Between two packets of a connection that is cut off. A longer step costs it only time.
constexpr uint32_t kLongestStep = 1U << 16;

bool is_far(uint32_t number, std::optional<uint32_t> last) {
  return last && number - *last + kLongestStep > 2 * kLongestStep;
}

}  // namespace

// The network may have shortened it.
bool Stay::ends_pause(Time at) const { return last_ && at - *last_ >= kSteadyGap - kCopiesWithin; }

void Stay::see_datagram(Time at) {
  since_ = last_ ? std::min(since_, at) : at;
  longest_gap_ = std::max(longest_gap_, at - last_.value_or(at));
  last_ = std::max(at, last_.value_or(at));
}

// Bytes that never came here went elsewhere, and so did the answer to a probe. A keepalive is one byte
// behind. Such a sign does not say when the client was away, but it was not while its IPv4 ids ran on.
bool Stay::see_segment(Time at, const Packet& packet, std::optional<uint16_t> id) {
  // A client with much in flight alternates between its oldest number and its newest.
  const std::optional<uint32_t> last_seq = seq_;
  const bool leaps = is_far(packet.seq, last_seq);
  const bool is_other =
      is_far(packet.ack, ack_) || (leaps && (!leapt_from_ || is_far(packet.seq, leapt_from_)));
  if (is_other) *this = Stay{};
  if (leaps) leapt_from_ = last_seq;
  const bool has_read_more = std::exchange(ack_, packet.ack) != packet.ack;
  seq_ = packet.seq;
  const bool none_missed = follows(id, id_);
  if (!none_missed) counted_from_ = at;
  // Its ACKs for what it has read in a pause may have gone elsewhere. Only skipped ids show that they did,
  // and so that it is a newcomer whose 2 s have just begun.
  if (has_read_more && !none_missed && ends_pause(at)) {
    const bool stays_resident = resident_ && !skips(id, id_);
    begin_anew(at);
    resident_ = stays_resident;
  }
  id_ = id;

  const auto beyond = [&](uint32_t seq) { return static_cast<int32_t>(seq - sent_up_to_.value_or(seq)); };
  if (const int32_t skipped = beyond(packet.seq); has_seen_newest_ && skipped > 1) {
    note_hole(at, packet.seq - skipped, skipped, /*is_in_resend=*/false);
  } else if (!packet.payload.empty() && skipped < 0 && !fills_hole(at, packet)) {
    note_resend(at, packet.seq);
  }
  has_seen_newest_ |= packet.end_seq() == packet.seq || sent_up_to_ == packet.seq;
  const int past_mark = mark_ ? static_cast<int16_t>(packet.seq - *mark_) : -1;
  has_seen_newest_ |= past_mark >= 0;
  if (beyond(packet.end_seq()) >= 0) sent_up_to_ = packet.end_seq();

  const bool is_stuck = note_burst(at, packet);
  if (const std::optional<Time> probed_at = std::exchange(probed_at_, std::nullopt); probed_at && !is_stuck) {
    if (at - *probed_at > answer_takes_) begin_anew(counted_from_);
    answer_takes_ = std::max(answer_takes_, at - *probed_at + kBeat);  // It may only be far away.
  }
  const bool may_have_sent = note_pause_ended(at, packet);
  if (!none_missed && !is_stuck && may_have_sent) doubt_pause(at);
  see(at, /*pause_hides_nothing=*/none_missed || is_stuck);
  // A client that resends those bytes has not been served since.
  if (lost_at_ && past_mark == 0 && !packet.payload.empty()) since_ = std::min(since_, *lost_at_);
  return is_other;
}

// A stack that answers no probe shows only its resends, which come ever more seldom.
bool Stay::note_burst(Time at, const Packet& packet) {
  if (last_ && at - *last_ < kCopiesWithin) return false;
  const std::optional<uint32_t> from =
      packet.end_seq() != packet.seq ? std::optional(packet.seq) : std::nullopt;
  return std::exchange(burst_from_, from) == packet.seq && from && at - *last_ >= kStay;
}

// It has sent nothing in a pause if it had nothing to send, and nothing new if it still resends its first
// bytes. But a probe may have made it send, even one that it was free to ignore.
bool Stay::note_pause_ended(Time at, const Packet& packet) {
  const bool has_bytes = packet.end_seq() != packet.seq;
  const bool is_stuck = has_bytes ? first_bytes_ == packet.seq : !first_bytes_;
  if (has_bytes && !first_bytes_) first_bytes_ = packet.seq;
  if (!has_bytes) may_have_answered_at_ = at;
  const std::optional<Time> answer_due = std::exchange(first_answer_due_, std::nullopt);
  return !is_stuck || (answer_due && (has_bytes || at > *answer_due));
}

void Stay::note_hole(Time at, uint32_t from, uint32_t size, bool is_in_resend) {
  const bool grows =
      hole_.missing > 0 && at - hole_.seen_at < kCopiesWithin && !hole_.is_in_resend && !is_in_resend;
  const Hole hole = grows ? hole_ : Hole{at, from, 0, is_in_resend, since_, resident_, lost_at_};
  begin_anew(counted_from_);
  hole_ = hole;
  hole_.missing += size;
}

bool Stay::fills_hole(Time at, const Packet& packet) {
  const auto offset = static_cast<int32_t>(packet.seq - hole_.from);
  if (hole_.missing == 0 || at - hole_.seen_at >= kCopiesWithin ||
      (hole_.is_in_resend ? offset > 0 : offset < 0))
    return false;
  hole_.missing -= std::min(hole_.missing, packet.end_seq() - packet.seq);
  if (hole_.missing == 0)
    std::tie(since_, resident_, lost_at_) = std::tie(hole_.since, hole_.resident, hole_.lost_at);
  return !hole_.is_in_resend;
}

// A client resends from its oldest byte that has not been acknowledged, so that moves on only if it is
// served. The segments of one burst may come in any order.
void Stay::note_resend(Time at, uint32_t seq) {
  const auto moved = static_cast<int32_t>(seq - resent_from_.value_or(seq));
  if (resent_from_ && at - resent_at_ < kCopiesWithin) {
    if (moved < 0) resent_from_ = seq;
    return;
  }
  if (moved > 0) note_hole(at, seq - moved, 1, /*is_in_resend=*/true);
  resent_from_ = seq;
  resent_at_ = at;
}

// Had a client that is here answered another probe lately, we would have seen that.
void Stay::note_probe(Time at, Duration answer_takes) {
  if (!first_answer_due_ && at < router_settles_at_)
    first_answer_due_ = at + std::max(answer_takes_, answer_takes);
  if (!last_ || probed_at_ || at - may_have_answered_at_ < kClientAnswersEvery) return;
  probed_at_ = at;
  answer_takes_ = std::max(answer_takes_, answer_takes);
}

Presence Stay::presence(Time now) const {
  return {.stayed = now - since_,
          .since_packet = now - last_.value_or(now),
          .gap = longest_gap_,
          .resident = resident_,
          .since_pause = pause_ended_at_ ? now - *pause_ended_at_ : Duration::max(),
          .has_only_acked_once = seq_ && !first_bytes_ && longest_gap_ == Duration{}};
}

void Stay::see(Time at, bool pause_hides_nothing) {
  if (!last_) {
    since_ = at;
  } else if (at <= *last_) {
    return;
  } else {
    const Duration gap = at - *last_;
    if (gap > kOutageAllowed && !pause_hides_nothing) begin_anew(at);  // It was being probed.
    if (gap > kBetweenProbes + kProbeAgainAfter + kBeat) pause_ended_at_ = at;
    if (gap >= kCopiesWithin) longest_gap_ = std::max(longest_gap_, gap);
  }
  last_ = at;
}

// A site that lowers its route sends its clients away, and gets them back when it raises it or the others
// lower theirs.
void Stay::doubt_pause(Time ended_at) {
  if (last_ && ended_at - *last_ >= kSteadyGap && *last_ < router_settles_at_) begin_anew(ended_at);
}

void Stay::begin_anew(Time at) {
  if (at > hole_.since) hole_ = {};
  if (at <= since_) return;
  since_ = at;
  resident_ = false;
  lost_at_.reset();
}

}  // namespace ff
