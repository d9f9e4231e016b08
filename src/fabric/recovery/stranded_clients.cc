#include "fabric/recovery/stranded_clients.h"

namespace ff {

bool Senders::renew(const Flow& flow, Time now) {
  if (heard_at_.empty()) return false;
  const auto found = heard_at_.find(flow);
  if (found == heard_at_.end() || now - found->second > kUdpIdle) return false;
  found->second = now;
  return true;
}

void Senders::tick(Time now) {
  if (heard_at_.empty() || now - swept_at_ < kLinger) return;
  swept_at_ = now;
  absl::erase_if(heard_at_, [&](const auto& one) { return now - one.second > kUdpIdle; });
}

// A short split is no worse than a lost packet.
void StrandedClients::tick() {
  const Time now = node_.clocks.awake();
  if (node_.peers.has_quorum() && !node_.peers.out_of_touch()) in_touch_at_ = now;
  is_cut_off_ = now - in_touch_at_ >= kLinger;
  senders_.tick(now);
}

bool ForgottenFlows::may_include(const msg::Propose& propose) {
  if (propose.isn != msg::kStranded || !any()) return denied_.renew(propose.flow, node_.clocks.awake());
  denied_.add(propose.flow, node_.clocks.awake());
  return true;
}

void ForgottenFlows::tick() {
  if (any() && node_.peers.misses_a_site()) note_some();
  denied_.tick(node_.clocks.awake());
}

}  // namespace ff
