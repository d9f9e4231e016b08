// While no forwarder is registered, no host is declared dead. A host that a startup forwarder does not hear
// may still be serving its clients, so a TCP client is reset only once its own resends show that it is not.
// A route may be missing only because its list was lost, or its fetcher is dead, so every host is asked
// first. While it may not know of them all, such a client waits.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "fabric/cluster/stall.h"
#include "fabric/startup/fetched_routes.h"

namespace ff {

class StuckClients {
 public:
  StuckClients(Node& node, FetchedRoutes& routes) : node_(node), routes_(routes) {}

  // Whether it has answered the packet with a RST. Called again and again for one that waits.
  bool resets(const Packet& packet, const Key& key, Time received);
  void on_kernel_echo(const KernelEcho& echo);
  void tick(bool knows_every_host);
  void forget_all();

 private:
  struct SilentHost {
    Time asked_at;  // First, on the awake clock.
    Flow flow;      // To ask it about.
    Stall stall;
  };
  struct Resends {  // Of the oldest bytes that a client has sent since it last read any.
    uint32_t seq = 0;
    uint32_t ack = 0;
    uint32_t count = 0;
    Time first_at{};
    Time last_at{};
    bool is_sought = false;
    uint32_t searches = 0;
  };

  bool has_answered(NodeId host, Time since) const;
  // Null if the host is heard.
  const SilentHost* watch(NodeId host, const Flow& flow);
  // For how long the client has sent these very bytes.
  Duration note_resend(const Packet& packet, Time received);
  void search(bool knows_every_host);

  Node& node_;
  FetchedRoutes& routes_;
  std::map<NodeId, SilentHost> hosts_;
  absl::flat_hash_map<Flow, Resends> clients_;
  std::deque<Flow> sought_;
  Periodic questions_{2 * kBeat};
  Periodic sweeps_{kMargin};
};

}  // namespace ff
