// Picking hosts: shares, unusable hosts, and what a change disturbs.
#include "membership/steering.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace ff {
namespace {

using Hosts = std::vector<HostRecord>;
using Usable = absl::FunctionRef<bool(NodeId)>;

constexpr uint64_t kPicks = 60'000;

bool anyone(NodeId /*host*/) { return true; }
uint32_t number(NodeId id) { return static_cast<uint32_t>(id); }

HostRecord host(uint32_t id, std::vector<BackendRecord> backends = {{}}) {
  return {.node = {.id = NodeId{id}}, .name = std::to_string(id), .backends = std::move(backends)};
}

Membership fabric(const std::vector<Hosts>& sites) {
  Membership membership;
  for (const Hosts& hosts : sites)
    membership.sites.push_back({.hosts = std::make_shared<const Hosts>(hosts)});
  build_steering(membership, nullptr);
  return membership;
}

// Site s has the hosts 1000 * s + 1 and up.
Membership even_fabric(uint32_t sites, uint32_t hosts_per_site) {
  std::vector<Hosts> all(sites);
  for (uint32_t site = 0; site < sites; ++site) {
    for (uint32_t at = 1; at <= hosts_per_site; ++at) all[site].push_back(host(1000 * site + at));
  }
  return fabric(all);
}

template <typename Edit>
Membership edited(const Membership& before, size_t site, Edit edit) {
  Hosts hosts = *before.sites[site].hosts;
  edit(hosts);
  Membership after = before;
  after.sites[site].hosts = std::make_shared<const Hosts>(std::move(hosts));
  build_steering(after, &before);
  return after;
}

void expect_shares(const Membership& membership, ServiceId service, Usable usable,
                   const std::map<uint32_t, double>& expected) {
  std::map<uint32_t, double> shares;
  for (uint64_t hash = 0; hash < kPicks; ++hash)
    shares[number(membership.pick_host(service, hash, usable))] += 1.0 / kPicks;
  EXPECT_EQ(shares.size(), expected.size());
  for (const auto& [id, share] : expected) EXPECT_NEAR(shares[id], share, 0.01) << "host " << id;
}

TEST(Steering, WeighsAHostByItsBackendsThatAreNotDraining) {
  const Membership membership =
      fabric({{host(1, {{.weight = 10}, {.weight = 20}, {.weight = 500, .draining = true}}),
               host(2, {{.weight = 10}})},
              {host(3, {{.weight = 60}, {.service = 2}}), host(4, {{.weight = 0}}), host(5, {})},
              {}});
  expect_shares(membership, 0, anyone, {{1, 0.3}, {2, 0.1}, {3, 0.6}});
  expect_shares(membership, 2, anyone, {{3, 1}});
}

TEST(Steering, PicksNobodyWhenNobodyCanServe) {
  const Membership membership =
      fabric({{host(1, {{.weight = 0}, {.service = 2}})}, {host(2, {{.draining = true}})}, {}});
  for (const ServiceId service : {0, 1, 3})
    EXPECT_EQ(membership.pick_host(service, 1, anyone), NodeId::kNone);
  EXPECT_EQ(membership.pick_host(2, 1, [](NodeId) { return false; }), NodeId::kNone);
  EXPECT_EQ(Membership{}.pick_host(0, 1, anyone), NodeId::kNone);
}

TEST(Steering, StaysProportionalHoweverMuchWeightIsUnusable) {
  // The last is so heavy that the other sites have no slot, and only the scan can find them.
  for (const uint32_t lost_weight : {1U, 100U, 4'000'000'000U}) {
    const Membership membership =
        fabric({{host(1, {{.weight = lost_weight}})},
                {host(2, {{.weight = 1}}), host(3, {{.weight = 3}}), host(5, {{.weight = 0}})},
                {host(4, {{.weight = 6}})}});
    expect_shares(membership, 0, [](NodeId id) { return number(id) != 1; }, {{2, 0.1}, {3, 0.3}, {4, 0.6}});
  }
}

TEST(Steering, ALostSiteCostsFewDrawsAndMovesNoOtherPick) {
  const Membership membership = even_fabric(6, 200);
  uint64_t draws = 0;
  for (uint64_t hash = 0; hash < kPicks; ++hash) {
    const NodeId usual = membership.pick_host(0, hash, anyone);
    const NodeId now = membership.pick_host(0, hash, [&](NodeId id) {
      ++draws;
      return number(id) > 1000;
    });
    ASSERT_GT(number(now), 1000);
    ASSERT_TRUE(now == usual || number(usual) < 1000);
  }
  EXPECT_LT(draws, kPicks * 5 / 4);
}

TEST(Steering, ARebootedHostKeepsItsSlots) {
  const Membership before = even_fabric(3, 10);
  const Membership after = edited(before, 0, [](Hosts& hosts) {
    hosts.front().node.id = NodeId{9999};
    std::ranges::rotate(hosts, hosts.begin() + 1);
  });
  for (uint64_t hash = 0; hash < kPicks; ++hash) {
    const NodeId was = before.pick_host(0, hash, anyone);
    ASSERT_EQ(after.pick_host(0, hash, anyone), was == NodeId{1} ? NodeId{9999} : was);
  }
  EXPECT_EQ(after.steering->pool(0, 0)->table, before.steering->pool(0, 0)->table);
}

TEST(Steering, ADrainRebuildsOneSiteAndMovesFewPicks) {
  const Membership before = even_fabric(6, 49);  // One host fewer would be a smaller table.
  const Membership after = edited(before, 2, [](Hosts& hosts) { hosts[7].backends[0].draining = true; });
  for (size_t site = 0; site < 6; ++site) {
    EXPECT_EQ(after.steering->pool(site, 0) == before.steering->pool(site, 0), site != 2);
  }
  uint64_t moved = 0;
  for (uint64_t hash = 0; hash < kPicks; ++hash) {
    ASSERT_NE(after.pick_host(0, hash, anyone), NodeId{2008});
    moved += after.pick_host(0, hash, anyone) != before.pick_host(0, hash, anyone) ? 1 : 0;
  }
  EXPECT_LT(moved, kPicks / 50);
}

TEST(Steering, DoesNotDependOnTheSnapshotsBefore) {
  const Membership reached =
      edited(even_fabric(3, 10), 1, [](Hosts& hosts) { hosts[3].backends[0].weight = 7; });
  Membership fresh = reached;
  build_steering(fresh, nullptr);
  for (uint64_t hash = 0; hash < kPicks; ++hash) {
    ASSERT_EQ(reached.pick_host(0, hash, anyone), fresh.pick_host(0, hash, anyone));
  }
}

// Each of three sites of forwarders brings a third of the connections, evenly over its lanes.
TEST(Lanes, SharesFollowWeightsWithUnequalSitesAndUnusableHosts) {
  std::vector<Hosts> sites(3);
  std::map<uint32_t, double> weights;
  for (uint32_t id = 1; id <= 36; ++id) {
    const uint32_t weight = id % 9 == 0 ? 1000 : 100 + 50 * (id % 3);
    sites[id <= 20 ? 0 : 1 + id % 2].push_back(host(id, {{.weight = weight}}));
    if (id > 5) weights[id] = weight;  // The first five are neighbours, and fill whole lanes.
  }
  const Membership membership = fabric(sites);
  constexpr uint64_t kEach = 200'000;
  std::map<uint32_t, double> picks;
  for (const uint32_t lanes : {3U, 16U, 41U}) {
    for (uint64_t hash = 0; hash < kEach; ++hash) {
      const Lane lane{static_cast<uint32_t>(hash % lanes), lanes};
      ++picks[number(membership.pick_host(0, hash * lanes, [](NodeId id) { return number(id) > 5; }, lane))];
    }
  }
  double total = 0;
  for (const auto& [id, weight] : weights) total += weight;
  EXPECT_EQ(picks.size(), weights.size());
  for (const auto& [id, weight] : weights)
    EXPECT_NEAR(picks[id] / (3 * kEach) / (weight / total), 1, 0.05) << id;
}

TEST(Lanes, HoldFewHostsOfEverySite) {
  const Membership membership = even_fabric(6, 300);
  std::map<uint32_t, uint64_t> picks;
  for (uint64_t hash = 0; hash < kPicks; ++hash)
    ++picks[number(membership.pick_host(0, hash, anyone, {7, 100}))];
  std::erase_if(picks, [](const auto& entry) { return entry.second < kPicks / 1000; });
  EXPECT_EQ(picks.size(), 6 * 3);
  uint64_t in_lane = 0;
  for (const auto& [id, count] : picks) in_lane += count;
  EXPECT_GT(in_lane, kPicks * 0.998);
}

TEST(Lanes, ADrainMovesFewPicks) {
  const Membership before = even_fabric(6, 49);
  const Membership after = edited(before, 2, [](Hosts& hosts) { hosts[7].backends[0].draining = true; });
  uint64_t moved = 0;
  for (uint64_t hash = 0; hash < kPicks; ++hash) {
    const Lane lane{static_cast<uint32_t>(hash % 4), 4};
    moved += after.pick_host(0, hash, anyone, lane) != before.pick_host(0, hash, anyone, lane) ? 1 : 0;
  }
  EXPECT_LT(moved, kPicks / 30);
}

TEST(Steering, ServicesWithTheSameWeightsShareATable) {
  const Membership membership =
      fabric({{host(1, {{.service = 0}, {.service = 1}, {.service = 2, .weight = 5}})}});
  EXPECT_EQ(membership.steering->pool(0, 0)->table, membership.steering->pool(0, 1)->table);
  EXPECT_NE(membership.steering->pool(0, 0)->table, membership.steering->pool(0, 2)->table);
}

}  // namespace
}  // namespace ff
