// A home's deposits, when its keeper's health and receipts come at awkward moments.
#include <gtest/gtest.h>

#include "fabric/connection/home.h"
#include "fabric/node.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

constexpr NodeId kKeeper{4};
constexpr NodeId kSilent{6};

TEST(Depositor, IgnoresAReceiptFromAKeeperThatItHasSentNothing) {
  const WiredFabric fabric;
  fuzzing::Unplugged ports;
  Node node(fabric.settings, fuzzing::node_info(1), 0, static_cast<ForwarderPorts&>(ports), fabric.now);
  Home home(node);
  node.peers.on_membership(fabric.membership());
  home.on_membership(*fabric.membership());

  // The keeper is alive only by our own hearing, which lapses with no new view.
  msg::View view{.exceptions = {{kKeeper, Contact::kSuspect}, {kSilent, Contact::kSuspect}}};
  for (SiteId site = 0; site < fuzzing::kSites; ++site) view.sites.push_back({.next_hop = site});
  view.round_trips_us.assign(fuzzing::kSites, 0);
  Peer& keeper = *node.peers.find(kKeeper);
  keeper.heard_at = node.clocks.awake();
  node.peers.apply(view);
  home.depositor().tick();
  while (node.peers.alive(keeper)) node.clocks.advance(node.now() + kBeat);
  for (const uint32_t source : {2, 3})
    home.on_page(*node.peers.find(NodeId{source}), {.id = 1, .last = UINT32_MAX});
  ASSERT_TRUE(home.transfers().caught_up(0));
  home.depositor().tick();

  home.depositor().on_kept(keeper, {.id = 7, .shard = 0});
  EXPECT_FALSE(home.depositor().withholds(0, kSilent));

  node.clocks.advance(node.now() + kBeat);
  view.exceptions.erase(view.exceptions.begin());
  node.peers.apply(view);
  home.depositor().tick();
  EXPECT_TRUE(home.depositor().withholds(0, kSilent));
}

}  // namespace
}  // namespace ff
