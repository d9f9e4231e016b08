#include "lab/sim/game_server.h"

#include "lab/sim/sending.h"

namespace ff::lab::sim {

class GameServer::Session final : public TcpEnd::Owner {
 public:
  Session(GameServer& server, const Flow& flow, Connection& connection)
      : server_(server),
        world_(server.world_),
        flow_(flow),
        connection_(connection),
        tcp_(world_.timeline, *this, connection, tcp_options(world_, connection, Direction::kToClient)) {}

  TcpEnd& tcp() { return tcp_; }

  void transmit(const Segment& segment, bool ours) override {
    server_.send_segment(flow_, segment, ours && &connection_ != &server_.stranger_ ? &connection_ : nullptr);
  }

  // Now and then it is the server that ends a connection.
  void on_open() override {
    const double streamed = world_.plan.traffic.streamed;
    if (streamed > 0 && world_.random(Chance::kServers).chance(streamed))
      stream(world_.random(Chance::kServers).between(10ms, 100ms));
    if (!world_.random(Chance::kServers).chance(0.3)) return;
    const bool rude = world_.random(Chance::kServers).chance(world_.plan.traffic.rude);
    world_.timeline.after(world_.random(Chance::kServers).any_scale(10ms, world_.plan.traffic.longest_life),
                          [this, rude] { end(rude); });
  }

  void end(bool is_rude) {
    connection_.server_closed = true;
    if (is_rude && tcp_.writable()) connection_.server_aborted = world_.now();
    is_rude ? tcp_.drop(End::kAborted) : tcp_.close();
  }

  void on_message(size_t index, Bytes message) override {
    Safety::check_message(connection_, Direction::kToServer, index, message);
    connection_.note_delivery(Direction::kToServer, index, world_.now());
    tcp_.write();
  }

  void on_end(End end, const Packet* cause) override {
    if (end == End::kReset) {
      world_.safety.check_server_reset(connection_, *cause);
      if (!world_.plan.rough() && !connection_.ended && world_.history.made_by_fabric(cause->bytes))
        connection_.reset_by_fabric = true;
    }

    connection_.server_gave_up = true;
  }

 private:
  void stream(Duration beat) {
    if (!tcp_.writable()) return;
    tcp_.write();
    world_.timeline.after(beat, [this, beat] { stream(beat); });
  }

  GameServer& server_;
  World& world_;
  Flow flow_;
  Connection& connection_;
  TcpEnd tcp_;
};

GameServer::GameServer(World& world, ServerLife life, Output output)
    : world_(world), life_(std::move(life)), output_(std::move(output)) {
  world.history.note_server(life_);
}

GameServer::~GameServer() = default;

void GameServer::receive(Bytes bytes) {
  if (life_.died) return;
  const Packet packet = parse_packet(bytes, Direction::kToServer);
  if (world_.timeline.tracing())
    world_.timeline.trace("{} gets {}", life_.name, describe(packet, world_.history));
  world_.safety.check_packet(packet);
  world_.safety.check_one_backend(packet, life_);
  packet.flow.is_tcp() ? receive_tcp(packet) : receive_udp(packet);
}

void GameServer::hurry() {
  for (const auto& session : sessions_) session->tcp().hurry();
}

void GameServer::abort_all() {
  for (const auto& session : sessions_) session->end(/*is_rude=*/true);
}

void GameServer::receive_tcp(const Packet& packet) {
  Session*& session = newest_[packet.flow];
  if (session != nullptr && session->tcp().receive(packet)) return;
  if (packet.is_syn()) {
    Connection* connection = world_.history.connection_of(packet.bytes);
    Connection& owner = connection != nullptr ? *connection : stranger_;
    owner.server_gave_up = owner.server_gave_up && owner.established;
    session = sessions_.emplace_back(std::make_unique<Session>(*this, packet.flow, owner)).get();
    session->tcp().accept(packet);
    world_.history.note_server_isn(packet.flow, session->tcp().next_seq() - 1);
  } else if (const std::optional<Segment> reset = reset_for(packet)) {
    send_segment(packet.flow, *reset, nullptr);
  }
}

void GameServer::receive_udp(const Packet& packet) {
  Connection* connection = world_.history.connection_of(packet.bytes);
  if (connection == nullptr) return;
  const size_t index = message_index(packet.payload);
  if (!world_.history.take_brought(packet.bytes)) {
    world_.findings.report(Breach::kDoubled, fmt::format("{} was handed datagram {} of {} twice", life_.name,
                                                         index, connection->name()));
  }
  connection->note_delivery(Direction::kToServer, index, world_.now());
  PacketSpace space;
  send(build_udp(space, packet.flow, Direction::kToClient, connection->message(Direction::kToClient, index)),
       connection);
}

void GameServer::send(Bytes packet, Connection* connection) {
  if (life_.died) return;
  world_.history.note_sent(packet, connection);
  output_(copy_of(packet));
}

void GameServer::send_segment(const Flow& flow, const Segment& segment, Connection* connection) {
  PacketSpace space;
  send(build_tcp(space, flow, Direction::kToClient, segment), connection);
}

}  // namespace ff::lab::sim
