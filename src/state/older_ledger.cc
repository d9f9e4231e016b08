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

}  // namespace

void convert_older_ledger(Bytes older, int format, uint32_t shards, Ledger& blank) {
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
    bool is_whole = false;
    blank.rewrite(shard, chain.tenure,
                  [&](Ledger::Copy& copy) { is_whole = copy_older_chain(chain, blocks, copy); });
    if (!is_whole) blank.drop(shard);
  }
}

}  // namespace ff
