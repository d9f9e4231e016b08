// A new connection waits for the votes of its shard's panel, and a hash may put that panel on another
// continent. So an operator may say where each network's players come in. Their tuples then fall into shards
// that this site anchors. A wrong entry costs only time. mapping.h says how a map comes into force.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "membership/panels.h"
#include "membership/service_index.h"
#include "packet/prefix.h"

namespace ff {

constexpr size_t kMostNetworks = 1'000'000;

struct MappedNetwork {
  Prefix prefix;
  SiteId site = 0;
};

constexpr SiteId kUnknownNetwork = UINT8_MAX;

// One family's addresses, cut into ranges that have one site each. A `Point` is an address as a number.
template <typename Point>
class SiteRanges {
 public:
  static Point point_of(const IpAddress& address);
  // The longest prefix counts.
  static SiteRanges of(std::span<const MappedNetwork> networks);

  // Where each range starts, rising from 0, and its site.
  SiteRanges(std::vector<Point> starts, std::vector<SiteId> sites);

  SiteId at(const IpAddress& address) const;
  const std::vector<Point>& starts() const { return starts_; }
  const std::vector<SiteId>& sites() const { return sites_; }

 private:
  std::vector<Point> starts_;
  std::vector<SiteId> sites_;
  int shift_;
  std::vector<uint32_t> index_;  // By a point's first bits: the range in which such points begin.
};
using Ipv4Ranges = SiteRanges<uint32_t>;
using Ipv6Ranges = SiteRanges<__uint128_t>;

// The sites that have networks share three quarters of the shards equally, and the anchors of the rest follow
// the weights. A shard goes to the site that it is `near` if it can, so that its panel can stay.
std::vector<std::vector<ShardId>> pools_for(SiteSet named, uint32_t shards, std::span<const SiteId> near);

class NetworkMap {
 public:
  struct Contents {
    // Only their names, addresses, protocols and ports count. They are the map's own copies, since a change
    // of the live services must move no tuple.
    std::vector<Service> covered;
    uint32_t shards = kShards;
    std::vector<std::vector<ShardId>> pools;  // By site: the shards of its networks. No two have the same.
    Ipv4Ranges v4;
    Ipv6Ranges v6;
    uint64_t digest = 0;  // Of its stored form.
  };

  static Contents lay_out(std::span<const MappedNetwork> networks, std::vector<Service> covered,
                          uint32_t shards = kShards, std::span<const SiteId> near = {});

  // Throws std::invalid_argument if they do not fit together.
  explicit NetworkMap(Contents contents);
  NetworkMap(const NetworkMap&) = delete;
  NetworkMap& operator=(const NetworkMap&) = delete;

  const Contents& contents() const { return contents_; }
  bool covers(const Flow& flow) const { return covered_.find(flow).has_value(); }
  std::optional<SiteId> site_of(const IpAddress& client) const;
  // Nothing unless the tuple is mapped: its service is covered, and its client's network is known.
  std::optional<SiteId> site_of(const Flow& flow) const {
    return covers(flow) ? site_of(flow.client.address) : std::nullopt;
  }

  // A tuple that is not mapped stays in the shard that has its bucket's number.
  ShardId shard_of(const Flow& flow, ShardId bucket) const;
  // The site in whose pool the shard is.
  std::optional<SiteId> owner_of(ShardId shard) const;
  // Those in which the shard can have tuples.
  absl::InlinedVector<ShardId, 64> buckets_of(ShardId shard) const;

 private:
  Contents contents_;
  ServiceIndex covered_{contents_.covered};
  std::vector<SiteId> owners_;  // By shard.
};

// By shard: the site whose pool has it in the `latest` map, if any. A site with no pool has the shards that
// it anchors.
std::vector<SiteId> places_of_shards(const NetworkMap* latest, const Panels& panels);

}  // namespace ff
