#include "host/source_rules.h"

#include <algorithm>
#include <fstream>

#include "host/usual_route.h"
#include "io/clock.h"
#include "kernel/host_maps.h"

namespace ff {
namespace {

// Just ahead of the main table, so the host's own rules keep their effect.
constexpr uint32_t kSourcePriority = 32765;
constexpr uint32_t kFirstSourceTable = 7200;  // One for each service.

std::optional<IpAddress> source_for(const Service& service, bool v4) {
  const auto address = std::ranges::find(service.addresses, v4, &IpAddress::is_v4);
  if (address == service.addresses.end() || std::ranges::count(service.protocols, Protocol::kUdp) == 0)
    return std::nullopt;
  return *address;
}

// The host's own clients, such as its resolver, get ephemeral ports. A wide range leaves those out, so that
// they do not all depend on the agent. A rule cannot name the port 65535.
std::vector<PortRange> ports_to_cover(const Service& service) {
  constexpr int kWidest = 1024;
  int first_ephemeral = 32768;
  int last_ephemeral = 60999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >> last_ephemeral;
  std::vector<PortRange> covered;
  const auto add = [&](int first, int last) {
    last = std::min(last, UINT16_MAX - 1);
    if (first <= last) covered.push_back({static_cast<uint16_t>(first), static_cast<uint16_t>(last)});
  };
  for (const auto [first, last] : service.ports) {
    if (last - first < kWidest) {
      add(first, last);
    } else {
      add(first, std::min<int>(last, first_ephemeral - 1));
      add(std::max<int>(first, last_ephemeral + 1), last);
    }
  }
  return covered;
}

// IPv4 has the address 0.0.0.0 for "no source yet". In IPv6 a rule with a source matches only if there is
// one.
Prefix sourceless(bool v4) { return v4 ? Prefix::host(IpAddress::v4(0)) : Prefix::everything(false); }

}  // namespace

void SourceRules::set_services(const std::vector<Service>& services) {
  if (services == services_) return;
  const std::vector<Service> before = std::exchange(services_, services);
  copied_.clear();
  for (const bool v4 : {true, false}) {
    const auto covered = [&](const std::vector<Service>& list, uint32_t number) {
      return number < list.size() && source_for(list[number], v4) ? ports_to_cover(list[number])
                                                                  : std::vector<PortRange>{};
    };
    for (uint32_t number = 0; number < before.size(); ++number) {
      const uint32_t table = kFirstSourceTable + number;
      const std::vector<PortRange> wanted = covered(services_, number);
      // First, so that a port whose range has changed is never without a rule.
      for (const PortRange ports : wanted) netlink_.add_rule({kSourcePriority, sourceless(v4), table, ports});
      for (const PortRange ports : covered(before, number)) {
        if (std::ranges::count(wanted, ports) == 0)
          netlink_.remove_rule({kSourcePriority, sourceless(v4), table, ports});
      }
    }
  }
}

std::vector<IpAddress> SourceRules::given(bool v4) const {
  std::vector<IpAddress> found;
  for (const Service& service : services_) {
    if (const std::optional<IpAddress> source = source_for(service, v4)) found.push_back(*source);
  }
  return found;
}

std::vector<IpAddress> SourceRules::sources(bool v4) const {
  std::vector<IpAddress> all;
  for (const std::vector<IpAddress>& some : {given(v4), former_.addresses()}) {
    for (const IpAddress& one : some) {
      if (one.is_v4() == v4 && std::ranges::count(all, one) == 0) all.push_back(one);
    }
  }
  return all;
}

void SourceRules::review_sources() {
  std::vector<IpAddress> present = given(true);
  std::ranges::copy(given(false), std::back_inserter(present));
  former_.follow(present);
}

void SourceRules::restore(bool v4, const std::optional<NextHop>& detour) {
  if (std::exchange(may_have_others_, false)) {
    for (const bool family : {true, false}) netlink_.remove_rules(family);
  }
  if (given(v4).empty()) return;
  const std::optional<UsualRoute> usual = find_usual_route(netlink_, v4);
  const std::vector<uint8_t> route = usual && usual->to.bits == 0 ? usual->message : std::vector<uint8_t>{};
  const bool has_changed = !copied_.contains(v4) || copied_[v4] != route || detours_[v4] != detour;

  if (!v4) {
    for (const uint8_t half : {0x00, 0x80}) netlink_.add_rule({kSourcePriority - 2, {{{half}}, 1}});
  }
  netlink_.add_rule({.priority = kSourcePriority - 1, .from = sourceless(v4), .skips_default = true});
  for (uint32_t number = 0; number < services_.size(); ++number) {
    const std::optional<IpAddress> source = source_for(services_[number], v4);
    if (!source) continue;
    const uint32_t table = kFirstSourceTable + number;
    if (!netlink_.copy_route(route, {Prefix::everything(v4), table, *source, bpf::kRuleTtl, 0, detour},
                             has_changed))
      netlink_.remove_copy(Prefix::everything(v4), table);
    for (const PortRange ports : ports_to_cover(services_[number]))
      netlink_.add_rule({kSourcePriority, sourceless(v4), table, ports});
  }
  copied_[v4] = route;
  detours_[v4] = detour;
  if (has_changed) mtus_due_ = {};
}

// Each source may have another of several next hops.
uint32_t SourceRules::learnt_mtu(const IpAddress& to) {
  const std::vector<IpAddress> anycast = given(true);
  std::vector<std::optional<IpAddress>> senders(anycast.begin(), anycast.end());
  senders.emplace_back();
  for (const std::optional<IpAddress>& from : senders) {
    const std::optional<FoundRoute> route = netlink_.find_route(to, from);
    if (route && (route->learnt_mtu != 0 || route->hops.size() == 1)) return route->learnt_mtu;
  }
  return 0;
}

void SourceRules::follow_mtus(absl::flat_hash_set<IpAddress> paths) {
  constexpr Duration kBetweenReviews = 10s;  // Linux forgets after ten minutes.
  // A connected IPv6 socket keeps the copy until that is replaced. It has a source by then, and so finds the
  // original.
  if (absl::erase_if(paths, [](const IpAddress& address) { return !address.is_v4(); }) > 0) {
    copied_.erase(false);
    restore(false, detours_[false]);
  }
  std::map<uint32_t, IpAddress> tables;
  for (uint32_t number = 0; number < services_.size(); ++number) {
    if (const std::optional<IpAddress> source = source_for(services_[number], true))
      tables[kFirstSourceTable + number] = *source;
  }
  absl::flat_hash_set<IpAddress> copied;
  if (clock_now() >= mtus_due_) {
    for (const auto& [table, source] : tables)
      std::ranges::copy(Netlink::list_addresses_in(table), std::inserter(copied, copied.end()));
    mtus_due_ = clock_now() + kBetweenReviews;
  }
  paths.insert(copied.begin(), copied.end());
  for (const IpAddress& address : paths) {
    const Prefix to = Prefix::host(address);
    const uint32_t mtu = learnt_mtu(address);
    if (mtu == 0 && !copied.contains(address)) continue;
    for (const auto& [table, source] : tables) {
      if (mtu == 0 ||
          !netlink_.copy_route(copied_[true], {to, table, source, bpf::kRuleTtl, mtu, detours_[true]}, true))
        netlink_.remove_copy(to, table);
    }
  }
}

void SourceRules::remove() {
  Netlink netlink;
  for (const bool v4 : {true, false}) {
    netlink.remove_rules(v4);
    for (uint32_t table = kFirstSourceTable; table < kFirstSourceTable + kMaxServices; ++table) {
      netlink.remove_copy(Prefix::everything(v4), table);
      if (!v4) continue;
      for (const IpAddress& to : Netlink::list_addresses_in(table))
        netlink.remove_copy(Prefix::host(to), table);
    }
  }
}

}  // namespace ff
