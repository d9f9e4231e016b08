// The ways in which generated packets reach a contestant.
#pragma once

#include <functional>
#include <memory>

#include "packet/address.h"
#include "packet/time.h"

namespace ff::bench {

class Sender {
 public:
  virtual ~Sender() = default;
  virtual void send(Bytes packet) = 0;
  virtual void flush() = 0;
};

// Frames in UDP. Unless they are bundled, each datagram crosses the kernel alone, with no offload.
std::unique_ptr<Sender> make_frame_sender(const Endpoint& to, bool bundle);
// A frame a datagram, each from its player's port, as a router's tunnel sends them.
std::unique_ptr<Sender> make_spreading_sender(const Endpoint& to, size_t lane);
// The packets themselves, on the rig's link.
std::unique_ptr<Sender> make_ethernet_sender();
// The same for UDP, but each flow is addressed to one of the hosts.
std::unique_ptr<Sender> make_addressing_sender(uint32_t hosts);

constexpr size_t kSenderThreads = 3;

struct Offer {
  std::function<std::unique_ptr<Sender>(size_t thread)> make_sender;
  // Sends what belongs at this position of the stream. Several threads call it at once.
  std::function<void(Sender&, uint64_t position)> send;
  uint64_t count = 0;
  double per_s = 0;
  size_t threads = kSenderThreads;
};

// Sends the whole stream at its rate, or as near to that as the threads come. Returns when it began.
Time send_paced(const Offer& offer);

}  // namespace ff::bench
