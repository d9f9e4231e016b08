// How the state machines reach the world. Bytes are valid only during the call, and no port calls back.
#pragma once

#include "membership/membership.h"
#include "packet/flow.h"

namespace ff {

struct Hold;
struct HoldMemory;

// Which of the servers that a port has led to is a connection's: see host/server_records.h.
using ServerNumber = uint8_t;
constexpr ServerNumber kServerAsAsked = 0;  // Its packets keep their destination.
constexpr ServerNumber kServerNumbers = 64;

enum class ReplyRoute : uint8_t { kFound, kOnlyIfMarked, kNone };

class Ports {
 public:
  virtual ~Ports() = default;
  virtual void send_datagram(const Endpoint& to, Bytes datagram) = 0;
  // Follows a datagram that should not wait while its receiver rests.
  virtual void knock(const Endpoint& to, Bytes datagram) = 0;
  virtual void send_to_player(const IpAddress& player, Bytes packet) = 0;
};

// Memory that is blank, or as the last forwarder that had it left it, however that one ended.
class LedgerMemory {
 public:
  virtual ~LedgerMemory() = default;
  // It is in the forwarder's registration. No other memory has had it, and it is never 0.
  virtual uint64_t id() const = 0;
  virtual uint8_t* start() const = 0;
  // So many more bytes, of the same kind, for fabric/tables/bookmark.h. Null if there are none.
  static constexpr size_t kBookmarkBytes = 96 << 10;
  virtual uint8_t* bookmark() const { return nullptr; }
  // So many bytes may be touched only once this has said yes.
  virtual bool reserve(size_t bytes) = 0;
  // Follows each change, before any message tells of it. No copy from before may be used again.
  virtual void on_written() {}
  // A shard's votes are not as they were written.
  virtual void on_damaged() {}
};

class ForwarderPorts : public Ports {
 public:
  // Null if this forwarder's votes die with it.
  virtual LedgerMemory* ledger() = 0;
  // Best effort: the forwarder asks again until it sees the change in a snapshot.
  virtual void change_membership(const MembershipChange& change) = 0;
};

class AgentPorts : public Ports {
 public:
  // `backend` is a position in the list given to Agent::set_backends.
  virtual void send_to_server(uint16_t backend, Bytes packet) = 0;
  // A part of the table may be touched only once this has said yes. Plain memory always has room.
  virtual bool reserve_table(Bytes part) = 0;
  // Memory that programs in the kernel use, if there are any. It is blank, or this table's last agent has
  // left it.
  virtual const HoldMemory* kernel_holds() = 0;
  // Whether the way to the servers has a queue that the agent cannot see, such as another process's socket.
  virtual bool loses_packets_unseen() = 0;
  // Whether the host has a route for its replies.
  virtual ReplyRoute reply_route(const Flow& /*flow*/) { return ReplyRoute::kFound; }
  // Whether it lacks a default route, so that any player's route may go with no fault of the host's.
  virtual bool routes_by_player() = 0;
  // The flows whose packets the host has been found to drop, since the last call.
  virtual std::vector<Flow> take_unreached_flows() = 0;
  // Whether its firewall has dropped this TCP connection's last segment.
  virtual bool has_dropped(const Flow& /*flow*/) { return false; }
  // Whether this UDP flow's last datagram has met a closed port. Each is told of once.
  virtual bool take_no_socket(const Flow& flow) = 0;

  // One backend's port may lead to one server after another. Nothing if a new connection must be refused.
  virtual std::optional<ServerNumber> choose_server(const Flow& /*flow*/) { return kServerAsAsked; }
  // Whether the tuple's next TCP connection would be given the server that the hold has.
  virtual bool has_current_server(const Hold& /*hold*/) { return true; }
  // False while the hold's server is silent, and for good once it has gone.
  virtual bool reaches_server(const Hold& /*hold*/) { return true; }
  // For a server's datagram that has no hold: whether it is for a former player, and not for another client.
  virtual bool is_for_former_player(const Flow& /*flow*/) { return false; }
};

}  // namespace ff
