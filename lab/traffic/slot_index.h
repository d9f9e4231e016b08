// Each packet must find its connection among millions, so a search should read one cache line. This index
// keeps no keys, only slots and a byte of each one's hash. The slot itself shows whether it is the right one.
#pragma once

#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "lab/traffic/slots.h"

namespace ff::lab {

class SlotIndex {
 public:
  explicit SlotIndex(size_t room) : buckets_((room / kRoomEach) + 1) {}

  void prefetch(uint64_t hash) const { __builtin_prefetch(&buckets_[home_of(hash)]); }

  // The slot that find() would try first, or else any slot that has been taken, or 0.
  uint32_t guess(uint64_t hash) const {
    const Bucket& bucket = buckets_[home_of(hash)];
    return bucket.slots[std::countr_zero(bucket.places_of(mark_of(hash)) | 1U << (kPlaces - 1))];
  }

  template <typename IsIt>
  uint32_t find(uint64_t hash, IsIt&& is_it) const {
    for (size_t at = home_of(hash), tried = 0; tried < buckets_.size(); at = after(at), ++tried) {
      const Bucket& bucket = buckets_[at];
      for (uint32_t places = bucket.places_of(mark_of(hash)); places != 0; places &= places - 1) {
        if (const uint32_t slot = bucket.slots[std::countr_zero(places)]; is_it(slot)) return slot;
      }
      if (bucket.passed_on == 0) break;
    }
    return kNoSlot;
  }

  // `hash_of_slot` is asked about the others too, if the index has to grow.
  template <typename HashOfSlot>
  void add(uint32_t slot, HashOfSlot&& hash_of_slot) {
    if (++size_ > buckets_.size() * kRoomEach) {
      for (const Bucket& old : std::exchange(buckets_, Buckets(2 * buckets_.size()))) {
        for (size_t place = 0; place < kPlaces; ++place) {
          if (old.marks[place] != kFree) put(hash_of_slot(old.slots[place]), old.slots[place]);
        }
      }
    }
    put(hash_of_slot(slot), slot);
  }

  // It must be there.
  void erase(uint64_t hash, uint32_t slot) {
    --size_;
    for (size_t at = home_of(hash);; at = after(at)) {
      Bucket& bucket = buckets_[at];
      for (uint32_t places = bucket.places_of(mark_of(hash)); places != 0; places &= places - 1) {
        if (bucket.slots[std::countr_zero(places)] != slot) continue;
        bucket.marks[std::countr_zero(places)] = kFree;
        return;
      }
      --bucket.passed_on;
    }
  }

 private:
  static constexpr size_t kPlaces = 12;
  static constexpr size_t kRoomEach = 8;
  static constexpr uint8_t kFree = 0;

  struct alignas(64) Bucket {
    std::array<uint8_t, kPlaces> marks{};
    uint32_t passed_on = 0;  // Entries that found it full, and lie in later buckets.
    std::array<uint32_t, kPlaces> slots{};

    // A bit for each place that has the mark.
    uint32_t places_of(uint8_t mark) const { return eight_places(0, mark) | eight_places(4, mark) << 4; }
    uint32_t eight_places(size_t first, uint8_t mark) const {
      constexpr uint64_t kOnes = 0x0101010101010101;
      constexpr uint64_t kLowBits = 0x7f * kOnes;
      constexpr uint64_t kGatherTopBits = 0x0002040810204081;
      const uint64_t others = boost::endian::load_little_u64(&marks[first]) ^ (mark * kOnes);
      return ~(((others & kLowBits) + kLowBits) | others | kLowBits) * kGatherTopBits >> 56;
    }
  };
  using Buckets = std::vector<Bucket, HugePageAllocator<Bucket>>;

  static uint8_t mark_of(uint64_t hash) { return std::max<uint8_t>(static_cast<uint8_t>(hash), kFree + 1); }
  size_t home_of(uint64_t hash) const { return (hash >> 32) * buckets_.size() >> 32; }
  size_t after(size_t at) const { return at + 1 == buckets_.size() ? 0 : at + 1; }

  void put(uint64_t hash, uint32_t slot) {
    size_t at = home_of(hash);
    for (; buckets_[at].places_of(kFree) == 0; at = after(at)) ++buckets_[at].passed_on;
    const int place = std::countr_zero(buckets_[at].places_of(kFree));
    buckets_[at].marks[place] = mark_of(hash);
    buckets_[at].slots[place] = slot;
  }

  Buckets buckets_;
  size_t size_ = 0;
};

}  // namespace ff::lab
