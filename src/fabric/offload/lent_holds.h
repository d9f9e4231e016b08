// Lends the kernel those holds that need no decision, and takes them back. Without memory it lends nothing.
#pragma once

#include <functional>

#include "fabric/node.h"
#include "fabric/offload/heard_ports.h"
#include "fabric/offload/lent_hold.h"
#include "fabric/offload/traffic_counts.h"
#include "fabric/tables/hold.h"

namespace ff {

struct ExitMemory;

// Memory that programs in the kernel use.
struct HoldMemory {
  SlotsControl* control = nullptr;
  LentTables* tables = nullptr;
  std::array<std::span<LentHold>, 2> slots;  // They may change between any two calls.
  std::span<HeardPorts> heard;
  TrafficCounts* traffic = nullptr;
  const ExitMemory* exits = nullptr;
};

class LentHolds {
 public:
  LentHolds(Node& node, const HoldMemory* memory) : node_(node), memory_(memory) {
    if (memory != nullptr) heard_ = memory->heard;
  }

  bool in_use() const { return memory_ != nullptr; }
  // The kernel's table has grown, and settle() has yet to move some holds.
  bool is_moving() const { return in_use() && memory_->tables->used[memory_->tables->newer ^ 1] > 0; }

  // Before a hold is read: it gets what the kernel has seen. One that is still in its handshake comes back.
  void refresh(Hold& hold) const {
    if (hold.lent) fetch(hold, false);
  }
  Hold* refreshed(Hold* hold) const {
    if (hold != nullptr) refresh(*hold);
    return hold;
  }
  // Before a hold is changed other than by a client's packet.
  void take_back(Hold& hold) const {
    if (hold.lent) fetch(hold, true);
  }
  // After either: the kernel has the hold if it needs no decision, and otherwise not.
  void settle(Hold& hold) const {
    if (in_use()) lend_or_take_back(hold);
  }

  void withhold_if(std::function<bool(HoldId)> is_wanted) { is_wanted_ = std::move(is_wanted); }
  void withhold_addresses(std::vector<IpAddress> anycast) { withheld_ = std::move(anycast); }
  bool withholds_address_of(const Hold& hold) const {
    return std::ranges::count(withheld_, hold.flow.service.address) > 0;
  }

  // With this, a hold that finds no free slot may take that of an idle one.
  void find_holds_with(std::function<Hold*(const Flow&)> find) { find_hold_ = std::move(find); }

  // It must open the hold, whose handshake the kernel has ended at that time.
  void open_holds_with(std::function<void(Hold&, Time)> open) { open_hold_ = std::move(open); }

  // Whether the kernel or the gate has passed it, the open hold's client has been sent a RST.
  void report_resets_to(std::function<void(const Hold&)> report) { report_reset_ = std::move(report); }
  void note_reset(const Hold& hold) const { report_reset_(hold); }

  HeardPorts& heard_ports(NodeId from, uint16_t round);

  // The kernel passes nothing after `until`, unless it renews that by its echoes.
  void tick(Time until);

 private:
  struct Place {
    LentHold* slot = nullptr;
    uint32_t table = 0;
  };

  SharedSlots<LentHold> table(uint32_t which) const { return {memory_->control, memory_->slots[which]}; }
  Place find(const Flow& flow) const;
  bool take_back_if_idle(const LentHold& lent) const;
  void fetch(Hold& hold, bool takes_back) const;
  void lend_or_take_back(Hold& hold) const;
  void share_ids() const;
  void adopt(Hold& hold, LentHold& lent) const;

  Node& node_;
  const HoldMemory* memory_;
  std::span<HeardPorts> heard_;
  std::vector<HeardPorts> own_heard_;
  std::function<bool(HoldId)> is_wanted_ = [](HoldId /*id*/) { return false; };
  std::vector<IpAddress> withheld_;
  std::function<Hold*(const Flow&)> find_hold_ = [](const Flow& /*flow*/) { return nullptr; };
  std::function<void(Hold&, Time)> open_hold_;
  std::function<void(const Hold&)> report_reset_ = [](const Hold& /*hold*/) {};
  mutable uint32_t lendings_ = static_cast<uint32_t>(node_.now().time_since_epoch().count());
  std::optional<uint32_t> lists_;  // The node's services when their ids were shared.
  Time count_at_{};
};

// The scope in which a hold may change. The hold begins it with what the kernel has seen, and at its end the
// kernel's copy follows the hold, or goes.
class HoldGuard {
 public:
  enum Access : uint8_t { kShared, kAlone };  // Whether the kernel may pass packets meanwhile.

  HoldGuard(const LentHolds& lent, Hold& hold, Access access = kShared) : lent_(lent), hold_(hold) {
    access == kShared ? lent.refresh(hold) : lent.take_back(hold);
  }
  HoldGuard(const HoldGuard&) = delete;
  HoldGuard& operator=(const HoldGuard&) = delete;
  ~HoldGuard() {
    if (is_offered_ || hold_.lent) lent_.settle(hold_);
  }

  // A packet has passed, so no answer is awaited, and the kernel may have the hold even if it has not now.
  void offer() { is_offered_ = true; }

 private:
  const LentHolds& lent_;
  Hold& hold_;
  bool is_offered_ = false;
};

}  // namespace ff
