#include "fabric/gate/strangers.h"

#include "fabric/placement/named_servers.h"

namespace ff {
namespace {

constexpr size_t kFewestOfAClient = 3;
constexpr Duration kErrorWaits = 800ms;  // An error would end the hold's own client too.
constexpr size_t kMostKept = 32;         // Of one hold.
constexpr size_t kMostLines = 16384;
constexpr size_t kMostBytes = size_t{4} << 20;

}  // namespace

// A stranger or two may be late ones, though the hold's client is quiet. So they draw no error, and take the
// tuple back to no host that it has just left. No number of them that name such a host draws an error.
void Strangers::take(const Hold& hold, NodeId from, NodeId named, Bytes packet, DatagramName name) {
  const Time now = clocks_.now();
  const bool is_young = hold.is_young_udp(to_seconds(now));
  const FormerHosts formers = is_young ? hold.udp.former_hosts : FormerHosts{};
  msg::Stranger message{hold.id, packet, name, formers.with(self_)};
  if (!is_young && to_seconds(now) > hold.heard_at + Seconds{1}) return transport_.send(from, message);
  if (lines_.size() == kMostLines && !wait_at(hold)) return counters_.add(Counter::kDropBacklogFull);
  Line& line = lines_.try_emplace(hold.id, Line{now}).first->second;
  if (std::exchange(line.named, named) != named) line.count = 0;
  const bool has_waited = now - line.since >= kStrangerWaits;
  const bool is_client = ++line.count >= kFewestOfAClient && has_waited;
  if (!is_client && formers.may_have(named)) return counters_.add(Counter::kDropNoRoute);
  message.may_be_late = !is_client || formers.may_have(named) || now - line.since < kErrorWaits;
  if (has_waited) {
    empty(line, /*sends=*/true);
    return transport_.send(from, message);
  }
  if (line.kept.size() == kMostKept || bytes_ > kMostBytes) return counters_.add(Counter::kDropBacklogFull);
  line.kept.push_back({from, {packet.begin(), packet.end()}, message});
  bytes_ += packet.size();
}

void Strangers::empty(Line& line, bool sends) {
  for (Kept& kept : std::exchange(line.kept, {})) {
    bytes_ -= kept.packet.size();
    kept.message.packet = kept.packet;
    sends ? transport_.send(kept.from, kept.message) : counters_.add(Counter::kDropNoRoute);
  }
}

void Strangers::on_own_client(const Hold& hold) {
  if (wait_at(hold)) empty(lines_.extract(hold.id).mapped(), /*sends=*/false);
}

// After a pause, the clients' own datagrams may be unread.
Time Strangers::tick() {
  if (lines_.empty()) return Time::max();
  if (!reviews_.due(clocks_.now())) return reviews_.next();
  for (auto line = lines_.begin(); line != lines_.end();) {
    const Duration waited = clocks_.now() - line->second.since;
    if (waited >= kStrangerWaits) empty(line->second, /*sends=*/waited < 2 * kStrangerWaits);
    line = waited >= kMargin ? lines_.erase(line) : std::next(line);
  }
  return reviews_.next();
}

}  // namespace ff
