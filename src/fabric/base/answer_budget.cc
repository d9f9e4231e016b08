#include "fabric/base/answer_budget.h"

#include <utility>

#include "hashing/mix.h"
#include "table/shared_slots.h"

namespace ff {
namespace {

constexpr size_t kMostCreditBytes = 1024;

uint64_t name_of_flow(const Flow& flow) { return SlotKey::of(flow).wide_hash(0); }

uint64_t name_of_network(const IpAddress& client) {
  return remix(client.is_v4() ? client.low32() | 0xff : load_be<uint64_t>(client.bytes.data()) | 0xffff);
}

}  // namespace

// A quarter is kept back, so that a flood gets less than it has sent even with the allowances.
void AnswerBudget::earn(const Flow& flow, size_t packet_bytes) {
  size_t& credit = credits_[name_of_flow(flow)];
  credit = std::min(credit + packet_bytes * 3 / 4, kMostCreditBytes);
}

bool AnswerBudget::spend(const Flow& flow, size_t bytes, Kind kind, Time now) {
  size_t& credit = credits_[name_of_flow(flow)];
  if (credit >= bytes) {
    credit -= bytes;
    return true;
  }
  std::optional<TokenBucket>& own = networks_[name_of_network(flow.client.address)].allowances[kind];
  if (!own) own.emplace(kNetworkPerSecond, kNetworkBurst);
  const bool shares = kind == kExtra || !is_known_(flow);
  if (!own->open(now) || (shares && !shared_[kind].open(now))) return false;
  const size_t lacking = bytes - std::exchange(credit, 0);
  own->spend(now, lacking);
  if (shares) shared_[kind].spend(now, lacking);
  return true;
}

}  // namespace ff
