// TCP's two ends recover from most losses by themselves, but too slowly for the promises, and from some
// never. These are the helpers that watch a connection's packets at the gate. Each header names its case.
#pragma once

#include "fabric/node.h"
#include "fabric/tcp/brake.h"
#include "fabric/tcp/deaf_servers.h"
#include "fabric/tcp/keepalives.h"
#include "fabric/tcp/lost_resets.h"
#include "fabric/tcp/receipts.h"
#include "fabric/tcp/shut_windows.h"
#include "fabric/tcp/unanswered_syns.h"

namespace ff {

struct TcpRepair {
  TcpRepair(Node& node, AgentPorts& ports, HoldTable& table, LentHolds& lent)
      : ends(node.ports, ports, node.notifier, node.counters, lent),
        brake(node),
        unanswered_syns(node, node.transport, node.notifier, table),
        deaf_servers(node, node.notifier, table, lent, ends),
        receipts(node.clocks),
        ways(node),
        handshakes(node, ways),
        shut_windows(node, table, lent, ends, ways, handshakes),
        keepalives(node.clocks, node.rules, node.counters, lent, ends),
        lost_resets(node, table, lent, ends) {}

  TcpEnds ends;
  Brake brake;
  UnansweredSyns unanswered_syns;
  DeafServers deaf_servers;
  Receipts receipts;
  Ways ways;
  Handshakes handshakes;
  ShutWindows shut_windows;
  Keepalives keepalives;
  LostResets lost_resets;
};

}  // namespace ff
