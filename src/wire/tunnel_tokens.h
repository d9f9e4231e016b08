// A token shows that one forwarder may send one flow's packets to one hold. It is a keyed hash of just that,
// so the kernel only copies and compares it. It does not cover the packet: whoever has seen it has seen the
// connection too, and could as well send to the anycast address.
#pragma once

#include "packet/flow.h"
#include "wire/kernel_echo.h"
#include "wire/keys.h"
#include "wire/siphash.h"
#include "wire/tunnel.h"

namespace ff {

class TunnelTokens {
 public:
  explicit TunnelTokens(const std::vector<ClusterKey>& keys) { set_keys(keys); }
  void set_keys(const std::vector<ClusterKey>& keys);

  uint64_t make(const Flow& flow, NodeId from, NodeId host, HoldId hold) const;
  // Under any of the keys.
  bool accepts(const TunnelHeader& header, const Flow& flow, NodeId host) const;
  // The first is the signing key's, and the spare ones are 0.
  KernelEcho::Passwords echo_passwords(NodeId host) const;
  // For the tunnels that go the other way: see reply_tunnel.h.
  const std::vector<SipKey>& reply_keys() const { return reply_keys_; }

 private:
  std::vector<std::array<uint8_t, 16>> keys_;
  std::vector<SipKey> reply_keys_;
};

}  // namespace ff
