// Stand-ins for thousands of agents. They speak the real protocol, sealed: they beat, they tell a home which
// flows they hold, and they check each packet that is tunnelled to them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "bench/population.h"
#include "fabric/messages.h"
#include "packet/time.h"
#include "wire/datagram.h"
#include "wire/tunnel_tokens.h"

namespace ff::bench {

// A packet that takes longer from its sender to its sink is late.
constexpr Duration kLongestWait = 2ms;

struct Tally {
  Time now{};  // When the datagrams that are being checked were read.
  uint64_t packets = 0;
  uint64_t datagrams = 0;
  uint64_t wrong = 0;  // Unauthentic datagrams, and packets that were changed or went to another host.
  uint64_t late = 0;   // This and the next are counted only by stand-in hosts.
  Duration longest_wait{};
  std::vector<uint64_t>* serials = nullptr;  // If set, it gets each packet's.

  void count(bool is_right, Bytes payload) {
    ++(is_right ? packets : wrong);
    if (is_right && serials != nullptr) serials->push_back(Population::serial_of(payload));
  }
  // A lookup may send a TCP packet twice, and that must not make up for a lost one.
  void forget_copies(std::vector<bool>& seen) {
    for (const uint64_t serial : *serials) {
      if (serial >= seen.size()) seen.resize(2 * serial + 1);
      if (seen[serial]) --packets;
      seen[serial] = true;
    }
    serials->clear();
  }
  void operator+=(const Tally& other) {
    packets += other.packets;
    datagrams += other.datagrams;
    wrong += other.wrong;
    late += other.late;
    longest_wait = std::max(longest_wait, other.longest_wait);
  }
};

// Positions in a list of hosts. A flow has any of them, with equal chance.
using HostChoices = std::vector<uint32_t>;
// The fabric's own choices for one forwarder of a site that has `lanes`. A share of its flows were opened by
// other forwarders.
HostChoices choices_of_lane(const std::vector<NodeInfo>& hosts, uint32_t lanes, double off_lane);

// One thread at a time may use it.
class Hosts {
 public:
  using Send = absl::FunctionRef<void(const Endpoint& to, Bytes datagram)>;

  // `hosts` are in the order of their ids. With no `choices`, flows are spread over all hosts.
  Hosts(std::vector<NodeInfo> hosts, const Population& population, const Keys& keys,
        HostChoices choices = {});

  // `monitors` has a forwarder for each site.
  void beat(const std::vector<NodeInfo>& monitors, Time now, Send send);
  // Gives `home` the routes of the flows numbered from `first` up to `end`.
  void announce(const NodeInfo& home, uint32_t first, uint32_t end, Send send);

  // It also answers the datagram's ping, questions and deposits.
  void check(Bytes datagram, Tally& tally, Send send);
  // The first step of check(), which costs what sealing the datagram did.
  bool authentic(Bytes datagram) { return std::holds_alternative<Opened>(sealer_.open(datagram)); }

 private:
  size_t host_of(uint64_t mark) const {
    return choices_.empty() ? (mark >> 32) % hosts_.size() : choices_[(mark >> 32) % choices_.size()];
  }
  void check_packet(const Packet& packet, Route route, Tally& tally) const;
  void check_tunnelled(Bytes datagram, Tally& tally) const;
  void answer(const Opened& opened, Send send);
  Route route_of(const Flow& flow) const;
  void seal_and_send(Writer& writer, const NodeInfo& from, const NodeInfo& to, Channel channel, Send send);

  std::vector<NodeInfo> hosts_;
  HostChoices choices_;
  Population population_;
  Sealer sealer_;
  TunnelTokens tokens_;
  std::vector<msg::Query> queries_;         // Of the datagram that is being checked.
  std::vector<msg::DepositKept> receipts_;  // A home would send its deposits for ever without them.
  std::optional<msg::PortsUsed> ports_used_;
  absl::flat_hash_map<std::tuple<NodeId, NodeId, Channel>, uint64_t> sent_;  // A gap would pass for a loss.
};

}  // namespace ff::bench
