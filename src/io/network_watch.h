// Keeps something in the host's network as it should be, whatever other programs do. A thread of its own
// calls `restore` whenever a device, address or qdisc changes, and a few times a second besides.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "io/poller.h"
#include "wire/archive.h"

namespace ff {

struct NetworkFault {
  std::string reason;
  bool is_total = true;  // Or it may affect only some players.

  bool operator==(const NetworkFault&) const = default;
};

class NetworkWatch {
 public:
  // It returns what it could not put right. What it throws is a total fault.
  using Restore = std::function<std::optional<NetworkFault>()>;

  // The first call of `restore` is made here.
  explicit NetworkWatch(Restore restore);
  ~NetworkWatch();

  void check_soon() const { doorbell_.ring(); }
  // It takes a lock only while there is a fault.
  std::optional<NetworkFault> fault() const;
  // A predecessor's partial fault stands until the next check.
  void serialize(Archive& archive);

 private:
  void check();
  void run(const std::stop_token& stop);

  Restore restore_;
  Descriptor changes_;
  Doorbell doorbell_;
  std::atomic<bool> has_fault_ = false;
  mutable std::mutex mutex_;
  std::optional<NetworkFault> fault_;
  std::jthread thread_;
};

}  // namespace ff
