// The UDP ports from which the host is sending errors. A port that has no socket and sends none may have a
// server that reads a packet socket, behind a rule that keeps the errors in.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/tables/hold.h"

namespace ff {

class ClosedPorts {
 public:
  void on_error(const Endpoint& service, Time now) {
    if (last_error_at_.size() < kMost || has(service)) last_error_at_[service] = now;
  }
  bool has(const Endpoint& service) const { return last_error_at_.contains(service); }

  void tick(Time now) {
    if (now < looked_at_ + 1s) return;
    looked_at_ = now;
    absl::erase_if(last_error_at_, [&](const auto& port) { return now - port.second > kBetweenErrors; });
  }

 private:
  static constexpr size_t kMost = size_t{1} << 14;

  absl::flat_hash_map<Endpoint, Time> last_error_at_;
  Time looked_at_{};
};

}  // namespace ff
