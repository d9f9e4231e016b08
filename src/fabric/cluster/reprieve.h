// Rule 10. A host that is out of touch must stop before a steward retires it, but only a steward with a
// majority of the sites in sight does that. So such a host pleads with the forwarders, and a site grants it a
// reprieve if a monitor there hears the host, or if the site has no monitor at all. Any majority that a
// steward sees then has a site that speaks for the host. Reprieves from a majority are therefore as good as a
// lease in etcd.
//
// A forwarder that has been removed does not know it, and one that hears no monitor may only be out of their
// way. So whoever can give a reprieve tells the monitors, and no steward's wait ends while they hear of it.
#pragma once

#include "fabric/node.h"

namespace ff {

// A forwarder's side: for how long its grounds for a reprieve have held without a break.
class ReprieveGrounds {
 public:
  void note(bool hold, Time now) {
    if (!hold || now - noted_at_ >= kDeadAfter) since_ = now;
    noted_at_ = now;
  }
  // They have held for a while, so a reprieve has been given or is coming.
  bool hold(Time now) const { return now - since_ >= kDeadAfter && now - noted_at_ < kDeadAfter; }
  void answer(Node& node, Peer& host, const msg::Plea& plea) const {
    node.peers.hear_of(plea.roll, plea.sites);
    if (node.now() - since_ >= kGroundsHoldFor && hold(node.now()))
      node.transport.send(host, msg::Reprieve{plea.sent, node.peers.roll_call(), sites_of(node)});
  }
  void serialize(Archive& archive) { archive(since_, noted_at_); }

  static uint8_t sites_of(const Node& node) { return static_cast<uint8_t>(node.settings.sites); }

 private:
  Time since_{};  // In real time, like the next.
  Time noted_at_{};
};

// The host's side.
class Reprieves {
 public:
  explicit Reprieves(Node& node) : node_(node) {}

  // Returns the time from which a lease counts, if the host has earned one.
  std::optional<Time> on_reprieve(const Peer& from, const msg::Reprieve& reprieve) {
    node_.peers.hear_of(reprieve.roll, reprieve.sites);
    Time& asked_at = asked_at_[from.info.site];
    if (from_wire(reprieve.asked) <= node_.now()) asked_at = std::max(asked_at, from_wire(reprieve.asked));
    const Time since = node_.now() - kReprievesComeWithin;
    const size_t granted = node_.settings.count_sites([&](SiteId site) { return asked_at_[site] >= since; });
    // The witnesses would meet any majority of this roll, but not of the next, which the host may have
    // missed.
    return granted >= node_.settings.roll().majority() ? std::optional(since) : std::nullopt;
  }

 private:
  Node& node_;
  std::array<Time, kMaxSites> asked_at_{};  // When the newest plea that each site has granted was sent.
};

}  // namespace ff
