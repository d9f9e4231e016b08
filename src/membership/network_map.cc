#include "membership/network_map.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <stdexcept>

#include "membership/site_set.h"

namespace ff {
namespace {

constexpr int kMostIndexBits = 18;

void require_in_map(bool holds, const char* problem) {
  if (!holds) throw std::invalid_argument(problem);
}

std::optional<SiteId> if_known(SiteId site) {
  return site != kUnknownNetwork ? std::optional(site) : std::nullopt;
}

}  // namespace

template <typename Point>
Point SiteRanges<Point>::point_of(const IpAddress& address) {
  if constexpr (std::is_same_v<Point, uint32_t>) {
    return address.low32();
  } else {
    return Point{load_be<uint64_t>(address.bytes.data())} << 64 | load_be<uint64_t>(&address.bytes[8]);
  }
}

// Prefixes are nested or apart, so in this order those that hold a point form a stack.
template <typename Point>
SiteRanges<Point> SiteRanges<Point>::of(std::span<const MappedNetwork> networks) {
  struct Span {
    Point first;
    Point last;
    SiteId site;
  };
  std::vector<Span> spans;
  for (const auto& [prefix, site] : networks) {
    if (prefix.address.is_v4() == std::is_same_v<Point, uint32_t>)
      spans.push_back({point_of(prefix.address), point_of(prefix.last()), site});
  }
  std::ranges::stable_sort(spans, {}, [](const Span& span) { return std::pair(span.first, ~span.last); });

  std::vector<Point> starts;
  std::vector<SiteId> sites;
  const auto begin_range = [&](Point start, SiteId site) {
    if (!starts.empty() && starts.back() == start) starts.pop_back(), sites.pop_back();
    if (sites.empty() || sites.back() != site) starts.push_back(start), sites.push_back(site);
  };
  std::vector<Span> open{{0, ~Point{}, kUnknownNetwork}};
  const auto close_before = [&](Point point) {
    while (open.back().last < point) {
      const Point next = open.back().last + 1;
      open.pop_back();
      begin_range(next, open.back().site);
    }
  };
  begin_range(0, kUnknownNetwork);
  for (const Span& span : spans) {
    close_before(span.first);
    begin_range(span.first, span.site);
    open.push_back(span);
  }
  close_before(~Point{});
  return {std::move(starts), std::move(sites)};
}

template <typename Point>
SiteRanges<Point>::SiteRanges(std::vector<Point> starts, std::vector<SiteId> sites)
    : starts_(std::move(starts)),
      sites_(std::move(sites)),
      shift_(int{8 * sizeof(Point)} -
             std::clamp(static_cast<int>(std::bit_width(starts_.size())), 1, kMostIndexBits)) {
  require_in_map(starts_.size() == sites_.size() && !starts_.empty() && starts_.front() == 0 &&
                     std::ranges::adjacent_find(starts_, std::greater_equal()) == starts_.end(),
                 "its ranges are out of order");
  starts_.shrink_to_fit();
  sites_.shrink_to_fit();
  index_.resize(static_cast<size_t>(~Point{} >> shift_) + 2, static_cast<uint32_t>(starts_.size() - 1));
  for (uint32_t top = 0, range = 0; top + 1 < index_.size(); ++top) {
    while (range + 1 < starts_.size() && starts_[range + 1] <= Point{top} << shift_) ++range;
    index_[top] = range;
  }
}

template <typename Point>
SiteId SiteRanges<Point>::at(const IpAddress& address) const {
  const Point point = point_of(address);
  const uint32_t* bounds = &index_[static_cast<size_t>(point >> shift_)];
  const auto later =
      std::upper_bound(starts_.begin() + bounds[0] + 1, starts_.begin() + bounds[1] + 1, point);
  return sites_[later - starts_.begin() - 1];
}

template class SiteRanges<uint32_t>;
template class SiteRanges<__uint128_t>;

// A forwarder sits in runs of neighbouring shards, so dealing them in turn gives each a part of every pool.
std::vector<std::vector<ShardId>> pools_for(SiteSet named, uint32_t shards, std::span<const SiteId> near) {
  std::vector<std::vector<ShardId>> pools(std::bit_width(named.bits()));
  const size_t each = shards * size_t{3} / 4 / std::max<size_t>(named.size(), 1);
  std::vector<ShardId> left(shards);
  std::iota(left.begin(), left.end(), 0);
  size_t lacking = 0;
  for (size_t site = 0; site < pools.size(); ++site) {
    if (!named.has(static_cast<SiteId>(site))) continue;
    std::vector<ShardId> own;
    std::ranges::copy_if(left, std::back_inserter(own),
                         [&](ShardId shard) { return shard < near.size() && near[shard] == site; });
    const size_t kept = std::min(own.size(), each);
    for (size_t place = 0; place < kept; ++place) pools[site].push_back(own[place * own.size() / kept]);
    std::erase_if(left, [&](ShardId shard) { return std::ranges::binary_search(pools[site], shard); });
    lacking += each - kept;
  }
  for (size_t dealt = 0; dealt < lacking;) {
    for (size_t site = 0; site < pools.size(); ++site) {
      if (named.has(static_cast<SiteId>(site)) && pools[site].size() < each)
        pools[site].push_back(left[dealt++ * left.size() / lacking]);
    }
  }
  for (std::vector<ShardId>& pool : pools) std::ranges::sort(pool);
  return pools;
}

std::vector<SiteId> places_of_shards(const NetworkMap* latest, const Panels& panels) {
  std::vector<SiteId> places(latest != nullptr ? latest->contents().shards : panels.table.size(),
                             kUnknownNetwork);
  const auto has_pool = [&](SiteId site) {
    return latest != nullptr && site < latest->contents().pools.size() &&
           !latest->contents().pools[site].empty();
  };
  for (ShardId shard = 0; SiteId & place : places) {
    if (const std::optional<SiteId> anchor = panels.anchor(shard); anchor && !has_pool(*anchor))
      place = *anchor;
    if (latest != nullptr) place = latest->owner_of(shard).value_or(place);
    ++shard;
  }
  return places;
}

NetworkMap::Contents NetworkMap::lay_out(std::span<const MappedNetwork> networks,
                                         std::vector<Service> covered, uint32_t shards,
                                         std::span<const SiteId> near) {
  SiteSet named;
  for (const MappedNetwork& network : networks) named.add(network.site);
  return {std::move(covered), shards, pools_for(named, shards, near), Ipv4Ranges::of(networks),
          Ipv6Ranges::of(networks)};
}

NetworkMap::NetworkMap(Contents contents)
    : contents_(std::move(contents)), owners_(contents_.shards, kUnknownNetwork) {
  const auto& pools = contents_.pools;
  require_in_map(pools.size() <= kMaxSites && contents_.covered.size() <= kMaxServices, "it is too wide");
  for (size_t site = 0; site < pools.size(); ++site) {
    for (const ShardId shard : pools[site]) {
      require_in_map(shard < owners_.size() && !owner_of(shard), "a shard is unknown, or has two sites");
      owners_[shard] = static_cast<SiteId>(site);
    }
  }
  const auto has_shards = [&](SiteId site) {
    return !if_known(site) || (site < pools.size() && !pools[site].empty());
  };
  require_in_map(std::ranges::all_of(contents_.v4.sites(), has_shards) &&
                     std::ranges::all_of(contents_.v6.sites(), has_shards),
                 "a site has networks and no shards");
}

std::optional<SiteId> NetworkMap::site_of(const IpAddress& client) const {
  return if_known(client.is_v4() ? contents_.v4.at(client) : contents_.v6.at(client));
}

std::optional<SiteId> NetworkMap::owner_of(ShardId shard) const { return if_known(owners_[shard]); }

// Each shard of a pool takes a run of buckets, so that a host can list it from a small part of its index.
ShardId NetworkMap::shard_of(const Flow& flow, ShardId bucket) const {
  const std::optional<SiteId> site = site_of(flow);
  if (!site) return bucket;
  const std::vector<ShardId>& pool = contents_.pools[*site];
  return pool[bucket * pool.size() >> std::countr_zero(contents_.shards)];
}

absl::InlinedVector<ShardId, 64> NetworkMap::buckets_of(ShardId shard) const {
  absl::InlinedVector<ShardId, 64> buckets{shard};
  if (!owner_of(shard)) return buckets;
  const std::vector<ShardId>& pool = contents_.pools[owners_[shard]];
  const auto first_of = [&](size_t place) {
    return (place * contents_.shards + pool.size() - 1) / pool.size();
  };
  const auto place = static_cast<size_t>(std::ranges::find(pool, shard) - pool.begin());
  for (size_t bucket = first_of(place), end = first_of(place + 1); bucket < end; ++bucket) {
    if (bucket != shard) buckets.push_back(static_cast<ShardId>(bucket));
  }
  return buckets;
}

}  // namespace ff
