// A column is one forwarder and one host of every site, which share a machine. Such machines lose their cores
// or their network for a moment. If the fabric answers that with much work, more of them stall.
#include <gtest/gtest.h>

#include "tests/sim/steered.h"

namespace ff::lab::sim {
namespace {

enum class Hitch : uint8_t { kNone, kFrozen, kNetworkHeld, kNetworkLate, kInwardHeld, kOutwardHeld };

constexpr size_t kPlayersOfAHost = 10;

struct Toll {
  uint64_t lowered_routes = 0;
  uint64_t datagrams = 0;
  Counters counters;
};

class Columns : public Routed {
 public:
  Columns(size_t sites, size_t columns, uint64_t seed)
      : Routed(plan(sites, columns), seed), columns_(columns) {
    for (SiteId site = 0; site < sites; ++site) {
      for (size_t index = 0; Process * process : fleet.processes_of(site)) {
        Column& column = columns_[index++ % columns];
        column.processes.push_back(process);
        column_of_[world.network.machine_of(process->node())] = &column;
      }
    }
    world.network.lateness = [this](size_t from, size_t to) {
      return lateness(*column_of_.at(from), *column_of_.at(to));
    };
    world.network.tap = [this](Bytes /*datagram*/) { ++toll_.datagrams; };
    players.connect_newcomers(kPlayersOfAHost * sites * columns, 100ms);
    run_for(2s);
    world.timeline.every(1ms, [this] { watch_routes(); });
    world.timeline.every(20ms, [this] { players.connect_newcomers(1, std::nullopt); });
  }

  void strike(size_t index, Hitch hitch, Duration length) {
    Column& column = columns_[index];
    if (column.hitch != Hitch::kNone) return;
    world.timeline.trace("column {} has hitch {} for {} ms", index, fmt::underlying(hitch), length / 1ms);
    column = {column.processes, hitch, length, world.now() + length};
    if (hitch == Hitch::kFrozen) std::ranges::for_each(column.processes, &Process::freeze);
    world.timeline.after(length, [&column] {
      if (column.hitch == Hitch::kFrozen) std::ranges::for_each(column.processes, &Process::thaw);
    });
    // Two that ran together would be one of over a second.
    world.timeline.after(2 * length + 200ms, [&column] { column.hitch = Hitch::kNone; });
  }

  Toll toll_of(absl::FunctionRef<void()> script) {
    const Counters before = fleet.counters();
    toll_ = {};
    script();
    std::ranges::transform(fleet.counters().values, before.values, toll_.counters.values.begin(),
                           std::minus{});
    return toll_;
  }

 private:
  struct Column {
    std::vector<Process*> processes;
    Hitch hitch = Hitch::kNone;
    Duration length{};
    Time ends{};
  };

  static Plan plan(size_t sites, size_t columns) {
    Plan plan = punctual_plan(std::vector(sites, columns), /*udp=*/0.3, 200ms, Kind::kMixed);
    plan.settings.shards = 64;
    plan.settings.small_fabric_nodes = Settings{}.small_fabric_nodes;
    plan.routes_outlast_pauses = true;
    for (SitePlan& site : plan.sites) site.hosts = columns;
    return plan;
  }

  Duration lateness(const Column& from, const Column& to) const {
    const auto of = [&](const Column& column, Hitch one_way) {
      const Duration left = column.ends - world.now();
      // A queue keeps its order while it drains.
      if (column.hitch == Hitch::kNetworkLate) return std::clamp(left + column.length, {}, column.length);
      return column.hitch == Hitch::kNetworkHeld || column.hitch == one_way ? std::max(left, {}) : Duration{};
    };
    return &from == &to ? Duration{} : std::max(of(from, Hitch::kOutwardHeld), of(to, Hitch::kInwardHeld));
  }

  void watch_routes() {
    for (const ForwarderProcess& one : fleet.forwarders) {
      if (one.announcement() == Announcement::kPreferred) {
        lowered_.erase(&one);
      } else if (lowered_.insert(&one).second) {
        ++toll_.lowered_routes;
      }
    }
  }

  std::vector<Column> columns_;
  std::map<size_t, const Column*> column_of_;
  std::set<const ForwarderProcess*> lowered_;
  Toll toll_;
};

constexpr std::array kHitches{Hitch::kFrozen, Hitch::kNetworkHeld, Hitch::kNetworkLate, Hitch::kInwardHeld,
                              Hitch::kOutwardHeld};

// The router hashes the site's players anew. Each of those that move asks its home until the first answer.
TEST(StalledColumns, AForwardersDeathMovesNoOtherRouteThoughOthersStall) {
  constexpr size_t kColumns = 8;
  Columns stage(4, kColumns, 1);
  stage.stay_at(0, 2s);
  const size_t players = stage.world.history.connections().size();
  const Toll toll = stage.toll_of([&] {
    stage.forwarder(0, 5).power_off();
    stage.run_for(150ms);
    stage.strike(0, Hitch::kFrozen, 400ms);
    stage.strike(4, Hitch::kNetworkHeld, 400ms);
    stage.run_for(3s);
  });
  EXPECT_EQ(toll.lowered_routes, 1);
  EXPECT_LT(toll.counters[Counter::kLookupLocal], 3 * players);
  EXPECT_EQ(stage.reset(), 0);
}

class RandomStalls : public testing::TestWithParam<Hitch> {};
INSTANTIATE_TEST_SUITE_P(Kinds, RandomStalls, testing::Values(Hitch::kFrozen, Hitch::kNetworkHeld));

// Of twelve columns, about one is struck at any time.
TEST_P(RandomStalls, CostLittleMoreThanACalm) {
  constexpr size_t kSites = 6;
  constexpr size_t kColumns = 12;
  constexpr size_t kStalls = 30;
  Columns stage(kSites, kColumns, 1);
  const Toll calm_second = stage.toll_of([&] { stage.run_for(1s); });
  const Time began = stage.world.now();
  const Toll toll = stage.toll_of([&] {
    Random random(1);
    for (size_t stall = 0; stall < kStalls; ++stall) {
      const size_t column = random.below(kColumns);
      stage.strike(column, GetParam(), random.between(100ms, kLongestHitch));
      stage.run_for(random.up_to(700ms));
    }
    stage.run_for(2s);
  });
  const auto seconds = static_cast<uint64_t>((stage.world.now() - began) / 1s);
  const uint64_t struck = kStalls * kSites * kPlayersOfAHost;
  EXPECT_EQ(stage.reset(), 0);
  EXPECT_EQ(toll.lowered_routes, 0);
  EXPECT_EQ(toll.counters[Counter::kTransferRefresh], 0);
  EXPECT_LT(toll.datagrams, 2 * seconds * calm_second.datagrams);
  EXPECT_LT(toll.counters[Counter::kLookupLocal],
            seconds * calm_second.counters[Counter::kLookupLocal] + struck);
  EXPECT_LT(toll.counters[Counter::kLookupWide], struck / 4);
  EXPECT_LT(toll.counters[Counter::kPassedToHostsSite], struck / 20);
}

class StalledMonitors : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(ForwardersInASite, StalledMonitors, testing::Values(1, 2, 3, 6));

TEST_P(StalledMonitors, LowerNoRouteThoughAllOfASitesPauseTogether) {
  Columns stage(3, GetParam(), GetParam());
  std::vector<Process*> monitors = stage.fleet.forwarders_of(0);
  monitors.resize(std::min<size_t>(GetParam(), 3));
  for (Duration length = 100ms; length <= 600ms; length += 35ms) {
    const Toll toll = stage.toll_of([&] {
      stage.pause(monitors, length);
      stage.run_for(1507ms);
    });
    EXPECT_EQ(toll.lowered_routes, 0) << length / 1ms;
  }
}

// The others' rounds for its shards are slow, since it relays them. Their links are not.
TEST(StalledColumns, AForwarderThatIsBehindLowersNoRoute) {
  Columns stage(4, 7, 1);
  const size_t behind = stage.world.network.machine_of(stage.forwarder(0, 5).node());
  const Toll toll = stage.toll_of([&] {
    stage.world.network.lateness = [&](size_t from, size_t to) -> Duration {
      return from == behind || to == behind ? 140ms : 0ms;
    };
    stage.players.connect_newcomers(400);
    stage.run_for(2s);
  });
  EXPECT_EQ(toll.lowered_routes, 0);
}

TEST(StalledColumns, NorDoesOneWhosePlayersFallSilentWithItsPeers) {
  for (const size_t number : {0, 4}) {
    Stage stage(plan_with({5, 1, 1}));
    auto& victim = dynamic_cast<ForwarderProcess&>(stage.forwarder(0, number));
    victim.receive_from_player(Buffer(20));
    const Time ends = stage.world.now() + kLongestHitch;
    const size_t machine = stage.world.network.machine_of(victim.node());
    stage.world.network.lateness = [&](size_t from, size_t to) {
      return from == machine || to == machine ? std::max(ends - stage.world.now(), {}) : Duration{};
    };
    for (Duration past{}; past < 2s; past += 1ms) {
      stage.run_for(1ms);
      ASSERT_EQ(victim.announcement(), Announcement::kPreferred) << number << " after " << past / 1ms;
    }
  }
}

TEST(StalledColumns, ButOneDoesThatFailsItsPlayers) {
  for (const bool is_deaf : {true, false}) {
    Columns stage(3, 5, 1);
    stage.players.connect_newcomers(300, 20ms);
    stage.run_for(1s);
    const auto& victim = dynamic_cast<ForwarderProcess&>(stage.forwarder(0, 4));
    stage.world.network.lateness = [&](size_t from, size_t to) -> Duration {
      return (is_deaf ? to : from) == stage.world.network.machine_of(victim.node()) ? 1h : 0h;
    };
    stage.run_for(is_deaf ? kSuspectAfter + kBeat : kLongestHitch + 3 * kBeat);
    EXPECT_EQ(victim.announcement(), Announcement::kLastResort) << is_deaf;
  }
}

class Hitches : public testing::TestWithParam<Hitch> {};
INSTANTIATE_TEST_SUITE_P(Kinds, Hitches, testing::ValuesIn(kHitches));

TEST_P(Hitches, OfOneColumnLowerNoRoute) {
  constexpr size_t kColumns = 4;
  Columns stage(4, kColumns, 1);
  for (size_t column = 0; column < kColumns; ++column) {
    for (const Duration length : {170ms, 320ms, 600ms}) {
      const Toll toll = stage.toll_of([&] {
        stage.strike(column, GetParam(), length);
        stage.run_for(2 * length + 707ms);
      });
      EXPECT_EQ(toll.lowered_routes, 0) << fmt::format("column {}, {} ms", column, length / 1ms);
    }
  }
}

}  // namespace
}  // namespace ff::lab::sim
