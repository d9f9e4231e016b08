// What the gate's admission, delivery and expiry share.
#pragma once

#include "fabric/gate/ended_flows.h"
#include "fabric/gate/home_notices.h"
#include "fabric/placement/backends.h"
#include "fabric/tcp/tcp_repair.h"

namespace ff {

struct GateParts {
  Node& node;
  AgentPorts& ports;
  HoldTable& table;
  LentHolds& lent;
  HomeNotices& homes;
  TcpRepair& tcp;
  EndedFlows& ended_flows;
  Backends& backends;
};

}  // namespace ff
