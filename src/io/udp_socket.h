// A non-blocking UDP socket that reads and writes in batches. One thread at a time may use it.
#pragma once

#include <memory>

#include "io/descriptor.h"
#include "io/socket_buffer.h"
#include "packet/address.h"

namespace ff {

constexpr size_t kMaxDatagramBytes = 65507;
// Between two flushes, only this many can be joined into runs.
constexpr size_t kQueueDatagrams = 4096;

struct UdpOptions {
  size_t buffer_bytes = kSocketBufferBytes;  // The kernel's queue, each way.
  size_t batch = 64;                         // Messages taken in one system call.
  bool offload = true;                       // Let the kernel carry a run of equal datagrams as one message.
  bool shared = false;  // Other such sockets may have the address. The kernel picks one for each sender.
  // The paths carry datagrams of this size whole. Those that are too long for an ordinary MTU then form runs
  // too, for which zeros may lengthen them by a sixteenth. So they must say where they end.
  size_t jumbo_bytes = 0;
};

struct Datagram {
  MutableBytes bytes;
  Endpoint from;
};

class UdpSocket {
 public:
  // Port 0 takes a free port. Throws if the address cannot be bound.
  explicit UdpSocket(const Endpoint& local, const UdpOptions& options = {});
  // The two halves of that, for a socket that passes from one process to another.
  static Descriptor bind(const Endpoint& local, const UdpOptions& options = {});
  explicit UdpSocket(Descriptor bound, const UdpOptions& options = {});
  ~UdpSocket();
  UdpSocket(UdpSocket&&) noexcept;
  UdpSocket& operator=(UdpSocket&&) noexcept;

  int fd() const { return fd_.get(); }
  Endpoint local() const;

  // One batch, perhaps empty. The bytes are valid until the next call.
  std::span<const Datagram> receive();
  // Whether the last receive() left the kernel's queue empty.
  bool drained() const;

  // Queues a copy; a full queue is flushed. Datagrams to one destination keep their order.
  void send(const Endpoint& to, Bytes datagram, uint8_t dscp = 0);
  // For datagrams that say how long they are. Zeros may be added to make those of a run equal, up to so many
  // for each datagram that joins it.
  void allow_padding(size_t bytes);
  // Never waits: what the kernel will not take is counted and dropped. Returns how many destinations there
  // were, or if the queue filled up meanwhile, the most in one queue.
  size_t flush();

  // The most that the kernel will queue for reading, the most of it that is in use, and the least of it that
  // the last batch took up.
  size_t receive_queue_bytes() const;
  size_t waiting_queue_bytes() const;
  size_t batch_queue_bytes() const;
  // Datagrams that found that queue full.
  uint64_t receive_drops() const;
  uint64_t send_drops() const;

 private:
  class Reader;
  class Writer;

  Descriptor fd_;
  std::unique_ptr<Reader> reader_;
  std::unique_ptr<Writer> writer_;
};

}  // namespace ff
