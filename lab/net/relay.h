// The wide-area links. The relay listens at every node's wan_address, and passes each datagram on to the node
// as late, as often or as never as the network's conditions say.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "lab/net/network.h"
#include "packet/address.h"
#include "wire/channel.h"

namespace ff::lab {

struct RelayRoute {
  Endpoint listen;
  Endpoint node;
  int site = 0;
};

struct RelayFigures {
  static constexpr Duration kBucket = 250us;

  std::array<uint64_t, kChannels> datagrams{};  // As sent, by channel.
  std::array<uint64_t, kChannels> bytes{};
  uint64_t lost = 0;  // By chance, as the scenario asked.
  // The relay's own failings.
  uint64_t overflowed = 0;
  std::array<uint64_t, 2000> late{};  // Datagrams by how late they left; the last bucket has no end.

  void note_late(Duration lateness, uint64_t count = 1);
  // An upper bound on the lateness of this share of the datagrams.
  Duration lateness(double share) const;
  RelayFigures& operator+=(const RelayFigures& other);
  RelayFigures& operator-=(const RelayFigures& other);
};

struct RelayOptions {
  size_t threads = 1;
  uint64_t seed = 0;
  size_t jumbo_bytes = 0;                         // See UdpOptions.
  std::function<void(Bytes, SiteId to)> on_loss;  // Called from the relay's threads, for losses by chance.
};

class Relay {
 public:
  Relay(const Network& network, const std::vector<RelayRoute>& routes, const RelayOptions& options);
  ~Relay();

  // Since the start.
  RelayFigures figures() const;

 private:
  class Lane;
  std::vector<std::unique_ptr<Lane>> lanes_;
};

}  // namespace ff::lab
