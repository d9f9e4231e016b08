// The link that takes players' packets from a network card, ahead of the kernel's stack.
#include "io/raw_sender.h"
#include "io/xdp_receiver.h"
#include "node/host_network.h"
#include "node/links.h"

namespace ff {
namespace {

// Resets and probes are few, so they leave by the host's routes, and the link needs no neighbour table.
class XdpForwarderLink final : public Link {
 public:
  XdpForwarderLink(const LinkConfig& link, const std::vector<Service>& services)
      : receiver_(link.interface, addresses_of(services), link.generic), sender_(serves_v6(services)) {
    drop_unclaimed_players(services);
  }

  int fd() const override { return receiver_.fd(); }
  Batch receive(Time now) override {
    const Time received = receiver_.earliest();
    return {receiver_.receive(now), received, receiver_.drained()};
  }
  void send_to_player(const IpAddress& player, Bytes packet) override {
    refused_ += sender_.send(player, packet) ? 0 : 1;
  }
  void flush() override {}
  uint64_t drops() const override { return refused_ + receiver_.drops(); }

  void carry(Archive& /*archive*/) override {
    throw std::runtime_error("AF_XDP's rings cannot be handed over");
  }

 private:
  XdpReceiver receiver_;
  RawSender sender_;
  uint64_t refused_ = 0;
};

}  // namespace

std::unique_ptr<Link> make_xdp_forwarder_link(const Config& config) {
  return std::make_unique<XdpForwarderLink>(config.players.value(), config.settings.services);
}

}  // namespace ff
