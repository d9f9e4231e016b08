// What players can connect to.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "membership/ids.h"
#include "membership/limits.h"
#include "membership/server_id.h"
#include "packet/flow.h"
#include "packet/time.h"

namespace ff {

constexpr size_t kMaxGoodbyeBytes = 128;  // It may go to a forged address.

struct PortRange {
  uint16_t first = 0;
  uint16_t last = 0;

  bool operator==(const PortRange&) const = default;
};

enum class Placement : uint8_t { kAnywhere, kNearest, kClaimed };
enum class Affinity : uint8_t { kFlow, kAddress };

struct Service {
  std::string name;
  std::vector<IpAddress> addresses;
  std::vector<Protocol> protocols;
  std::vector<PortRange> ports;
  // Unless empty, a datagram for a UDP client whose flow is ended. With it an ENet client left after 1.23 s,
  // where such games wait 7 to 30 s. It is off since no datagram suits every game. Set it for clients that
  // ignore ICMP errors: see journal/udp-games.md.
  std::vector<uint8_t> udp_goodbye;
  // A UDP client that has heard nothing for this long sends no more of that session. With 10 s, a dead host's
  // tuples open again after 35 to 155 s, in place of 300 to 421 s. It is off without the key, since a wrong
  // value lets an old session reach another server. Set it if clients keep their port: see
  // journal/udp-games.md and journal/fixed-ports.md.
  std::optional<Duration> udp_timeout;
  // A silent host's clients wait so much longer for their reset: `reset_after_ms`, less the usual second.
  // With 9 s a host's cut of 8 s resets nobody. It is off since a dead host's players hang for as long. Set
  // it if a match is worth more than that wait: see journal/longer-grace.md.
  Duration grace{};
  // kNearest cut the median wait at connect from 272 to 197 ms between far sites. It is off since a site's
  // loss then resets all of that site's players, of whom 422 of 505 otherwise went on. Choose it if latency
  // matters more: see journal/choosing-the-server.md.
  // kClaimed refuses the ports that no server has claimed, so that hosts can lease ports ahead. It is off
  // since every server must then make a claim. Choose it if each match has its own port: see
  // journal/leased-ports.md.
  Placement placement = Placement::kAnywhere;
  // With kAddress 30 of 30 sessions kept their server when a NAT changed their ports, and without it 10. It
  // is off since it costs a hop for each new connection, and puts a carrier's NAT on one host. Choose it if a
  // player's flows must meet: see journal/choosing-the-server.md.
  Affinity affinity = Affinity::kFlow;
  Limits limits{};
  // With ids every QUIC download kept its server through a change of address, and without them only by
  // chance. It is off since the servers must put their ids into their clients' packets. Set it for players on
  // phones: see journal/server-ids.md.
  IdPlace id_place{};
  // Oldest first. Backends, blocks and pods that name one of them mean this service.
  std::vector<std::string> former_names{};
  // Empty unless they differ from its names. See token_names_of.
  std::vector<std::string> token_names{};

  bool operator==(const Service&) const = default;
};

bool has_port(const Service& service, uint16_t port);
// They have an address, a protocol and a port in common.
bool overlap(const Service& a, const Service& b);
// By its name or a former one. A service in force goes before one that was removed.
std::optional<ServiceId> find_named(const std::vector<Service>& services, const std::string& name);
// What its tokens begin with, the newest last. No other service ever has one of these, so a name that is used
// again gets a number, as in "racer@2".
std::vector<std::string> token_names_of(const Service& service);
std::optional<ServiceId> find_service(const std::vector<Service>& services, const Flow& flow);
std::optional<Duration> udp_timeout_of(const std::vector<Service>& services, const Flow& flow);
// Some service has UDP and no `udp_timeout`, so its flows outlast their host for as long as they may be idle.
bool has_untimed_flows(const std::vector<Service>& services);
bool is_service_address(const std::vector<Service>& services, const IpAddress& address);
// Each once.
std::vector<IpAddress> addresses_of(const std::vector<Service>& services);

}  // namespace ff
