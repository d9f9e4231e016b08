// The SYNs of challenged clients, until they answer. A client repeats its SYN at once only for its first
// challenge, so one that is forgotten too soon can cost a second. The memory is fixed, and a flood's SYN
// takes the place of the oldest in its group: it must send about as many as fit before a real one goes.
#pragma once

#include <algorithm>
#include <array>

#include "packet/time.h"
#include "table/key.h"
#include "table/zeroed_array.h"

namespace ff {

class KeptSyns {
 public:
  struct Syn {
    Bytes bytes;  // Empty if it was not kept. Valid until the next keep().
    Time received{};
  };

  void keep(const Key& key, Bytes syn, Time received) {
    if (syn.size() > kMaxSynBytes) return;
    Group& group = groups_[key.hash];
    size_t place = group.place_of(key);
    if (place == kPlaces) place = group.oldest++ % kPlaces;
    group.hashes[place] = key.hash;
    Place& kept = group.places[place];
    kept = {received, static_cast<uint8_t>(syn.size())};
    std::ranges::copy(syn, kept.bytes.begin());
  }

  Syn take(const Key& key) {
    Group& group = groups_[key.hash];
    const size_t place = group.place_of(key);
    if (place == kPlaces) return {};
    group.hashes[place] = 0;
    const Place& kept = group.places[place];
    return {{kept.bytes.data(), kept.size}, kept.received};
  }

  void release() { groups_.release(); }

 private:
  static constexpr size_t kGroups = 2048;
  static constexpr size_t kPlaces = 16;
  static constexpr size_t kMaxSynBytes = 111;

  struct Place {
    Time received{};
    uint8_t size = 0;
    std::array<uint8_t, kMaxSynBytes> bytes{};
  };
  struct Group {
    size_t oldest = 0;
    std::array<uint64_t, kPlaces> hashes{};
    std::array<Place, kPlaces> places;

    // kPlaces if it has none.
    size_t place_of(const Key& key) const {
      return static_cast<size_t>(std::ranges::find(hashes, key.hash) - hashes.begin());
    }
  };

  ZeroedArray<Group, kGroups> groups_;
};

}  // namespace ff
