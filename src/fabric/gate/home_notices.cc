#include "fabric/gate/home_notices.h"

#include "fabric/base/invariant.h"
#include "fabric/cluster/affinity.h"

namespace ff {
namespace {

constexpr Duration kServerAnswersWithin = 2ms;
constexpr size_t kMostRefused = 4096;  // The homes' audits find the rest.

}  // namespace

template <typename Message>
void HomeNotices::tell_homes(const Hold& hold, const Message& message) {
  Peer* home = view_.spreader(node_.hasher.key(hold.flow).shard);
  home != nullptr ? node_.transport.send(*home, message) : node_.transport.send(hold.via, message);
}

void HomeNotices::announce(const Hold& hold) {
  tell_homes(hold, msg::Routed{hold.flow, {node_.self.id, hold.id}, true, hold.isns()});
}

void HomeNotices::announce_unless_answered(const Hold& hold) {
  unanswered_.push_back({node_.now() + kServerAnswersWithin, &hold, hold.id});
}

Time HomeNotices::announce_unanswered() {
  for (; !unanswered_.empty(); unanswered_.pop_front()) {
    const auto& [due, hold, id] = unanswered_.front();
    if (hold->id != id || hold->isns().known) continue;
    if (due > node_.now()) return due;
    announce(*hold);
  }
  return Time::max();
}

void HomeNotices::announce_resident(const Hold& hold) {
  const std::optional<Key> address = address_key(node_, hold.flow);
  if (!address) return;
  const Peer* home = view_.spreader(address->shard);
  node_.transport.send(home != nullptr ? home->info.id : hold.via,
                       msg::Resident{hold.flow, node_.self.id, true});
}

void HomeNotices::announce_close(const Hold& hold) {
  tell_homes(hold, msg::Finished{hold.flow, node_.self.id, hold.flow.is_tcp() ? hold.isn : 0, true,
                                 seal_of(hold, node_.clocks)});
}

void HomeNotices::announce_half_open(const Hold& hold, bool is_so) {
  tell_homes(hold, msg::HalfOpen{hold.flow, {node_.self.id, hold.id}, is_so, true});
}

// A second's flows lie together in the table, so the sweep finds them all at once. Told at that pace, their
// homes would fall behind until they suspected each other.
Time HomeNotices::announce_quiet() {
  for (; !gone_quiet_.empty() && quiet_notices_.take(node_.now()); gone_quiet_.pop_front()) {
    const auto [hold, id] = gone_quiet_.front();
    if (hold->id == id && hold->is_quiet_udp()) announce_close(*hold);
  }
  return gone_quiet_.empty() ? Time::max() : quiet_notices_.opens_at() + 1ms;
}

void HomeNotices::release(const Key& key, Ballot floor) {
  invariant(table_.find(key) == nullptr, "rule 6: a host releases only a tuple that it does not hold");
  if (!kept_votes_.may_free(key.flow)) return;
  if (Peer* home = view_.spreader(key.shard))
    node_.transport.send(*home, msg::Release{key.flow, node_.self.id, floor, true});
}

// The refused packet's votes would lead the client's next try here too, and can be released once the floor
// has passed them.
void HomeNotices::release_later(const Key& key) {
  if (refused_.size() < kMostRefused) refused_.emplace_back(node_.now() + kFloorLag + kBeat, key);
}

void HomeNotices::release_refused() {
  for (; !refused_.empty() && refused_.front().first <= node_.now(); refused_.pop_front()) {
    const Key& key = refused_.front().second;
    if (table_.find(key) == nullptr) release(key);
  }
}

}  // namespace ff
