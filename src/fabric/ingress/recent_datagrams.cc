#include "fabric/ingress/recent_datagrams.h"

#include "fabric/ending/marks.h"
#include "hashing/mix.h"

namespace ff {
namespace {

uint32_t stamp_of(Time at) { return static_cast<uint32_t>(at.time_since_epoch() / 1ms); }

}  // namespace

// A packet's time is only a bound, so a later one may have an earlier time.
Duration RecentDatagrams::Entry::age(Time now) const {
  return std::chrono::abs(1ms * static_cast<int32_t>(stamp_of(now) - came_at));
}

// UDP's length and checksum stand for the payload.
std::pair<RecentDatagrams::Bucket&, uint32_t> RecentDatagrams::place_of(const Key& key,
                                                                        const Packet& packet) {
  const auto length_and_checksum = load_be<uint32_t>(packet.payload.data() - sizeof(uint32_t));
  const uint64_t hash = remix(key.hash ^ (uint64_t{mark_of(packet)} << 32 | length_and_checksum));
  return {buckets_[hash], static_cast<uint32_t>(hash >> 34)};
}

void RecentDatagrams::note(const Key& key, const Packet& packet, Time received) {
  noted_at_ = received;
  const auto [bucket, print] = place_of(key, packet);
  for (Entry& entry : bucket) {
    if (entry.print != print || !entry.is_recent(received)) continue;
    if (entry.times < 3) ++entry.times;
    return;
  }
  std::ranges::rotate(bucket, bucket.end() - 1);
  bucket.front() = {print, 1, stamp_of(received)};
}

RecentDatagrams::Record RecentDatagrams::recall(const Key& key, const Packet& packet, Time received) {
  const auto [bucket, print] = place_of(key, packet);
  for (const Entry& entry : bucket) {
    if (entry.print == print && entry.times > 1 && entry.is_recent(received))
      return {.came_before = entry.age(received), .keeps_coming = entry.times > 2};
  }
  return {};
}

}  // namespace ff
