// The part of HostServers that learns where the host's NAT has led a flow, and keeps the flow there.
#include "host/host_servers.h"
#include "io/clock.h"

namespace ff {
namespace {

// A firewall's reload may take a port's rule away for a moment.
constexpr Duration kFirewallReloadsWithin = kOutageAllowed;

}  // namespace

using bpf::Origin;

// Such a flow's server is not noted if its only datagram waited for ARP, or by version 0.5.0.
void HostServers::bind_masqueraded(std::span<Hold> holds) {
  std::vector<IpAddress> asked;
  for (const Hold& hold : holds) {
    const IpAddress& address = hold.flow.service.address;
    if (hold.id != HoldId::kNone && std::ranges::count(asked, address) == 0 &&
        target_of(hold) == bpf::Target{})
      asked.push_back(address);
  }
  absl::flat_hash_map<Flow, TrackedFlow> all;
  tracked_.for_each_masqueraded(asked, [&](const TrackedFlow& one) { all[one.flow] = one; });
  if (all.empty()) return;
  for (Hold& hold : holds) {
    const auto found = hold.id != HoldId::kNone ? all.find(hold.flow) : all.end();
    if (found != all.end() && target_of(hold) == bpf::Target{}) bind_if_masqueraded(hold, found->second);
  }
}

// An entry that has not seen the flow's answers is of a rule that came after the host's own server.
void HostServers::bind_if_masqueraded(Hold& hold, const TrackedFlow& tracked) {
  if (tracked.is_masqueraded() && (tracked.was_answered || !is_settled(hold)))
    bind(hold, {0, tracked.at_server.service, Origin::kLearnt, false});
}

// The host's NAT keeps a new flow apart only from those that it remembers.
void HostServers::show_nat_twins(const Flow& flow, FindHold find_hold) {
  take_learnt(find_hold);
  for (const Flow& twin : redirected_.seen_as(flow.client)) {
    const Hold* hold = twin != flow ? find_hold(twin) : nullptr;
    const std::optional<bpf::Target> target = hold != nullptr ? target_of(*hold) : std::nullopt;
    if (!target || !target->is_redirect()) continue;
    if (!tracked_.find(twin)) restore_nat(*hold, *target);
    tracked_.forget(flow);  // It may pass for the answer to a wildcard socket's reply to that one.
  }
}

void HostServers::restore_nat(const Hold& hold, const bpf::Target& target) {
  tracked_.restore(hold.flow, {redirected_.client_of(hold), target.server, hold.flow.protocol});
}

bool HostServers::take_learnt(FindHold find_hold) {
  const std::vector<bpf::FlowNews> all = notes_.take_news();
  for (const bpf::FlowNews& news : all) {
    Hold* hold = find_hold(flow_of(news.flow));
    if (hold == nullptr || !is_there(*hold)) continue;
    if (news.is_displaced == 0 && news.target.is_redirect())
      redirected_.add(*hold, news.seen_port, news.target.server);
    news.is_displaced != 0 ? on_displaced(*hold, news) : bind(*hold, news.target);
  }
  return !all.empty();
}

// The host's own server needs no NAT, so its flows can go round that. A stray SYN ends nothing.
void HostServers::on_displaced(Hold& hold, const bpf::FlowNews& news) {
  const Flow& flow = hold.flow;
  if (target_of(hold) == bpf::Target{} && (!flow.is_tcp() || news.target.server == flow.service)) {
    bind(hold, {0, flow.service, Origin::kLearnt, true});
    notes_.forget(flow);
    tracked_.forget(flow);
  } else if (!flow.is_tcp()) {
    const std::optional<Duration> length = notes_.displaced_for(flow);
    const bpf::Target own = target_of(hold).value_or(bpf::Target{});
    const bool is_still_published = news.target.server != flow.service;
    if (own.origin == Origin::kLearnt && !own.hides_player() && is_still_published && tracked_.is_able())
      return void(displaced_.try_emplace(hold.id, Loss{flow, own.is_local ? Time{} : clock_now()}));
    if (!is_still_published && follow_first_target(hold)) return;
    // The rule may come back. An entry from before it went is the only record of a masqueraded port.
    const std::optional<TrackedFlow> tracked = is_still_published ? std::nullopt : tracked_.find(flow);
    if (!tracked || !tracked->is_masqueraded()) tracked_.forget(flow);
    if (!length || (*length < kFirewallReloadsWithin && !is_still_published)) return;
    if (may_skip_nat(hold, own)) return notes_.lead_round_nat(flow);
    unreached_.push_back(flow);
    hold.count_error(to_seconds(clock_now()));
  }
}

// Its container must be watched. That may outlive a match, and only the rule shows that the match goes on.
bool HostServers::may_skip_nat(const Hold& hold, const bpf::Target& target) {
  return (claim_of(hold) == 0 || is_shared(hold)) && target.origin == Origin::kLearnt && target.device != 0 &&
         notes_.links().contains(target.server.address);
}

// The host's NAT may spread a port over several servers, and choose afresh for a flow that it has forgotten.
// The flow goes back to its own once that has been asked again, since its address may be another's by now.
void HostServers::lead_back(FindHold find_hold, Time asked_since) {
  if (displaced_.empty()) return;
  absl::erase_if(displaced_, [&](const auto& one) {
    const auto& [flow, since] = one.second;
    if (since >= asked_since && since != Time{}) return false;
    const Hold* hold = find_hold(flow);
    if (hold == nullptr || hold->id != one.first) return true;
    const std::optional<bpf::Target> target = target_of(*hold);
    notes_.forget_station(flow);
    target ? restore_nat(*hold, *target) : unreached_.push_back(flow);
    return true;
  });
}

void HostServers::bind(Hold& hold, const bpf::Target& target) {
  const bpf::PortKey port = bpf::port_of(hold.flow);
  const ServerRecord* known = records_.find(port, hold.server_number);
  if (known != nullptr && known->is_named()) return;  // The news was of the tuple's last flow.
  const std::optional<ServerNumber> number =
      number_of({.port = port,
                 .target = target,
                 .has_target_alone = target.is_redirect() && redirected_.seen_port(hold) != 0,
                 .claim = known != nullptr ? known->claim : 0});
  number ? hold.name_server(*number) : void(losses_[hold.id] = {hold.flow, {}});
  note_witness(hold, target);
}

}  // namespace ff
