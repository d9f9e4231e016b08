// The network devices of the calling thread's namespace.
#pragma once

#include <map>
#include <vector>

#include "packet/address.h"

namespace ff {

struct Device {
  std::string name;
  bool is_up = false;
  bool is_loopback = false;
  bool has_arp = true;
  uint32_t mtu = 0;
  uint32_t send_drops = 0;
  std::array<uint8_t, 8> hardware_address{};
  std::vector<IpAddress> addresses;  // Without IPv6's link-local ones, which every device has.
};

// By index.
std::map<unsigned, Device> list_devices();

}  // namespace ff
