#include "fabric/tables/pages.h"

#include "fabric/tables/tombstones.h"

namespace ff {
namespace {

constexpr size_t kMaxQueued = 65536;

}  // namespace

void MissingRanges::receive(uint32_t first, uint32_t last) {
  absl::InlinedVector<Range, 1> left;
  for (const auto& [from, to] : ranges_) {
    if (from < first) left.emplace_back(from, std::min(to, first - 1));
    if (to > last) left.emplace_back(std::max(from, last + 1), to);
  }
  ranges_ = std::move(left);
}

bool MissingRanges::has(uint32_t position) const {
  return std::ranges::any_of(
      ranges_, [&](Range range) { return range.first <= position && position <= range.second; });
}

// Each page names the range that it covers whole, so the receiver can ask again for exactly what was lost.
void PageServer::serve(NodeId to, const msg::Page& whole) {
  std::vector<std::pair<uint32_t, const msg::Listed*>> ordered;
  for (const msg::Listed& entry : whole.entries) {
    const uint32_t position = key_of(node_.hasher, whole.shard, entry).position();
    if (whole.first <= position && position <= whole.last) ordered.emplace_back(position, &entry);
  }
  std::ranges::sort(ordered);

  msg::Page page{whole.id, whole.shard, whole.first, whole.last, {}, {whole.cover.held_at}};
  if (whole.first == 0) page.cover = whole.cover;
  Writer measure;
  measure.put(page.cover);
  uint32_t previous = 0;
  for (const auto& [position, entry] : ordered) {
    measure.put(*entry);
    const bool full =
        !page.entries.empty() && measure.size() + kPageOverheadBytes > node_.settings.max_datagram;
    if (full && position != previous) {
      page.last = position - 1;
      node_.transport.send(to, page);
      page.entries.clear();
      page.cover.hosts.clear();
      page.first = position;
      page.last = whole.last;
      measure.clear();
      measure.put(*entry);
    }
    page.entries.push_back(*entry);
    previous = position;
  }
  node_.transport.send(to, page);
}

void PageServer::request(const Peer& from, const msg::Copy& copy) {
  if (queue_.size() < kMaxQueued && queued_.emplace(from.info.id, copy.id, copy.first).second)
    queue_.emplace_back(from.info.id, from.info.site, copy);
}

Time PageServer::run(List list) {
  while (!queue_.empty() && allowance_.open(node_.now())) {
    const auto [from, site, copy] = queue_.front();
    queue_.pop_front();
    queued_.erase({from, copy.id, copy.first});
    msg::Page whole{copy.id, copy.shard, copy.first, copy.last};
    if (list(site, copy, whole)) serve(from, whole);
    allowance_.spend(node_.now(), node_.load.weigh(whole.entries.size() + 1));
  }
  return queue_.empty() ? Time::max() : allowance_.opens_at() + 500us;
}

}  // namespace ff
