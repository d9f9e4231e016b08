#include "fabric/gate/address_census.h"

#include "fabric/limits/crowding.h"

namespace ff {

uint64_t AddressCensus::name_of(const Flow& flow, ServiceId service) const {
  return hash_of_subscriber(flow.client.address, node_.hasher.seed() + service);
}

uint32_t AddressCensus::count(uint64_t name) {
  // A new agent must not take every address for a new one, nor stall over millions of holds.
  constexpr size_t kInAHurry = 1 << 17;
  if (!has_counted_ && std::exchange(hurried_at_, node_.now()) != node_.now()) count_more(kInAHurry);
  const auto& part = last_[part_of(name)];
  const auto found = part.find(name);
  return found != part.end() ? found->second : 0;
}

// Anybody can forge a SYN in another's name, so one that leads nowhere soon stops counting.
bool AddressCensus::is_live(const Hold& hold, const Service& service) const {
  constexpr Seconds kHandshakeTakes{3};
  const Seconds now = to_seconds(node_.now());
  if (!hold.flow.is_tcp()) {
    return service.udp_timeout ? now <= hold.heard_at + 1s + *service.udp_timeout
                               : now <= std::max(hold.heard_at, hold.udp.replied_at) + 1s + kUdpIdle;
  }
  return hold.open() || (hold.connecting() && now <= hold.last_syn_at() + kHandshakeTakes);
}

void AddressCensus::add(const Hold& hold, uint64_t name) {
  ++last_[part_of(name)][name];
  if (table_.record_of(hold) < counted_) ++next_[part_of(name)][name];
}

void AddressCensus::visit(const Hold& hold) {
  const std::vector<Service>& services = node_.settings.services;
  const auto id = hold.id != HoldId::kNone ? node_.services.find(hold.flow) : std::nullopt;
  if (!id || services[*id].limits.flows_per_address == 0 || !is_live(hold, services[*id])) return;
  const uint64_t name = name_of(hold.flow, *id);
  ++next_[part_of(name)][name];
}

Time AddressCensus::tick() {
  constexpr size_t kAtOnce = 2048;
  if (!node_.rules.counts_addresses()) return Time::max();
  if (!pace_.open(node_.now())) return pace_.opens_at();
  if (counted_ == 0 && !laps_.due(node_.now())) return laps_.next();
  pace_.spend(node_.now(), std::min(table_.records().size() - counted_, kAtOnce));
  return count_more(kAtOnce) ? laps_.next() : std::max(node_.now(), pace_.opens_at());
}

bool AddressCensus::count_more(size_t most) {
  const std::span<const Hold> left = table_.records().subspan(counted_);
  const std::span<const Hold> some = left.first(std::min(left.size(), most));
  for (const Hold& hold : some) visit(hold);
  counted_ += some.size();
  if (some.size() < left.size()) return false;
  counted_ = 0;
  last_.swap(next_);
  for (auto& part : next_) part.clear();
  return has_counted_ = true;
}

}  // namespace ff
