#include "membership/closed_tuples.h"

#include <absl/container/flat_hash_set.h>

namespace ff {

std::vector<ClosedTuple> edited(std::vector<ClosedTuple> tuples, const EditClosedTuples& edit) {
  const absl::flat_hash_set<Flow> removed(edit.removed.begin(), edit.removed.end());
  std::erase_if(tuples, [&](const ClosedTuple& one) { return removed.contains(one.flow); });
  absl::flat_hash_set<Flow> listed;
  for (const ClosedTuple& one : tuples) listed.insert(one.flow);
  for (const ClosedTuple& one : edit.added) {
    if (tuples.size() < kMostClosedTuples && listed.insert(one.flow).second) tuples.push_back(one);
  }
  return tuples;
}

}  // namespace ff
