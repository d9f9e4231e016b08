// Whether a forwarder's routing daemon has a router to announce it to. A host that has had no session may
// use another port or protocol, and is not judged.
#pragma once

#include "io/listeners.h"
#include "io/network_watch.h"
#include "packet/time.h"

namespace ff {

class BgpSessions {
 public:
  explicit BgpSessions(uint16_t port = 179) : port_(port) {}

  std::optional<NetworkFault> check(Time now) {
    if (now < sound_until_) return std::nullopt;
    const bool has_session = has_connection(port_);
    speaks_bgp_ |= has_session;
    if (speaks_bgp_ && !has_session) return NetworkFault{"it has no BGP session with a router", false};
    sound_until_ = now + kBetweenLooks;
    return std::nullopt;
  }

 private:
  static constexpr Duration kBetweenLooks = 1s;

  uint16_t port_;
  bool speaks_bgp_ = false;
  Time sound_until_{};
};

}  // namespace ff
