#include "fabric/connection/collector.h"

namespace ff {
namespace {

constexpr size_t kMaxCollections = 131072;

}  // namespace

Collector::Collection* Collector::collection(const RoundName& round) {
  if (collections_.size() >= kMaxCollections) return nullptr;
  const auto [found, fresh] = collections_.try_emplace(round);
  if (fresh) by_age_.emplace_back(node_.now(), round);
  return &found->second;
}

void Collector::on_offer(Peer& from, const msg::Offer& offer) {
  Collection* open = collection({offer.runner, offer.round});
  if (open == nullptr || open->host != NodeId::kNone) return;
  open->host = offer.host;
  open->panel = offer.panel;
  open->lapses_at = std::min(from_wire(offer.stamp) + kOfferLasts, node_.now() + kOfferWaits);
  open->admit = {from.info.id, offer.id,       offer.ballot, offer.epoch,
                 {},           offer.repeated, offer.proven, offer.name};
  open->packet.assign(offer.packet.begin(), offer.packet.end());
  admit_if_granted(*open);
}

void Collector::on_vouch(Peer& from, const msg::Vouch& vouch) {
  Collection* open = collection({vouch.runner, vouch.round});
  if (open == nullptr) return;
  // The runner's own vote left with the offer. If its site is held up, so slow a handshake is better not had.
  const bool held_up =
      open->granted.empty() && node_.now() > open->lapses_at - kOfferWaits + kLongestVoteDelay;
  if (held_up && !node_.load.lately_behind()) open->packet.clear();
  open->granted.add(from.info.site);
  open->may_be_old |= vouch.may_be_old;
  admit_if_granted(*open);
  // Nothing more will come, and a small table stays in the processor's cache.
  if (open->host != NodeId::kNone && open->granted.size() == open->panel.size)
    collections_.erase({vouch.runner, vouch.round});
}

// Rule 1: the grants count by the panel of the round's own epoch, which this home may never have known.
void Collector::admit_if_granted(Collection& collection) {
  if (collection.packet.empty() || collection.granted.size() < collection.panel.majority()) return;
  const std::vector<uint8_t> packet = std::exchange(collection.packet, {});
  if (node_.now() >= collection.lapses_at) return;
  msg::Admit admit = collection.admit;
  admit.packet = packet;
  admit.may_be_old = collection.may_be_old;
  node_.transport.send(collection.host, admit);
  node_.counters.add(Counter::kRoundCollected);
}

void Collector::tick() {
  for (; !by_age_.empty() && node_.now() - by_age_.front().first >= kDeadline; by_age_.pop_front()) {
    collections_.erase(by_age_.front().second);
  }
}

}  // namespace ff
