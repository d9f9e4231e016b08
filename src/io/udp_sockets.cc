#include "io/udp_sockets.h"

#include <charconv>
#include <fstream>
#include <sstream>

#include "io/descriptor.h"

namespace ff {
namespace {

uint32_t read_hex(std::string_view digits) {
  uint32_t value = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), value, 16);
  return value;
}

// Such as "0100007F:0035". The address is in words of the machine's own byte order.
std::optional<Endpoint> read_endpoint(std::string_view text) {
  const size_t digits = text.find(':');
  if (digits != 8 && digits != 32) return std::nullopt;
  Endpoint end{IpAddress::v4(0), static_cast<uint16_t>(read_hex(text.substr(digits + 1)))};
  for (size_t at = 0; at < digits; at += 8) {
    const uint32_t word = read_hex(text.substr(at, 8));
    std::memcpy(&end.address.bytes[end.address.bytes.size() - (digits - at) / 2], &word, sizeof(word));
  }
  return end;
}

}  // namespace

std::vector<Endpoint> connected_udp_peers() {
  std::ifstream v4("/proc/thread-self/net/udp");
  checked(v4 ? 0 : -1, "cannot list the UDP sockets");
  std::ifstream v6("/proc/thread-self/net/udp6");  // A kernel may have no IPv6.
  std::vector<Endpoint> peers;
  for (std::ifstream* table : {&v4, &v6}) {
    for (std::string line; std::getline(*table, line);) {
      std::string column;
      std::istringstream(line) >> column >> column >> column;
      if (const std::optional<Endpoint> peer = read_endpoint(column); peer && peer->port != 0)
        peers.push_back(*peer);
    }
  }
  return peers;
}

}  // namespace ff
