// The part of HostServers that finds the connections whose container is silent or has gone.
#include "host/host_servers.h"
#include "io/clock.h"

namespace ff {
namespace {

constexpr Duration kVerdictIsFreshFor = 200ms;

}  // namespace

using bpf::Origin;

bool HostServers::is_there(const ServerRecord& record) const {
  if (record.is_gone) return false;
  if (!record.is_away() || !silent_.contains(record.target.server.address)) return true;
  const auto vouched = vouched_.find(record.target.server.address);
  return vouched != vouched_.end() && record.targeted_at >= vouched->second;
}

// A server that has long been silent may just have come back. So a UDP client is first told when it has been
// asked again, and until then prepare() drops its datagrams.
bool HostServers::reaches(const Hold& hold) {
  if (is_there(hold)) return true;
  note_absence(hold);  // It may have been in its handshake when its server went.
  const ServerRecord* record = records_.find(bpf::port_of(hold.flow), hold.server_number);
  if (hold.flow.is_tcp() || record == nullptr || record->is_gone) return false;
  const Time now = clock_now();
  const auto silence = silent_.find(record->target.server.address);
  const bool is_known =
      hold.is_at_closed_port() || silence == silent_.end() || now - silence->second < kVerdictIsFreshFor;
  return !is_known && waiting_.try_emplace(hold.id, Loss{hold.flow, now}).first->second.due >= asked_since_;
}

void HostServers::tell_waiting(FindHold find_hold, Time asked_since) {
  const Time before = std::exchange(asked_since_, asked_since);
  if (before == asked_since) return;
  absl::erase_if(waiting_, [&](const auto& one) {
    const auto& [flow, since] = one.second;
    const Hold* hold = find_hold(flow);
    if (hold == nullptr || hold->id != one.first || hold->is_at_closed_port() || is_there(*hold)) return true;
    if (since >= before && since < asked_since) unreached_.push_back(flow);
    return false;
  });
}

void HostServers::take_news() {
  const std::vector<TargetNews> all = watch_.take_news();
  for (const TargetNews& news : all) {
    new_links().erase(news.address);
    if (news.kind != TargetNews::Kind::kGone && news.link != 0 && watched_.contains(news.address))
      new_links()[news.address] = news.link;
    if (news.kind == TargetNews::Kind::kOnlyLink) continue;
    silent_.erase(news.address);
    vouched_.erase(news.address);
    if (news.kind == TargetNews::Kind::kGone) {
      end_servers_at({news.address, news.last_seen});
      gone_.push_back(news);
      witnessed_.erase(news.address);
    }
    if (news.kind != TargetNews::Kind::kSilent || !watched_.contains(news.address)) continue;
    silent_[news.address] = clock_now();
    records_.for_each([&](const ServerRecord& record) {
      if (record.target.server.address == news.address) note_changed({&record.port, 1});
    });
  }
  if (!all.empty()) forget_ended_containers();
}

void HostServers::note_witness(const Hold& hold, const bpf::Target& target) {
  if (!hold.flow.is_tcp() && !target.is_local && !target.hides_player() &&
      !witnessed_.contains(target.server.address))
    witnesses_.try_emplace(target.server.address, hold.flow);
}

// The watch may be held up until the next container has the address. Before a flow's answer, its datagrams
// may have gone to a hardware address that was out of date.
void HostServers::hear_witnesses(FindHold find_hold) {
  if (witnesses_.empty()) return;
  absl::erase_if(witnesses_, [&](const auto& one) {
    const auto& [address, flow] = one;
    const Hold* hold = find_hold(flow);
    const std::optional<bpf::Target> target = hold != nullptr ? target_of(*hold) : std::nullopt;
    if (!target || target->server.address != address) return true;
    if (!is_settled(*hold)) return notes_.links().contains(address);
    if (const uint32_t station = notes_.station_of(flow); station != 0) {
      watch_.recall(address, station);
      witnessed_.insert(address);
    }
    return true;
  });
}

// A backend's next container is the same server, restarted. A later claim may be the next container's.
void HostServers::end_servers_at(const ReplacedTarget& target) {
  note_changed(records_.change_each([&](ServerRecord& record) {
    const bool outlives_it = record.target.origin == Origin::kSetting && record.port.is_tcp == 0;
    record.is_gone |= record.is_away() && record.target.server.address == target.address &&
                      record.targeted_at < target.last_seen && !outlives_it;
  }));
  ended_[target.address] = went_unseen_.erase(target.address) > 0 ? began_at_ : target.last_seen;
  ends_due_ = {};
}

// The claims may not have been loaded yet.
std::vector<ReplacedTarget> HostServers::take_replaced(Time now) {
  constexpr Duration kAgainAfter = 50ms;
  std::vector<ReplacedTarget> replaced;
  if (ended_.empty() || now < ends_due_) return replaced;
  ends_due_ = now + kAgainAfter;
  for (const auto& [address, last_seen] : ended_) replaced.push_back({address, last_seen});
  return replaced;
}

bool HostServers::is_outdated(const ClaimedTarget& claim) const {
  return std::ranges::any_of(claim.targets, [&](const Endpoint& target) {
    const auto ended = ended_.find(target.address);
    return ended != ended_.end() && claim.targeted_at < ended->second;
  });
}

void HostServers::forget_ended_containers() {
  if (!ended_.empty() &&
      std::ranges::any_of(named_.of_claims, [&](const auto& one) { return is_outdated(one.second); }))
    return;
  ended_.clear();
  watch_.note_ends_taken();
}

void HostServers::list_watched() {
  TargetWatch::Addresses addresses;
  records_.for_each([&](const ServerRecord& record) {
    if (record.is_away() && !record.is_gone) addresses.insert(record.target.server.address);
  });
  const auto add = [&](const Targets& targets) {
    for (const Endpoint& target : targets) addresses.insert(target.address);
  };
  for (const auto& [service, targets] : named_.of_backends) add(targets);
  for (const auto& [port, claim] : named_.of_claims) add(claim.targets);
  if (addresses == watched_) return;
  absl::erase_if(silent_, [&](const auto& one) { return !addresses.contains(one.first); });
  absl::erase_if(new_links(), [&](const auto& one) { return !addresses.contains(one.first); });
  absl::erase_if(witnessed_, [&](const IpAddress& one) { return !addresses.contains(one); });
  watched_ = addresses;
  watch_.watch(std::move(addresses));
}

// A silent server may come back, so its UDP flows wait. A reset may make a client discard its server's last
// words.
void HostServers::note_absence(const Hold& hold) {
  const ServerRecord* record = records_.find(bpf::port_of(hold.flow), hold.server_number);
  // One that has answered a SYN since its verdict is about to answer the watch too.
  if (hold.flow.is_tcp() && hold.open() && record != nullptr && !record->is_gone) {
    const auto silence = silent_.find(record->target.server.address);
    if (silence != silent_.end() && Time{hold.last_syn_at()} > silence->second)
      return void(losses_.try_emplace(hold.id, Loss{hold.flow, clock_now() + kOutageAllowed}));
  }
  notes_.forget(hold.flow);
  if (!hold.flow.is_tcp() && record != nullptr && !record->is_gone) return;
  // Its entry would make NAT change the port of this client's flow to the address's next container.
  if (record != nullptr && record->target.origin == Origin::kLearnt) tracked_.forget(hold.flow);
  const bool has_closed = hold.flow.is_tcp() && hold.server_fin;
  losses_.try_emplace(hold.id, Loss{hold.flow, has_closed ? clock_now() + kOutageAllowed : Time{}});
}

}  // namespace ff
