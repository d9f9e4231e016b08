// The names of things in a fabric, and its limits.
#pragma once

#include <cstddef>
#include <cstdint>

#include "packet/address.h"

namespace ff {

constexpr size_t kMinSites = 1;
constexpr size_t kMaxSites = 32;
constexpr size_t kMaxServices = 64;
constexpr size_t kMaxAddressesOfAService = 256;
constexpr size_t kMaxForwardersPerSite = 1024;
constexpr size_t kMaxHostsPerSite = 4096;
constexpr size_t kMaxBackendsPerHost = 1024;
constexpr uint32_t kShards = 4096;

using SiteId = uint8_t;     // Position in the fabric's list of sites.
using ServiceId = uint8_t;  // A service's number: at first its position in the nodes' files.
using ShardId = uint16_t;

// A position in the membership's history. A shard's epoch is the revision at which its seats last changed.
enum class Revision : uint32_t { kNone = 0 };

// A position in etcd's history, which claims make far longer.
enum class EtcdRevision : uint64_t { kNone = 0 };
constexpr EtcdRevision kEveryEtcdRevision{UINT64_MAX};

// One run of a forwarder, or one life of a host's table. It is the revision of the registration, so it is
// never reused, and a node that is absent from a later revision has been retired.
enum class NodeId : uint32_t { kNone = 0 };

// Names one stay of a tuple at a host.
enum class HoldId : uint32_t { kNone = 0 };

constexpr Revision registered_at(NodeId id) { return Revision{static_cast<uint32_t>(id)}; }

struct NodeInfo {
  NodeId id = NodeId::kNone;
  SiteId site = 0;
  Endpoint address;      // Where its own site reaches it.
  Endpoint wan_address;  // Where the other sites reach it.

  bool operator==(const NodeInfo&) const = default;
};

}  // namespace ff
