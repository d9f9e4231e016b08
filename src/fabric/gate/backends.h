// Chooses among one host's game servers, by weight. The hold records the choice, so it need not be stable.
#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "fabric/settings.h"
#include "membership/claims.h"
#include "packet/time.h"

namespace ff {

class Backends {
 public:
  void set(const std::vector<LocalBackend>& backends, Time now) {
    closed_at_.resize(backends.size(), Time::max());
    for (size_t position = 0; position < backends.size(); ++position)
      closed_at_[position] = backends[position].accepting ? Time::max() : std::min(closed_at_[position], now);
    claimed_.clear();
    for (size_t position = 0; position < backends.size(); ++position) {
      for (const uint16_t port : backends[position].claimed_ports)
        claimed_[{backends[position].service, port}] = static_cast<uint16_t>(position);
    }
    closed_ = 0;
    takes_claims_ = false;
    for (ServiceId service = 0; service < kMaxServices; ++service) {
      std::vector<Share>& shares = shares_[service];
      shares.clear();
      std::optional<uint16_t> any;
      for (size_t position = 0; position < backends.size(); ++position) {
        const LocalBackend& backend = backends[position];
        if (backend.service != service) continue;
        any = static_cast<uint16_t>(position);
        takes_claims_ |= backend.accepting && backend.weight == 0;
        if (!backend.accepting || backend.weight == 0) continue;
        shares.push_back({(shares.empty() ? 0 : shares.back().end) + backend.weight, *any});
      }
      // Until the forwarders hear that the service is closed here, what they have voted for is still served.
      if (!shares.empty() || !any) continue;
      closed_ |= uint64_t{1} << service;
      shares.push_back({1, *any});
    }
  }

  std::optional<uint16_t> pick(ServiceId service, uint16_t port, uint64_t hash) const {
    if (const auto claim = claimed_.find({service, port}); claim != claimed_.end()) return claim->second;
    const std::vector<Share>& shares = shares_[service];
    if (shares.empty()) return std::nullopt;
    return std::ranges::upper_bound(shares, hash % shares.back().end, {}, &Share::end)->backend;
  }

  size_t count() const { return closed_at_.size(); }
  // How long a backend has taken no new connections.
  Duration closed_for(uint16_t backend, Time now) const {
    return backend < count() ? now - std::min(closed_at_[backend], now) : Duration{};
  }
  // A bit for each service whose backends here all take no new connections.
  uint64_t closed() const { return closed_; }
  // A backend is well, and has the weight 0.
  bool takes_claims() const { return takes_claims_; }

 private:
  struct Share {
    uint64_t end;
    uint16_t backend;
  };

  std::array<std::vector<Share>, kMaxServices> shares_;
  std::vector<Time> closed_at_;  // By backend.
  std::map<ServicePort, uint16_t> claimed_;
  uint64_t closed_ = 0;
  bool takes_claims_ = false;
};

}  // namespace ff
