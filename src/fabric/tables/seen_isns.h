// Rule 3. A SYN passes a retired host's vote only if that host cannot have had a copy of it. A vote has room
// for its latest ISN; the earlier ones stay here for as long as their SYNs may still arrive.
#pragma once

#include "fabric/base/clocks.h"
#include "fabric/messages.h"
#include "table/flow_table.h"

namespace ff {

class SeenIsns {
 public:
  static constexpr size_t kMostForATuple = 128;  // They fit a page. More count as any.

  SeenIsns(const Hasher& hasher, const Clocks& clocks, size_t limit)
      : table_(hasher), clocks_(clocks), limit_(limit) {}

  // With no `isn`, the host may have had any SYN of the tuple so far.
  void add(const Key& key, NodeId host, std::optional<uint32_t> isn);
  // With no `isn`, whether it has any.
  bool has(const Key& key, NodeId host, std::optional<uint32_t> isn = {}) const;
  void list(const Key& key, msg::Listed& listed) const;
  void each(ShardId shard, auto&& visit) const {
    table_.select(
        shard, [](const Seen&) { return true; },
        [&](const auto& flow, const Seen& seen) {
          visit(flow, seen.host, seen.any ? std::nullopt : std::optional(uint32_t{seen.isn}));
        });
  }
  void erase(const Key& key, NodeId host);
  void erase_expired(ShardId shard);
  bool empty() const { return table_.size() == 0; }

 private:
  struct [[gnu::packed]] Seen {
    NodeId host;
    uint32_t isn;
    uint32_t until_s;
    bool any;
  };

  uint32_t now_s() const { return static_cast<uint32_t>(clocks_.now().time_since_epoch() / 1s); }

  FlowTable<Seen> table_;
  const Clocks& clocks_;
  size_t limit_;
};

}  // namespace ff
