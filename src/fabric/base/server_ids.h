// Rule 13: a datagram that names its server goes there or nowhere. An id is made of its host's, which is
// never given twice, so no id needs a write to etcd, and none can pass to another server. From its last byte
// back it has the host, the backend's rank among the host's for that service, and a keyed check. A shorter id
// lacks the first of those bytes. The check lets servers that know nothing of ids work beside those that do.
#pragma once

#include <optional>

#include "fabric/base/settings.h"

namespace ff {

struct Packet;

struct NamedServer {
  NodeId host = NodeId::kNone;
  uint8_t rank = 0;

  bool operator==(const NamedServer&) const = default;
};

// Nothing if an id of that length has no room for the rank.
std::optional<uint64_t> server_id(const Settings& settings, IdPlace place, NodeId host, size_t rank);
// Whom the bytes at that place seem to name. It is quick, and checks nothing.
std::optional<NamedServer> seemingly_named(IdPlace place, const Packet& packet);
std::optional<NamedServer> named_server(const Settings& settings, IdPlace place, const Packet& packet);

}  // namespace ff
