#include "fabric/ingress/address_proofs.h"

namespace ff {

// How far the challenge's ack lies behind the ISN. A firewall passes only what is within a window of it.
uint32_t AddressProofs::distance(const Key& key) {
  constexpr uint32_t kDistances = 60'000;
  return 1 + remix(key.hash) % kDistances;
}

void AddressProofs::challenge_if_short(const Key& key, uint32_t isn) {
  // A client whose proof stayed here might be challenged at one forwarder after another.
  if (node_.now() >= challenges_until_ || !notices_.open(node_.now())) return;
  // A refusal's number is 0, which a firewall then expects next.
  node_.notifier.probe(key.flow, {true, isn - distance(key), UINT32_MAX}, Counter::kProbeAddressProof);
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
