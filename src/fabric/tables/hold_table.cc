#include "fabric/tables/hold_table.h"

#include <fmt/format.h>

#include <atomic>
#include <stdexcept>

namespace ff {
namespace {

constexpr uint64_t kMagic = 0x31'73'64'6c'6f'68'66'66;  // "ffholds1"
constexpr uint16_t kFormatVersion = 2;
constexpr uint16_t kOlderFormatVersion = 1;  // Its holds name no server: see host/older_targets.h.
constexpr size_t kAlignment = 64;
constexpr uint32_t kRecordsAtOnce = 1 << 16;  // They take a few milliseconds.
constexpr std::chrono::years kLongestUptime{100};

size_t records_offset(uint32_t shards) {
  return sizeof(HoldTable::Header) + (shards * sizeof(Revision) + kAlignment - 1) / kAlignment * kAlignment;
}

size_t marks_offset(const Settings& settings) {
  return records_offset(settings.shards) + settings.max_flows * sizeof(Hold);
}

// They fill the rest, since the table may have been made when the fabric had other sites.
size_t mark_count(Bytes memory, const Settings& settings) {
  return (memory.size() - std::min(memory.size(), marks_offset(settings))) / sizeof(ReplayMarks::Record);
}

void require_intact(bool intact) {
  if (!intact) throw std::runtime_error("the agent's table is damaged");
}

// Reading a damaged flag as a bool would be undefined.
bool is_bool(const bool& flag) { return *reinterpret_cast<const uint8_t*>(&flag) <= 1; }

bool intact(const Hold& hold) { return hold.backend < kMaxBackendsPerHost; }

}  // namespace

// A mark for each seat, which is four times as many as those sites can have forwarders. A fabric of one or
// two sites gets room to grow.
size_t HoldTable::bytes_for(const Settings& settings) {
  return marks_offset(settings) +
         std::max(settings.sites, kFewestCopies) * settings.shards * sizeof(ReplayMarks::Record);
}

std::optional<NodeId> HoldTable::owner_of(Bytes memory) {
  Header header{};
  if (memory.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, memory.data(), sizeof(header));
  if (header.magic == 0) return std::nullopt;
  if (header.magic != kMagic) throw std::runtime_error("the file is not an agent's table");
  if (header.version != kFormatVersion && header.version != kOlderFormatVersion) {
    throw std::runtime_error(
        fmt::format("the agent's table has format version {}, and this program reads version {}",
                    header.version, kFormatVersion));
  }
  return header.owner;
}

std::array<Bytes, 2> HoldTable::fixed_parts(Bytes memory, const Settings& settings) {
  return {memory.first(records_offset(settings.shards)), memory.subspan(marks_offset(settings))};
}

std::span<const Hold> HoldTable::records_in(Bytes memory, const Settings& settings) {
  return {reinterpret_cast<const Hold*>(&memory[records_offset(settings.shards)]),
          std::min<size_t>(reinterpret_cast<const Header*>(memory.data())->records_used, settings.max_flows)};
}

std::vector<const Hold*> latest_udp_holds(std::span<const Hold> records, size_t most) {
  std::vector<std::pair<Seconds, const Hold*>> used;
  for (const Hold& hold : records) {
    if (hold.id != HoldId::kNone && !hold.flow.is_tcp()) used.emplace_back(hold.keep_until, &hold);
  }
  if (used.size() > most) {
    std::ranges::nth_element(used, used.begin() + static_cast<ptrdiff_t>(most), std::greater());
    used.resize(most);
  }
  std::vector<const Hold*> holds;
  holds.reserve(used.size());
  for (const auto& [until, hold] : used) holds.push_back(hold);
  return holds;
}

HoldPreview HoldTable::preview(Bytes memory, const Settings& settings) {
  HoldPreview preview(settings);
  const Hasher hasher(settings.keys.hash_seed, settings.shards);
  const std::span<const Hold> records = records_in(memory, settings);
  preview.records.resize(records.size());
  preview.index.reserve(records.size());
  for (uint32_t record = 0; record < records.size(); ++record) {
    const HoldId id = records[record].id;
    // A record that still has this id later had the same tuple in between.
    std::atomic_thread_fence(std::memory_order_acquire);
    const uint64_t hash = hasher.hash(Flow(records[record].flow));
    preview.records[record] = {id, hash};
    if (id != HoldId::kNone) preview.index.add(hash, record);
  }
  return preview;
}

HoldTable::HoldTable(MutableBytes memory, const Settings& settings, const Header& fresh, HoldPreview preview)
    : header_(*reinterpret_cast<Header*>(memory.data())),
      minimums_(reinterpret_cast<Revision*>(&memory[sizeof(Header)]), settings.shards),
      records_(reinterpret_cast<Hold*>(&memory[records_offset(settings.shards)]), settings.max_flows),
      marks_(reinterpret_cast<ReplayMarks::Record*>(&memory[marks_offset(settings)]),
             mark_count(memory, settings)),
      hasher_(settings.keys.hash_seed, settings.shards),
      index_(std::move(preview.index)),
      sizes_by_backend_(kMaxBackendsPerHost) {
  if (marks_.size() < settings.shards) throw std::invalid_argument("too little memory for the agent's table");
  if (!owner_of(memory)) {
    header_ = fresh;
    header_.version = kFormatVersion;
    header_.shards = static_cast<uint16_t>(settings.shards);
    order_stores();
    header_.magic = kMagic;
  }
  if (header_.owner != fresh.owner || header_.shards != settings.shards) {
    throw std::runtime_error("the agent's table is another host's");
  }
  if (header_.records_used > settings.max_flows) {
    throw std::runtime_error(
        fmt::format("the agent's table has room for {} holds in use, so max_flows cannot be {}",
                    header_.records_used, settings.max_flows));
  }
  require_intact(is_bool(header_.minimums_read) && is_bool(header_.finished));
  require_intact(header_.fenced_at >= Time{} && header_.fenced_at < Time{kLongestUptime});
  header_.version = kFormatVersion;
  ++header_.lives;
  follow(settings.mapping);
  const auto previewed = std::min<uint32_t>(preview.records.size(), header_.records_used);
  for (uint32_t record = 0; record < previewed; ++record) take_up(record, preview.records[record]);
  unindexed_ = header_.records_used - previewed;
  previewed > 0 ? index_all() : index_more();
}

void HoldTable::index_more() {
  const uint32_t first = header_.records_used - unindexed_;
  const uint32_t end = first + std::min(unindexed_, kRecordsAtOnce);
  // Growing step by step would take most of the time for which packets wait.
  if (first == 0) index_.reserve(unindexed_);
  std::vector<std::pair<uint64_t, uint32_t>> found;
  found.reserve(end - first);
  for (uint32_t record = first; record < end; ++record) {
    take_up(record);
    if (records_[record].id != HoldId::kNone) found.emplace_back(hash_of(record), record);
  }
  constexpr size_t kAhead = 8;
  for (size_t at = 0; at < found.size(); ++at) {
    if (at + kAhead < found.size()) index_.prefetch(found[at + kAhead].first);
    index_.add(found[at].first, found[at].second);
  }
  unindexed_ -= end - first;
}

// A record keeps its time even when it is freed. An agent that is killed as it fills one again may leave that
// one blank, but a block of the file has several.
bool HoldTable::is_wiped_out(uint32_t record) const {
  const Hold& hold = records_[record];
  const bool is_blank = hold.keep_until == Seconds{};
  if (record + 1 < header_.records_used) return is_blank && records_[record + 1].keep_until == Seconds{};
  // The last block may have no more than the end of the last record.
  return is_blank ||
         (hold.open() && (hold.client_next | hold.client_acked | hold.server_next | hold.server_acked) == 0);
}

void HoldTable::take_up(uint32_t record) {
  has_lost_records_ |= is_wiped_out(record);
  Hold& hold = records_[record];
  if (hold.id != HoldId::kNone) {
    require_intact(intact(hold));
    ++sizes_by_backend_[hold.backend];
    if (!hold.flow.is_tcp()) ++udp_size_;
    if (hold.unconfirmed()) ++unconfirmed_like(hold);
    if (hold.awaited) hold.awaited = false;  // The nudges ended with the last agent.
  } else {
    free_.push_back(record);
  }
}

// Packets wait for this, so it hashes only the records that have changed.
void HoldTable::take_up(uint32_t record, HoldPreview::Seen seen) {
  take_up(record);
  const Hold& hold = records_[record];
  if (hold.id == seen.id) return;
  if (seen.id != HoldId::kNone) index_.erase(seen.hash, record);
  if (hold.id != HoldId::kNone) index_.add(hash_of(record), record);
}

void HoldTable::follow(const ShardMapping& mapping) {
  if (mapping.step != hasher_.mapping().step) shards_.clear();
  hasher_.follow(mapping);
  header_.step = std::max(header_.step, mapping.step);
  order_stores();
}

absl::InlinedVector<ShardId, 64> HoldTable::buckets_of(ShardId shard) const {
  absl::InlinedVector<ShardId, 64> buckets{shard};
  for (const NetworkMap* map : {hasher_.mapping().leading(), hasher_.mapping().trailing()}) {
    if (map != nullptr) std::ranges::copy(map->buckets_of(shard), std::back_inserter(buckets));
  }
  std::ranges::sort(buckets);
  buckets.erase(std::ranges::unique(buckets).begin(), buckets.end());
  return buckets;
}

bool HoldTable::is_in(uint32_t record, ShardId shard) const {
  if (record >= shards_.size()) shards_.resize(header_.records_used);
  auto& shards = shards_[record];
  if (!shards) {
    const Key key = hasher_.key(records_[record].flow);
    shards = {key.shard, hasher_.second_shard(key)};
  }
  return std::ranges::count(*shards, shard) > 0;
}

Bytes HoldTable::next_growth() const {
  if (!free_.empty() || header_.records_used == records_.size()) return {};
  return {reinterpret_cast<const uint8_t*>(&records_[header_.records_used]), sizeof(Hold)};
}

Hold* HoldTable::add(const Key& key, uint16_t backend, Seconds keep_until, ServerNumber server) {
  if (free_.empty()) {
    if (header_.records_used == records_.size()) return nullptr;
    free_.push_back(header_.records_used);
  }
  const uint32_t record = free_.back();
  free_.pop_back();
  header_.last_hold_id = header_.last_hold_id % UINT32_MAX + 1;
  Hold& hold = records_[record];
  hold = {.flow = key.flow, .backend = backend, .keep_until = keep_until};
  hold.name_server(server);
  if (!key.flow.is_tcp()) hold.attempt = Hold::Attempt::kSent, hold.udp.socket = UdpHold::kNoSocketYet;
  std::atomic_thread_fence(std::memory_order_release);  // For a crash, and for a preview.
  header_.records_used = std::max(header_.records_used, record + 1);
  order_stores();
  hold.id = HoldId{header_.last_hold_id};
  index_.add(key.hash, record);
  if (record < shards_.size()) shards_[record].reset();
  ++sizes_by_backend_[backend];
  if (!key.flow.is_tcp()) ++udp_size_;
  ++unconfirmed_like(hold);
  return &hold;
}

void HoldTable::erase(const Key& key, Hold& hold) {
  --sizes_by_backend_[hold.backend];
  if (!hold.flow.is_tcp()) --udp_size_;
  if (hold.unconfirmed()) --unconfirmed_like(hold);
  hold.id = HoldId::kNone;
  const auto record = static_cast<uint32_t>(record_of(hold));
  index_.erase(key.hash, record);
  free_.push_back(record);
}

}  // namespace ff
