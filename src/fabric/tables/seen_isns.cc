#include "fabric/tables/seen_isns.h"

namespace ff {

void SeenIsns::add(const Key& key, NodeId host, std::optional<uint32_t> isn) {
  size_t count = 0;
  table_.each(key, [&](const Seen&) { ++count; });
  if (count >= kMostForATuple || table_.size() >= limit_) isn.reset();
  const Seen fresh{host, isn.value_or(0), now_s() + static_cast<uint32_t>(kIsnKeptFor / 1s), !isn};
  Seen* known = table_.find(key, [&](const Seen& seen) {
    return seen.host == host && seen.isn == fresh.isn && seen.any == fresh.any;
  });
  (known != nullptr ? *known : table_.add(key, fresh)) = fresh;
}

bool SeenIsns::has(const Key& key, NodeId host, std::optional<uint32_t> isn) const {
  return table_.find(key, [&](const Seen& seen) {
    return seen.host == host && (seen.any || !isn || seen.isn == *isn);
  }) != nullptr;
}

void SeenIsns::list(const Key& key, msg::Listed& listed) const {
  table_.each(key, [&](const Seen& seen) {
    if (seen.host != listed.route.host) return;
    listed.any_isn |= seen.any;
    if (!seen.any) listed.earlier_isns.push_back(uint32_t{seen.isn});
  });
}

void SeenIsns::erase(const Key& key, NodeId host) {
  const auto of_host = [&](const Seen& seen) { return seen.host == host; };
  while (!empty() && table_.find(key, of_host) != nullptr) table_.erase(key, of_host);
}

void SeenIsns::erase_expired(ShardId shard) {
  if (table_.size(shard) > 0)
    table_.sweep(shard, [now = now_s()](const auto&, const Seen& seen) { return now <= seen.until_s; });
}

}  // namespace ff
