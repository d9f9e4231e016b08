#include "fabric/transport/grid.h"

#include "fabric/transport/transport.h"

namespace ff {
namespace {

constexpr Duration kLongestRest = 2500us;  // See io/pacer.h.

}  // namespace

Peer* Grid::relay_to(const Peer& to) const {
  Peer* relay = clocks_.awake() < used_until_ ? lanes_.corner_toward(to) : nullptr;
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

// The hop adds a rest to each message's way. That pays only once passes outlast their rests, since each node
// on the way then adds as much. The grid shortens them again, so it stays for a while.
void Grid::review() {
  const auto flushes = static_cast<int64_t>(flush_ - std::exchange(counted_to_, flush_));
  const Duration pass = (clocks_.awake() - std::exchange(counted_at_, clocks_.awake())) / flushes;
  const bool has_many = std::exchange(batches_, 0) >= settings_.siblings_for_grid * flushes;
  const bool is_full = pass > std::max(settings_.batch, kLongestRest) * 3 / 2;
  if (has_many && (is_full || settings_.siblings_for_grid == 0) && settings_.takes(Shortcut::kGrid))
    used_until_ = clocks_.awake() + kOutageAllowed;
}

Time Grid::tick() {
  ++flush_;
  if (clocks_.awake() >= counted_at_ + kBeat) review();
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
