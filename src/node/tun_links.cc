// Links that exchange packets with the host's own kernel.
#include <algorithm>

#include "io/arrival_bound.h"
#include "io/clock.h"
#include "io/raw_sender.h"
#include "io/tun.h"
#include "node/host_network.h"
#include "node/links.h"

namespace ff {
namespace {

// Large enough for whatever the network delivers: the tunnel's datagrams are fragmented if need be.
constexpr uint32_t kForwarderMtu = 9216;

// Replies leave by a raw socket, which drops what the host's own link cannot carry and tells the server
// nothing. So the server's kernel must know that link's MTU, and max_datagram is 48 bytes less.
uint32_t reply_mtu(const Settings& settings) {
  return static_cast<uint32_t>(std::clamp<size_t>(settings.max_datagram + 48, 1280, TunDevice::kUsualMtu));
}

template <typename Base>
class TunLink : public Base {
 public:
  TunLink(const std::string& name, uint32_t mtu, bool shared, Inheritance& inheritance,
          Time created = clock_now())
      : tun_(inheritance.open("tun", [&] { return TunDevice::attach(name, mtu, shared); })),
        // The device has a ring, and a queueing discipline before it.
        arrivals_(size_t{3} * TunDevice::kQueuePackets, created) {}

  int fd() const override { return tun_.fd(); }
  Link::Batch receive(Time now) override {
    const Link::Batch batch{tun_.receive(), arrivals_.earliest(), tun_.drained()};
    arrivals_.after_read(now, tun_.dequeued(), batch.drained);
    return batch;
  }
  void flush() override { tun_.flush(); }
  uint64_t drops() const override { return tun_.drops(); }

  void carry(Archive& archive) override { archive(arrivals_); }

 protected:
  TunDevice& tun() { return tun_; }

 private:
  TunDevice tun_;
  ArrivalBound arrivals_;
};

class TunForwarderLink final : public TunLink<Link> {
 public:
  TunForwarderLink(const Config& config, Inheritance& inheritance)
      : TunLink(config.players.value().interface, kForwarderMtu, config.threads > 1, inheritance) {
    route_players_to(tun(), config.settings.services);
  }

  void send_to_player(const IpAddress& /*player*/, Bytes packet) override { tun().send(packet); }
};

// A raw socket takes one segment at a time. The device takes them joined, but only a host that forwards sends
// them on, and its firewall must let them.
class TunAgentLink final : public TunLink<AgentLink> {
 public:
  TunAgentLink(const Config& config, Inheritance& inheritance)
      : TunLink(config.agent.servers.interface, reply_mtu(config.settings), false, inheritance) {
    if (config.agent.servers.forward_replies) {
      forward_replies_from(tun(), config.settings.services);
    } else {
      raw_.emplace(serves_v6(config.settings.services));
    }
    tun().keep();
    route_replies_to(tun(), config.settings.services);
  }

  void send_to_player(const IpAddress& player, Bytes packet) override {
    if (!raw_) return tun().send(packet);
    refused_ += raw_->send(player, packet) ? 0 : 1;
  }
  // The kernel finds the server by its port.
  void send_to_server(uint16_t /*backend*/, Bytes packet) override { tun().send(packet); }
  uint64_t drops() const override { return TunLink::drops() + refused_; }

 private:
  std::optional<RawSender> raw_;
  uint64_t refused_ = 0;
};

}  // namespace

std::unique_ptr<Link> make_tun_forwarder_link(const Config& config, Inheritance& inheritance) {
  return std::make_unique<TunForwarderLink>(config, inheritance);
}

std::unique_ptr<AgentLink> make_tun_agent_link(const Config& config, Inheritance& inheritance) {
  return std::make_unique<TunAgentLink>(config, inheritance);
}

}  // namespace ff
