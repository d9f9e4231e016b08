// The packets that the gate is about to take, parsed once. A hold is two loads from memory away. Each of them
// is begun for all the packets in a tight loop, since only then do the waits for page tables overlap.
#pragma once

#include "fabric/tables/hold_table.h"

namespace ff {

class ComingPackets {
 public:
  struct Coming {
    Packet packet;
    const uint8_t* source = nullptr;  // Null for a tuple that came with no packet.
    uint64_t hash = 0;
    Hold* likely = nullptr;  // A guess, made at begin().
  };

  ComingPackets(const Hasher& hasher, const HoldTable& table) : hasher_(hasher), table_(table) {}

  // In the order in which they will be taken.
  void expect(Bytes bytes, Direction direction) {
    Coming& coming = add();
    new (&coming.packet) Packet(parse_packet(bytes, direction));  // In place, which spares a copy.
    coming.source = bytes.data();
  }
  void expect(const Flow& flow) {
    Coming& coming = add();
    coming.packet.flow = flow;
    coming.source = nullptr;
  }
  // After the last expect().
  void begin() {
    const std::span<Coming> all = std::span(coming_).first(count_);
    for (Coming& coming : all) coming.hash = hasher_.hash(coming.packet.flow);
    for (const Coming& coming : all) table_.prefetch_place(coming.hash);
    for (Coming& coming : all) coming.likely = table_.guess(coming.hash);
    for (const Coming& coming : all) {
      if (coming.likely != nullptr) prefetch_lines(coming.likely, 1);
    }
    for (size_t at = 0; at < kAhead; ++at) load_rest_of_hold(at);
  }

  // It lasts until the next call. A packet that was not expected is only slower.
  const Coming& take(Bytes bytes, Direction direction) {
    if (next_ < count_ && !bytes.empty() && coming_[next_].source == bytes.data()) return advance();
    unexpected_.packet = parse_packet(bytes, direction);
    unexpected_.hash = hasher_.hash(unexpected_.packet.flow);
    return unexpected_;
  }
  void take_tuple() {
    if (next_ < count_ && coming_[next_].source == nullptr) advance();
  }
  void clear() { count_ = next_ = 0; }

  Hold* hold_of(const Coming& coming) const {
    Hold* hold = coming.likely;
    return hold != nullptr && hold->id != HoldId::kNone && hold->flow == coming.packet.flow
               ? hold
               : table_.find(coming.packet.flow, coming.hash);
  }

 private:
  static constexpr size_t kAhead = 6;

  Coming& add() {
    if (count_ == coming_.size()) coming_.emplace_back();
    return coming_[count_++];
  }
  const Coming& advance() {
    load_rest_of_hold(next_ + kAhead);
    return coming_[next_++];
  }
  void load_rest_of_hold(size_t at) const {
    if (at < count_ && coming_[at].likely != nullptr) prefetch_lines(coming_[at].likely, 2);
  }

  const Hasher& hasher_;
  const HoldTable& table_;
  std::vector<Coming> coming_;  // Those past `count_` are kept for their memory.
  size_t count_ = 0;
  size_t next_ = 0;
  Coming unexpected_;
};

}  // namespace ff
