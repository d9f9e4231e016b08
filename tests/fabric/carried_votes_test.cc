// Votes travel by pages, deposits, the ledger and the handover. Each way must bring every field of each vote.
#include <gtest/gtest.h>

#include <random>

#include "fabric/connection/home.h"
#include "fabric/node.h"
#include "fabric/recovery/deposits.h"
#include "fabric/tables/vote_copier.h"
#include "lab/sim/ledger_memory.h"
#include "tests/fabric/wired_fabric.h"

namespace ff {
namespace {

using VoteList = std::vector<msg::Listed>;

// Each vote's fields, whatever they are, in an order of their own.
std::multiset<Owned> fields_of(VoteList votes) {
  std::multiset<Owned> all;
  for (msg::Listed& vote : votes) {
    std::ranges::sort(vote.earlier_isns);
    vote.lasts_s = std::min<uint8_t>(vote.lasts_s, 1);  // Each way rounds it up: see tombstones_test.cc.
    Writer writer;
    writer.put(vote);
    all.emplace(writer.bytes().begin(), writer.bytes().end());
  }
  return all;
}

void expect_same_votes(const VoteList& found, const VoteList& wanted) {
  std::vector<Owned> differing;
  std::ranges::set_symmetric_difference(fields_of(found), fields_of(wanted), std::back_inserter(differing));
  EXPECT_EQ(differing.size(), 0) << "of " << wanted.size() << ", first "
                                 << testing::PrintToString(differing[0]);
}

struct TappedPorts : fuzzing::Unplugged {
  void send_datagram(const Endpoint& /*to*/, Bytes datagram) override {
    sent.emplace_back(datagram.begin(), datagram.end());
  }

  std::vector<Owned> sent;
};

// The first site's home, caught up, with a random table of several pages a shard.
class CarriedVotes : public testing::TestWithParam<uint32_t> {
 protected:
  static constexpr uint32_t kTuples = 20'000;

  CarriedVotes() {
    node.peers.on_membership(fabric.membership());
    home.on_membership(*fabric.membership());
    msg::View view;
    for (SiteId site = 0; site < fuzzing::kSites; ++site) view.sites.push_back({.next_hop = site});
    view.round_trips_us.assign(fuzzing::kSites, 0);
    node.peers.apply(view);
    for (const ShardId shard : shards()) {
      const msg::Page empty{.id = 1U + 2U * shard, .shard = shard, .last = UINT32_MAX};
      for (const uint32_t source : {2, 3}) home.on_page(peer(source), empty);
    }
    EXPECT_TRUE(home.transfers().all_caught_up());
    change(5 * kTuples);
  }

  std::vector<ShardId> shards() const {
    std::vector<ShardId> all(fabric.settings.shards);
    std::iota(all.begin(), all.end(), 0);
    return all;
  }
  Peer& peer(uint32_t id) { return *node.peers.find(NodeId{id}); }
  uint32_t below(uint64_t limit) { return static_cast<uint32_t>(random() % limit); }

  // With `ends`, TCP connections end too.
  void change(uint32_t times, bool ends = true) {
    Votes& votes = home.votes();
    for (; times > 0; --times) {
      const auto number = static_cast<uint16_t>(1 + below(kTuples));
      Flow flow = flow_from(number, number % 3 == 0 ? Protocol::kUdp : Protocol::kTcp, number % 5 != 0);
      flow.service.port = 1 + number % 7;
      const Key key = node.hasher.key(flow);
      const NodeId host{4 + below(3)};
      const Ballot ballot{1 + (random() >> (23 + below(30)))};
      const Vote* known = votes.find(key, host);
      const uint32_t isn = known != nullptr && below(4) != 0 ? known->isn : below(UINT32_MAX);
      const uint32_t step = below(ends || !flow.is_tcp() ? 8 : 6);
      if (step < 4) {
        const msg::Propose propose{.host = host, .ballot = ballot, .isn = isn, .overrides = below(4) == 0};
        votes.vote(key, propose, [&](NodeId) { return below(2) == 0; });
      } else if (step < 6) {
        votes.set_route(key, {host, HoldId{1 + below(UINT32_MAX)}}, {flow.is_tcp(), isn, below(UINT32_MAX)});
      } else {
        const msg::Seal seal{static_cast<uint8_t>(below(2) * (10 + below(12))), ballot};
        step == 6 ? votes.finish(key, host, isn, seal) : votes.release(key, host, ballot);
      }
    }
  }

  VoteList all_of(const Votes& votes) const {
    VoteList all;
    for (const ShardId shard : shards()) {
      votes.table().select(
          shard, [](const Vote&) { return true; },
          [&](const auto& flow, const Vote& vote) {
            all.push_back(votes.listed(shard, flow.unpack(), vote));
          });
      votes.list_tombstones(
          shard, [](NodeId) { return true; },
          [&](const msg::Listed& tombstone) { all.push_back(tombstone); });
    }
    EXPECT_GT(std::ranges::count_if(all, &msg::Listed::lasts_s), 100);
    return all;
  }

  // Lets the home work, and hands on what it has sent of that kind, in any order. Returns how many that were.
  template <typename Message>
  size_t run_and_read(auto&& take) {
    for (int step = 0; step < 100; ++step) {
      node.clocks.advance(node.now() + 1ms);
      home.repair();
    }
    node.transport.flush_all();
    std::ranges::shuffle(ports.sent, random);
    size_t count = 0;
    for (const Owned& datagram : std::exchange(ports.sent, {})) {
      msg::read_all(std::get<Opened>(read_unchecked(datagram)).body, [&]<typename Any>(const Any& message) {
        if constexpr (std::is_same_v<Any, Message>) {
          take(message);
          ++count;
        }
      });
    }
    return count;
  }

  std::mt19937_64 random{GetParam()};
  const WiredFabric fabric{100'000, 100};
  TappedPorts ports;
  lab::sim::PlainLedgerMemory memory{1};
  Node node{fabric.settings, fuzzing::node_info(1), 0, static_cast<ForwarderPorts&>(ports), fabric.now};
  Home home{node, &memory};
};

INSTANTIATE_TEST_SUITE_P(Seeds, CarriedVotes, testing::Values(1, 2, 3));

TEST_P(CarriedVotes, ByPages) {
  for (const ShardId shard : shards())
    home.on_copy(peer(2), {1U + shard, shard, home.seats().epoch(shard), 0, UINT32_MAX});
  VoteList found;
  Votes merged(node.hasher, node.clocks, 1);
  const size_t pages = run_and_read<msg::Page>([&](const msg::Page& page) {
    found.insert(found.end(), page.entries.begin(), page.entries.end());
    for (const msg::Listed& vote : page.entries) merged.merge(key_of(node.hasher, page.shard, vote), vote);
  });
  EXPECT_GT(pages, 5 * fabric.settings.shards);
  expect_same_votes(found, all_of(home.votes()));

  // A merge may drop a route that a rival's has outdated, but nothing that a later round is judged by.
  const auto grants_of = [](VoteList votes) {
    for (msg::Listed& vote : votes) {
      vote = {.flow = vote.flow,
              .route = {vote.route.host},
              .ballot = vote.ballot,
              .has_isn = vote.has_isn,
              .isn = vote.isn,
              .any_isn = vote.any_isn,
              .earlier_isns = vote.earlier_isns,
              .lasts_s = vote.lasts_s};
    }
    return votes;
  };
  expect_same_votes(grants_of(all_of(merged)), grants_of(found));
}

TEST_P(CarriedVotes, ByDepositsAndTheirKeepersHandover) {
  Settings settings = fabric.settings;
  settings.max_flows = 100;
  Node agent(settings, fuzzing::node_info(4), 0, static_cast<AgentPorts&>(ports), fabric.now);
  agent.peers.on_membership(fabric.membership());
  std::vector<fuzzing::TableMemory> room(HoldTable::bytes_for(settings) / sizeof(fuzzing::TableMemory) + 1);
  HoldTable table({reinterpret_cast<uint8_t*>(room.data()), HoldTable::bytes_for(settings)}, settings,
                  {.owner = agent.self.id});
  Deposits keeper(agent, agent.transport, agent.clocks, table);
  home.depositor().leave();
  const size_t pages = run_and_read<msg::Deposit>(
      [&](const msg::Deposit& deposit) { keeper.on_deposit(*agent.peers.find(node.self.id), deposit); });
  EXPECT_GT(pages, 5 * fabric.settings.shards);

  Archive saving;
  keeper.serialize(saving);
  Deposits successor(agent, agent.transport, agent.clocks, table);
  Archive{saving.saved()}(successor);
  for (const Deposits* deposits : {&keeper, &successor}) {
    VoteList found;
    for (const ShardId shard : shards())
      std::ranges::copy(deposits->read(0, shard).value().entries, std::back_inserter(found));
    expect_same_votes(found, all_of(home.votes()));
  }
}

TEST_P(CarriedVotes, ByTheLedger) {
  // The ends of TCP connections have no records, so they show only once each shard has been copied anew.
  for (int turn = 0; turn < 20; ++turn) run_and_read<msg::Page>([](const msg::Page&) {});
  change(kTuples / 4, /*ends=*/false);
  VoteList wanted = all_of(home.votes());
  for (msg::Listed& vote : wanted) {  // It saves the room of a number that no probe needs.
    vote.has_server_isn &= !vote.finished;
    if (!vote.has_server_isn) vote.server_isn = 0;
  }
  const Ledger ledger(&memory, fabric.settings.shards);
  VoteList found;
  for (const ShardId shard : shards())
    std::ranges::copy(ledger.read(shard).value(), std::back_inserter(found));
  // A tombstone is written again for each new vote of its tuple.
  std::set<std::multiset<Owned>> seen;
  std::erase_if(found, [&](const msg::Listed& vote) {
    return vote.lasts_s != 0 && !seen.insert(fields_of({vote})).second;
  });
  expect_same_votes(found, wanted);
}

TEST_P(CarriedVotes, ByAHandoverWhileTheyChange) {
  Votes inherited(node.hasher, node.clocks, 1);
  VoteCopier saver(node.hasher, home.votes());
  VoteCopier loader(node.hasher, inherited);
  ShardId slices = 0;
  for (bool last = false; !last; ++slices) {
    change(kTuples / 4);
    home.votes().clear(slices);
    home.votes().sweep(slices + 1, [&](const auto&, const Vote&) { return below(2) == 0; });
    Archive saving;
    last = saver.save_slice(saving);
    Archive loading(saving.saved());
    loader.load_slice(loading);
  }
  EXPECT_GE(slices, 3);
  expect_same_votes(all_of(inherited), all_of(home.votes()));

  EXPECT_NO_THROW(saver.require_all_saved());
  change(100);
  EXPECT_THROW(saver.require_all_saved(), std::runtime_error);
}

}  // namespace
}  // namespace ff
