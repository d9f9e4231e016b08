#include "state/older_ledger.h"

namespace ff {
namespace {

constexpr size_t kOlderPoolBytes = 8;

struct OlderChain {
  Revision tenure;
  uint32_t newest;  // Blocks are numbered from 1.
  uint32_t blocks;
  uint32_t most_blocks;
  Revision voted_in;  // Format 2 lacks it.
};

struct OlderBlock {
  uint32_t older;
  uint32_t used;
  std::array<uint8_t, 504> records;
};

// It shares nothing with the wire's codec, which may change.
class OlderRecords {
 public:
  explicit OlderRecords(Bytes bytes) : rest_(bytes) {}

  bool copy_to(Ledger::Copy& copy) {
    while (!rest_.empty()) copy_one(copy);
    return !is_cut_short_;
  }

 private:
  void copy_one(Ledger::Copy& copy) {
    const bool is_released = flag();
    const uint8_t form = byte();
    const bool is_v4 = (form & 2) == 0;
    const Flow flow{endpoint(is_v4), endpoint(is_v4), (form & 1) != 0 ? Protocol::kUdp : Protocol::kTcp};
    Vote vote{.host = NodeId{word()}, .hold = HoldId{word()}};
    vote.ballot_ms = number() / 2;
    vote.has_isn = flag();
    vote.isn = word();
    vote.has_server_isn = flag();
    vote.server_isn = word();
    vote.finished = flag();
    if (flag()) copy.add(flow, {.host = vote.host}, VoteEvent::kAnyIsn);
    for (uint8_t left = byte(); left > 0; --left)
      copy.add(flow, {.host = vote.host, .isn = word()}, VoteEvent::kEarlierIsn);
    vote.superseded = flag();
    byte();  // Always 0.
    copy.add(flow, vote, is_released ? VoteEvent::kGone : VoteEvent::kChanged);
  }

  uint8_t byte() {
    is_cut_short_ |= rest_.empty();
    return rest_.empty() ? 0 : std::exchange(rest_, rest_.subspan(1)).front();
  }
  bool flag() { return byte() != 0; }
  uint32_t word() { return static_cast<uint32_t>(number()); }
  uint64_t number() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const uint64_t part = byte();
      value |= (part & 0x7f) << shift;
      if (part < 0x80) break;
    }
    return value;
  }
  Endpoint endpoint(bool is_v4) {
    Endpoint found{IpAddress::v4(0)};
    for (uint8_t& part : std::span(found.address.bytes).last(is_v4 ? 4 : 16)) part = byte();
    found.port = static_cast<uint16_t>(byte() << 8);
    found.port |= byte();
    return found;
  }

  Bytes rest_;
  bool is_cut_short_ = false;
};

bool copy_older_chain(const OlderChain& chain, std::span<const OlderBlock> blocks, Ledger::Copy& copy) {
  std::vector<Bytes> parts;
  for (uint32_t number = chain.newest; number != 0; number = blocks[number - 1].older) {
    if (number > blocks.size() || parts.size() >= std::min<size_t>(chain.blocks, blocks.size())) return false;
    const OlderBlock& block = blocks[number - 1];
    if (block.used > block.records.size()) return false;
    parts.push_back(Bytes(block.records).first(block.used));
  }
  std::ranges::reverse(parts);
  return std::ranges::all_of(parts, [&](Bytes part) { return OlderRecords(part).copy_to(copy); });
}

// Format 4. With no checksum, zeros are known by what no process has written: a seal with no first record, or
// a vote with no host.
class OlderRing {
 public:
  OlderRing(Bytes older, uint32_t shards)
      : chains_(reinterpret_cast<const Chain*>(&older[kHeadBytes]), shards),
        newest_(older.subspan(kHeadBytes + chains_.size_bytes(), shards * kWordBytes)),
        blocks_(older.subspan(kHeadBytes + chains_.size_bytes() + newest_.size())),
        used_bytes_(word_at(older.data()) * kRingBlockBytes) {}

  bool copy_to(Ledger& blank) const {
    bool is_whole = used_bytes_ <= blocks_.size();
    for (size_t index = 0; is_whole && index < chains_.size(); ++index) {
      const auto shard = static_cast<ShardId>(index);
      const Chain& chain = chains_[shard];
      const uint32_t newest = word_at(&newest_[shard * kWordBytes]);
      if (newest != 0 && chain.voted_in == Revision::kNone) return false;
      blank.note_voting(shard, chain.voted_in);
      if (chain.tenure != Revision::kNone)
        blank.rewrite(shard, chain.tenure, [&](Ledger::Copy& copy) { is_whole = copy_chain(newest, copy); });
    }
    return is_whole;
  }

 private:
  static constexpr size_t kHeadBytes = 16;
  static constexpr size_t kWordBytes = 4;
  static constexpr size_t kRingBlockBytes = 4096;
  static constexpr size_t kLastStart = kRingBlockBytes - LedgerRecords<16>::kLongest - 2 * kWordBytes;

  struct Chain {
    Revision tenure;
    Revision voted_in;
    uint64_t age;
  };

  static uint32_t word_at(const uint8_t* at) { return *reinterpret_cast<const uint32_t*>(at); }
  bool is_a_start(size_t at) const {
    return at < used_bytes_ && at % kRingBlockBytes != 0 && at % kRingBlockBytes <= kLastStart;
  }

  bool copy_chain(uint32_t newest, Ledger::Copy& copy) const {
    std::vector<size_t> changes;
    size_t link = newest * kWordBytes;
    for (; is_a_start(link) && word_at(&blocks_[link]) != 0; link = word_at(&blocks_[link]) * kWordBytes) {
      if (changes.size() * kWordBytes > used_bytes_) return false;
      changes.push_back(link + kWordBytes);
    }
    if (!is_a_start(link)) return false;

    size_t at = word_at(&blocks_[link + kWordBytes]) * kWordBytes;
    bool is_whole = is_a_start(at);
    std::pair<LedgerRecords<4>, LedgerRecords<16>> runs;
    const auto add = [&](const auto& flow, const Vote& vote, VoteEvent event) {
      is_whole &= vote.host != NodeId::kNone && flow.service_port != 0;
      copy.add(flow, vote, event);
    };
    const auto copy_one = [&](size_t from) {
      const uint8_t* record = &blocks_[from];
      const bool is_v4 = (*record & LedgerRecords<16>::kIpv6) == 0;
      return from + static_cast<size_t>(
                        (is_v4 ? runs.first.read(record, add) : runs.second.read(record, add)) - record);
    };
    for (uint32_t left = word_at(&blocks_[link + 2 * kWordBytes]); is_whole && left > 0; --left) {
      if (at % kRingBlockBytes >= kLastStart)
        at = word_at(&blocks_[at - at % kRingBlockBytes]) * kRingBlockBytes + kWordBytes;
      if (!is_a_start(at) || left > used_bytes_ / kWordBytes) return false;
      at = copy_one(at);
    }
    for (; !changes.empty(); changes.pop_back()) copy_one(changes.back());
    return is_whole;
  }

  std::span<const Chain> chains_;
  Bytes newest_;
  Bytes blocks_;
  size_t used_bytes_;
};

}  // namespace

bool convert_older_ledger(Bytes older, int format, uint32_t shards, Ledger& blank) {
  if (format == 4) return OlderRing(older, shards).copy_to(blank);
  const size_t chain_bytes = format == 2 ? offsetof(OlderChain, voted_in) : sizeof(OlderChain);
  const Bytes rest = older.subspan(kOlderPoolBytes + shards * chain_bytes);
  const std::span blocks(reinterpret_cast<const OlderBlock*>(rest.data()), rest.size() / sizeof(OlderBlock));
  for (uint32_t index = 0; index < shards; ++index) {
    const auto shard = static_cast<ShardId>(index);
    OlderChain chain{};
    std::memcpy(&chain, &older[kOlderPoolBytes + shard * chain_bytes], chain_bytes);
    // No seating of format 2's time names an earlier line, so its tenure will do.
    blank.note_voting(shard, format == 2 ? chain.tenure : chain.voted_in);
    if (chain.tenure == Revision::kNone) continue;
    bool is_whole = true;
    blank.rewrite(shard, chain.tenure,
                  [&](Ledger::Copy& copy) { is_whole = copy_older_chain(chain, blocks, copy); });
    if (!is_whole) return false;
  }
  return true;
}

}  // namespace ff
