// A node's status as JSON. The metrics, the status page and the operator's commands are all made from it.
#pragma once

#include <nlohmann/json.hpp>

#include "control/claim_file.h"
#include "control/registry/registry.h"
#include "fabric/base/status.h"

namespace ff {

// What the control plane knows of its node, beside the state machine's own status.
struct ControlStatus {
  std::shared_ptr<const Config> config;
  Registry::View registry;
  std::string reload_refusal;
  std::vector<bool> healthy;  // By backend.
  PortsByBackend claimed;
  Announcement in_force = Announcement::kPreferred;  // What a forwarder's routers are told.
  bool is_cordoned = false;
  uint64_t lines_left_out = 0;  // Of the flow log.
};

nlohmann::json status_json(const ForwarderStatus& status, const ControlStatus& control);
nlohmann::json status_json(const AgentStatus& status, const ControlStatus& control);

// Prometheus's text format.
std::string metrics_text(const nlohmann::json& status);

}  // namespace ff
