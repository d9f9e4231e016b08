#include <gtest/gtest.h>

#include <random>
#include <set>

#include "fabric/messages.h"
#include "wire/datagram.h"
#include "wire/replay_window.h"

namespace ff {
namespace {

const Flow kTcp4{*Endpoint::parse("192.0.2.7:40000"), *Endpoint::parse("198.51.100.1:443")};
const Flow kUdp6{*Endpoint::parse("[2001:db8::7]:9"), *Endpoint::parse("[2001:db8::1]:53"), Protocol::kUdp};
const Header kHeader{Channel::kTable, 2, NodeId{70}, 5, NodeId{80}, 46, 3, 4};
const ClusterKey kKey{1};
const ClusterKey kOtherKey{2};

std::vector<msg::Propose> proposals_in(Bytes body, bool& whole) {
  std::vector<msg::Propose> proposals;
  whole = msg::read_all(body, [&]<typename Message>(const Message& message) {
    if constexpr (std::is_same_v<Message, msg::Propose>) proposals.push_back(message);
  });
  return proposals;
}

std::vector<uint8_t> sealed_with(const ClusterKey& key) {
  Writer writer;
  begin_datagram(writer, kTcp4.client);
  msg::write(writer, msg::Grant{300});
  const Bytes datagram = Sealer({key}).seal(writer, kHeader);
  return {datagram.begin(), datagram.end()};
}

TEST(Codec, TuplesAndBallotsSurviveBeingWrittenAgainstEachOther) {
  const std::vector<msg::Propose> sent{
      {1, kTcp4, NodeId{5}, Ballot{1'000'000}, 0xffffffff, Revision{3}},
      {UINT64_MAX, kTcp4, NodeId{UINT32_MAX}, Ballot{999'000}, 0, Revision{3}},
      {3, kUdp6, NodeId{6}, Ballot{UINT64_MAX}, 7, Revision{4}},
      {4, kTcp4, NodeId{5}, Ballot::kNone, 8, Revision{4}},
  };
  Writer writer;
  for (const msg::Propose& propose : sent) msg::write(writer, propose);
  bool whole = false;
  const std::vector<msg::Propose> received = proposals_in(writer.bytes(), whole);
  EXPECT_TRUE(whole);
  const auto fields = [](const msg::Propose& propose) { return boost::pfr::structure_tie(propose); };
  EXPECT_TRUE(std::ranges::equal(sent, received, {}, fields, fields));
}

TEST(Codec, EachSeriesOfIdsIsWrittenAgainstItself) {
  Writer writer;
  for (const uint64_t step : {0, 1}) {
    msg::write(writer, msg::Grant{1000 + step});
    msg::write(writer, msg::Vouch{NodeId{6}, 64 - step});
  }
  constexpr uint8_t kGrant = boost::mp11::mp_find<msg::All, msg::Grant>::value;
  constexpr uint8_t kVouch = boost::mp11::mp_find<msg::All, msg::Vouch>::value;
  const std::vector<uint8_t> expected{kGrant, 0xd0,   15, 0, 0, kVouch, 6, 0x80, 1, 0,
                                      0,      kGrant, 2,  0, 0, kVouch, 6, 1,    0, 0};
  EXPECT_TRUE(std::ranges::equal(writer.bytes(), expected));
}

TEST(Codec, NumbersOfEveryLengthAreReadBackAtEveryDistanceFromTheEnd) {
  std::mt19937_64 random(7);
  for (unsigned bits = 1; bits <= 64; ++bits) {
    const uint64_t top = uint64_t{1} << (bits - 1);
    for (const uint64_t value : {top, top - 1, top | random() % top}) {
      Writer writer;
      writer.put(value);
      for (size_t after = 0; after < 10; ++after, *writer.extend(1) = static_cast<uint8_t>(random())) {
        Reader reader(writer.bytes());
        uint64_t read = 0;
        reader.get(read);
        EXPECT_EQ(read, value);
        EXPECT_EQ(reader.rest().size(), after);
      }
    }
  }
}

TEST(Codec, ATruncatedMessageIsNeverHandedOver) {
  Writer writer;
  msg::write(writer, msg::Propose{1, kUdp6, NodeId{5}, Ballot{70'000}, 123456, Revision{300}});
  for (size_t length = 1; length < writer.size(); ++length) {
    bool whole = true;
    EXPECT_TRUE(proposals_in(writer.bytes().first(length), whole).empty()) << length;
    EXPECT_FALSE(whole) << length;
  }
}

struct Novelty {
  Bytes text;
};
using LaterRelease = Framing<boost::mp11::mp_push_back<msg::All, Novelty>>;

TEST(Framing, AKindOfALaterReleaseIsSkippedAndChangesNoOtherMessage) {
  const std::vector<msg::Propose> sent{{1, kTcp4, NodeId{5}, Ballot{900}},
                                       {2, kTcp4, NodeId{6}, Ballot{901}}};
  const std::vector<uint8_t> text(300, 15);
  Writer writer;
  LaterRelease::write(writer, sent[0]);
  LaterRelease::write(writer, Novelty{text});
  const size_t end_of_novelty = writer.size();
  LaterRelease::write(writer, sent[1]);

  bool whole = false;
  const auto fields = [](const msg::Propose& propose) { return boost::pfr::structure_tie(propose); };
  EXPECT_TRUE(std::ranges::equal(sent, proposals_in(writer.bytes(), whole), {}, fields, fields));
  EXPECT_TRUE(whole);
  EXPECT_EQ(proposals_in(writer.bytes().first(end_of_novelty - 1), whole).size(), 1);
  EXPECT_FALSE(whole);

  std::vector<Novelty> read;
  EXPECT_TRUE(LaterRelease::read(writer.bytes(), [&]<typename Message>(const Message& message) {
    if constexpr (std::is_same_v<Message, Novelty>) read.push_back(message);
  }));
  ASSERT_EQ(read.size(), 1);
  EXPECT_TRUE(std::ranges::equal(read[0].text, text));
}

TEST(Codec, ASetOfSitesIsANumberAndNamesNoSiteBeyondTheLast) {
  Writer writer;
  writer.put(SiteSet::all(), uint64_t{1} << kMaxSites);
  Reader reader(writer.bytes());
  SiteSet sites;
  reader.get(sites);
  EXPECT_TRUE(reader.ok() && sites.size() == kMaxSites);
  reader.get(sites);
  EXPECT_FALSE(reader.ok());
}

// A change here is a change of the wire format, and needs a new kWireVersion.
TEST(Codec, TheFormatIsStable) {
  Writer writer;
  msg::write(writer, msg::Propose{1, kTcp4, NodeId{300}, Ballot{5}, 7, Revision{9}});
  msg::write(writer, msg::Release{kTcp4, NodeId{2}, Ballot{4}, true});
  const std::vector<uint8_t> expected{15, 2, 0,    192,  0, 2,  7,    0x9c, 0x40, 198, 51, 100,
                                      1,  1, 0xbb, 0xac, 2, 10, 7,    9,    0,    0,   0,  0,
                                      19, 4, 192,  0,    2, 7,  0x9c, 0x40, 2,    1,   1};
  EXPECT_TRUE(std::ranges::equal(writer.bytes(), expected));
}

TEST(Sealer, OpensWhatItSealed) {
  const std::vector<uint8_t> datagram = sealed_with(kKey);
  const auto opened = std::get<Opened>(Sealer({kKey}).open(datagram));
  EXPECT_EQ(boost::pfr::structure_tie(opened.header), boost::pfr::structure_tie(kHeader));
  EXPECT_EQ(opened.sender, kTcp4.client);
  EXPECT_EQ(opened.body.size(), 5);
}

TEST(Sealer, ReadsNoPadding) {
  std::vector<uint8_t> datagram = sealed_with(kKey);
  datagram.resize(datagram.size() + 100, 7);
  EXPECT_EQ(std::get<Opened>(Sealer({kKey}).open(datagram)).body.size(), 5);
  EXPECT_EQ(std::get<Opened>(read_unchecked(datagram)).body.size(), 5);
}

TEST(Sealer, RefusesEveryFlippedBitAndEveryTruncation) {
  const std::vector<uint8_t> datagram = sealed_with(kKey);
  Sealer sealer({kKey});
  for (size_t bit = 0; bit < datagram.size() * 8; ++bit) {
    std::vector<uint8_t> forged = datagram;
    forged[bit / 8] ^= 1U << (bit % 8);
    EXPECT_EQ(std::get<Unopened>(sealer.open(forged)),
              bit < 8 ? Unopened::kUnknownVersion : Unopened::kUnauthenticated);
  }
  for (size_t length = 0; length < datagram.size(); ++length) {
    EXPECT_TRUE(std::holds_alternative<Unopened>(sealer.open(Bytes(datagram).first(length))));
  }
}

TEST(Sealer, AcceptsEachOfItsKeysAndNoOther) {
  const std::vector<uint8_t> datagram = sealed_with(kKey);
  EXPECT_TRUE(std::holds_alternative<Opened>(Sealer({kOtherKey, kKey}).open(datagram)));
  EXPECT_TRUE(std::holds_alternative<Unopened>(Sealer({kOtherKey}).open(datagram)));
}

TEST(Sealer, FollowsASenderThatChangesItsKey) {
  Sealer sender({kKey});
  Sealer receiver({kKey, kOtherKey});
  Writer writer;
  begin_datagram(writer, kTcp4.client);
  EXPECT_TRUE(std::holds_alternative<Opened>(receiver.open(sender.seal(writer, kHeader))));
  sender.set_keys({kOtherKey});
  EXPECT_TRUE(std::holds_alternative<Opened>(receiver.open(sender.seal(writer, kHeader))));
  receiver.set_keys({kKey});
  EXPECT_TRUE(std::holds_alternative<Unopened>(receiver.open(sender.seal(writer, kHeader))));
}

// Their nonces are equal, so equal tags would mean equal keys.
TEST(Sealer, TwoSealersOfOneSenderHaveDifferentKeys) {
  const std::vector<uint8_t> first = sealed_with(kKey);
  std::vector<uint8_t> second = sealed_with(kKey);
  EXPECT_NE(first, second);
  std::ranges::copy(Bytes(first).first(kFixedHeaderBytes), second.begin());
  EXPECT_TRUE(std::holds_alternative<Unopened>(Sealer({kKey}).open(second)));
}

TEST(ReplayWindow, AcceptsEachNumberOnceInAnyNearbyOrder) {
  ReplayWindow window;
  std::set<uint64_t> seen;
  std::mt19937_64 random(1);
  for (uint64_t front = 0; front < 200'000; ++front) {
    const uint64_t sequence = front + random() % 4000;
    ASSERT_EQ(window.accept(sequence), seen.insert(sequence).second) << sequence;
  }
  EXPECT_FALSE(window.accept(*seen.begin()));
}

TEST(ReplayWindow, FollowsASenderIntoItsNextLife) {
  ReplayWindow window;
  for (uint64_t sequence = 0; sequence < 10'000; ++sequence) ASSERT_TRUE(window.accept(sequence));
  const uint64_t next_life = uint64_t{1} << 44;
  for (uint64_t sequence = 100; sequence > 0; --sequence) ASSERT_TRUE(window.accept(next_life + sequence));
  EXPECT_FALSE(window.accept(10'000));
}

}  // namespace
}  // namespace ff
