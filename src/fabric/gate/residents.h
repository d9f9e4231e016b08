// With address affinity, the homes must know which client addresses a host has. A home that is new, or was
// out of reach, has missed the notices, so the gate's sweep repeats them. It repeats a new hold's at once,
// since any notice may be lost.
#pragma once

#include "fabric/knowledge.h"
#include "fabric/tables/hold.h"
#include "table/pacing.h"

namespace ff {

class Residents {
 public:
  Residents(const Knowledge& node, const Sweeper& sweeper) : node_(node), sweeper_(sweeper) {}

  // Tells the homes whose seats are newer than `before` which addresses this host has.
  void on_new_seats(Revision before);
  void notice_returns();
  void note_newest(uint32_t hold_id);
  // Whether the sweep should announce this hold's address in its present lap.
  bool is_due(const Hold& hold) const;
  void serialize(Archive& archive);

 private:
  bool is_young(const Hold& hold) const;
  bool has_new_home(const Hold& hold) const;

  const Knowledge& node_;
  const Sweeper& sweeper_;
  Revision told_seats_ = Revision::kNone;
  uint32_t tell_until_lap_ = 0;
  // The newest hold's number as the last lap began, and as this one did.
  std::array<uint32_t, 2> newest_{};
  std::optional<uint32_t> noted_lap_;
  uint64_t changes_seen_ = 0;
  std::vector<NodeId> missed_forwarders_;
};

}  // namespace ff
