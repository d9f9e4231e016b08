// A rebuild refuses an etcd that an absent member would spoil, or that the running nodes would not follow.
#include "control/registry/rebuild.h"
#include "tests/control/registry_fixture.h"

namespace ff::test {
namespace {

class RebuiltMembersTest : public WithEtcd {
 protected:
  RebuiltMembersTest() : WithEtcd(3) {
    Node(forwarder()).join();
    const etcd::Outcome all = run(etcd::Txn().read_under(KeySpace(forwarder()).all()));
    copy_ = {.revision = all.revision, .last_write = all.entries.back(), .entries = all.entries};
    for (size_t member = 0; member < 3; ++member) cluster.crash(member);
  }

  void start_empty(size_t members, const std::vector<std::string>& flags) {
    for (size_t member = 0; member < members; ++member) {
      cluster.wipe(member);
      cluster.start(member, flags);
    }
    run(etcd::Txn().read("ready"));
  }

  void rebuild() {
    rebuild_etcd(forwarder(), copy_, [](uint64_t /*writes*/) {});
  }

  CopyReport copy_;
};

TEST_F(RebuiltMembersTest, NoneMayReturnWithOldData) {
  start_empty(2, {});
  EXPECT_THAT([&] { rebuild(); }, testing::ThrowsMessage<Refused>(testing::HasSubstr("its old data")));
}

TEST_F(RebuiltMembersTest, OneMayBeAwayIfTheOthersHaveANewToken) {
  start_empty(2, {"--initial-cluster-token=new"});
  EXPECT_NO_THROW(rebuild());
}

TEST_F(RebuiltMembersTest, ANewClusterNeedsMostOfTheAddresses) {
  start_empty(2, {"--initial-cluster-token=new"});
  cluster.force_down_to_the_first();
  run(etcd::Txn().read("ready"));
  EXPECT_THAT([&] { rebuild(); },
              testing::ThrowsMessage<Refused>(testing::HasSubstr("most of those addresses")));
}

}  // namespace
}  // namespace ff::test
