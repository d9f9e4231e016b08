#include "fabric/peers/loss_check.h"

namespace ff {
namespace {

constexpr Duration kLongestTrial = 2s;
constexpr Duration kBetweenTrialQuestions = kBeat / 2;
constexpr uint64_t kFirstProbes = 200;
constexpr uint64_t kProbesForEachLoss = 50;
constexpr uint64_t kMostProbes = 800;
constexpr int64_t kMostProbesAtOnce = 5;  // A burst would share one fate.

constexpr Duration kStaleAfter = 1500ms;
constexpr Duration kFirstHold = 5s;
constexpr Duration kLongestHold = 80s;
constexpr uint64_t kToleratedAfterLoss = 2;  // In percent. A path near the limit must not come and go.

constexpr uint64_t kSampleForARate = 128 * LossTest::kOne;
constexpr uint64_t kLongestSample = 1024 * LossTest::kOne;
constexpr uint64_t kLeastWeightOfAReport = 64;

}  // namespace

bool LossCheck::on_report(const msg::Arrivals& report, Time now, bool another_cause) {
  if (report.sent < last_.sent) return false;
  const msg::Arrivals before = std::exchange(last_, report);
  reported_at_ = now;
  // Its sender's successor counts from 0.
  if (report.tally.missing < before.tally.missing || report.tally.of_others < before.tally.of_others ||
      report.tally.of_liveness < before.tally.of_liveness)
    return false;
  const LossTest::Sample sample = sample_since(before);
  if (another_cause) {
    acquit();
  } else if (!std::exchange(awaits_first_report_, false)) {
    seen_ = {seen_.sent + sample.sent, seen_.lost + sample.lost};
    while (seen_.sent > kLongestSample) seen_ = {seen_.sent / 2, seen_.lost / 2};
    conclude(test_.add(sample, now, is_lossy_ ? kToleratedAfterLoss : LossTest::kToleratedPercent), now);
  }
  if (report.tally.missing == before.tally.missing) return false;
  lost_at_ = now;
  is_stale_ = false;
  return true;
}

void LossCheck::acquit() { last_ = std::exchange(*this, {}).last_; }

void LossCheck::review(bool has_been_left, Time now) {
  if (!is_lossy_ || has_been_left || now - lost_at_ < kStaleAfter) return;
  is_stale_ = true;
  // By then the other paths' verdicts are stale too.
  if (now - lost_at_ >= 2 * kStaleAfter) next_trial_at_ = std::min(next_trial_at_, now);
}

LossTest::Sample LossCheck::sample_since(const msg::Arrivals& before) {
  const auto more = [&](uint64_t msg::Tally::* count) {
    return std::min<uint64_t>(last_.tally.*count - before.tally.*count, 1 << 24) * LossTest::kOne;
  };
  // That a datagram has arrived says little if it was sent twice.
  if (const uint64_t all = sent_once_ + sent_twice_; all > 0)
    percent_sent_once_ = 100 * uint64_t{sent_once_} / all;
  sent_once_ = sent_twice_ = sent_by_last_probe_ = 0;
  const uint64_t lost = more(&msg::Tally::missing);
  const uint64_t sent =
      lost + more(&msg::Tally::of_liveness) + more(&msg::Tally::of_others) * percent_sent_once_ / 100;
  // Datagrams that travel together are lost together, so a millisecond's count as one.
  const uint64_t most = std::max((last_.sent - before.sent) / 1000, kLeastWeightOfAReport) * LossTest::kOne;
  return sent <= most ? LossTest::Sample{sent, lost} : LossTest::Sample{most, lost * most / sent};
}

void LossCheck::conclude(LossTest::Outcome outcome, Time now) {
  if (outcome == LossTest::Outcome::kLossy) {
    if (!std::exchange(is_lossy_, true))
      hold_ = std::clamp(now - next_trial_at_ < kLongestHold ? 2 * hold_ : 0s, kFirstHold, kLongestHold);
    next_trial_at_ = now + hold_;
  } else if (outcome == LossTest::Outcome::kSound && now >= next_trial_at_) {
    is_lossy_ = is_stale_ = false;
    is_proven_ |= is_on_trial(now);
    seen_ = {};
    trial_ends_at_ = {};
  }
  if (now < next_trial_at_ && seen_.sent >= kSampleForARate) trial_ends_at_ = {};
}

void LossCheck::begin_trial(Time now) {
  trial_ends_at_ = now + kLongestTrial;
  probed_at_ = now;
  probes_sent_ = 0;
  if (is_lossy_) {
    test_ = {};  // It has already waited for its old losses.
  } else {
    test_.forget_credit();
    seen_ = {};
  }
  awaits_first_report_ = now - reported_at_ > kBeat;  // It would tell of the time before the trial.
}

size_t LossCheck::take_probes(Time now) {
  const int64_t due = (now - probed_at_) / kBetweenProbes;
  if (due == 0 ||
      probes_sent_ >= std::min(kFirstProbes + seen_.lost / LossTest::kOne * kProbesForEachLoss, kMostProbes))
    return 0;
  probed_at_ += due * kBetweenProbes;
  const int64_t others = sent_once_ - std::exchange(sent_by_last_probe_, sent_once_);
  const auto probes = static_cast<size_t>(std::clamp<int64_t>(due - others, 0, kMostProbesAtOnce));
  probes_sent_ += probes;
  return probes;
}

bool LossCheck::take_turn_to_ask(Time now) {
  if (now - asked_at_ < kBetweenTrialQuestions) return false;
  asked_at_ = now;
  return true;
}

uint8_t LossCheck::loss() const {
  if (!is_lossy_) return is_proven_ ? 0 : msg::kLossUnknown;
  if (is_stale_ || seen_.sent < kSampleForARate) return msg::kLossUnknown;
  return static_cast<uint8_t>(std::clamp<uint64_t>(100 * seen_.lost / seen_.sent,
                                                   LossTest::kToleratedPercent + 1, msg::kUseless - 1));
}

}  // namespace ff
