// Links that carry packets as frames in UDP datagrams.
#include <algorithm>

#include "io/arrival_bound.h"
#include "io/clock.h"
#include "io/frames.h"
#include "node/links.h"

namespace ff {
namespace {

class FramedSocket {
 public:
  FramedSocket(const LinkConfig& link, const Config& config, Inheritance& inheritance,
               Time created = clock_now())
      : socket_(
            inheritance.open(link.listen.to_string(),
                             [&] { return UdpSocket::bind(link.listen, {.shared = config.threads > 1}); }),
            {.jumbo_bytes = config.settings.bundle ? config.settings.max_datagram : 0}),
        writer_(socket_, config.settings.bundle ? config.settings.max_datagram : 0),
        arrivals_(socket_.receive_queue_bytes(), created),
        peers_(link.peers) {
    for (const Endpoint& peer : peers_) places_.push_back(writer_.place_of(peer));
  }

  int fd() const { return socket_.fd(); }

  Link::Batch receive(Time now) {
    packets_.clear();
    const auto take = [&](uint16_t /*channel*/, MutableBytes packet) { packets_.push_back(packet); };
    for (const Datagram& datagram : socket_.receive()) {
      if (!is_peer(datagram.from.address) || !for_each_frame(datagram.bytes, take)) ++refused_;
    }
    const Link::Batch batch{packets_, arrivals_.earliest(), socket_.drained()};
    arrivals_.after_read(now, socket_.batch_queue_bytes(), batch.drained);
    if (!batch.drained) arrivals_.note_left(socket_.waiting_queue_bytes());
    return batch;
  }

  // Equal keys go to the same peer.
  void send(uint32_t key, uint16_t channel, Bytes packet) {
    writer_.send(places_[key % static_cast<uint32_t>(places_.size())], channel, packet);
  }
  void flush() { writer_.flush(); }
  uint64_t drops() const { return refused_ + socket_.receive_drops() + socket_.send_drops(); }
  void serialize(Archive& archive) { archive(arrivals_); }

 private:
  // By address alone, since a gateway may send from several sockets.
  bool is_peer(const IpAddress& sender) const {
    return std::ranges::find(peers_, sender, &Endpoint::address) != peers_.end();
  }

  UdpSocket socket_;
  FrameWriter writer_;
  ArrivalBound arrivals_;
  std::vector<Endpoint> peers_;
  std::vector<size_t> places_;
  std::vector<MutableBytes> packets_;
  uint64_t refused_ = 0;
};

class UdpForwarderLink final : public Link {
 public:
  UdpForwarderLink(const Config& config, Inheritance& inheritance)
      : players_(config.players.value(), config, inheritance) {}

  int fd() const override { return players_.fd(); }
  Batch receive(Time now) override { return players_.receive(now); }
  void send_to_player(const IpAddress& player, Bytes packet) override {
    players_.send(player.low32(), 0, packet);
  }
  void flush() override { players_.flush(); }
  uint64_t drops() const override { return players_.drops(); }
  void serialize(Archive& archive) override { archive(players_); }

 private:
  FramedSocket players_;
};

class UdpAgentLink final : public AgentLink {
 public:
  UdpAgentLink(const Config& config, Inheritance& inheritance)
      : players_(config.players.value(), config, inheritance),
        servers_(config.agent.servers, config, inheritance) {}

  int fd() const override { return servers_.fd(); }
  Batch receive(Time now) override { return servers_.receive(now); }
  void send_to_player(const IpAddress& player, Bytes packet) override {
    players_.send(player.low32(), 0, packet);
  }
  void send_to_server(uint16_t backend, Bytes packet, FindHold /*find_hold*/) override {
    servers_.send(0, backend, packet);
  }
  void flush() override {
    servers_.flush();
    players_.flush();
  }
  uint64_t drops() const override { return players_.drops() + servers_.drops(); }
  bool loses_packets_unseen() const override { return true; }
  void serialize(Archive& archive) override { archive(servers_); }

 private:
  FramedSocket players_;
  FramedSocket servers_;
};

}  // namespace

std::unique_ptr<Link> make_udp_forwarder_link(const Config& config, Inheritance& inheritance) {
  return std::make_unique<UdpForwarderLink>(config, inheritance);
}

std::unique_ptr<AgentLink> make_udp_agent_link(const Config& config, Inheritance& inheritance) {
  return std::make_unique<UdpAgentLink>(config, inheritance);
}

}  // namespace ff
