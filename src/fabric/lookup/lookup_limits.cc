#include "fabric/lookup/lookup_limits.h"

#include "fabric/lookup/case.h"

namespace ff {
namespace {

constexpr Duration kClientAnswersWithin = 300ms;
constexpr Duration kProbesRequiredFor = 1s;

}  // namespace

bool LookupLimits::seen_before(const Key& key) {
  const auto tag = static_cast<uint32_t>(key.hash >> 32);
  return std::exchange(sighted_[key.hash], tag) == tag;
}

bool LookupLimits::allow_unknown(const Key& key) {
  return (seen_before(key) && repeated_.take(node_.now())) || unknown_.take(node_.now());
}

// An unknown UDP tuple is a new flow, and would leave the site whatever the local home said.
Time LookupLimits::hold_unvouched(Case& open_case) {
  const Time now = node_.now();
  Unvouched& lookup = open_case.unvouched;
  if (open_case.key.flow.is_tcp() && requires_probes()) {
    // The owner of a forged address answers a probe too, but with a RST.
    if (!lookup.challenged && open_case.has_evidence()) lookup.seen_twice |= seen_before(open_case.key);
    if (!lookup.seen_twice || !repeated_waste_.open(now)) return probe_first(open_case);
  }
  lookup.trusted = open_case.key.flow.is_tcp();
  return unvouched_.take(now) || allow_unknown(open_case.key) ? Time::max() : now;
}

Time LookupLimits::probe_first(Case& open_case) {
  Unvouched& lookup = open_case.unvouched;
  if (!lookup.challenged && !lookup.seen_twice && open_case.evidence && probes_.take(node_.now())) {
    lookup.challenged = true;
    node_.notifier.probe_sender(open_case.key.flow, open_case.evidence->seq, open_case.evidence->ack,
                                Counter::kProbeAddressProof);
  }
  const Time until = open_case.opened_at + kClientAnswersWithin;
  if (lookup.challenged && node_.now() < until) return until;
  note_waste();
  return node_.now();
}

void LookupLimits::on_vain(Case& open_case) {
  if (!std::exchange(open_case.unvouched.trusted, false)) return;
  if (open_case.unvouched.seen_twice) repeated_waste_.spend(node_.now(), 1);
  note_waste();
}

void LookupLimits::note_waste() {
  if (!waste_.take(node_.now())) probes_required_until_ = node_.now() + kProbesRequiredFor;
}

}  // namespace ff
