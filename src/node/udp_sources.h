// Gives the programs in the kernel what they cannot see for themselves, to send each UDP reply from the
// address and port that its player asked.
#pragma once

#include "io/conntrack.h"
#include "kernel/host_maps.h"
#include "node/mapped_ports.h"
#include "node/udp_nat.h"

namespace ff {

class UdpSources {
 public:
  // `left` are the flows of the last agent.
  UdpSources(const BpfObject& programs, const std::filesystem::path& state_dir, std::span<const Flow> left);

  void save_if_changed() { mapped_ports_.save_if_changed(); }
  std::vector<IpAddress> ask_about_new_flows() { return nat_.ask_about_new_flows(); }
  // For the packet thread: asks netfilter about the flow of a reply whose source the kernel could only guess.
  void settle(Bytes reply);
  // Likewise about a player's datagram, if the start left no time for that. False if the kernel cannot be
  // told.
  bool ask_for_nat(Bytes datagram);

 private:
  void remember(std::span<const Flow> left);
  void settle_doubt(const Flow& reply, bpf::UdpFlow flow);

  BpfMap<bpf::UdpPeer, bpf::UdpFlow> flows_;
  BpfMap<uint32_t, bpf::OwnAddresses> own_;
  MappedPorts mapped_ports_;
  UdpNat nat_;
  Conntrack conntrack_;
  bool may_have_unasked_ = true;  // A predecessor may have left some.
};

}  // namespace ff
