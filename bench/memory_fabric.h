// Three sites of one real forwarder each, joined in memory, with stand-in hosts in the second and third.
// The first forwarder is the subject. Time passes only when the caller says so.
#pragma once

#include <deque>

#include "bench/hosts.h"
#include "fabric/forwarder.h"
#include "table/pacing.h"

namespace ff::bench {

class MemoryFabric : private ForwarderPorts {
 public:
  // Returns once the subject would accept connections for every host.
  MemoryFabric(uint32_t hosts, const Population& population);

  Forwarder& subject() { return *forwarders_.front(); }
  Time now() const { return now_; }

  // Delivers all that has been sent, then lets every node run.
  void pass(Duration time);
  void give_routes(uint32_t first, uint32_t end);
  // Computes the MAC of each datagram that is on its way.
  void authenticate_queued();
  Tally take_tally() { return std::exchange(tally_, {}); }

 private:
  struct Queued {
    uint16_t port;
    size_t start;
    size_t size;
  };
  struct Queue {
    std::vector<Queued> datagrams;
    std::vector<uint8_t> bytes;

    Bytes at(const Queued& queued) const { return Bytes(bytes).subspan(queued.start, queued.size); }
  };

  void knock(const Endpoint& /*to*/, Bytes /*datagram*/) override {}
  void send_datagram(const Endpoint& to, Bytes datagram) override;
  void send_to_player(const IpAddress& /*player*/, Bytes /*packet*/) override { ++tally_.wrong; }
  LedgerMemory* ledger() override { return nullptr; }
  void change_membership(const MembershipChange& /*change*/) override {}

  NodeInfo register_node(SiteId site);
  std::shared_ptr<const Membership> snapshot();
  void start_forwarders();
  void add_hosts(uint32_t count, const Population& population);
  void wait_until(absl::FunctionRef<bool(const ForwarderStatus&)> ready);

  Settings settings_;
  Membership membership_;
  Time now_ = Time{} + 1h;
  std::vector<NodeInfo> forwarder_nodes_;
  std::vector<std::unique_ptr<Forwarder>> forwarders_;
  std::optional<Hosts> hosts_;
  Periodic beats_;
  Queue queue_;
  Queue delivering_;
  Tally tally_;
};

}  // namespace ff::bench
