#include "fabric/ingress/address_proofs.h"

namespace ff {
namespace {

constexpr size_t kMostDeferred = 32768;
constexpr size_t kLargestSyn = 1500;
constexpr size_t kChallengesPerTick = 256;
// A later challenge could cross the client's next SYN, and close the mapping that this has used.
constexpr Duration kChallengeWithin = kClientRetriesAfter - 2 * kLongestTrip - kBeat;

}  // namespace

// How far the challenge's ack lies behind the ISN. A firewall passes only what is within a window of it.
uint32_t AddressProofs::distance(const Key& key) {
  constexpr uint32_t kDistances = 60'000;
  return 1 + remix(key.hash) % kDistances;
}

void AddressProofs::on_deferred(Bytes syn, Time received) {
  // A client whose proof stayed here might be challenged at one forwarder after another.
  if (node_.now() >= challenges_until_ || !notices_.open(node_.now())) return;
  if (deferred_.size() < kMostDeferred && syn.size() <= kLargestSyn)
    deferred_.push_back({node_.now() + kBeat, received, {syn.begin(), syn.end()}});
}

Time AddressProofs::tick(absl::FunctionRef<bool(const Key&)> has_gone_in,
                         absl::FunctionRef<void(const Key&, const Packet&, Time)> open) {
  proven_.tick(node_.now());
  for (size_t done = 0; !deferred_.empty(); ++done) {
    if (deferred_.front().due > node_.now() || done == kChallengesPerTick) return deferred_.front().due;
    const Deferred next = std::move(deferred_.front());
    deferred_.pop_front();
    const Packet syn = parse_packet(next.syn, Direction::kToServer);
    const Key key = node_.hasher.key(syn.flow);
    if (node_.now() - next.received >= kChallengeWithin || has_gone_in(key)) continue;
    if (has(key.flow.client.address)) {
      open(key, syn, next.received);
    } else {
      // A refusal's number is 0, which a firewall then expects next.
      node_.notifier.probe(key.flow, {true, syn.seq - distance(key), UINT32_MAX}, Counter::kProbeAddressProof);
    }
  }
  return Time::max();
}

void AddressProofs::on_answer(const Flow& flow) {
  if (has(flow.client.address)) return;
  add(flow.client.address);
  for (const ForwarderRecord& other : *node_.peers.membership()->sites[node_.self.site].forwarders) {
    if (other.node.id == node_.self.id) continue;
    notices_.spend(node_.now(), 1);
    node_.post.send(other.node.id, msg::Proven{flow});
  }
}

}  // namespace ff
