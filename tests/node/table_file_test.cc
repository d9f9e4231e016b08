// When an agent's table is kept, when it is blank, and when the agent refuses to start.
#include "state/table_file.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <fstream>
#include <thread>

#include "control/config/key_file.h"
#include "control/registry/identity_file.h"
#include "fabric/agent.h"
#include "fabric/tables/hold_table.h"
#include "state/table_in_memory.h"

namespace ff {
namespace {

constexpr NodeId kOwner{7};

// NOLINTNEXTLINE(misc-multiple-inheritance): AgentPorts has defaults, but no state.
class TableFileTest : public testing::Test, AgentPorts {
 protected:
  TableFileTest() {
    std::filesystem::create_directories(folder);
    std::ofstream(config.boot_id_file) << "first boot\n";
    TableFile table = open();
    table.pin_backends({{"a"}, {"b"}});
    const Agent agent(settings, {.id = kOwner}, table.bytes(), *this, Time{1h});
  }
  ~TableFileTest() override { std::filesystem::remove_all(folder); }

  TableFile open() const { return {config, Agent::table_bytes(settings)}; }

  const std::filesystem::path folder = testing::TempDir() + "flowfabric-table-" + std::to_string(getpid());
  const AgentConfig config{.state_dir = folder / "state", .boot_id_file = folder / "boot_id"};
  Settings settings{.sites = 3, .keys = generate_keys(), .max_flows = 1000};

 private:
  void knock(const Endpoint& /*to*/, Bytes /*datagram*/) override {}
  void send_datagram(const Endpoint& /*to*/, Bytes /*datagram*/) override {}
  void send_to_player(const IpAddress& /*player*/, Bytes /*packet*/) override {}
  bool reserve_table(Bytes /*part*/) override { return true; }
  const HoldMemory* kernel_holds() override { return nullptr; }
  bool loses_packets_unseen() override { return false; }
  bool routes_by_player() override { return false; }
  std::vector<Flow> take_unreached_flows() override { return {}; }
  bool take_no_socket(const Flow& /*flow*/) override { return false; }
  void send_to_server(uint16_t /*backend*/, Bytes /*packet*/) override {}
};

TEST_F(TableFileTest, OutlivesItsAgent) { EXPECT_EQ(Agent::table_owner(open().bytes()), kOwner); }

TEST_F(TableFileTest, IsBlankAfterARebootAndTakesAnyShape) {
  std::ofstream(config.boot_id_file) << "second boot\n";
  settings.max_flows *= 100;
  TableFile table = open();
  EXPECT_EQ(Agent::table_owner(table.bytes()), std::nullopt);
  EXPECT_NO_THROW(table.pin_backends({{"b"}}));
}

// As a full XFS does, whether or not the range has its blocks.
void refuse_every_fallocate() {
  std::array<sock_filter, 4> steps{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fallocate, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSPC),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog filter{steps.size(), steps.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
}

TEST_F(TableFileTest, OpensOnAFullDiskThatHasItsBlocks) {
  std::thread([this] {  // The filter ends with its thread.
    refuse_every_fallocate();
    EXPECT_NO_THROW(EXPECT_EQ(Agent::table_owner(open().bytes()), kOwner));
  })
      .join();
}

TEST_F(TableFileTest, IsBlankAfterAWipe) {
  open().wipe();
  EXPECT_EQ(Agent::table_owner(open().bytes()), std::nullopt);
}

TEST_F(TableFileTest, HasOneAgentAtATime) {
  const TableFile first = open();
  EXPECT_THROW(open(), std::runtime_error);
}

TEST_F(TableFileTest, AnotherSizeIsRefusedAndHarmsNothing) {
  EXPECT_THROW(TableFile(config, 2 * Agent::table_bytes(settings)), InputError);
  EXPECT_EQ(Agent::table_owner(open().bytes()), kOwner);
}

TEST_F(TableFileTest, IsRefusedIfItIsCutAtAnyBlock) {
  constexpr size_t kBlock = 4096;
  for (size_t blocks = (Agent::table_bytes(settings) - 1) / kBlock; blocks > 0; --blocks) {
    std::filesystem::resize_file(config.state_dir / "table", blocks * kBlock);
    EXPECT_THROW(open(), InputError) << blocks;
  }
}

TEST_F(TableFileTest, OnADiskIsLeftAloneByASuccessorThatFails) {
  Descriptor locked = TableFile::lock(config.state_dir);
  if (lies_in_memory(locked)) GTEST_SKIP() << "the folder is not on a disk";
  TableFile(config, Agent::table_bytes(settings), std::move(locked), TableFile::State::kInUse).bytes()[0] ^=
      1;
  EXPECT_EQ(Agent::table_owner(open().bytes()), kOwner);
}

TEST_F(TableFileTest, OnADiskSaysWhenAHoldIsUnsaved) {
  if (lies_in_memory(TableFile::lock(config.state_dir))) GTEST_SKIP() << "the folder is not on a disk";
  TableFile file = open();
  HoldTable table(file.bytes(), settings, {.owner = kOwner});
  EXPECT_FALSE(file.has_unsaved_hold());
  table.add(Hasher(settings.keys.hash_seed, settings.shards).key(Flow{}), 0, Seconds{1});
  EXPECT_TRUE(file.has_unsaved_hold());
  file.save();
  EXPECT_FALSE(file.has_unsaved_hold());
}

TEST_F(TableFileTest, HasNoIdentityIfThatFileIsCutShort) {
  const std::filesystem::path path = config.state_dir / "identity";
  for (const bool is_a_guess : {false, true}) {
    store_identity(config, kOwner, {.fabric = 1234567890, .is_a_guess = is_a_guess});
    EXPECT_EQ(load_identity(config, kOwner).value_or(Identity{}).fabric, 1234567890U);
    for (size_t size = std::filesystem::file_size(path); size-- > 0;) {
      std::filesystem::resize_file(path, size);
      EXPECT_FALSE(load_identity(config, kOwner)) << size;
    }
  }
}

TEST_F(TableFileTest, BackendsMayOnlyBeAddedAtTheEnd) {
  EXPECT_THROW(open().pin_backends({{"b"}, {"a"}}), InputError);
  EXPECT_THROW(open().pin_backends({{"a"}, {"bb"}}), InputError);
  EXPECT_NO_THROW(open().pin_backends({{"a"}, {"b"}, {"c"}}));
  EXPECT_THROW(open().pin_backends({{"a"}, {"b"}}), InputError);
}

}  // namespace
}  // namespace ff
