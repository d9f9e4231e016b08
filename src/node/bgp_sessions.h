// Whether a forwarder's routing daemon has a router to announce it to. A host that shows no sign of BGP may
// use another protocol, and is not judged.
#pragma once

#include "io/listeners.h"
#include "io/network_watch.h"
#include "packet/time.h"

namespace ff {

class BgpSessions {
 public:
  std::optional<NetworkFault> check(Time now) {
    if (now < sound_until_) return std::nullopt;
    const bool has_session = has_connection(kPort);
    speaks_bgp_ = speaks_bgp_ || has_session || !owners_of_listeners(kPort).empty();
    if (speaks_bgp_ && !has_session) return NetworkFault{"it has no BGP session with a router", false};
    sound_until_ = now + kBetweenLooks;
    return std::nullopt;
  }

 private:
  static constexpr uint16_t kPort = 179;
  static constexpr Duration kBetweenLooks = 1s;

  bool speaks_bgp_ = false;
  Time sound_until_{};
};

}  // namespace ff
