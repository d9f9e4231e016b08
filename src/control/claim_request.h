// What a game server asks of its agent in a POST to /claim or /release.
#pragma once

#include <sys/types.h>

#include <functional>
#include <set>

#include "control/admin/server.h"
#include "control/config/config.h"
#include "membership/claims.h"

namespace ff {

inline constexpr uint32_t kUsualTtlSeconds = 30;

struct ServerProcess {
  pid_t id = 0;
  uint64_t id_space = 0;  // Its pid namespace, if the caller has named it.

  auto operator<=>(const ServerProcess&) const = default;
};
using ServerProcesses = std::set<ServerProcess>;

// Which of a host's game servers a claim is for.
struct Claimant {
  uint16_t backend = 0;
  std::string owner;
  ServerProcesses processes{};  // That the claim lasts for, if any. It ends with the last.
  bool are_visible = false;     // The agent can see each end, or knows that it is in a container.

  // Nothing then shows that another claim is the same server's.
  bool is_nameless() const { return owner.empty() && processes.empty(); }
  bool has_ended() const;
  bool are_all_seen() const;
  bool are_all_unseen() const;  // They are in containers.
};

struct ClaimRequest {
  bool release = false;
  std::vector<ServicePort> ports;
  Claimant claimant;
  uint32_t ttl_s = 0;                      // 0: for as long as the host lives.
  Targets targets{};                       // Of the first port.
  bool is_shared = false;                  // Its server runs other owners' matches at those targets too.
  std::optional<ServiceId> any_port_of{};  // The book finds the port.
  std::set<uint16_t> predecessors{};       // The backends whose place the claimant's has taken.

  bool is_for(uint16_t backend) const {
    return backend == claimant.backend || predecessors.contains(backend);
  }
  // The ports of a range lead to consecutive ones. Nothing if the request names no target.
  Targets targets_of(ServicePort port) const;
  // Whether it may renew or release the claim of `holder`.
  bool speaks_for(const Claimant& holder) const;
  // The holder's processes that may still run, but for the request's own.
  ServerProcesses others_of(const Claimant& holder) const;
};

// The request's token is another service's.
class Forbidden : public InputError {
 public:
  using InputError::InputError;
};

bool is_running(pid_t process);
// This process's, as the parameter `pid_namespace` gives it. Empty if it is not known.
std::string pid_namespace();

// Whether a request is about a claim that its server has. It stays valid through changes of services and
// backends after which a new one would not be.
using IsHeld = std::function<bool(const ClaimRequest&)>;
// Throws InputError.
ClaimRequest read_claim_request(
    const Config& config, const AdminRequest& request,
    const IsHeld& is_held = [](const ClaimRequest& /*any*/) { return false; });

}  // namespace ff
