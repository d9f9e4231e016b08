// Notes where the host's NAT leads each UDP flow, and tells it again when it has forgotten one whose server
// speaks first: see kernel/udp_nat.h.
#pragma once

#include "io/bpf_object.h"
#include "io/conntrack.h"
#include "kernel/host_maps.h"
#include "packet/time.h"

namespace ff {

class UdpNat {
 public:
  explicit UdpNat(const BpfObject& programs);

  // For a starting agent, whose players are waiting.
  void note_later(const TrackedFlow& flow) { listed_.push_back(flow); }
  // For the thread that watches the network. Returns the addresses to which they are led.
  std::vector<IpAddress> ask_about_new_flows();

  // These two are for the packet thread. False unless the kernel has taken `reply` for a stray.
  bool settle(const Flow& reply);
  void release(const Endpoint& player) const { waiting_.erase(player); }

 private:
  void note(const TrackedFlow& flow);
  void begin_lap();
  void ask_again();
  // The service that `reply` is from, if it is one behind NAT. `earlier` is the last such answer.
  std::optional<Endpoint> restore(const Flow& reply, const std::optional<TrackedFlow>& mistaken,
                                  const Endpoint& earlier);

  BpfMap<bpf::WatchedFlow, bool> new_flows_;
  BpfMap<Endpoint, bpf::NatPlayer> players_;
  BpfMap<bpf::UdpPeer, bpf::Stray> strays_;
  BpfMap<Endpoint, bool> waiting_;
  BpfMap<bpf::UdpPeer, bpf::UdpFlow> flows_;
  Conntrack asked_;  // One for each thread.
  Conntrack told_;
  std::vector<TrackedFlow> listed_;
  std::vector<Flow> unknown_;  // Their first datagrams may not have reached netfilter by the last look.
  std::vector<IpAddress> servers_;
  std::vector<std::pair<Endpoint, bpf::LedFlow>> lap_;  // By player: those to ask about again.
  Time next_lap_at_{};
  bool has_looked_ = false;
  bool has_warned_ = false;
};

}  // namespace ff
