#include "fabric/connection/collector.h"

#include "fabric/base/invariant.h"

namespace ff {
namespace {

constexpr size_t kMaxCollections = 131072;

}  // namespace

void Collector::load_expected() {
  for (const uint64_t hash : expected_) {
    if (const auto serial = by_round_.find(hash, collections_.first(), [](uint64_t) { return true; }))
      prefetch_object(collections_[*serial]);
  }
  expected_.clear();
}

std::optional<uint64_t> Collector::find_or_begin(NodeId runner, uint64_t round) {
  const uint64_t hash = hash_of(runner, round);
  const std::optional<uint64_t> found = by_round_.find(hash, collections_.first(), [&](uint64_t serial) {
    return collections_[serial].round == round && collections_[serial].runner == runner;
  });
  if (found || runner == NodeId::kNone || collections_.size() == kMaxCollections) return found;
  const uint64_t serial = collections_.end();
  collections_.push() = {.round = round, .began = node_.now(), .runner = runner};
  offered_.push();
  by_round_.add(hash, serial);
  prefetch_object(offered_[serial + 2]);
  return serial;
}

void Collector::on_offer(Peer& from, const msg::Offer& offer) {
  const std::optional<uint64_t> serial = find_or_begin(offer.runner, offer.round);
  if (!serial || collections_[*serial].voters != 0 || offer.packet.empty()) return;
  // Rule 1: the grants count by the panel of the round's own epoch, which this home may never have known.
  collections_[*serial].voters = static_cast<uint8_t>(offer.panel.size);
  collections_[*serial].needed = static_cast<uint8_t>(offer.panel.majority());
  Offered& offered = offered_[*serial];
  offered.host = offer.host;
  offered.lapses_at = std::min(from_wire(offer.stamp) + kOfferLasts, node_.now() + kOfferWaits);
  offered.admit = {from.info.id, offer.id,       offer.ballot, offer.epoch,
                   {},           offer.repeated, offer.proven, offer.name};
  offered.admit.step = offer.step;
  offered.packet.resize(offer.packet.size());
  std::ranges::copy(offer.packet, offered.packet.data());
  count(*serial);
}

void Collector::on_vouch(Peer& from, const msg::Vouch& vouch) {
  msg::each_round(vouch.round, vouch.more, [&](uint64_t round) {
    if (const auto serial = find_or_begin(vouch.runner, round))
      note_grant(*serial, from.info.site, vouch.may_be_old);
  });
}

void Collector::note_grant(uint64_t serial, SiteId site, bool may_be_old) {
  Collection& collection = collections_[serial];
  // The runner's own vote left with the offer. If its site is held up, so slow a handshake is better not had.
  const bool held_up = collection.granted.empty() && node_.now() > collection.began + kLongestVoteDelay;
  if (held_up && !node_.load.lately_behind()) collection.needed = 0;
  collection.granted.add(site);
  collection.may_be_old |= may_be_old;
  count(serial);
}

void Collector::count(uint64_t serial) {
  Collection& collection = collections_[serial];
  const size_t grants = collection.granted.size();
  if (collection.needed != 0 && grants >= collection.needed) {
    invariant(2 * grants > collection.voters, "a packet is admitted by a majority");
    collection.needed = 0;
    prefetch_object(offered_[serial]);
    granted_.push_back(serial);
  }
  if (grants == collection.voters) close(serial);
}

void Collector::close(uint64_t serial) {
  Collection& collection = collections_[serial];
  by_round_.erase(hash_of(std::exchange(collection.runner, NodeId::kNone), collection.round), serial);
}

void Collector::admit_granted() {
  for (const uint64_t serial : granted_) {
    Offered& offered = offered_[serial];
    if (node_.now() >= offered.lapses_at) continue;
    msg::Admit admit = offered.admit;
    admit.packet = offered.packet;
    admit.may_be_old = collections_[serial].may_be_old;
    admit.waited_ms = to_ms(node_.now() - collections_[serial].began);
    node_.transport.send(offered.host, admit);
    node_.counters.add(Counter::kRoundCollected);
    offered.packet.clear();
  }
  granted_.clear();
}

void Collector::tick() {
  invariant(granted_.empty(), "a granted packet leaves with its batch");
  for (; !collections_.empty(); collections_.pop(), offered_.pop()) {
    if (collections_.front().runner == NodeId::kNone) continue;
    if (node_.now() - collections_.front().began < kDeadline) break;
    if (collections_.front().needed != 0) offered_.front().packet.clear();
    close(collections_.first());
  }
  collections_.trim();
  offered_.trim();
  by_round_.trim();
}

void Collector::serialize(Archive& archive) {
  const uint64_t end = collections_.first() + archive.count(collections_.size());
  for (uint64_t serial = collections_.first(); serial < end; ++serial) {
    Collection& collection = archive.loading() ? collections_.push() : collections_[serial];
    Offered& offered = archive.loading() ? offered_.push() : offered_[serial];
    archive(collection);
    if (collection.needed != 0) archive(offered);
    if (archive.loading() && collection.runner != NodeId::kNone)
      by_round_.add(hash_of(collection.runner, collection.round), serial);
  }
}

}  // namespace ff
