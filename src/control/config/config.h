// A node's file, read and checked. docs/reference/configuration.md describes every key.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "control/config/toml_reader.h"
#include "control/named_targets.h"
#include "fabric/base/settings.h"
#include "membership/claims.h"
#include "packet/time.h"

namespace ff {

constexpr uint32_t kMaxWeight = 10'000;
constexpr ServiceId kLastService = kMaxServices - 1;  // A backend has this one while its own has no number.

enum class Role : uint8_t { kForwarder, kAgent };

struct EtcdConfig {
  std::vector<std::string> endpoints;  // The nearest first.
  std::string prefix = "/flowfabric/";
  std::filesystem::path ca_file;
  std::filesystem::path cert_file;
  std::filesystem::path key_file;
  // Allows an etcd without TLS beyond loopback. It is off because whoever reaches such an etcd can reset any
  // host's players. Turn it on only where nothing but the nodes can reach etcd: see journal/plain-etcd.md.
  // It gains only the work of handing out certificates, which was not measured.
  bool insecure = false;

  bool operator==(const EtcdConfig&) const = default;
};

// kXdp tunnelled 2.0 to 2.6 times as many packets as user space, and kTun 1.3 to 1.7 times, over veth. It is
// not the default since a card has one place for such a program, and it skips the firewall. Choose it for a
// forwarder that is short of CPU and has its card to itself: see journal/xdp-and-source-ports.md.
enum class LinkKind : uint8_t { kUdp, kTun, kXdp };

// The way to the players, or to an agent's game servers.
struct LinkConfig {
  LinkKind kind = LinkKind::kUdp;
  Endpoint listen;              // kUdp.
  std::vector<Endpoint> peers;  // kUdp: the players' `gateways`, or the servers' one `link`.
  std::string interface;        // kTun: the device. kXdp: the card.
  std::string uplink{};         // An agent's kTun: the card that leads to players, or empty to find it.
  // kXdp: not in the driver. It lets XDP run on any device. It is off since the driver's own should be
  // faster, though that was not measured. Turn it on for a VLAN, for veth, or for a driver with no XDP: see
  // journal/xdp-and-source-ports.md.
  bool generic = false;
  bool test_firewall = true;  // A forwarder's kTun and kXdp.
  bool in_kernel = true;      // kTun and kXdp: open connections skip the process.

  bool operator==(const LinkConfig&) const = default;
};

enum class RoutingKind : uint8_t { kUdp, kBird };

struct RoutingConfig {
  RoutingKind kind = RoutingKind::kUdp;
  std::vector<Endpoint> routers;   // kUdp.
  std::filesystem::path socket{};  // kBird: its control socket. If empty, it is looked for.

  bool operator==(const RoutingConfig&) const = default;
};

enum class CheckKind : uint8_t { kTcp, kHttp, kUdp };

struct CheckConfig {
  CheckKind kind = CheckKind::kTcp;
  Endpoint address;
  std::string path = "/";  // kHttp.
  std::string send;        // kUdp.
  std::string expect;      // kUdp: how the answer must begin.
  Duration interval = 1s;
  Duration timeout = 500ms;
  int fall = 2;  // Failures in a row that stop new connections.
  int rise = 2;  // Passes in a row that allow them again.

  bool operator==(const CheckConfig&) const = default;
};

struct BackendConfig {
  std::string name;
  ServiceId service = 0;
  uint32_t weight = 100;
  // Keeps new connections from a server that is down; no gain was measured. It is off since only the operator
  // knows what to ask the server. Set it whenever there is something to ask. No journal entry weighs it, and
  // journal/fixed-ports.md has what it does to a client that keeps its port.
  std::optional<CheckConfig> check;
  Targets targets{};
  std::string service_name{};
  // Or that service is removed, or not yet applied, and the backend takes nobody.
  bool has_service = true;
  // Its service was renamed, and a later backend of the host has another of its names.
  bool is_superseded = false;

  bool is_former() const { return !has_service || is_superseded; }
  bool operator==(const BackendConfig&) const = default;
};

struct AgentConfig {
  std::string name;
  std::filesystem::path state_dir;
  std::filesystem::path boot_id_file;
  LinkConfig servers;

  bool operator==(const AgentConfig&) const = default;
};

struct Config {
  std::filesystem::path path;
  std::filesystem::path key_file;
  std::vector<std::string> sites;
  Settings settings;                     // Complete, with the keys and a fresh random seed.
  std::vector<Service> listed_services;  // The file's, once with_services() may have replaced them.
  EtcdConfig etcd;

  Role role = Role::kForwarder;
  NodeInfo node;  // Without an id.
  // Gives status, metrics and claims, and lets the commands' guards see the node; no gain was measured. It is
  // off since it speaks plain HTTP, and no address is safe for all. Set it on loopback or a management
  // network: see journal/safe-defaults.md and journal/new-user-trial.md.
  // Unless empty, it gets a line for each ending. It is off since those name players, and a flood writes 2 MB
  // a second. Set it if support must know more than the nodes remember: see journal/why-players-drop.md.
  std::filesystem::path flow_log;
  std::optional<Endpoint> admin;
  // The admin port's number is also open at the node's own address, for the commands' signed questions alone.
  // `top`, `why` and `flow` then hear every node, in place of their own host's. `init` turns it on. It is off
  // without the key, since an upgrade must open no port unasked. Turn it on wherever `admin` is on loopback:
  // see journal/top.md.
  bool remote_commands = false;

  std::optional<LinkConfig> players;  // Absent only for an agent whose servers are behind a TUN device.

  uint16_t forwarder_number = 0;
  std::filesystem::path forwarder_state_dir;
  uint64_t ledger = 0;                     // Its id, once the forwarder has opened one there.
  std::optional<Endpoint> former_address;  // An agent's, while the others may still send there.

  RoutingConfig routing;
  uint16_t thread = 0;  // These two come from thread_config(), not from the file.
  uint16_t threads = 1;

  AgentConfig agent;
  bool follows_pods = false;   // From --kubernetes, not from the file.
  bool is_supervised = false;  // By `agent --supervise`.
  std::vector<BackendConfig> backends;
};

// Those that a backend may name. Applied services need not be in the file: see ../services/node_services.h.
enum class ServiceNames : uint8_t { kOfTheFile, kAny };

// Reads the file and its key file. Throws InputError, which lists every mistake.
Config read_config(const std::filesystem::path& path, ServiceNames names = ServiceNames::kOfTheFile);
// The same for `text`, as if it were saved at `path`.
Config parse_config(std::string_view text, const std::filesystem::path& path,
                    ServiceNames names = ServiceNames::kOfTheFile);
// One [[service]] table, whose name must not be among `names` yet, and all of a file's.
Service read_service(const TomlValue& table, std::set<std::string>& names);
std::vector<Service> read_services(const TomlValue& tables);

void find_services_of(std::span<BackendConfig> backends, const std::vector<Service>& services);
// Whether it stands for a server of its service. Behind a TUN device, a superseded one's is its successor's.
bool has_own_server(const Config& config, const BackendConfig& backend);

// A backend that has its service in `next`, and a target. Null if there is none.
const BackendConfig* targeted_heir(const BackendConfig& old, const std::vector<BackendConfig>& next);
// That one would lead its UDP flows to another target.
bool loses_its_target(const BackendConfig& old, const std::vector<BackendConfig>& next);

// A service has one of the agent's ports.
struct PortClash {
  ServicePort port;
  std::string problem;
  bool is_avoidable = true;  // Not if the service has every port.
};
std::vector<PortClash> port_clashes(const Config& config);
// Throws InputError for one that is avoidable.
void require_own_ports(const Config& config);

// A line for each thing that leaves the fabric open to others, or can shut players out.
std::vector<std::string> warnings_about(const Config& config);
// Empty if it has none.
std::string host_in(const std::string& url);
// Without TLS, and beyond loopback.
bool is_open_to_the_network(const std::string& etcd_url);

// For one of a process's forwarders: the number, and the ports of fabric and admin, are `thread` higher.
Config thread_config(Config config, uint16_t thread, uint16_t threads);

// What etcd has, as far as it bears on a reload.
struct OperatorsWord {
  std::optional<PanelTerms> panels;
  std::set<std::string> drained_backends;
  std::vector<std::string> founding_sites;  // Empty once the sites have changed.
};
// Throws InputError unless a node that runs with `running` can take `next` without a restart.
void check_reload(const Config& running, const Config& next, const OperatorsWord& word = {});
// Throws InputError if it cannot be read.
std::string digest_of_file(const std::filesystem::path& path);

// "7000" or "7000-7099".
std::optional<PortRange> parse_ports(const std::string& text);
// Names go into etcd's keys, metrics and commands, so they are kept plain.
bool is_plain_name(std::string_view name);
// As other hosts are told of it. A wildcard stands for the node's own address.
std::optional<Endpoint> advertised_admin(const Config& config);
// SITE/NUMBER, or SITE/HOST.
std::string node_name(const Config& config);

bool is_wildcard(const IpAddress& address);
bool is_loopback(const IpAddress& address);
bool is_on_this_machine(const IpAddress& address);

}  // namespace ff
