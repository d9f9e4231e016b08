#include "fabric/base/server_ids.h"

#include <sodium.h>

#include "packet/parse.h"

namespace ff {
namespace {

uint64_t id_in(IdPlace place, const Packet& packet) {
  if (packet.kind != PacketKind::kUdp || !place.fits(packet.payload.size()) ||
      (packet.payload[0] & place.absent_with) != 0)
    return 0;
  uint64_t id = 0;
  for (const uint8_t byte : packet.payload.subspan(place.offset, place.length)) id = id << 8 | byte;
  return id;
}

}  // namespace

// Clients see ids, so the check must tell them nothing of the seed.
std::optional<uint64_t> server_id(const Settings& settings, IdPlace place, NodeId host, size_t rank) {
  if (place.length == 0 || rank > (place.length > IdPlace::kShortest ? UINT8_MAX : 0)) return std::nullopt;
  const uint64_t name = uint64_t{rank} << 32 | static_cast<uint32_t>(host);
  std::array<uint8_t, crypto_shorthash_KEYBYTES> key{};
  std::array<uint8_t, sizeof name> message{};
  std::array<uint8_t, crypto_shorthash_BYTES> check{};
  store_be(key.data(), settings.keys.hash_seed);
  store_be(message.data(), name);
  crypto_shorthash(check.data(), message.data(), message.size(), key.data());
  return (load_be<uint64_t>(check.data()) << 40 | name) &
         (UINT64_MAX >> 8 * (IdPlace::kLongest - place.length));
}

std::optional<NamedServer> seemingly_named(IdPlace place, const Packet& packet) {
  const uint64_t id = id_in(place, packet);
  const NamedServer server{NodeId{static_cast<uint32_t>(id)}, static_cast<uint8_t>(id >> 32)};
  return server.host != NodeId::kNone ? std::optional(server) : std::nullopt;
}

std::optional<NamedServer> named_server(const Settings& settings, IdPlace place, const Packet& packet) {
  const std::optional<NamedServer> server = seemingly_named(place, packet);
  return server && server_id(settings, place, server->host, server->rank) == id_in(place, packet)
             ? server
             : std::nullopt;
}

}  // namespace ff
