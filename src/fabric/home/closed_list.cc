#include "fabric/home/closed_list.h"

namespace ff {
namespace {

// Most clients have given up by then. Until its host is forgotten, a rebuild waits for it anyway.
constexpr Duration kListedAfter = 30s;
static_assert(kListedAfter < kRetirementWait / 2);

}  // namespace

void ClosedList::on_membership(const Membership& membership) {
  if (std::exchange(listed_, membership.closed) == membership.closed) return;
  const auto before = std::exchange(wanted_at_, {});
  by_shard_.clear();
  for (const ClosedTuple& tuple : listed_->tuples) {
    by_shard_[node_.hasher.key(tuple.flow).shard].push_back(tuple);
    const auto known = before.find(tuple.flow);
    wanted_at_[tuple.flow] = known != before.end() ? known->second : node_.now();
  }
}

void ClosedList::recall(ShardId shard) {
  const auto found = by_shard_.find(shard);
  if (found == by_shard_.end()) return;
  for (const ClosedTuple& tuple : found->second) {
    if (node_.peers.retired(tuple.host)) auditor_.presume(node_.hasher.key(tuple.flow), tuple.host);
  }
}

std::optional<EditClosedTuples> ClosedList::take_edit() {
  if (!timer_.due(node_.now())) return std::nullopt;
  EditClosedTuples edit{.removed = find_lapsed()};
  edit.added = find_unlisted(kMostClosedTuples - listed_->tuples.size() + edit.removed.size());
  if (edit.added.empty() && edit.removed.empty()) return std::nullopt;
  return edit;
}

// If another home still hears one, it lists it again.
std::vector<Flow> ClosedList::find_lapsed() {
  std::vector<Flow> lapsed;
  for (const ClosedTuple& tuple : listed_->tuples) {
    Time& wanted_at = wanted_at_[tuple.flow];
    if (const auto heard = auditor_.heard_at().find(tuple.flow); heard != auditor_.heard_at().end()) {
      wanted_at = heard->second;
    } else if (!seats_.mine(node_.hasher.key(tuple.flow).shard)) {
      wanted_at = node_.now();
    } else if (node_.now() - wanted_at > kRetirementWait && !auditor_.may_be_in_use(tuple.flow)) {
      lapsed.push_back(tuple.flow);
    }
  }
  return lapsed;
}

std::vector<ClosedTuple> ClosedList::find_unlisted(size_t room) {
  absl::erase_if(wanted_since_,
                 [&](const auto& one) { return !auditor_.wanted_hosts().contains(one.first); });
  absl::flat_hash_set<NodeId> due;
  for (const auto& [host, heard_at] : auditor_.wanted_hosts()) {
    const Time since = wanted_since_.try_emplace(host, node_.now()).first->second;
    if (node_.peers.forgotten(host) || node_.now() - since >= kListedAfter) due.insert(host);
  }
  std::vector<ClosedTuple> unlisted;
  if (due.empty()) return unlisted;
  for (const auto& [flow, heard_at] : auditor_.heard_at()) {
    if (unlisted.size() == room) break;
    if (wanted_at_.contains(flow)) continue;
    const Vote* vote = votes_.table().find(node_.hasher.key(flow),
                                           [&](const Vote& one) { return due.contains(NodeId{one.host}); });
    if (vote != nullptr) unlisted.push_back({flow, vote->host});
  }
  // A hash map's order would keep a seed from replaying its run.
  std::ranges::sort(unlisted, {}, [&](const ClosedTuple& one) { return node_.hasher.key(one.flow).hash; });
  return unlisted;
}

}  // namespace ff
