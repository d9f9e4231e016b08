#include "fabric/ingress/address_proof.h"

#include <sodium.h>

namespace ff {
namespace {

constexpr Duration kClientRoundTrip = 200ms;  // What a handshake may take, beyond the fabric's own links.
constexpr int64_t kSlotsJudged = 8;
constexpr int64_t kTolerated = 32;
constexpr int64_t kSurge = 4;  // Times the handshakes of the best recent slot.
constexpr int64_t kSurgeTolerated = 256;
// A flood that is slow, or comes in short bursts, goes unnoticed. It may not have the last eighth of a table.
constexpr size_t kKeptForProven = 8;
constexpr Duration kChallengeFor = 1s;
constexpr Duration kProofLasts = 4s;
constexpr size_t kMostRepeats = 1024;
constexpr Duration kKeepRoomFor = 1min;  // In case the flood comes back.

}  // namespace

AddressProof::AddressProof(Node& node) : node_(node) {
  const ClusterKey& key = node.settings.keys.cluster.front();
  crypto_kdf_derive_from_key(secret_.data(), secret_.size(), node.settings.random_seed, "ffcookie",
                             key.data());
}

AddressProof::Slot& AddressProof::slot() {
  const int64_t number = slot_number();
  Slot& slot = slots_[static_cast<size_t>(number) % kSlots];
  if (slot.number != number) slot = {number};
  return slot;
}

uint32_t AddressProof::cookie(const Key& key) const {
  const auto flow = PackedFlow<16>::of(key.flow);
  std::array<uint8_t, crypto_shorthash_BYTES> mac{};
  crypto_shorthash(mac.data(), reinterpret_cast<const uint8_t*>(&flow), sizeof(flow), secret_.data());
  return load_be<uint32_t>(mac.data());
}

bool AddressProof::proven(const Key& key) {
  const Proof& proof = proofs_[key.hash];
  return proof.hash == key.hash && node_.now() < proof.until;
}

bool AddressProof::admits(const Key& key, Bytes syn, Time received) {
  ++syns_;
  if (!challenging() || proven(key)) return true;
  kept_.keep(key, syn, received);
  ++slot().begun;
  node_.notifier.probe(key.flow, {.client = cookie(key)}, Counter::kProbeAddressProof);
  if (!flooded_ && challenged_.size() < kMostRepeats) challenged_.emplace_back(node_.now(), key);
  return false;
}

// A lost challenge would cost its client a second. In a flood, most repeats would go to forged addresses.
void AddressProof::repeat_challenges() {
  for (; !challenged_.empty() && node_.now() - challenged_.front().first >= kClientRoundTrip;
       challenged_.pop_front()) {
    const Key& key = challenged_.front().second;
    if (!flooded_ && !proven(key))
      node_.notifier.probe(key.flow, {.client = cookie(key)}, Counter::kProbeAddressProof);
  }
}

std::optional<KeptSyns::Syn> AddressProof::take_answer(const Key& key, uint32_t seq) {
  if (node_.now() >= challenge_until_ + kProofLasts || seq != cookie(key)) return std::nullopt;
  proofs_[key.hash] = {key.hash, node_.now() + kProofLasts};
  ++slot().finished;
  const KeptSyns::Syn kept = kept_.take(key);
  return node_.now() - kept.received < kDeadline / 2 ? kept : KeptSyns::Syn{};
}

uint8_t AddressProof::handshake_begun() {
  // Proven clients say nothing about whether the flood goes on.
  if (challenging()) return 0;
  ++slot().begun;
  return static_cast<uint8_t>(1 + static_cast<size_t>(slot_number()) % kSlots);
}

void AddressProof::handshake_finished(uint8_t mark) { ++slots_[mark - 1].finished; }

// Every site has a copy of each vote, so ours tell how full the homes are in the site with the fewest.
bool AddressProof::last_room_in_use(const Seats& seats, size_t votes) const {
  const size_t shards = node_.settings.shards;
  size_t own_seats = 0;
  for (size_t shard = 0; shard < shards; ++shard)
    own_seats += seats.mine(static_cast<ShardId>(shard)) ? 1 : 0;
  if (own_seats == 0) return false;  // Recalled routes come before the seats.
  size_t most_seats = own_seats;
  for (const SiteMembers& site : node_.peers.membership()->sites) {
    const size_t homes = site.seating->forwarders.size();
    if (homes > 0) most_seats = std::max(most_seats, (shards + homes - 1) / homes);
  }
  const size_t limit = node_.settings.max_flows;
  return votes * most_seats > own_seats * (limit - limit / kKeptForProven);
}

bool AddressProof::handshakes_fail(bool table_nearly_full) const {
  // A last ACK that is still in our own queue is no sign of a flood.
  const Duration handshake =
      kClientRoundTrip + node_.peers.longest_round_trip() + node_.load.packets_waited();
  const int64_t newest = slot_number() - std::min(handshake, Duration{2s}) / kSlot;
  int64_t finished = 0;
  int64_t unfinished = 0;
  for (const Slot& slot : slots_) {
    if (slot.number <= newest - kSlotsJudged || slot.number > newest) continue;
    finished += slot.finished;
    unfinished += slot.begun - slot.finished;
  }
  return unfinished > kTolerated + (table_nearly_full ? finished / 8 : finished);
}

// Handshakes take too long to fail: by then real clients have waited out their deadline behind a flood that
// cannot all be admitted. After a stall, the SYNs of the whole stall come in one slot.
bool AddressProof::swamped(int64_t syns) const {
  const int64_t usual = std::ranges::max(slots_, {}, &Slot::finished).finished;
  const int64_t slots = 1 + node_.load.packets_waited() / kSlot;
  return node_.load.behind() && usual > 0 && syns > slots * (kSurge * usual + kSurgeTolerated);
}

bool AddressProof::tick(const Seats& seats, Votes& votes) {
  if (!timer_.due(node_.now())) return false;
  if (node_.now() >= challenge_until_ + kProofLasts + kKeepRoomFor) {
    proofs_.release();
    kept_.release();
  }
  flooded_ = swamped(std::exchange(syns_, 0)) || handshakes_fail(votes.nearly_full());
  repeat_challenges();
  if (!flooded_ && !last_room_in_use(seats, votes.table().size())) return false;
  const bool begins = !challenging();
  challenge_until_ = node_.now() + kChallengeFor + node_.peers.longest_round_trip();
  return begins;
}

}  // namespace ff
