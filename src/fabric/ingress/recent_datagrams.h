// A fingerprint of each UDP datagram that has come here lately. The network may repeat one for long after its
// flow has ended, and such a copy does not show where the tuple's client is.
#pragma once

#include <array>

#include "fabric/timing.h"
#include "packet/parse.h"
#include "table/key.h"
#include "table/zeroed_array.h"

namespace ff {

class RecentDatagrams {
 public:
  struct Record {
    std::optional<Duration> came_before;  // How long before this time it first came.
    bool keeps_coming = false;            // This is at least its third time.
  };

  void note(const Key& key, const Packet& packet, Time received);
  // Of a datagram that has been noted.
  Record recall(const Key& key, const Packet& packet, Time received);
  void tick(Time now) {
    if (now - noted_at_ > kLinger) buckets_.release();
  }

 private:
  struct Entry {
    uint32_t print : 30;
    uint32_t times : 2;
    uint32_t came_at;  // First, in milliseconds, which wrap.

    Duration age(Time now) const;
    bool is_recent(Time now) const { return times > 0 && age(now) <= kLinger; }
  };
  using Bucket = std::array<Entry, 4>;  // The newest is first.

  std::pair<Bucket&, uint32_t> place_of(const Key& key, const Packet& packet);

  ZeroedArray<Bucket, size_t{1} << 18> buckets_;
  Time noted_at_{};
};

}  // namespace ff
