// Notices that servers' RSTs have been dropped on their way to the agent, as when a large server is killed
// and the TUN device's queue overflows. TCP never sends one again.
#pragma once

#include "host/host_keys.h"
#include "io/bpf_object.h"
#include "packet/parse.h"
#include "packet/time.h"

namespace ff {

class LostResets {
 public:
  explicit LostResets(const BpfObject& programs) : sent_(programs.map<uint32_t, uint64_t>("resets_map")) {}

  void on_read(std::span<const MutableBytes> packets, bool is_drained) {
    for (const Bytes packet : packets)
      read_ += parse_packet(packet, Direction::kToClient).has(tcp::kRst) && !bpf::is_unsure(packet) ? 1 : 0;
    has_drained_ |= is_drained;
  }

  // True once for each loss. Whatever was sent by the last look has been read by now, if the queue has
  // emptied.
  bool look(Time now) {
    if (now < looked_at_ + kBetweenLooks || !has_drained_) return false;
    looked_at_ = now;
    has_drained_ = false;
    const bool has_lost = read_ < sent_by_last_look_;
    const uint64_t sent = sent_.find(0).value_or(read_);
    read_ = std::min(std::max(read_, sent_by_last_look_), sent);  // It may have read a predecessor's.
    sent_by_last_look_ = sent;
    return has_lost;
  }

 private:
  static constexpr Duration kBetweenLooks = 100ms;

  BpfMap<uint32_t, uint64_t> sent_;
  uint64_t sent_by_last_look_ = sent_.at(0);
  uint64_t read_ = sent_by_last_look_;
  bool has_drained_ = true;
  Time looked_at_{};
};

}  // namespace ff
