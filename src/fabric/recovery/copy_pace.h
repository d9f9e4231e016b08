// A table has millions of votes, and its sources can send them faster than a forwarder with players can take
// them. Their pages would then stand in the inbox before other sites' votes. So a copy that no round waits
// for asks for its shards a few at a time, and only while the forwarder keeps up.
#pragma once

#include "fabric/knowledge.h"
#include "table/pacing.h"

namespace ff {

class CopyPace {
 public:
  explicit CopyPace(const Knowledge& node) : node_(node) {}

  // Before each pass over the transfers, with the entries that have been asked for and have yet to come.
  void set_awaited(size_t entries) { awaited_ = entries; }
  // Whether a shard with about so many entries may be asked for now.
  bool take_turn(size_t entries) {
    if (awaited_ >= kMostAwaited || !allowance_.open(node_.now())) return false;
    awaited_ += entries;
    allowance_.spend(node_.now(), node_.load.behind() ? node_.load.weigh(entries) : entries);
    return true;
  }

  // A new home knows a shard's size only from the shards that it has copied.
  void note_copied(size_t entries) { usual_ = (7 * usual_.value_or(entries) + entries) / 8; }
  size_t usual_shard() const { return usual_.value_or(kFirstGuess); }

 private:
  static constexpr size_t kMostAwaited = 200'000;
  static constexpr size_t kFirstGuess = 100;

  const Knowledge& node_;
  TokenBucket allowance_{800'000, 30'000};
  size_t awaited_ = 0;
  std::optional<size_t> usual_;
};

}  // namespace ff
