// A rebuild passes over homes that it cannot hear. If those lack etcd too, they go on as a past quorum, whose
// stale votes could reset a live connection. The hosts that were listed know better. So a host tells each
// monitor that lags behind a rebuild of that shard's seats.
#pragma once

#include "fabric/knowledge.h"
#include "fabric/tables/hold_table.h"
#include "fabric/transport/transport.h"

namespace ff {

class RebuildNews {
 public:
  RebuildNews(const Knowledge& node, Transport& transport, HoldTable& table)
      : node_(node), transport_(transport), table_(table) {}

  void on_view(Peer& monitor, const msg::View& view);

 private:
  struct Lagging {
    Revision covers = Revision::kNone;
    Time since{};
    uint32_t shards_told = 0;
  };

  const Knowledge& node_;
  Transport& transport_;
  HoldTable& table_;
  absl::flat_hash_map<NodeId, Lagging> lagging_;
  Revision newest_seating_ = Revision::kNone;
};

}  // namespace ff
