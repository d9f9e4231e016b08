#include "lab/traffic/doubles.h"

#include "lab/traffic/draws.h"

namespace ff::lab {
namespace {

constexpr Duration kGeneration = 15s;

uint64_t hash_of_datagram(const Message& datagram) {
  const uint64_t kind = uint64_t{datagram.flags} << 1 | (datagram.tag.is_last ? 1 : 0);
  return hash_of(hash_of(scramble(datagram.tag.conn), datagram.seq), kind);
}

}  // namespace

bool is_copied(const Message& datagram, const Scenario& scenario) {
  const double share = scenario.topology.duplicate;
  return share > 0 && share_of(hash_of(hash_of_datagram(datagram), scenario.seed)) < share;
}

bool Doubles::is_again(const Message& datagram, uint32_t* next, Time now) {
  if (now >= turns_at_) grow_older(now);
  if (next == nullptr) next = next_of_ended(datagram.tag.conn);
  if (next == nullptr || datagram.is_opening() || datagram.tag.is_last) return is_remembered(datagram);
  if (datagram.seq < *next) return !fills_gap(datagram);
  if (datagram.seq > *next) gaps_[datagram.tag.conn].push_back({*next, datagram.seq});
  *next = datagram.seq + 1;
  return false;
}

void Doubles::grow_older(Time now) {
  for (const auto& [conn, next] : older_.ended) gaps_.erase(conn);
  older_ = std::exchange(newer_, {});
  turns_at_ = now + kGeneration;
}

uint32_t* Doubles::next_of_ended(ConnId conn) {
  for (Generation* generation : {&newer_, &older_}) {
    if (const auto found = generation->ended.find(conn); found != generation->ended.end())
      return &found->second;
  }
  return nullptr;
}

bool Doubles::fills_gap(const Message& datagram) {
  const auto found = gaps_.find(datagram.tag.conn);
  if (found == gaps_.end()) return false;
  std::vector<Gap>& gaps = found->second;
  const uint32_t seq = datagram.seq;
  const auto gap = std::ranges::find_if(gaps, [&](Gap one) { return one.first <= seq && seq < one.end; });
  if (gap == gaps.end()) return false;
  const Gap before{std::exchange(gap->first, seq + 1), seq};
  if (before.first < before.end) gaps.push_back(before);
  return true;
}

// A greeting or goodbye that its client sends again has another time.
bool Doubles::is_remembered(const Message& datagram) {
  const uint64_t hash = hash_of(hash_of_datagram(datagram), datagram.tag.sent.time_since_epoch().count());
  return older_.hashes.contains(hash) || !newer_.hashes.insert(hash).second;
}

}  // namespace ff::lab
