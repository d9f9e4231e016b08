// Two TCP clients behind one interface: the emulated one in virtual time, and the kernel's behind a TUN
// device.
#pragma once

#include <memory>

#include "lab/traffic/message.h"

namespace ff::lab {

class Subject {
 public:
  virtual ~Subject() = default;

  virtual Time now() const = 0;
  // The round trip of its path, which only the emulated client is told.
  virtual void set_path(Duration /*round_trip*/) {}
  virtual void connect() = 0;
  virtual void write(size_t bytes) = 0;
  // Sends its FIN.
  virtual void close() = 0;
  virtual void receive(const Message& message) = 0;
  // The next packet that it sends, if it sends one before `deadline`.
  virtual std::optional<Message> next(Time deadline) = 0;
  // Whether it has been reset or refused.
  virtual bool has_failed() = 0;
};

// `phase` is how far its timer wheel has turned when it begins.
std::unique_ptr<Subject> emulated_client(Tuple tuple, bool probes, Duration phase);
// Sets up the network, so the process must be in a network namespace of its own.
std::unique_ptr<Subject> kernel_client(Tuple tuple, bool probes);

}  // namespace ff::lab
