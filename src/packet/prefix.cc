#include "packet/prefix.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace ff {
namespace {

uint8_t host_bits_of(const Prefix& prefix, size_t byte) {
  const int mapped_bits = prefix.address.is_v4() ? 96 : 0;
  return 0xff >> std::clamp(mapped_bits + prefix.bits - 8 * static_cast<int>(byte), 0, 8);
}

}  // namespace

std::optional<Prefix> Prefix::parse(std::string_view text) {
  const size_t slash = text.find('/');
  const std::optional<IpAddress> address = IpAddress::parse(text.substr(0, slash));
  if (!address) return std::nullopt;
  if (slash == std::string_view::npos) return host(*address);
  Prefix prefix{*address};
  const auto [end, error] = std::from_chars(text.data() + slash + 1, text.data() + text.size(), prefix.bits);
  if (error != std::errc{} || end != text.data() + text.size() || prefix.bits > host(*address).bits)
    return std::nullopt;
  for (size_t byte = 0; byte < address->bytes.size(); ++byte) {
    if ((address->bytes[byte] & host_bits_of(prefix, byte)) != 0) return std::nullopt;
  }
  return prefix;
}

std::string Prefix::to_string() const { return fmt::format("{}/{}", address.to_string(), bits); }

IpAddress Prefix::last() const {
  IpAddress highest = address;
  for (size_t byte = 0; byte < highest.bytes.size(); ++byte) highest.bytes[byte] |= host_bits_of(*this, byte);
  return highest;
}

Prefix subscriber_of(const IpAddress& address) {
  if (address.is_v4()) return Prefix::host(address);
  Prefix network{address, 64};
  std::fill(network.address.bytes.begin() + 8, network.address.bytes.end(), 0);
  return network;
}

}  // namespace ff
