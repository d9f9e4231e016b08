#include "fabric/lookup/passed_packets.h"

namespace ff {
namespace {

constexpr size_t kPassedPerTick = 4096;

}  // namespace

uint64_t PassedPackets::keep(const Packet& packet, Time received, NodeId host) {
  if (passed_.full()) return 0;
  const bool is_held = host != NodeId::kNone;
  if (is_held) awaited_.insert(host);
  return passed_.push({clocks_.awake(), received, host, is_held ? State::kHeld : State::kAsked},
                      packet.bytes);
}

const PassedPackets::Passed* PassedPackets::hold(uint64_t id, NodeId host) {
  Passed* kept = passed_.find(id);
  if (kept == nullptr || kept->state != State::kAsked) return nullptr;
  kept->state = State::kHeld;
  kept->host = host;
  if (resets_.is_worth_waiting_for(host)) {
    awaited_.insert(host);
  } else {
    review_at_ = std::min(review_at_, clocks_.now() + kBeat);  // By then one of the two has heard the news.
  }
  return kept;
}

const PassedPackets::Passed* PassedPackets::settle(uint64_t id) {
  Passed* passed = passed_.find(id);
  return passed != nullptr && std::exchange(passed->state, State::kDone) != State::kDone ? passed : nullptr;
}

Time PassedPackets::take_overdue(Duration patience, Take overdue) {
  answered_up_to_ = std::max(answered_up_to_, passed_.first_id());
  for (; Passed* passed = passed_.find(answered_up_to_); ++answered_up_to_) {
    if (passed->state != State::kAsked) continue;
    const Duration waited = clocks_.awake() - passed->at;
    if (waited < patience) return clocks_.now() + patience - waited;
    overdue(*settle(answered_up_to_));
  }
  return Time::max();
}

Time PassedPackets::take_released(Take released) {
  const bool has_news =
      absl::erase_if(awaited_, [&](NodeId host) { return !resets_.is_worth_waiting_for(host); }) > 0;
  if (has_news || clocks_.now() >= review_at_) {
    reviewed_up_to_ = 0;
    review_at_ = Time::max();
  }
  reviewed_up_to_ = std::max(reviewed_up_to_, passed_.first_id());
  for (size_t done = 0; Passed* passed = passed_.find(reviewed_up_to_); ++reviewed_up_to_) {
    if (++done > kPassedPerTick) return clocks_.now();
    if (passed->state != State::kHeld) continue;
    if (resets_.is_worth_waiting_for(passed->host)) {
      awaited_.insert(passed->host);
      continue;
    }
    if (!pace_.take(clocks_.now())) return pace_.opens_at() + 1ms;
    released(*settle(reviewed_up_to_));
  }
  reviewed_up_to_ = UINT64_MAX;
  return review_at_;
}

void PassedPackets::drop_old() {
  for (size_t done = 0; done < kPassedPerTick && passed_.first_id() < answered_up_to_;
       ++done, passed_.pop()) {
    if (passed_.front().state != State::kHeld) continue;
    if (clocks_.now() - passed_.front().received < kMovedPacketLasts) return;
    counters_.add(Counter::kDropNoRoute);
  }
  if (passed_.empty()) awaited_.clear();
}

Time PassedPackets::tick(Duration patience, Take overdue, Take released) {
  if (passed_.empty()) return Time::max();
  const Time review_due = take_released(released);
  const Time answer_due = take_overdue(patience, overdue);
  drop_old();
  return std::min(review_due, answer_due);
}

void PassedPackets::serialize(Archive& archive) {
  archive(passed_);
  if (archive.loading()) review_at_ = {};
}

}  // namespace ff
