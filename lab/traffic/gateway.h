// The players' links and the router's data path: delays, chance losses, and the choice of a forwarder.
#pragma once

#include "lab/traffic/wheel.h"
#include "lab/traffic/world.h"

namespace ff::lab {

class Gateway {
 public:
  class Players {
   public:
    virtual ~Players() = default;
    virtual void deliver(std::span<const Message> messages, Time now) = 0;
    // Called if the site is not the one in the packet's tag, or while the record has obstacles.
    virtual void note_route(const Message& message, uint8_t site, Time now) = 0;
    virtual void note_loss(const Message& message, Loss loss) = 0;
  };

  Gateway(const Plan& plan, Players& players, Outlet& outlet, uint64_t seed, Time now);

  void from_player(const World& world, const Message& message, Time now);
  // The packet may wait until the next advance(), which does not make it later.
  void from_fabric(const World& world, int site, Bytes packet, Time now);
  // A packet that another gateway has carried here.
  void take(const Transit& transit, Time now);
  // Passes on what has crossed its link by now.
  void advance(const World& world, Time now);

 private:
  template <typename Arrive>
  void cross(const Message& message, Time arrival, Time now, Arrive&& arrive);
  bool decode_unusual(Bytes packet, Time now, Message& message) const;
  void pass_on_decoded(const World& world);
  std::optional<uint32_t> route(const World& world, Message& message, Time arrival);
  void route_ahead(const World& world, Transit transit, Time now);
  void hand_over(const World& world, const Message& message, uint32_t forwarder);

  const Plan& plan_;
  Players& players_;
  Outlet& outlet_;
  Dice dice_;
  Wheel<Message> outbound_;
  Wheel<Transit> routed_;
  Wheel<Message> inbound_;
  // `due` is at first the time of arrival. Each step is quicker over many packets than in turn with the
  // others.
  std::array<Transit, 64> decoded_;
  size_t decoded_count_ = 0;
  std::vector<uint8_t> buffer_;
};

}  // namespace ff::lab
