// A drain is safe only if another forwarder's route reaches a router. A thread of its own asks BIRD about
// this forwarder's, several times a second.
#pragma once

#include <mutex>
#include <thread>

#include "control/config/config.h"
#include "host/ever_seen.h"
#include "io/bird.h"

namespace ff {

class ExportWatch {
 public:
  explicit ExportWatch(const Config& config);

  void set_addresses(const std::vector<IpAddress>& addresses);

  // These are for one thread, and take a lock only after a change.

  // Why the routes may reach no router. Empty if BIRD exports one for each of the services' addresses.
  const std::string& doubt() { return latest().doubt; }
  // Not empty if BIRD's sessions are all down, or it has stopped answering. A filter is no fault: one that
  // drops only last resorts would keep the forwarder a last resort for good.
  std::string_view fault();

  void serialize(Archive& archive) { archive(has_answered_); }

 private:
  enum class Bird : uint8_t { kUnknown, kSilent, kNoSession };
  struct Finding {
    std::string doubt = "BIRD has not been asked yet";
    Bird bird = Bird::kUnknown;

    bool operator==(const Finding&) const = default;
  };

  const Finding& latest();
  const BirdExports& read_exports();
  Finding ask();
  void run(const std::stop_token& stop);

  const std::filesystem::path configured_socket_;
  std::filesystem::path socket_;  // Empty until it is found.
  BirdExports exports_;
  Time routes_due_{};
  EverSeen has_answered_;
  Finding taken_;
  std::mutex mutex_;
  std::vector<IpAddress> addresses_;
  Finding found_;
  std::atomic<bool> has_changed_ = false;
  std::jthread thread_;
};

}  // namespace ff
