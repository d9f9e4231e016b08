// A node that starts after etcd has been restored or emptied cannot tell, and would get an id that another
// has. So a node that can tell leaves a mark in the fabric's record, at the member that was its informant.
#pragma once

#include "control/registry/node_writes.h"

namespace ff {

struct LossMarker {
  void mark_loss(const etcd::Client& informant, const WentBack& loss) const;
  // A node that `is_new` may have founded its fabric in an emptied etcd. It gives way to one that is rebuilt
  // there.
  void mark_gone(const etcd::Client& informant, bool is_new = false) const;
  // True once etcd has been rebuilt. False at `ending`, or if it is the node that was misled.
  bool keep_marked(const etcd::Client& informant) const;

  const Config& config;
  Follower& follower;
  const NodeWrites& writes;
  Duration patience;
  std::stop_token ending;
  std::function<bool()> has_followed;  // The node has had a membership, and not only a kept table.
  std::function<void()> on_marked;     // The mark has been read back.
  std::function<void()> on_misled;     // It was the node's own history that was false.
  std::function<void()> give_way;

 private:
  void mark(const etcd::Client& informant, absl::FunctionRef<void(Store&)> write) const;
};

}  // namespace ff
