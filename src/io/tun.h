// A TUN device: what the kernel routes to it is read here, and what is written here arrives at the kernel.
// Its user sees packets as a wire carries them, while the kernel takes and gives up to 64 KiB of a TCP stream
// in one system call.
#pragma once

#include <vector>

#include "io/descriptor.h"
#include "io/mapping.h"
#include "packet/offload.h"

namespace ff {

class TunDevice {
 public:
  static constexpr uint32_t kQueuePackets = 8192;
  // Where shedding begins. It is 30 to 150 ms of a node's work.
  static constexpr size_t kBacklogSegments = 16384;
  static constexpr uint32_t kUsualMtu = 1500;

  struct Options {
    std::string name;
    uint32_t mtu = kUsualMtu;
    bool shared = false;  // It is one of several queues, and the kernel picks one for each flow.
  };

  // Creates the device, or attaches to one that was kept, and brings it up.
  explicit TunDevice(const std::string& name, uint32_t mtu = kUsualMtu)
      : TunDevice({name, mtu}, attach({name, mtu})) {}
  // The two halves of that, for a device that passes from one process to another.
  static Descriptor attach(const Options& options);
  TunDevice(Options options, Descriptor attached);

  // Makes the device again if it was deleted, brings it up if it is down, and returns its index. Any thread
  // may call this, keep(), steer_by() and send_at_once().
  unsigned restore() const;
  // From now on the device, with its addresses and routes, outlives the process. While nobody is attached
  // it drops packets, and their senders see no error.
  void keep() const;

  // A BPF program chooses each packet's queue from now on.
  void steer_by(int program) const;

  const std::string& name() const { return options_.name; }
  int fd() const { return fd_.get(); }

  // One batch, perhaps empty. The bytes are valid until the next call.
  std::span<const MutableBytes> receive();
  // Whether the last receive() left the kernel's queue empty.
  bool drained() const { return drained_; }
  // How many places in that queue it freed. One may have held many packets.
  size_t dequeued() const { return dequeued_; }

  // A TCP segment that others may follow waits for them until flush(). The order is kept.
  void send(Bytes packet);
  void flush();
  bool send_at_once(Bytes packet) const { return write({.packet = packet}); }
  // Packets that the kernel refused, and segments that were shed from a backlog.
  uint64_t drops() const { return drops_; }

 private:
  MutableBytes unpack(MutableBytes room, size_t read_bytes);
  MutableBytes split(const Packet& whole, size_t segment_bytes, MutableBytes room);
  bool write(const SegmentJoiner::Joined& joined) const;

  Options options_;
  Descriptor fd_;
  Mapping memory_;
  std::vector<MutableBytes> packets_;
  bool drained_ = true;
  size_t dequeued_ = 0;
  size_t split_since_drained_ = 0;
  SegmentJoiner joiner_;
  uint64_t drops_ = 0;
};

}  // namespace ff
