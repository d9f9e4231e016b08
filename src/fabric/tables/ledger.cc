#include "fabric/tables/ledger.h"

#include "table/shared_slots.h"

namespace ff {
namespace {

constexpr size_t kMostEarlierIsns = 16;  // More count as any, so that a record fits a block.
constexpr uint32_t kSpareBlocks = 2;

}  // namespace

Ledger::Ledger(LedgerMemory* memory, uint32_t shards)
    : memory_(memory), start_(memory != nullptr ? memory->start() : nullptr), shards_(shards) {
  if (memory_ != nullptr && !memory_->reserve(bytes_for(0))) memory_ = nullptr;
}

size_t Ledger::bytes_for(size_t blocks) const {
  return sizeof(Pool) + shards_ * sizeof(Chain) + blocks * sizeof(Block);
}

Ledger::Pool& Ledger::pool() const { return *reinterpret_cast<Pool*>(start_); }

Ledger::Chain& Ledger::chain(ShardId shard) const {
  return reinterpret_cast<Chain*>(start_ + sizeof(Pool))[shard];
}

// Null for a number or a block that no process can have written.
Ledger::Block* Ledger::find(uint32_t number) const {
  if (number == 0 || number > pool().made || !memory_->reserve(bytes_for(number))) return nullptr;
  auto* block = reinterpret_cast<Block*>(start_ + bytes_for(number - 1));
  return block->used <= block->records.size() ? block : nullptr;
}

uint32_t Ledger::take_block() {
  if (const Block* block = find(pool().free)) return std::exchange(pool().free, block->older);
  return memory_->reserve(bytes_for(size_t{pool().made} + 1)) ? ++pool().made : 0;
}

// No chain may name them any more.
void Ledger::free_blocks(uint32_t newest, uint32_t count) {
  order_stores();
  for (Block* block = find(newest); block != nullptr && count-- > 0; block = find(newest)) {
    const uint32_t older = std::exchange(block->older, pool().free);
    order_stores();
    pool().free = std::exchange(newest, older);
    order_stores();
  }
}

bool Ledger::extend(Chain& chain, const msg::Listed& vote, bool is_released) {
  writer_.clear();
  if (vote.earlier_isns.size() <= kMostEarlierIsns) {
    writer_.put(is_released, vote);
  } else {
    msg::Listed shorter = vote;
    shorter.any_isn = true;
    shorter.earlier_isns.clear();
    writer_.put(is_released, shorter);
  }
  Block* block = find(chain.newest);
  if (block == nullptr && chain.newest != 0) return false;
  if (block == nullptr || block->used + writer_.size() > block->records.size()) {
    const uint32_t number = take_block();
    block = find(number);
    if (block == nullptr) return false;
    order_stores();
    block->older = chain.newest;
    block->used = 0;
    ++chain.blocks;
    order_stores();
    chain.newest = number;
  }
  std::ranges::copy(writer_.bytes(), block->records.begin() + block->used);
  order_stores();
  block->used += static_cast<uint32_t>(writer_.size());
  order_stores();
  return true;
}

void Ledger::note_voting(ShardId shard, Revision tenure) {
  if (memory_ == nullptr || tenure <= chain(shard).voted_in) return;
  chain(shard).voted_in = tenure;
  memory_->on_written();
}

bool Ledger::has_no_votes_since(ShardId shard, Revision since) const {
  return memory_ != nullptr && chain(shard).voted_in < since && memory_->reserve(bytes_for(0));
}

void Ledger::rewrite(ShardId shard, Revision tenure, absl::FunctionRef<void(Add)> list) {
  if (memory_ == nullptr) return;
  Chain fresh{};
  bool fits = true;
  list([&](const msg::Listed& vote) { fits = fits && extend(fresh, vote, /*is_released=*/false); });
  if (!fits) {
    free_blocks(fresh.newest, fresh.blocks);
    return drop(shard);
  }
  Chain& kept = chain(shard);
  const Chain old = kept;
  kept.blocks = std::max(old.blocks, fresh.blocks);
  order_stores();
  kept.newest = fresh.newest;
  order_stores();
  kept.tenure = tenure;
  kept.blocks = fresh.blocks;
  kept.most_blocks = 2 * fresh.blocks + kSpareBlocks;
  free_blocks(old.newest, old.blocks);
  memory_->on_written();
}

void Ledger::append(ShardId shard, const msg::Listed& vote, bool is_released) {
  if (tenure(shard) == Revision::kNone) return;
  extend(chain(shard), vote, is_released) ? memory_->on_written() : drop(shard);
}

void Ledger::set_aside(ShardId shard) {
  if (memory_ == nullptr) return;
  chain(shard).tenure = Revision::kNone;
  memory_->on_written();
}

void Ledger::drop(ShardId shard) {
  if (memory_ == nullptr) return;
  Chain& kept = chain(shard);
  kept.tenure = Revision::kNone;
  order_stores();
  const uint32_t newest = std::exchange(kept.newest, 0);
  order_stores();
  free_blocks(newest, std::exchange(kept.blocks, 0));
  memory_->on_written();
}

bool Ledger::read(ShardId shard, Visit visit) const {
  if (tenure(shard) == Revision::kNone && !has_records(shard)) return false;
  if (!memory_->reserve(bytes_for(0))) return false;
  std::vector<const Block*> blocks;
  for (uint32_t number = chain(shard).newest; number != 0; number = blocks.back()->older) {
    blocks.push_back(find(number));
    if (blocks.back() == nullptr || blocks.size() > std::min(chain(shard).blocks, pool().made)) return false;
  }
  for (; !blocks.empty(); blocks.pop_back()) {
    for (Bytes rest = Bytes(blocks.back()->records).first(blocks.back()->used); !rest.empty();) {
      Reader reader(rest);  // Each record is written with no context.
      bool is_released = false;
      msg::Listed vote{};
      reader.get(is_released);
      reader.get(vote);
      if (!reader.ok()) return false;
      visit(vote, is_released);
      rest = reader.rest();
    }
  }
  return true;
}

}  // namespace ff
