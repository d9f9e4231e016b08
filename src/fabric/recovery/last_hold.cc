#include "fabric/recovery/last_hold.h"

namespace ff {
namespace {

// A new agent leaves out so many numbers, so that its own holds are not taken for those that its table lacks.
constexpr uint32_t kSkippedHoldIds = 1 << 16;
constexpr size_t kForwardersAskedAtOnce = 128;
constexpr Duration kBetweenLastHoldLaps = 2 * kLongestTrip + kBeat;

// The numbers wrap round.
bool is_given_after(HoldId hold, uint32_t other) {
  return static_cast<int32_t>(static_cast<uint32_t>(hold) - other) > 0;
}

}  // namespace

// A table that lacks an older hold has run out by itself.
bool LastHolds::is_recent(const Last& last) const {
  return last.hold != HoldId::kNone && node_.now() - last.heard_at <= kFenceAfter;
}

void LastHolds::note(Route route) {
  if (route.hold == HoldId::kNone) return;
  Last& last = last_[route.host];
  if (is_given_after(route.hold, static_cast<uint32_t>(last.hold)) || !is_recent(last))
    last = {route.hold, node_.now()};
}

bool LastHolds::is_lost(Route route) const {
  const auto kept = kept_.find(route.host);
  return kept != kept_.end() && route.hold != HoldId::kNone &&
         static_cast<uint32_t>(route.hold) - static_cast<uint32_t>(kept->second) - 1 < kSkippedHoldIds;
}

void LastHolds::tick() {
  if (!kept_.empty() && node_.now() - since_ > kFenceAfter + kLinger) kept_.clear();
}

void LastHolds::on_question(Peer& from, const msg::LastHold& kept) {
  if (kept.is_doubted && node_.now() - since_ <= kFenceAfter) {
    kept_[from.info.id] = kept.hold;
    news_until_ = node_.now() + kMargin;
  }
  const auto last = last_.find(from.info.id);
  const bool is_known = last != last_.end() && is_recent(last->second);
  transport_.send(from, msg::LastHold{is_known ? last->second.hold : HoldId::kNone});
}

void LastHolds::forget_old() {
  absl::erase_if(last_, [&](const auto& entry) { return !is_recent(entry.second); });
}

void LastHoldCheck::begin() {
  kept_ = header_.last_hold_id;
  header_.last_hold_id += kSkippedHoldIds;
  asks_until_ = node_.now() + kFenceAfter;
}

void LastHoldCheck::ask() {
  if (node_.now() >= asks_until_) return;
  if (unasked_.empty() && node_.now() >= next_lap_at_) {
    const auto add = [&](NodeId id) {
      if (!answered_.contains(id)) unasked_.push_back(id);
    };
    std::ranges::for_each(node_.peers.unlisted(), add);
    if (const Membership* membership = node_.peers.membership()) {
      for (const SiteMembers& site : membership->sites) {
        for (const ForwarderRecord& forwarder : *site.forwarders) add(forwarder.node.id);
      }
      next_lap_at_ = node_.now() + kBetweenLastHoldLaps;
    }
  }
  for (size_t asked = 0; asked < kForwardersAskedAtOnce && !unasked_.empty(); ++asked) {
    if (Peer* forwarder = node_.peers.find(unasked_.back()))
      transport_.send(*forwarder, msg::LastHold{HoldId{kept_}, header_.keeps_udp_votes_s > 0});
    unasked_.pop_back();
  }
}

// Until the gate opens, the holds under our id may be another host's.
bool LastHoldCheck::exposes_table(const Peer& from, const msg::LastHold& last) {
  if (node_.now() >= asks_until_) return false;
  answered_[from.info.id] = true;
  if (!header_.minimums_read || last.hold == HoldId::kNone || !is_given_after(last.hold, kept_)) return false;
  return !is_given_after(last.hold, kept_ + kSkippedHoldIds) ||
         is_given_after(last.hold, header_.last_hold_id);
}

}  // namespace ff
