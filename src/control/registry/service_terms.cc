#include "control/registry/service_terms.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "control/config/config.h"
#include "fabric/base/timing.h"

namespace ff {
namespace {

std::string listed(const auto& words) { return fmt::to_string(fmt::join(words, ", ")); }

std::string ports_text(std::vector<PortRange> ports) {
  std::ranges::sort(ports, {}, &PortRange::first);
  std::vector<std::string> words;
  for (auto next = ports.begin(); next != ports.end();) {
    PortRange run = *next;
    for (; next != ports.end() && next->first <= run.last + 1; ++next)
      run.last = std::max(run.last, next->last);
    words.push_back(run.first == run.last ? fmt::to_string(run.first)
                                          : fmt::format("{}-{}", run.first, run.last));
  }
  return listed(words);
}

std::string value_of(const ServiceTerms& terms, const std::string& key) {
  const auto found = terms.find(key);
  return found == terms.end() ? "the default" : found->second;
}

}  // namespace

ServiceTerms terms_of(const Service& service) {
  std::set<std::string> addresses;
  for (const IpAddress& address : service.addresses) addresses.insert(address.to_string());
  std::set<std::string> protocols;
  for (const Protocol protocol : service.protocols) protocols.insert(protocol_name(protocol));
  ServiceTerms terms{{"addresses", listed(addresses)},
                     {"protocols", listed(protocols)},
                     {"ports", ports_text(service.ports)}};
  if (!service.udp_goodbye.empty())
    terms["udp_goodbye"] = fmt::format("{:#04x}", fmt::join(service.udp_goodbye, ", "));
  if (service.udp_timeout) terms["udp_timeout_ms"] = fmt::to_string(*service.udp_timeout / 1ms);
  if (service.grace > Duration{})
    terms["reset_after_ms"] = fmt::to_string((kOutageAllowed + service.grace) / 1ms);
  if (service.placement == Placement::kNearest) terms["placement"] = "nearest";
  if (service.placement == Placement::kClaimed) terms["placement"] = "claimed";
  if (service.affinity == Affinity::kAddress) terms["affinity"] = "address";
  if (const IdPlace id = service.id_place; id.length != 0)
    terms["affinity"] =
        id == IdPlace::of_quic() ? "quic" : fmt::format("offset {}, length {}", id.offset, id.length);
  const auto [flows, new_flows, packets, share] = service.limits;
  if (flows != 0) terms["limits.flows_per_address"] = fmt::to_string(flows);
  if (new_flows != 0) terms["limits.new_flows_per_second"] = fmt::to_string(new_flows);
  if (packets != 0) terms["limits.packets_per_second"] = fmt::to_string(packets);
  if (share != 1) terms["limits.table_share"] = fmt::to_string(share);
  return terms;
}

std::string difference(const ServiceTerms& own, const ServiceTerms& recorded) {
  ServiceTerms either = own;
  either.insert(recorded.begin(), recorded.end());
  std::vector<std::string> parts;
  for (const auto& [key, unused] : either) {
    if (value_of(own, key) == value_of(recorded, key)) continue;
    parts.push_back(
        fmt::format("{}: {} here, but {} in etcd", key, value_of(own, key), value_of(recorded, key)));
  }
  return fmt::to_string(fmt::join(parts, "; "));
}

Service reach_in(const ServiceTerms& terms) {
  const auto words = [&](const std::string& key) -> std::vector<std::string> {
    return absl::StrSplit(value_of(terms, key), ", ");
  };
  Service service;
  for (const std::string& word : words("addresses")) {
    const std::optional<IpAddress> address = IpAddress::parse(word);
    if (!address) return {};
    service.addresses.push_back(*address);
  }
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    if (std::ranges::count(words("protocols"), protocol_name(protocol)) > 0)
      service.protocols.push_back(protocol);
  }
  for (const std::string& word : words("ports")) {
    if (const std::optional<PortRange> range = parse_ports(word)) service.ports.push_back(*range);
  }
  return service;
}

std::vector<IpAddress> addresses_in(const std::vector<ServiceTerms>& recorded, size_t services) {
  std::vector<IpAddress> addresses;
  for (const ServiceTerms& terms : recorded) {
    const std::vector<IpAddress> own = reach_in(terms).addresses;
    if (own.empty()) return {};
    addresses.insert(addresses.end(), own.begin(), own.end());
  }
  return recorded.size() < services ? std::vector<IpAddress>{} : addresses;
}

std::optional<Duration> udp_timeout_in(const ServiceTerms& terms) {
  uint32_t milliseconds = 0;
  if (value_of(terms, "protocols") != "tcp" &&
      !absl::SimpleAtoi(value_of(terms, "udp_timeout_ms"), &milliseconds))
    return std::nullopt;
  return milliseconds * 1ms;
}

}  // namespace ff
