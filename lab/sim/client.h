// The client's end of one TCP or UDP connection.
#pragma once

#include "lab/sim/tcp_end.h"
#include "lab/sim/world.h"

namespace ff::lab::sim {

class Client final : private TcpEnd::Owner {
 public:
  struct Hooks {
    absl::AnyInvocable<void(Bytes packet)> send;
    Action ended;
  };

  Client(World& world, Connection& connection, Hooks hooks);

  // `write_gap` is the longest pause between messages; without one it stays silent.
  void start(std::optional<Duration> write_gap);

  void receive(const Packet& packet);
  // Only before the handshake has ended.
  void fall_silent() { write_gap_.reset(); }
  void set_write_gap(Duration write_gap) { write_gap_ = write_gap; }
  // Closes, aborts or vanishes.
  void leave(End how);

  // The final exam: a message must now go each way, unless the connection ends.
  void begin_exchange();
  bool exchanged() const;

  const Connection& connection() const { return connection_; }

 private:
  void transmit(const Segment& segment, bool ours) override;
  void on_open() override;
  void on_message(size_t index, Bytes message) override;
  void on_end(End end, const Packet* cause) override;

  void keep_writing();
  void write();
  void receive_udp(const Packet& packet);
  Connection* owner_of_reset_for(const Packet& packet) const;
  void send(Bytes packet, Connection* owner);

  World& world_;
  Connection& connection_;
  Hooks hooks_;
  std::optional<TcpEnd> tcp_;
  Connection* reset_owner_ = nullptr;  // Whose RST the last packet would draw.
  std::optional<Duration> write_gap_;
  std::optional<Time> unanswered_since_;  // For UDP.
  size_t answered_ = 0;                   // The server has answered this many of the messages.
  size_t exchange_mark_ = 0;
  size_t segments_ = 0;
  bool leaving_ = false;
};

}  // namespace ff::lab::sim
