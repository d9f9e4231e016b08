// The hosts that have the client addresses of this home's shards. See cluster/affinity.h.
#pragma once

#include "fabric/cluster/seats.h"
#include "table/flow_table.h"
#include "table/pacing.h"

namespace ff {

class Residents {
 public:
  Residents(const Knowledge& node, Seats& seats) : node_(node), seats_(seats) {}

  void on_resident(const msg::Resident& resident);
  NodeId host_of(const Key& address) const;  // Or kNone.
  // A live home of the flow's address: this site's, unless that is new or was cut off. Null if there is none,
  // or no affinity.
  Peer* home_for(const Flow& flow) const;
  Time tick();

  // A handover, in the manner of VoteCopier.
  bool save_slice(Archive& archive);
  void load_slice(Archive& archive);
  void abandon_handover();

 private:
  struct [[gnu::packed]] Entry {
    NodeId host;
    Time::rep heard_at;
  };

  struct Carried {
    Flow address;
    NodeId host;
    Time heard_at;
  };

  const Knowledge& node_;
  Seats& seats_;
  FlowTable<Entry> table_{node_.hasher};
  Sweeper sweeper_{node_.settings.shards, 30s, 1'000'000};
  uint64_t changes_seen_ = 0;
  Time changed_at_{};
  Time lacks_news_until_{};
  Revision seasoned_ = Revision::kNone;  // The holders of seats up to here have heard from the gates.
  uint32_t saved_shards_ = 0;
  std::vector<Key> changed_;  // In those shards, since the last slice.
};

}  // namespace ff
