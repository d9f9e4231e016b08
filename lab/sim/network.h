// Carries the fabric's datagrams. Inside a site it is quick and exact; between sites anything may happen.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/sim/ceilings.h"
#include "lab/sim/history.h"
#include "lab/sim/plan.h"
#include "lab/sim/timeline.h"
#include "packet/parse.h"

namespace ff::lab::sim {

// One direction between two sites. Faults add to these and take their share away again.
struct Link {
  int cuts = 0;
  int loss_percent = 0;
  size_t largest = SIZE_MAX;  // Longer datagrams are lost.
  Duration delay{};
  std::array<Duration, kChannels> lag{};
};

class Network {
 public:
  using Receiver = absl::AnyInvocable<void(const Endpoint& from, Buffer)>;

  Network(Timeline& timeline, const Plan& plan) : timeline_(timeline), plan_(plan) {}

  // Returns the new machine's addresses.
  NodeInfo attach(SiteId site, Receiver receiver);
  size_t machine_of(const NodeInfo& node) const { return addresses_.at(node.address).receiver; }
  void send(const NodeInfo& sender, const Endpoint& to, Bytes datagram);
  // Datagrams from one machine to another are lost for this long, while all else works. Those of up to
  // `largest` bytes still pass.
  void break_path(const NodeInfo& from, const NodeInfo& to, Duration duration, size_t largest = 0);
  // Likewise, but each is lost only with this chance.
  void degrade_path(const NodeInfo& from, const NodeInfo& to, Duration duration, double loss);

  // Takes a host's probe to its listener, and returns whether the packet was one.
  bool carry_if_probe(SiteId from, const Packet& packet);
  // The forwarders of these sites are behind a source check, which drops the replies and the probes that they
  // send for hosts. Their own notices pass, so that they can still take players.
  void check_sources_at(SiteSet sites) { source_checks_ = sites; }
  bool checks_sources_at(SiteId site) const { return source_checks_.has(site); }

  Link& link(SiteId from, SiteId to) { return links_[from][to]; }
  Duration lag(SiteId from, SiteId to, Channel channel) const {
    return from == to ? Duration{} : links_[from][to].lag[static_cast<size_t>(channel)];
  }
  // Whether the direct link works both ways.
  bool joined(SiteId a, SiteId b) const { return links_[a][b].cuts == 0 && links_[b][a].cuts == 0; }
  void set_weather(const Weather& weather) { weather_ = weather; }
  void enforce_ceilings() { ceilings_.emplace(); }
  size_t datagrams_sent() const { return datagrams_sent_; }
  // When a lossy link or path last lost a player's packet.
  Time packet_lost_at() const { return packet_lost_at_; }

  std::function<void(Bytes)> tap;  // It sees each sealed datagram that is sent.
  // How much longer a datagram takes that leaves one machine for another now.
  std::function<Duration(size_t from, size_t to)> lateness;
  // Whether it finds no room in a queue on its way. This is asked first.
  std::function<bool(size_t from, size_t to, Bytes)> overflows;
  // Links between the sites that take the place of this class's own. They call arrive().
  std::function<void(const NodeInfo& sender, const Endpoint& to, SiteId to_site, Bytes)> other_links;
  void arrive(const NodeInfo& sender, const Endpoint& to, Bytes datagram, Duration delay) {
    deliver(sender.wan_address, addresses_.at(to), datagram, delay);
  }

 private:
  struct BrokenPath {
    size_t from = 0;
    size_t to = 0;
    Time until;
    size_t largest = 0;
    double loss = 1;
  };

  struct Address {
    SiteId site = 0;
    bool wide_area = false;
    size_t receiver = 0;
  };

  bool loses(Bytes datagram, double chance);
  void cross(const NodeInfo& sender, const Address& to, Bytes datagram);
  void deliver(const Endpoint& from, const Address& to, Bytes datagram, Duration delay);

  Timeline& timeline_;
  const Plan& plan_;
  Weather weather_;
  SiteSet source_checks_;
  std::optional<Ceilings> ceilings_;
  size_t datagrams_sent_ = 0;
  Time packet_lost_at_{};
  std::vector<BrokenPath> broken_paths_;
  std::array<std::array<Link, kMaxSites>, kMaxSites> links_{};
  absl::flat_hash_map<Endpoint, Address> addresses_;
  std::vector<Receiver> receivers_;
};

}  // namespace ff::lab::sim
