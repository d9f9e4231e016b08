// Every node must drop a blocked network's packets, also after a restart. So the list is in etcd, with a key
// for each block: a change sends the nodes only that one.
#pragma once

#include <set>

#include "control/etcd/gateway.h"
#include "membership/block.h"

namespace ff {

class Operator;

struct BlockRecord {
  Prefix network;
  std::string service{};                        // Empty for all.
  std::optional<std::chrono::seconds> until{};  // On the wall clock, so that it ends while etcd is down too.
  bool has_service = true;  // Or that is removed, and the block waits for its return. It is not stored.

  bool has_ended() const;
  Block on_own_clock() const;
};

struct ByAddress {
  bool operator()(const Prefix& a, const Prefix& b) const {
    return std::tie(a.address.bytes, a.bits) < std::tie(b.address.bytes, b.bits);
  }
};
using Networks = std::set<Prefix, ByAddress>;

std::string encode(const BlockRecord& block);
// Throws Refused for an unknown format or a damaged value.
BlockRecord decode_block(const etcd::Entry& entry);

// These block, and throw if etcd does not answer or the change cannot be made.
std::vector<BlockRecord> list_blocks(Operator& operations);
// Each replaces a block of the same network and service, and keeps the later end. Returns them so, with the
// service's present name. None is added unless the list has room for all. A failure of etcd may leave the
// first ones added, and the error then says so.
std::vector<BlockRecord> add_blocks(Operator& operations, const Networks& networks, const BlockRecord& terms);
// With no `service`, every block of just that network.
void remove_blocks(Operator& operations, const Prefix& network, const std::string& service);

}  // namespace ff
