// What earlier versions wrote must still open whole. Their own processes made the files in released-*/: a
// host's table, and etcd's values, each named KEY@REVISION. Never write them anew.
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <fstream>

#include "control/config/key_file.h"
#include "control/registry/mirror.h"
#include "fabric/gate/hold_table.h"

namespace ff {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

const fs::path kFolder = SOURCE_DIR "/tests/node/released-0.1.0";
const fs::path kSecondFolder = SOURCE_DIR "/tests/node/released-0.2.0";

std::string content_of(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

class ReleasedTable : public testing::Test {
 protected:
  explicit ReleasedTable(const fs::path& folder = kFolder, NodeId owner = NodeId{5})
      : owner_(owner), file_(content_of(folder / "table")) {
    std::memcpy(memory_.data(), file_.data(), file_.size());
  }

  HoldTable open() {
    return {{reinterpret_cast<uint8_t*>(memory_.data()), file_.size()}, settings_, {.owner = owner_}};
  }
  Key key(uint16_t port, Protocol protocol) const {
    const Flow flow{{IpAddress::v4(0xc0000209), port}, {IpAddress::v4(0xc6336401), 7777}, protocol};
    return Hasher(settings_.keys.hash_seed, settings_.shards).key(flow);
  }

  const Settings settings_{.sites = 3, .keys = generate_keys(), .max_flows = 1024};
  const NodeId owner_;
  const std::string file_;
  std::vector<HoldTable::Header> memory_{file_.size() / sizeof(HoldTable::Header) + 1};
};

TEST_F(ReleasedTable, KeepsItsShapeEpochsAndMarks) {
  ASSERT_EQ(HoldTable::bytes_for(settings_), file_.size());
  HoldTable table = open();
  EXPECT_EQ(table.header().lives, 2);
  EXPECT_EQ(table.header().last_hold_id, 6);
  EXPECT_EQ(table.header().fenced_at, Time{Duration{0xe7562246}});
  EXPECT_TRUE(table.header().minimums_read);
  EXPECT_FALSE(table.header().finished);
  EXPECT_EQ(table.minimum(kShards - 1), Revision{10});
  EXPECT_EQ(table.marks()[0].sender, NodeId{8});
  EXPECT_THAT(table.marks()[0].next, ElementsAre(10, 0, 75));
  EXPECT_EQ(table.marks()[2].sender, NodeId{3});
}

class SecondReleasedTable : public ReleasedTable {
 protected:
  SecondReleasedTable() : ReleasedTable(kSecondFolder, NodeId{7}) {}
};

TEST_F(SecondReleasedTable, KeepsItsConnections) {
  const HoldTable table = open();
  EXPECT_EQ(table.size(), 5);
  for (const uint16_t port : {5001, 5004, 5007}) EXPECT_NE(table.find(key(port, Protocol::kUdp)), nullptr);

  const Hold* established = table.find(key(6006, Protocol::kTcp));
  ASSERT_NE(established, nullptr);
  EXPECT_TRUE(established->open());
  EXPECT_EQ(established->via, NodeId{5});
  EXPECT_THAT((std::array{established->isn, established->client_next, established->server_next}),
              ElementsAre(1000, 1006, 9003));

  const Hold* half_open = table.find(key(6007, Protocol::kTcp));
  ASSERT_NE(half_open, nullptr);
  EXPECT_EQ(half_open->attempt, Hold::Attempt::kAnswered);
  EXPECT_TRUE(half_open->has_seen_syn(1000));
}

TEST_F(ReleasedTable, KeepsItsConnections) {
  const HoldTable table = open();
  EXPECT_EQ(table.size(), 6);
  for (const uint16_t port : {5001, 5004, 5007}) EXPECT_NE(table.find(key(port, Protocol::kUdp)), nullptr);

  const Hold* established = table.find(key(6006, Protocol::kTcp));
  ASSERT_NE(established, nullptr);
  EXPECT_TRUE(established->open());
  EXPECT_EQ(established->via, NodeId{8});
  EXPECT_EQ(established->heard_at, Seconds{3790});
  EXPECT_EQ(established->keep_until, Seconds{3810});
  EXPECT_THAT((std::array{established->isn, established->client_next, established->client_acked,
                          established->server_next, established->server_acked}),
              ElementsAre(1000, 1006, 1006, 9003, 9001));

  const Hold* half_open = table.find(key(6007, Protocol::kTcp));
  ASSERT_NE(half_open, nullptr);
  EXPECT_EQ(half_open->attempt, Hold::Attempt::kAnswered);
  EXPECT_TRUE(half_open->has_seen_syn(1000));
  EXPECT_EQ(half_open->attempt_server_next, 9001);
}

Mirror released_fabric(const fs::path& folder = kFolder) {
  Config config;
  config.sites = {"west", "central", "east"};
  config.etcd.prefix = "/flowfabric/";
  Mirror mirror(config);
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(folder / "etcd")) {
    if (file.is_directory()) continue;
    const std::pair<std::string, std::string> name =
        absl::StrSplit(fs::relative(file, folder / "etcd").string(), '@');
    mirror.apply({config.etcd.prefix + name.first, content_of(file),
                  static_cast<EtcdRevision>(std::stoul(name.second))});
  }
  return mirror;
}

TEST(ReleasedValues, NameTheFabric) {
  const FabricRecord fabric =
      decode_fabric({"fabric", content_of(kFolder / "etcd/fabric@2"), EtcdRevision{2}});
  EXPECT_EQ(fabric.identity, 612765074187085326);
  EXPECT_THAT(fabric.sites, ElementsAre("west", "central", "east"));
  EXPECT_THAT(fabric.services, ElementsAre("game"));
  EXPECT_EQ(fabric.seed_fingerprint, "61dc5864");
}

TEST(ReleasedValues, GiveForwardersAndSeats) {
  Mirror mirror = released_fabric();
  const SiteMembers west = mirror.snapshot()->sites[0];
  ASSERT_EQ(west.forwarders->size(), 1);
  EXPECT_EQ(west.forwarders->front().node.address.to_string(), "127.43.209.2:7000");
  EXPECT_EQ(west.seating->forwarders, *west.forwarders);
  EXPECT_EQ(std::ranges::count(west.seating->seats, NodeId{8}, &Seat::holder), kShards);
  EXPECT_EQ(std::ranges::count(west.seating->seats, Revision{11}, &Seat::since), kShards);
  EXPECT_TRUE(mirror.drains(2).covers(0));
  EXPECT_FALSE(mirror.drains(2).covers(1));
}

TEST(ReleasedValues, GiveHostsWithTheirOverrides) {
  const std::shared_ptr<const Membership> membership = released_fabric().snapshot();
  const HostRecord& weighted = membership->sites[0].hosts->at(0);
  EXPECT_EQ(weighted.node.id, NodeId{5});
  EXPECT_EQ(weighted.backends.at(0).weight, 7);
  EXPECT_TRUE(membership->sites[2].hosts->at(0).backends.at(0).draining);
  EXPECT_EQ(membership->retired.at(0).host, NodeId{15});
  EXPECT_EQ(membership->retired.at(0).at, Revision{16});
}

TEST(SecondReleasedValues, NameTheFabric) {
  const FabricRecord fabric =
      decode_fabric({"fabric", content_of(kSecondFolder / "etcd/fabric@2"), EtcdRevision{2}});
  EXPECT_EQ(fabric.identity, 11538532158518925004U);
  EXPECT_THAT(fabric.services, ElementsAre("game"));
  EXPECT_EQ(fabric.seed_fingerprint, "17fcec8b");
  EXPECT_FALSE(fabric.history_lost);
}

TEST(SecondReleasedValues, GiveARetiredSiteWithEmptySeats) {
  Mirror mirror = released_fabric(kSecondFolder);
  const std::shared_ptr<const Membership> membership = mirror.snapshot();
  const Seating& central = *membership->sites[1].seating;
  EXPECT_TRUE(central.forwarders.empty());
  EXPECT_EQ(central.follows, Revision{10});
  EXPECT_EQ(central.seats, std::vector(kShards, Seat{NodeId::kNone, Revision{16}}));
  EXPECT_EQ(membership->retired.at(0).host, NodeId{8});

  EXPECT_EQ(membership->sites[0].seating->forwarders, *membership->sites[0].forwarders);
  EXPECT_EQ(membership->sites[0].hosts->at(0).backends.at(0).weight, 7);
  EXPECT_TRUE(membership->sites[2].hosts->at(0).backends.at(0).draining);
  EXPECT_TRUE(mirror.drains(2).covers(0));
}

}  // namespace
}  // namespace ff
