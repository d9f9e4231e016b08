#include "fabric/home/acquitter.h"

namespace ff {
namespace {

constexpr uint64_t kFirstId = uint64_t{1} << 47;
constexpr Duration kAnswersComeWithin = 1s;
// A read tells the homes that a client's reset is in hand, so it waits until the resets are out.
constexpr uint32_t kLapsBeforeAsking = 2;

}  // namespace

Acquitter::Acquitter(Node& node, Seats& seats, Votes& votes)
    : node_(node),
      seats_(seats),
      votes_(votes),
      id_base_(kFirstId + node.settings.random_seed % (kFirstId / 2)) {}

// Nearly all votes with a route are of connections that died with the host. The route goes once another host
// has the tuple. The others are asked about at intervals that double.
void Acquitter::consider(const Flow& flow, const Vote& vote, uint32_t lap) {
  if (vote.hold != HoldId::kNone) return;
  if (std::exchange(lap_, lap) != lap)
    absl::erase_if(first_met_in_, [&](const auto& met) { return node_.peers.forgotten(met.first); });
  const uint32_t laps = lap - first_met_in_.try_emplace(NodeId{vote.host}, lap).first->second;
  if (laps < kLapsBeforeAsking) return;
  if (!std::has_single_bit(laps - kLapsBeforeAsking + 1) || !pace_.take(node_.now())) return;
  Inquiry& inquiry = inquiries_.add(node_.hasher.key(flow));
  inquiry.host = vote.host;
  inquiry.epoch = seats_.epoch(inquiry.key.shard);
  seats_.send(inquiry.key.shard, msg::Read{id_base_ + inquiry.id, flow, inquiry.epoch});
  inquiries_.schedule(inquiry, node_.now() + kAnswersComeWithin);
}

// A home that has not caught up may be sure of the living, but knows nothing of this host.
void Acquitter::on_votes(const Peer& from, const msg::Votes& votes) {
  Inquiry* inquiry = inquiries_.find(votes.id - id_base_);
  if (inquiry == nullptr || !votes.sure || votes.behind) return;
  if (std::ranges::find(votes.votes, inquiry->host, &Route::host) != votes.votes.end()) return;
  inquiry->clear.add(from.info.site);
  if (inquiry->clear.size() < node_.settings.witnesses()) return;
  const bool same_epoch = inquiry->epoch == seats_.epoch(inquiry->key.shard);
  if (same_epoch && votes_.release(inquiry->key, inquiry->host, node_.clocks.ballot()))
    node_.counters.add(Counter::kVoteReleased);
  inquiries_.erase(*inquiry);
}

Time Acquitter::tick() {
  return inquiries_.run(node_.now(), [this](Inquiry& inquiry) { inquiries_.erase(inquiry); });
}

}  // namespace ff
