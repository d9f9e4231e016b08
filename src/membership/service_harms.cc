#include "membership/service_harms.h"

#include <algorithm>

#include "membership/service_change.h"

namespace ff {
namespace {

// Open flows have other bytes at a new place. Only the whole check keeps those from naming a stranger.
bool misreads(IdPlace was, IdPlace next) {
  return next != was && next.length != 0 && next.length < IdPlace::kLongest;
}

bool includes(const Prefix& wide, const Prefix& narrow) {
  return wide.address.is_v4() == narrow.address.is_v4() && wide.address.bytes <= narrow.address.bytes &&
         narrow.last().bytes <= wide.last().bytes;
}

}  // namespace

ServiceHarms::ServiceHarms(const std::vector<Service>& before, const std::vector<Service>& after)
    : before_(&before), after_(&after) {
  for (size_t id = 0; id < before.size(); ++id)
    effects_.push_back(before[id].addresses.empty() ? Effects{} : effects_on(static_cast<ServiceId>(id)));
}

ServiceHarms::Effects ServiceHarms::effects_on(ServiceId id) const {
  const Service& was = (*before_)[id];
  const Service next = id < after_->size() ? (*after_)[id] : Service{};
  // A new field does not compile until it is named here. Say below what its change may harm.
  const auto& [name, addresses, protocols, ports, udp_goodbye, udp_timeout, grace, placement, affinity,
               limits, id_place, former_names, token_names] = next;
  // These harm nothing. `udp_goodbye` is for flows that have ended, and `affinity` for new ones. `grace` and
  // `limits` are meant for open flows too. ServiceChange::former_udp_timeout covers a shorter `udp_timeout`,
  // and the hosts' SourceRules another order of `addresses`. `token_names` only grow.
  Effects effects;
  effects.narrows = !covers({.addresses = addresses, .protocols = protocols, .ports = ports}, was);
  effects.misreads_datagrams = misreads(was.id_place, id_place);
  effects.ends_leases = was.placement == Placement::kClaimed && placement != Placement::kClaimed;
  for (const std::string& old : was.former_names) {
    if (!addresses.empty() && old != name && std::ranges::count(former_names, old) == 0)
      effects.lost_name = old;
  }
  for (size_t other = 0; effects.narrows && other < after_->size(); ++other) {
    if (other != id && overlap(was, (*after_)[other])) effects.heirs.push_back(static_cast<ServiceId>(other));
  }
  return effects;
}

bool ServiceHarms::may_reach_hosts() const {
  return std::ranges::any_of(
      effects_, [](const Effects& one) { return one.narrows || one.misreads_datagrams || one.ends_leases; });
}

// A TCP connection keeps its server whichever service has its port.
bool ServiceHarms::to_flow(const Flow& flow, const Redirects& redirects) const {
  const std::optional<ServiceId> was = index_before_.find(flow);
  if (!was) return false;
  const std::optional<ServiceId> next = index_after_.find(flow);
  if (!next || flow.is_tcp()) return !next;
  if (*next == *was) return effects_[*was].misreads_datagrams;
  return misreads((*before_)[*was].id_place, (*after_)[*next].id_place) ||
         (redirects && redirects({*was, flow.service.port}, *next));
}

bool ServiceHarms::to_claim(ServicePort port) const {
  if (port.service >= before_->size() || !has_port((*before_)[port.service], port.port)) return false;
  const auto gets_port = [&](ServiceId id) {
    return id < after_->size() && has_port((*after_)[id], port.port);
  };
  const Effects& effects = effects_[port.service];
  return !gets_port(port.service) || effects.ends_leases || std::ranges::any_of(effects.heirs, gets_port);
}

std::optional<ServiceId> ServiceHarms::to_block(const Block& block, const Blocks& all) const {
  const std::optional<ServiceId> was =
      block.service.empty() ? std::nullopt : find_named(*before_, block.service);
  if (!was) return std::nullopt;
  for (const ServiceId heir : effects_[*was].heirs) {
    const auto stands_in = [&](const Block& other) {
      return includes(other.network, block.network) && other.until >= block.until &&
             (other.service.empty() || find_named(*after_, other.service) == heir);
    };
    if (std::ranges::none_of(all, stands_in)) return heir;
  }
  return std::nullopt;
}

std::optional<std::string> ServiceHarms::to_names() const {
  for (const Effects& effects : effects_) {
    if (effects.lost_name) return effects.lost_name;
  }
  return std::nullopt;
}

}  // namespace ff
