// A connection between two processes of one user, in one network namespace. A parcel is any number of bytes
// and some descriptors. The bytes travel in a memory file, so sending never waits for the receiver.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "io/descriptor.h"
#include "packet/bytes.h"

namespace ff {

struct Parcel {
  std::vector<uint8_t> bytes;
  std::vector<Descriptor> descriptors;
};

// No call waits. Each throws if the other process is another user's or has hung up.
class ParcelLine {
 public:
  // Any user can take `name` first. Then it listens under one that nobody can foresee, which connect() finds.
  static Descriptor listen(const std::string& name);
  static ParcelLine accept(const Descriptor& listener);
  static ParcelLine connect(const std::string& name);

  int fd() const { return fd_.get(); }
  pid_t peer() const { return peer_; }

  void send(Bytes bytes, std::span<const int> descriptors = {}) const;
  // Throws if the parcel is longer than `most_bytes`.
  std::optional<Parcel> receive(size_t most_bytes = SIZE_MAX) const;
  // From now on the other side's send() fails. What it has sent before can still be received.
  void stop_receiving() const;

 private:
  explicit ParcelLine(Descriptor connected);

  Descriptor fd_;
  pid_t peer_ = 0;
};

}  // namespace ff
