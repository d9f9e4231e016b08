// One incarnation of a game server, with its kernel. It answers every message with one of its own.
#pragma once

#include "lab/sim/tcp_end.h"
#include "lab/sim/world.h"

namespace ff::lab::sim {

class GameServer {
 public:
  using Output = absl::AnyInvocable<void(Buffer)>;

  GameServer(World& world, ServerLife life, Output output);
  ~GameServer();

  void receive(Bytes bytes);
  void die() { life_.died = world_.now(); }
  void hurry();
  void abort_all();

 private:
  class Session;

  void receive_tcp(const Packet& packet);
  void receive_udp(const Packet& packet);
  void send(Bytes packet, Connection* connection);
  void send_segment(const Flow& flow, const Segment& segment, Connection* connection);

  World& world_;
  ServerLife life_;
  Output output_;
  std::vector<std::unique_ptr<Session>> sessions_;  // Kept to the end, since timers point to them.
  absl::flat_hash_map<Flow, Session*> newest_;
  Connection stranger_;  // Stands in for the sender of a flood's SYN.
};

}  // namespace ff::lab::sim
