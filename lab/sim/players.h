// The players, each of whom makes one connection after another, and the Internet between them and the sites.
#pragma once

#include "lab/sim/client.h"
#include "lab/sim/router.h"

namespace ff::lab::sim {

class Players {
 public:
  Players(World& world, Router& router);

  void start();
  // From now on no connection begins or ends by the players' wish, and their packets travel cleanly.
  void settle() { settled_ = true; }
  void close_all();
  // A well-behaved connection from each player's last 5-tuple, or else from new ones.
  std::vector<Client*> connect_again();
  // With a `server_id`, the datagrams name that server.
  std::vector<Client*> connect_newcomers(size_t count, std::optional<Duration> write_gap = 1s,
                                         uint64_t server_id = 0);
  void reconnect(const Connection& ended, uint64_t server_id = 0);
  // A SYN, an ACK or, with no flags, a datagram of no connection, from an address that never answers.
  void send_forged(SiteId site, uint8_t flags);
  // Runs `action` when the next connection begins, unless the players have settled by then.
  void on_next_connection(Action action) { on_next_connection_.push_back(std::move(action)); }

  std::deque<Client>& clients() { return clients_; }

 private:
  struct Player {
    Flow flow;
    SiteId site = 0;
    Duration access_delay{};
    uint64_t server_id = 0;
  };
  struct Port {
    Client* client = nullptr;
    Time deaf_until;
  };

  Player new_player();
  Flow new_flow(const IpAddress& client);
  std::optional<uint64_t> find_a_match();
  void play(size_t index);
  Client& connect(const Player& player, Action ended);
  void send(const Connection& connection, Bytes packet);
  void carry(const Connection& connection, Bytes packet, SiteId site, Duration lateness = {});
  void send_back(SiteId from, Bytes packet);
  void receive(Bytes bytes);

  World& world_;
  Router& router_;
  const TrafficPlan& traffic_;
  bool settled_ = false;
  uint16_t last_port_ = 1024;
  std::vector<Player> players_;
  std::deque<Client> clients_;
  absl::flat_hash_map<Flow, Port> ports_;
  std::vector<Action> on_next_connection_;
};

}  // namespace ff::lab::sim
