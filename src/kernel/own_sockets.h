// A packet must get the address that its server's socket has, and only the host's own tables of sockets show
// which that is. These look there.
#pragma once

#include <utility>

#include "kernel/hand.h"

namespace ff::bpf {

// By whether they are IPv4's.
BPF_MAP(own, uint32_t, OwnAddresses, BPF_MAP_TYPE_ARRAY, 2);
// The UDP sockets that have had players, in the order in which they were met.
BPF_MAP_WITH_FLAGS(socket_numbers, int, uint32_t, BPF_MAP_TYPE_SK_STORAGE, 0, BPF_F_NO_PREALLOC);

constexpr int kNoSocket = -1;

// For the host's own socket that has `hand.flow`'s client and `local`.
[[gnu::noinline]] static inline void set_tuple(Hand& hand, const Endpoint& local) {
  const Endpoint& client = hand.flow.client;
  bpf_sock_tuple& tuple = hand.tuple;
  if (hand.packet.v4) {
    tuple.ipv4 = {__builtin_bswap32(client.address.low32()), __builtin_bswap32(local.address.low32()),
                  __builtin_bswap16(client.port), __builtin_bswap16(local.port)};
  } else {
    __builtin_memcpy(tuple.ipv6.saddr, &client.address, sizeof(IpAddress));
    __builtin_memcpy(tuple.ipv6.daddr, &local.address, sizeof(IpAddress));
    tuple.ipv6.sport = __builtin_bswap16(client.port);
    tuple.ipv6.dport = __builtin_bswap16(local.port);
  }
}

// The socket that has `hand.tuple`. It must be released.
template <bpf_func_id kLookup>
[[gnu::always_inline]] inline bpf_sock* find_socket(__sk_buff* skb, Hand& hand, uint32_t size) {
  constexpr int64_t kHere = BPF_F_CURRENT_NETNS;
  hand.is_asking = true;
  bpf_sock* socket = call<kLookup, bpf_sock*>(skb, &hand.tuple, size, kHere, uint64_t{0});
  hand.is_asking = false;
  return socket;
}

template <bpf_func_id kLookup>
int socket_state(__sk_buff* skb, Hand& hand, uint32_t size) {
  bpf_sock* socket = find_socket<kLookup>(skb, hand, size);
  if (socket == nullptr) return kNoSocket;
  const auto found = static_cast<int>(socket->state);
  call<BPF_FUNC_sk_release>(socket);
  return found;
}

[[gnu::noinline]] static inline int socket_state(__sk_buff* skb, Hand& hand, const Endpoint& local) {
  set_tuple(hand, local);
  const uint32_t size = hand.packet.v4 ? sizeof(hand.tuple.ipv4) : sizeof(hand.tuple.ipv6);
  return hand.flow.is_tcp != 0 ? socket_state<BPF_FUNC_sk_lookup_tcp>(skb, hand, size)
                               : socket_state<BPF_FUNC_sk_lookup_udp>(skb, hand, size);
}

// Sets `hand.socket_number` to that of the UDP socket at `local` that would hear `hand.flow`'s client.
[[gnu::noinline]] static inline void number_socket(__sk_buff* skb, Hand& hand, const Endpoint& local) {
  HostState* host = state.find(0);
  if (host == nullptr) return;
  const bool outer_v4 = std::exchange(hand.packet.v4, local.address.is_v4());
  set_tuple(hand, local);
  const uint32_t size =
      std::exchange(hand.packet.v4, outer_v4) ? sizeof(hand.tuple.ipv4) : sizeof(hand.tuple.ipv6);
  hand.socket_number = kNoSocketsNumber;
  bpf_sock* socket = find_socket<BPF_FUNC_sk_lookup_udp>(skb, hand, size);
  if (socket == nullptr) return;
  auto* number = call<BPF_FUNC_sk_storage_get, uint32_t*>(socket_numbers.definition, socket, nullptr,
                                                          uint64_t{BPF_SK_STORAGE_GET_F_CREATE});
  if (number != nullptr && *number == 0) *number = __sync_fetch_and_add(&host->sockets_met, 1) + 1;
  hand.socket_number = number != nullptr ? *number : UINT32_MAX;
  call<BPF_FUNC_sk_release>(socket);
}

// connect() binds a wildcard socket to one of the host's addresses, and it then hears no other. If there is
// one for `hand.flow`'s client at the port of `hand.turn.to`, that gets its address.
template <bool kOnlyElsewhere = false>
[[gnu::noinline]] static inline bool find_connected_socket(__sk_buff* skb, Hand& hand) {
  const OwnAddresses* host = own.find(hand.packet.v4);
  if (host == nullptr) return false;
  set_tuple(hand, hand.turn.to);
  // The verifier follows each turn of this loop, so it does as little as it can.
  for (uint32_t index = 0; index < OwnAddresses::kMost && index < load_once(host->count); ++index) {
    const auto* words = reinterpret_cast<const uint32_t*>(&host->addresses[index]);
    const auto* asked = reinterpret_cast<const uint32_t*>(&hand.turn.to.address);
    if (kOnlyElsewhere &&
        ((words[0] ^ asked[0]) | (words[1] ^ asked[1]) | (words[2] ^ asked[2]) | (words[3] ^ asked[3])) == 0)
      continue;
    uint32_t size = sizeof(hand.tuple.ipv4);
    if (hand.packet.v4) {
      hand.tuple.ipv4.daddr = words[3];
    } else {
      __builtin_memcpy(hand.tuple.ipv6.daddr, words, sizeof(IpAddress));
      size = sizeof(hand.tuple.ipv6);
    }
    if (socket_state<BPF_FUNC_sk_lookup_udp>(skb, hand, size) != BPF_TCP_ESTABLISHED) continue;
    __builtin_memcpy(__builtin_assume_aligned(&hand.turn.to.address, 4), words, sizeof(IpAddress));
    return true;
  }
  return false;
}

}  // namespace ff::bpf
