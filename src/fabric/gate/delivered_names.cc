#include "fabric/gate/delivered_names.h"

#include "hashing/mix.h"

namespace ff {

bool DeliveredNames::add(const Key& key, DatagramName name, bool is_first_of_hold) {
  if (!name) return true;
  const uint64_t hash = remix(remix(key.hash ^ name.id) + name.at_ms);
  if (newer_.hashes.contains(hash) || older_.hashes.contains(hash)) return false;
  if (name.at_ms <= forgotten_until_ms_ && !is_first_of_hold) {
    node_.counters.add(Counter::kDropTooOld);
    return false;
  }
  if (newer_.hashes.size() >= kMostInGeneration) forget_older();
  newer_.hashes.insert(hash);
  newer_.latest_ms = std::max(newer_.latest_ms, name.at_ms);
  return true;
}

void DeliveredNames::forget_until(Ballot ballot) {
  forgotten_until_ms_ = std::max(forgotten_until_ms_, static_cast<uint64_t>(ballot));
}

void DeliveredNames::tick() {
  if (node_.clocks.awake() >= turns_at_) forget_older();
}

void DeliveredNames::forget_older() {
  forget_until(Ballot{older_.latest_ms});
  older_ = std::exchange(newer_, {});
  turns_at_ = node_.clocks.awake() + kMargin;
}

void DeliveredNames::serialize(Archive& archive) { archive(newer_, older_, forgotten_until_ms_, turns_at_); }

void DeliveredNames::Generation::serialize(Archive& archive) {
  std::vector<uint64_t> listed(hashes.begin(), hashes.end());
  archive(listed, latest_ms);
  if (archive.loading()) hashes.insert(listed.begin(), listed.end());
}

}  // namespace ff
