// A network: the addresses that share their first bits.
#pragma once

#include "packet/address.h"

namespace ff {

struct Prefix {
  IpAddress address;
  uint8_t bits = 0;  // Of the address in its own family: at most 32 for IPv4.

  static Prefix host(const IpAddress& address) { return {address, uint8_t(address.is_v4() ? 32 : 128)}; }
  static Prefix everything(bool v4) { return {v4 ? IpAddress::v4(0) : IpAddress{}, 0}; }
  // "192.0.2.0/24", "2001:db8::/48", or one address. No bit beyond the length may be set.
  static std::optional<Prefix> parse(std::string_view text);
  std::string to_string() const;
  IpAddress last() const;

  bool operator==(const Prefix&) const = default;
};

// What counts as one client. An IPv6 client can choose freely within its /64.
Prefix subscriber_of(const IpAddress& address);

}  // namespace ff
