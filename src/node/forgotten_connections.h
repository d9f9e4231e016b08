// Tells the host's NAT again of the TCP connections that it has forgotten: see kernel/nat_connections.h.
#pragma once

#include "io/bpf_object.h"
#include "io/conntrack.h"
#include "io/devices.h"
#include "kernel/host_maps.h"

namespace ff {

class ForgottenConnections {
 public:
  explicit ForgottenConnections(const BpfObject& programs)
      : forgotten_(programs.map<Endpoint, bpf::ForgottenConnection>("forgotten_map")),
        behind_nat_(programs.map<Endpoint, bpf::NatConnection>("behind_nat_map")) {}

  void restore(const std::map<unsigned, Device>& devices);

 private:
  // False if it has changed nothing.
  bool restore(const Endpoint& player, const bpf::ForgottenConnection& connection,
               const std::map<unsigned, Device>& devices);

  BpfMap<Endpoint, bpf::ForgottenConnection> forgotten_;
  BpfMap<Endpoint, bpf::NatConnection> behind_nat_;
  Conntrack conntrack_;
  bool has_warned_ = false;
};

}  // namespace ff
