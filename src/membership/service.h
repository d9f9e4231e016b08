// What players can connect to.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "membership/ids.h"
#include "packet/flow.h"
#include "packet/time.h"

namespace ff {

constexpr size_t kMaxGoodbyeBytes = 128;  // It may go to a forged address.

struct PortRange {
  uint16_t first = 0;
  uint16_t last = 0;

  bool operator==(const PortRange&) const = default;
};

enum class Placement : uint8_t { kAnywhere, kNearest };
enum class Affinity : uint8_t { kFlow, kAddress };

struct Service {
  std::string name;
  std::vector<IpAddress> addresses;
  std::vector<Protocol> protocols;
  std::vector<PortRange> ports;
  std::vector<uint8_t> udp_goodbye;  // Unless empty, a datagram for a UDP client whose flow is ended.
  // A UDP client that has heard nothing for this long sends no more of that session.
  std::optional<Duration> udp_timeout;
  Placement placement = Placement::kAnywhere;
  Affinity affinity = Affinity::kFlow;

  bool operator==(const Service&) const = default;
};

bool has_port(const Service& service, uint16_t port);
std::optional<ServiceId> find_service(const std::vector<Service>& services, const Flow& flow);
bool is_service_address(const std::vector<Service>& services, const IpAddress& address);
// Each once.
std::vector<IpAddress> addresses_of(const std::vector<Service>& services);

}  // namespace ff
