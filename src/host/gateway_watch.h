// A gateway can stop answering while its link keeps the carrier. Left alone, Linux takes up to 55 s to
// notice, so it is made to ask sooner. The verdict stays Linux's own, which then drops what is sent that way.
#pragma once

#include <algorithm>

#include "fabric/base/timing.h"
#include "io/clock.h"
#include "io/netlink.h"

namespace ff {

class GatewayWatch {
 public:
  // Those of the route's hops whose gateway has failed, and has not answered since.
  //
  // A router may limit its answers while it goes on forwarding, and three unanswered probes would then cut
  // the host off. So an only gateway is probed just when replies seem to be lost.
  std::vector<NextHop> find_silent(Netlink& netlink, const RouteEntry& route, bool replies_seem_lost) {
    std::vector<Gateway> watched;
    std::vector<NextHop> silent;
    for (const NextHop& hop : route.hops) {
      if (!hop.gateway) continue;
      const auto known = std::ranges::find(gateways_, hop, &Gateway::hop);
      Gateway& gateway = watched.emplace_back(known != gateways_.end() ? *known : Gateway{hop});
      // What Linux has asked with no carrier says nothing of the gateway.
      const bool has_carrier = std::ranges::count(route.dark, hop) == 0;
      if (!std::exchange(gateway.had_carrier, has_carrier) && has_carrier) {
        gateway.carrier_since = clock_now();
        gateway.asked_since = Time::max();
      }
      // Nor does one question, since the link's other end may be ready a little later than ours.
      if (has_carrier && clock_now() < gateway.carrier_since + kLongestSearch)
        netlink.restart_search(hop.device, *hop.gateway);
      const Neighbour state = netlink.find_neighbour(hop.device, *hop.gateway);
      gateway.note(state, clock_now());
      if (gateway.is_silent) silent.push_back(hop);
      const bool is_doubted = replies_seem_lost || route.hops.size() > 1;
      // The host may send it nothing, and Linux soon forgets an entry that has failed.
      if (gateway.is_silent || (state == Neighbour::kUnknown && is_doubted)) {
        netlink.seek_neighbour(hop.device, *hop.gateway);
      } else if (is_doubted) {
        netlink.probe_neighbour(hop.device, *hop.gateway, kOutageAllowed);
      }
    }
    gateways_ = std::move(watched);
    return silent;
  }
  // The route has gone, as it may with the carrier.
  void lose_sight() {
    for (Gateway& gateway : gateways_) gateway.had_carrier = false;
  }

 private:
  static constexpr Duration kLongestSearch = 1500ms;  // Linux asks once a second.

  struct Gateway {
    // The next packet has the kernel seek it again, so on a busy host a failure is over before it is seen.
    void note(Neighbour state, Time now) {
      const bool is_asked = state == Neighbour::kProbed || state == Neighbour::kSought;
      asked_since = is_asked ? std::min(asked_since, now) : Time::max();
      is_silent |=
          state == Neighbour::kFailed || (state == Neighbour::kSought && asked_since < now - kLongestSearch);
      if (state == Neighbour::kKnown || state == Neighbour::kProbed) is_silent = false;
    }

    NextHop hop;
    Time asked_since = Time::max();
    Time carrier_since{};
    bool is_silent = false;
    bool had_carrier = false;  // At the last look. Before the first, it may have had none.
  };

  std::vector<Gateway> gateways_;
};

}  // namespace ff
