// Rule 15. All nodes must find a tuple's votes, and no two of them read a new map of networks at the same
// moment. So a map comes into force in steps, each of which is written only once every host is ready for the
// one before. Nodes at neighbouring steps can work together, and a fabric may stay at any step for ever.
#pragma once

#include <array>
#include <memory>
#include <string_view>

#include "membership/ids.h"

namespace ff {

class NetworkMap;

enum class MapStage : uint8_t {
  kSettled,
  kStaged,     // The nodes fetch the next map.
  kJoint,      // A round must win in the tuple's shard by each map.
  kRecording,  // Gates admit only such rounds, and record their holds in the next map's shards.
  kSwitched,   // Lookups go by the next map.
};

// Counts the stages of all moves. It is 0 in a fabric that has never had a map.
enum class MapStep : uint16_t { kNone = 0 };
constexpr int kStepsOfAMove = 5;
constexpr std::array<std::string_view, kStepsOfAMove> kMoveStageNames{"settled", "staged", "joint",
                                                                      "recording", "switched"};

constexpr MapStep operator+(MapStep step, int more) {
  return static_cast<MapStep>(static_cast<int>(step) + more);
}
constexpr MapStage stage_of(MapStep step) {
  return static_cast<MapStage>(static_cast<int>(step) % kStepsOfAMove);
}

struct ShardMapping {
  using Map = std::shared_ptr<const NetworkMap>;

  MapStep step = MapStep::kNone;
  Revision since = Revision::kNone;
  Map map{};   // The last that has settled, if any.
  Map next{};  // In a move. While that is only staged, a node may have yet to fetch it.

  static ShardMapping founded_with(Map first) {
    return {.step = MapStep{kStepsOfAMove}, .map = std::move(first)};
  }

  MapStage stage() const { return stage_of(step); }
  bool lacks_next() const { return stage() != MapStage::kSettled && !next; }
  bool is_joint() const { return stage() >= MapStage::kJoint; }
  // The map by which tuples are looked up, and the other. They are the same unless the move is joint.
  const NetworkMap* leading() const { return stage() == MapStage::kSwitched ? next.get() : map.get(); }
  const NetworkMap* trailing() const {
    return is_joint() && stage() != MapStage::kSwitched ? next.get() : map.get();
  }

  // A gate's fences, for a round and for a lookup of that step.
  bool admits_round_of(MapStep theirs) const { return theirs + 1 >= step; }
  bool confirms_lookup_of(MapStep theirs) const {
    const int since_switch = (static_cast<int>(stage()) + 1) % kStepsOfAMove;
    return static_cast<int>(theirs) + since_switch >= static_cast<int>(step);
  }

  ShardMapping advanced(Revision revision) const {
    return stage() == MapStage::kSwitched ? ShardMapping{step + 1, revision, next}
                                          : ShardMapping{step + 1, revision, map, next};
  }
};

// The next step of a move. It applies only if the mapping is still that of `based_on`.
struct AdvanceMove {
  Revision based_on = Revision::kNone;
};

// A tuple's shard as a message names it: the bits in which it differs from its bucket, which are mostly none.
enum class Shift : uint16_t {};

}  // namespace ff
