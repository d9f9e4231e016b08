// What earlier versions wrote must still open whole. Their own processes made the files in released-*/: a
// host's table, and etcd's values, each named KEY@REVISION. From 0.4.0 there are also the nodes' files, a
// ledger, and the rest of the host's state_dir. Never write them anew.
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <fstream>

#include "control/claim_file.h"
#include "control/config/key_file.h"
#include "control/operate/etcd_files.h"
#include "control/registry/identity_file.h"
#include "control/registry/mirror.h"
#include "control/registry/override_file.h"
#include "control/registry/services_file.h"
#include "fabric/tables/hold_table.h"
#include "fabric/tables/ledger.h"
#include "state/ledger_file.h"
#include "state/table_owner.h"

namespace ff {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

const fs::path kFolder = SOURCE_DIR "/tests/node/released-0.1.0";
const fs::path kSecondFolder = SOURCE_DIR "/tests/node/released-0.2.0";
const fs::path kFourthFolder = SOURCE_DIR "/tests/node/released-0.4.0";
const fs::path kFifthFolder = SOURCE_DIR "/tests/node/released-0.5.0";
const fs::path kSixthFolder = SOURCE_DIR "/tests/node/released-0.5.1";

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

Mirror released_fabric(const fs::path& folder = kFolder,
                       std::vector<std::string> sites = {"west", "central", "east"}) {
  Config config;
  config.sites = std::move(sites);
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

class FourthReleasedTable : public ReleasedTable {
 protected:
  FourthReleasedTable() : ReleasedTable(kFourthFolder, NodeId{8}) {}
};

TEST_F(FourthReleasedTable, KeepsItsConnections) {
  const HoldTable table = open();
  EXPECT_EQ(table.size(), 7);
  for (const uint16_t port : {5005, 5006, 5007, 5008, 5011}) {
    const Hold* flow = table.find(key(port, Protocol::kUdp));
    ASSERT_NE(flow, nullptr) << port;
    EXPECT_FALSE(flow->has_lost_server()) << port;
  }
  for (const uint16_t port : {6003, 6006}) {
    const Hold* established = table.find(key(port, Protocol::kTcp));
    ASSERT_NE(established, nullptr) << port;
    EXPECT_TRUE(established->open());
    EXPECT_EQ(established->via, NodeId{4});
    EXPECT_THAT((std::array{established->isn, established->client_next, established->server_next}),
                ElementsAre(1000, 1007, 9003));
  }
}

TEST(FourthReleasedValues, NameTheFabric) {
  const FabricRecord fabric =
      decode_fabric({"fabric", content_of(kFourthFolder / "etcd/fabric@12"), EtcdRevision{12}});
  EXPECT_EQ(fabric.identity, 10138233464505037055U);
  EXPECT_EQ(fabric.wire_version, 4);
  EXPECT_TRUE(fabric.skips_revisions);
  EXPECT_THAT(fabric.keys, ElementsAre(ElementsAre("f30d7017")));
}

TEST(FourthReleasedValues, GiveNodesSeatsClaimsAndDrains) {
  Mirror mirror = released_fabric(kFourthFolder);
  const std::shared_ptr<const Membership> membership = mirror.snapshot();
  EXPECT_EQ(membership->revision, Revision{18});
  const SiteMembers& west = membership->sites[0];
  EXPECT_EQ(west.forwarders->at(0).ledger, 1404050255266117555U);
  EXPECT_EQ(std::ranges::count(west.seating->seats, NodeId{4}, &Seat::holder), kShards);
  EXPECT_EQ(west.seating->lines.at(0).ledger, west.forwarders->at(0).ledger);
  EXPECT_EQ(west.hosts->at(0).backends.at(0).weight, 7);
  EXPECT_EQ(membership->claims.ports_of(NodeId{8}).size(), 2);
  EXPECT_EQ(membership->claims.owner({0, 7781}), NodeId{8});
  EXPECT_TRUE(mirror.drains(2).covers(0));
  EXPECT_TRUE(membership->sites[2].hosts->at(0).backends.at(0).draining);
}

// The host has both a tombstone and closed tuples.
TEST(FourthReleasedValues, KeepAHostThatMayStillRun) {
  const std::shared_ptr<const Membership> membership = released_fabric(kFourthFolder).snapshot();
  ASSERT_EQ(membership->retired.size(), 1);
  const Retirement& retired = membership->retired[0];
  EXPECT_EQ(retired.host, NodeId{6});
  EXPECT_EQ(retired.at, Revision{18});
  EXPECT_EQ(retired.may_run_at, Endpoint::parse("127.18.36.3:7010"));
  EXPECT_FALSE(retired.has_lapsed);
}

// A node refuses a key that every user may read, as git leaves it.
class FourthReleasedFiles : public testing::Test {
 protected:
  FourthReleasedFiles() {
    fs::copy(kFourthFolder / "config", folder_);
    fs::copy(kFourthFolder / "state_dir", folder_ / "west-state");
    fs::permissions(folder_ / "fabric.key", fs::perms::owner_read);
    write_files(etcd_files(folder_, {}));
  }
  ~FourthReleasedFiles() override { fs::remove_all(folder_); }

  Config read(const std::string& name) const { return read_config(folder_ / (name + ".toml")); }

  const fs::path folder_ = testing::TempDir() + "flowfabric-released-" + std::to_string(getpid());
};

TEST_F(FourthReleasedFiles, ThatInitWroteAreValid) {
  const Config forwarder = read("init-forwarder");
  EXPECT_EQ(forwarder.routing.kind, RoutingKind::kBird);
  EXPECT_EQ(forwarder.etcd.ca_file, folder_ / "etcd-ca.pem");
  EXPECT_EQ(read("init-agent").agent.servers.kind, LinkKind::kTun);
}

TEST_F(FourthReleasedFiles, FitTheFabricInEtcd) {
  const FabricRecord fabric =
      decode_fabric({"fabric", content_of(kFourthFolder / "etcd/fabric@12"), EtcdRevision{12}});
  for (const Config& config : {read("loopback-forwarder"), read("loopback-agent")}) {
    EXPECT_NO_THROW(check_fits(config, fabric));
    EXPECT_EQ(key_difference(config, names_of(config.settings.keys), fabric), "");
    EXPECT_EQ(service_difference(config, fabric), "");
  }
}

TEST_F(FourthReleasedFiles, KeepEveryKeyOfAForwarder) {
  const Config config = read("every-key-forwarder");
  EXPECT_EQ(config.etcd.prefix, "/games/");
  const std::vector<Service>& services = config.settings.services;
  EXPECT_EQ(services.at(0).placement, Placement::kNearest);
  EXPECT_EQ(services.at(0).udp_timeout, 10s);
  EXPECT_THAT(services.at(0).udp_goodbye, ElementsAre('b', 'y', 'e'));
  EXPECT_EQ(services.at(1).affinity, Affinity::kAddress);
  EXPECT_EQ(config.node.wan_address.to_string(), "203.0.113.2:7000");
  EXPECT_EQ(config.settings.max_flows, 5000);
  EXPECT_EQ(config.settings.max_datagram, 1400);
  EXPECT_EQ(config.settings.batch, 50us);
  EXPECT_FALSE(config.settings.bundle);
  EXPECT_EQ(config.forwarder_number, 3);
  EXPECT_EQ(config.forwarder_state_dir, folder_ / "ledgers");
  const LinkConfig players = config.players.value();
  EXPECT_TRUE(players.generic);
  EXPECT_FALSE(players.test_firewall);
}

TEST_F(FourthReleasedFiles, KeepEveryKeyOfAnAgent) {
  const Config config = read("every-key-agent");
  EXPECT_EQ(config.agent.state_dir, folder_ / "state");
  EXPECT_EQ(config.agent.boot_id_file, folder_ / "boot");
  EXPECT_FALSE(config.settings.nudge);
  EXPECT_FALSE(config.agent.servers.in_kernel);
  EXPECT_EQ(config.backends.at(0).weight, 30);
  EXPECT_EQ(config.backends.at(0).check,
            (CheckConfig{CheckKind::kUdp, Endpoint::parse("127.0.0.1:7777").value(), "/", "ping", "pong",
                         300ms, 200ms, 4, 5}));
  EXPECT_EQ(config.backends.at(1).service, 1);
  EXPECT_EQ(config.backends.at(1).check.value().path, "/healthz");
}

TEST_F(FourthReleasedFiles, KeepWhatAnAgentHadBesideItsTable) {
  constexpr NodeId kHost{8};
  Config config = read("loopback-agent");
  EXPECT_EQ(load_identity(config.agent, kHost), Identity{10138233464505037055U});
  EXPECT_EQ(OverrideFile(config.agent).overrides(), (Overrides{{"game0", {.weight = 7}}}));
  const TableOwner owner = TableOwner::read(config.agent.state_dir).value();
  EXPECT_EQ(owner.address, config.node.address);
  EXPECT_EQ(owner.fabric, seed_fingerprint(config.settings.keys));

  const HeldClaims claims = ClaimFile(config.agent.state_dir, kHost).load();
  ASSERT_EQ(claims.size(), 2);
  const HeldClaim& claim = claims.at({0, 7781});
  EXPECT_EQ(claim.claimant.owner, "match1");
  EXPECT_TRUE(claim.confirmed);
  EXPECT_TRUE(claim.is_live());

  EXPECT_TRUE(has_accepted_services(config));
  config.settings.services[0].ports.clear();
  EXPECT_FALSE(has_accepted_services(config));
}

std::unique_ptr<LedgerFile> open_ledger(const Config& config) {
  Inheritance inheritance;
  return LedgerFile::open(config, inheritance, /*is_successor=*/false);
}

// A ledger's stamp ends with its file and its machine's boot, so only those are this run's.
void plant_ledger(const Config& config, std::string released, std::string_view kept_stamp) {
  constexpr size_t kWrittenAt = 8;
  constexpr size_t kStampAt = 16;
  constexpr size_t kHeadBytes = 256;
  open_ledger(config);
  const fs::path file = config.forwarder_state_dir / ("ledger-" + config.sites[0] + "-0");
  const std::string blank = content_of(file);
  ASSERT_EQ(released.substr(kStampAt, kept_stamp.size()), kept_stamp);
  const size_t own = kStampAt + kept_stamp.size();
  released.replace(own, kHeadBytes - own, blank, own, kHeadBytes - own);
  released.replace(kWrittenAt, sizeof(Time), blank, kWrittenAt, sizeof(Time));
  std::ofstream(file, std::ios::binary) << released;
}

TEST_F(FourthReleasedFiles, KeepAForwardersVotes) {
  const Config config = read("loopback-forwarder");
  plant_ledger(config, content_of(kFourthFolder / "ledger"), "3 3 0fca400d 0 0 ");
  open_ledger(config);  // This converts it, and the next must find it whole.
  const std::unique_ptr<LedgerFile> memory = open_ledger(config);
  EXPECT_EQ(memory->id(), 1404050255266117555U);
  const Ledger ledger(memory.get(), kShards);
  std::map<uint16_t, NodeId> hosts;
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    ASSERT_EQ(ledger.tenure(static_cast<ShardId>(shard)), Revision{10});
    const std::vector<msg::Listed> votes = ledger.read(static_cast<ShardId>(shard)).value();
    for (const msg::Listed& vote : votes) {
      hosts[vote.flow.client.port] = vote.route.host;
      EXPECT_TRUE(vote.flow.protocol == Protocol::kUdp || vote.isn == 1000);
    }
  }
  EXPECT_EQ(hosts.size(), 22);
  EXPECT_THAT((std::array{hosts[5001], hosts[5003], hosts[5005], hosts[6008], hosts[6001], hosts[6003]}),
              ElementsAre(NodeId{6}, NodeId{7}, NodeId{8}, NodeId{6}, NodeId{7}, NodeId{8}));
}

// In that fabric 150 TCP connections of one shard opened, and every forwarder stopped and started. Then 30
// UDP flows opened, from the addresses 10.0.0.1 to 10.0.0.30.
class FifthReleasedFiles : public ReleasedTable {
 protected:
  static constexpr NodeId kHost{6};
  static constexpr uint64_t kLedger = 9502868556819986778U;
  using VotesByShard = std::vector<std::vector<msg::Listed>>;

  FifthReleasedFiles() : ReleasedTable(kFifthFolder, kHost) {
    fs::copy(kFifthFolder / "config", folder_);
    fs::copy(kFifthFolder / "state_dir", folder_ / "s0h0");
    fs::permissions(folder_ / "fabric.key", fs::perms::owner_read);
  }
  ~FifthReleasedFiles() override { fs::remove_all(folder_); }

  // Nothing if the forwarder begins a new ledger.
  std::optional<VotesByShard> votes_in(const std::string& released) const {
    const Config config = read_config(folder_ / "forwarder.toml");
    plant_ledger(config, released, "4 4 0bfd6b46 0 0 ");
    open_ledger(config);  // This converts it, and the next must find it whole.
    const std::unique_ptr<LedgerFile> memory = open_ledger(config);
    if (memory->id() != kLedger) return std::nullopt;
    const Ledger ledger(memory.get(), kShards);
    VotesByShard votes;
    for (uint32_t index = 0; index < kShards; ++index) {
      const auto shard = static_cast<ShardId>(index);
      EXPECT_TRUE(ledger.tenure(shard) == Revision{18} && !ledger.has_no_votes_since(shard, Revision{18}));
      votes.push_back(ledger.read(shard).value());
    }
    return votes;
  }

  const fs::path folder_ = testing::TempDir() + "flowfabric-released-" + std::to_string(getpid());
};

TEST_F(FifthReleasedFiles, KeepAHostsConnectionsAndClaims) {
  const Config config = read_config(folder_ / "agent.toml");
  const HoldTable table = open();
  EXPECT_EQ(table.size(), 62);
  for (const uint32_t client : {1, 6, 7, 9, 17, 21, 22, 26}) {
    const Flow flow{
        {IpAddress::v4(0x0a000000 + client), 40000}, {IpAddress::v4(0xc6336401), 7777}, Protocol::kUdp};
    EXPECT_NE(table.find(Hasher(settings_.keys.hash_seed, kShards).key(flow)), nullptr) << client;
  }
  EXPECT_EQ(load_identity(config.agent, kHost), Identity{17344299497388963026U});
  EXPECT_EQ(OverrideFile(config.agent).overrides(), (Overrides{{"match", {.weight = 7}}}));
  EXPECT_EQ(TableOwner::read(config.agent.state_dir).value().address, config.node.address);
  EXPECT_EQ(ClaimFile(config.agent.state_dir, kHost).load().at({0, 7777}).claimant.owner, "match1");
  EXPECT_TRUE(has_accepted_services(config));
}

TEST_F(FifthReleasedFiles, FitTheNodesSeatsAndClaimsInEtcd) {
  const FabricRecord fabric =
      decode_fabric({"fabric", content_of(kFifthFolder / "etcd/fabric@22"), EtcdRevision{22}});
  EXPECT_NO_THROW(check_fits(read_config(folder_ / "forwarder.toml"), fabric));
  const auto membership = released_fabric(kFifthFolder, fabric.sites).snapshot();
  const SiteMembers& first = membership->sites[0];
  EXPECT_EQ(std::ranges::count(first.seating->seats, NodeId{17}, &Seat::holder), kShards);
  EXPECT_EQ(first.seating->lines.at(0).ledger, kLedger);
  EXPECT_EQ(first.hosts->at(0).backends.at(0).weight, 7);
  EXPECT_TRUE(membership->sites[2].hosts->at(0).backends.at(0).draining);
  EXPECT_EQ(membership->claims.owner({0, 7777}), kHost);
}

TEST_F(FifthReleasedFiles, KeepAForwardersVotesThoughSomeAreFromTheFuture) {
  const VotesByShard votes = votes_in(content_of(kFifthFolder / "ledger")).value();
  const Ballot stopped_by = Ballot{} + 1min + 15s;
  std::map<uint32_t, size_t> by_host;
  size_t from_the_future = 0;
  for (const msg::Listed& vote : votes | std::views::join) {
    ++by_host[static_cast<uint32_t>(vote.route.host)];
    from_the_future += vote.ballot > stopped_by ? 1 : 0;
    EXPECT_NE(vote.route.hold, HoldId::kNone);
  }
  EXPECT_EQ(by_host, (std::map<uint32_t, size_t>{{6, 62}, {7, 70}, {9, 48}}));
  EXPECT_GT(from_the_future, 50);
}

TEST_F(FifthReleasedFiles, GiveTheSameVotesOrNoneIfAPageOfTheLedgerIsLost) {
  constexpr size_t kPage = 4096;
  const std::string released = content_of(kFifthFolder / "ledger");
  const VotesByShard whole = votes_in(released).value();
  const auto fields = [](const msg::Listed& listed) { return boost::pfr::structure_tie(listed); };
  for (size_t at = kPage; at < released.size(); at += kPage) {
    for (const size_t bytes : {kPage, released.size() - at}) {
      const std::optional<VotesByShard> found =
          votes_in(std::string(released).replace(at, bytes, bytes, '\0'));
      EXPECT_TRUE(!found ||
                  std::ranges::equal(*found | std::views::join, whole | std::views::join, {}, fields, fields))
          << bytes << " zeros at " << at;
    }
  }
}

// That fabric was killed with 24 UDP flows, from the ports 5001 to 5024. Only its ledger needs converting.
class SixthReleasedFiles : public ReleasedTable {
 protected:
  static constexpr NodeId kHost{9};
  static constexpr uint64_t kLedger = 8636117337372207858U;

  SixthReleasedFiles() : ReleasedTable(kSixthFolder, kHost) {
    fs::copy(kSixthFolder / "config", folder_);
    fs::copy(kSixthFolder / "state_dir", folder_ / "west-state");
    fs::permissions(folder_ / "fabric.key", fs::perms::owner_read);
  }
  ~SixthReleasedFiles() override { fs::remove_all(folder_); }

  const fs::path folder_ = testing::TempDir() + "flowfabric-released-" + std::to_string(getpid());
};

TEST_F(SixthReleasedFiles, KeepAHostsConnectionsAndClaims) {
  const Config config = read_config(folder_ / "agent.toml");
  const HoldTable table = open();
  EXPECT_EQ(table.size(), 5);
  for (const uint16_t port : {5001, 5003, 5010, 5016, 5020})
    EXPECT_NE(table.find(key(port, Protocol::kUdp)), nullptr) << port;
  EXPECT_EQ(load_identity(config.agent, kHost), Identity{5360833525651680156U});
  EXPECT_EQ(OverrideFile(config.agent).overrides().at("game0").weight, 7);
  EXPECT_EQ(TableOwner::read(config.agent.state_dir).value().address, config.node.address);
  const HeldClaim claim = ClaimFile(config.agent.state_dir, kHost).load().at({0, 7777});
  EXPECT_EQ(claim.claimant.owner, "match1");
  EXPECT_TRUE(claim.confirmed && claim.is_live());
  EXPECT_TRUE(has_accepted_services(config));
}

TEST_F(SixthReleasedFiles, FitTheNodesSeatsAndClaimsInEtcd) {
  const FabricRecord fabric =
      decode_fabric({"fabric", content_of(kSixthFolder / "etcd/fabric@13"), EtcdRevision{13}});
  EXPECT_EQ(fabric.wire_version, 5);
  EXPECT_NO_THROW(check_fits(read_config(folder_ / "forwarder.toml"), fabric));
  const auto membership = released_fabric(kSixthFolder).snapshot();
  const SiteMembers& west = membership->sites[0];
  EXPECT_EQ(std::ranges::count(west.seating->seats, NodeId{6}, &Seat::holder), kShards);
  EXPECT_EQ(west.seating->lines.at(0).ledger, kLedger);
  EXPECT_EQ(west.hosts->at(0).backends.at(0).weight, 7);
  EXPECT_TRUE(membership->sites[2].hosts->at(0).backends.at(0).draining);
  EXPECT_EQ(membership->claims.owner({0, 7777}), kHost);
}

TEST_F(SixthReleasedFiles, KeepAForwardersVotes) {
  const Config config = read_config(folder_ / "forwarder.toml");
  plant_ledger(config, content_of(kSixthFolder / "ledger"), "5 4 7a9d99e3 0 0 ");
  const std::unique_ptr<LedgerFile> memory = open_ledger(config);
  ASSERT_EQ(memory->id(), kLedger);
  const Ledger ledger(memory.get(), kShards);
  std::map<uint32_t, size_t> by_host;
  for (uint32_t shard = 0; shard < kShards; ++shard) {
    const std::vector<msg::Listed> votes = ledger.read(static_cast<ShardId>(shard)).value();
    for (const msg::Listed& vote : votes) ++by_host[static_cast<uint32_t>(vote.route.host)];
  }
  EXPECT_EQ(by_host, (std::map<uint32_t, size_t>{{7, 8}, {8, 11}, {9, 5}}));
}

}  // namespace
}  // namespace ff
