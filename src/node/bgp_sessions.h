// Whether a forwarder's routing daemon has a router to announce it to. A host that has had no session may
// use another port or protocol, so it is judged only if a daemon listens for BGP and has no connection at
// all.
#pragma once

#include "io/listeners.h"
#include "io/network_watch.h"
#include "node/ever_seen.h"
#include "packet/time.h"

namespace ff {

class BgpSessions {
 public:
  explicit BgpSessions(uint16_t port = 179) : port_(port) {}

  std::optional<NetworkFault> check(Time now) {
    if (now < next_look_ && !is_lost()) return std::nullopt;
    has_session_ = has_connection(port_);
    speaks_bgp_.note(has_session_);
    is_idle_ = !speaks_bgp_ && listens_with_no_connection(port_);
    next_look_ = now + kBetweenLooks;
    if (is_lost()) return NetworkFault{"it has no BGP session with a router", false};
    return std::nullopt;
  }

  void carry(Archive& archive) { archive(speaks_bgp_); }

 private:
  static constexpr Duration kBetweenLooks = 1s;

  bool is_lost() const { return is_idle_ || (speaks_bgp_ && !has_session_); }

  uint16_t port_;
  EverSeen speaks_bgp_;
  bool has_session_ = false;
  bool is_idle_ = false;
  Time next_look_{};
};

}  // namespace ff
