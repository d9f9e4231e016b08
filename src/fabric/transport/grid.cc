#include "fabric/transport/grid.h"

#include "fabric/transport/transport.h"

namespace ff {

Peer* Grid::relay_to(const Peer& to) const {
  Peer* relay = in_use_ ? lanes_.corner_toward(to) : nullptr;
  if (relay == nullptr || clocks_.awake() < std::max(relay->place.off_grid_until, to.place.off_grid_until))
    return nullptr;
  return relay->verdict == Health::kAlive && !relay->is_relieved() && paths_.is_direct(*relay) ? relay
                                                                                               : nullptr;
}

void Grid::send(Peer& relay, const msg::Parcel& parcel) {
  const auto [kept, is_first] = kept_.try_emplace({flush_, relay.info.id});
  msg::write(kept->second.parcels, parcel);
  if (is_first) kept->second.due = clocks_.awake() + kBeat + 3 * settings_.batch;
  transport_.enclose(relay, parcel);
  if (is_first) transport_.send(relay, msg::Receipt{flush_, false});
}

// A relay that has no good path to the receiver returns the parcel, and its sender does without that relay.
bool Grid::pass_on(Peer& from, const msg::Parcel& parcel) {
  Peer* to = peers_.find(parcel.to);
  const bool has_come_back = parcel.from != from.info.id;
  if (has_come_back) leave_out(from);
  Peer* hop = has_come_back || (to != nullptr && paths_.is_direct(*to)) ? to : &from;
  if (hop != nullptr) transport_.enclose(*hop, parcel);
  return !has_come_back && hop == to;
}

void Grid::on_receipt(Peer& from, const msg::Receipt& receipt) {
  if (!receipt.is_answer) return transport_.send(from, msg::Receipt{receipt.flush, true});
  kept_.erase({receipt.flush, from.info.id});
}

Time Grid::tick() {
  ++flush_;
  if (counts_.due(clocks_.now())) {
    const uint64_t flushes = flush_ - std::exchange(counted_to_, flush_);
    in_use_ = std::exchange(batches_, 0) >= settings_.siblings_for_grid * flushes &&
              settings_.takes(Shortcut::kGrid);
  }
  while (!kept_.empty() && clocks_.awake() >= kept_.begin()->second.due) {
    auto overdue = kept_.extract(kept_.begin());
    if (Peer* relay = peers_.find(overdue.key().second)) leave_out(*relay);
    msg::read_all(overdue.mapped().parcels.bytes(),
                  [&]<typename Message>([[maybe_unused]] const Message& parcel) {
                    if constexpr (std::is_same_v<Message, msg::Parcel>) {
                      if (Peer* to = peers_.find(parcel.to)) transport_.enclose(*to, parcel);
                    }
                  });
  }
  return kept_.empty() ? Time::max() : clocks_.now() + (kept_.begin()->second.due - clocks_.awake());
}

}  // namespace ff
