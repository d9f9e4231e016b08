#include "fabric/tables/bookmark.h"

#include "table/key.h"
#include "table/once.h"

namespace ff {
namespace {

uint64_t term_for(size_t shard, Bookmark::Keepers keepers) {
  return keepers == Bookmark::Keepers{} ? 0 : XXH3_64bits_withSeed(keepers.data(), sizeof keepers, shard);
}

}  // namespace

Bookmark::Bookmark(LedgerMemory* memory, uint32_t shards)
    : memory_(memory),
      page_(memory != nullptr && shards <= kShards ? reinterpret_cast<Page*>(memory->bookmark()) : nullptr) {}

uint64_t Bookmark::sum_of_head() const { return XXH3_64bits(&page_->head, sizeof(Head)); }

void Bookmark::begin(NodeId id) {
  if (page_ == nullptr) return;
  std::memset(page_, 0, sizeof(Page));
  page_->head.id = id;
  order_stores();
  page_->sum_of_head = sum_of_head();
  memory_->on_written();
}

// Damage must not get a sum that matches.
void Bookmark::edit(absl::FunctionRef<void(Head&)> change) {
  if (page_ == nullptr || page_->sum_of_head != sum_of_head()) return;
  change(page_->head);
  page_->sum_of_head = sum_of_head();
  memory_->on_written();
}

void Bookmark::begin_life(uint32_t life) {
  edit([&](Head& head) { head.life = life; });
}

void Bookmark::note_read(Revision revision, EtcdRevision claims) {
  edit([&](Head& head) {
    head.revision = std::max(head.revision, static_cast<uint64_t>(revision));
    head.claims = std::max(head.claims, claims);
  });
}

void Bookmark::note_keepers(ShardId shard, Keepers keepers) {
  if (page_ == nullptr || page_->keepers[shard] == keepers) return;
  edit([&](Head& head) {
    head.sum_of_keepers += term_for(shard, keepers) - term_for(shard, page_->keepers[shard]);
    page_->keepers[shard] = keepers;
  });
}

bool Bookmark::allows(const Membership& membership) const {
  if (page_ == nullptr || page_->sum_of_head != sum_of_head()) return false;
  uint64_t sum = 0;
  for (size_t shard = 0; shard < kShards; ++shard) sum += term_for(shard, page_->keepers[shard]);
  const Head& head = page_->head;
  return head.revision <= static_cast<uint64_t>(membership.revision) &&
         head.claims <= membership.claims.read_to() && head.sum_of_keepers == sum;
}

std::span<ReplayMarks::Record> Bookmark::marks() const {
  return page_ != nullptr ? std::span<ReplayMarks::Record>(page_->marks) : std::span<ReplayMarks::Record>();
}

}  // namespace ff
