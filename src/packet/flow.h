// The 5-tuple, always written from the client's side, whichever way a packet travels.
#pragma once

#include "packet/address.h"

namespace ff {

enum class Protocol : uint8_t { kTcp = 6, kUdp = 17 };

constexpr const char* protocol_name(Protocol protocol) { return protocol == Protocol::kTcp ? "tcp" : "udp"; }

struct Flow {
  Endpoint client;
  Endpoint service;  // The anycast address and port.
  Protocol protocol = Protocol::kTcp;

  bool is_v4() const { return client.address.is_v4(); }
  bool is_tcp() const { return protocol == Protocol::kTcp; }

  bool operator==(const Flow&) const = default;
  template <typename H>
  friend H AbslHashValue(H state, const Flow& flow) {
    return H::combine(std::move(state), flow.client, flow.service, flow.protocol);
  }
};

enum class Direction : uint8_t { kToServer, kToClient };

constexpr Direction reverse(Direction direction) {
  return direction == Direction::kToServer ? Direction::kToClient : Direction::kToServer;
}

}  // namespace ff
