#include "host/usual_route.h"

#include <algorithm>

namespace ff {
namespace {

// The first 32 bits of addresses in large consumer networks, no two in one block of a registry. Nothing is
// sent to them.
using Samples = std::array<uint32_t, 11>;
constexpr Samples kSamplesV4{0x0e200001, 0x18000001, 0x31200001, 0x49000001, 0x5a000001, 0x7e000001,
                             0x99800001, 0xb1200001, 0xbd800001, 0xc5200001, 0xd9e00001};
constexpr Samples kSamplesV6{0x20018003, 0x200300c0, 0x24004050, 0x24094040, 0x26010040, 0x2607fb90,
                             0x2804014c, 0x28061000, 0x2a01cb00, 0x2a028100, 0x2c0ff4c0};
// A few such routes may stand for a default one: 2000::/3, or a VPN's two halves of IPv4.
constexpr uint8_t kLongestDefault = 3;
// A full table leaves fewer to a default route beside it, even with a prefix or two withdrawn.
constexpr int kSamplesOfADefaultInUse = 3;

IpAddress sample_address(bool v4, uint32_t bits) {
  if (v4) return IpAddress::v4(bits);
  IpAddress address;
  store_be(address.bytes.data(), bits);
  address.bytes.back() = 1;
  return address;
}

}  // namespace

std::optional<UsualRoute> find_usual_route(Netlink& netlink, bool v4, const std::optional<IpAddress>& from,
                                           unsigned forwarded_from) {
  const Samples& samples = v4 ? kSamplesV4 : kSamplesV6;
  std::vector<FoundRoute> routes;
  for (const uint32_t bits : samples) {
    if (std::optional<FoundRoute> route = netlink.find_route(sample_address(v4, bits), from, forwarded_from))
      routes.push_back(std::move(*route));
  }
  const auto is_default = [](const FoundRoute& route) { return route.to.bits == 0; };
  const auto by_default = std::ranges::count_if(routes, is_default);
  if (2 * routes.size() < samples.size() && by_default == 0) return std::nullopt;
  // Linux lists the hops of an IPv6 route from the one that it has chosen.
  const auto votes = [&](const FoundRoute& route) {
    return std::ranges::count_if(
        routes, [&](const FoundRoute& other) { return std::ranges::is_permutation(other.hops, route.hops); });
  };
  UsualRoute usual{by_default >= kSamplesOfADefaultInUse ? *std::ranges::find_if(routes, is_default)
                                                         : *std::ranges::max_element(routes, {}, votes)};
  size_t wide = 0;
  for (const FoundRoute& route : routes) {
    wide += route.to.bits <= kLongestDefault ? 1 : 0;
    usual.has_default |= route.to.bits == 0;
    usual.hops_in_use.push_back(route.taken);
  }
  usual.reaches_nearly_all = by_default > 0 || 4 * routes.size() > 3 * samples.size();
  usual.has_default |= 4 * wide > 3 * samples.size();
  return usual;
}

}  // namespace ff
