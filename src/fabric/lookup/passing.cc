#include "fabric/lookup/passing.h"

#include "fabric/connection/moved_packets.h"
#include "fabric/placement/host_choice.h"

namespace ff {
namespace {

// Nobody resends a UDP packet, so it is better kept for the end of a cut than sent into it.
bool is_better_kept(const Node& node, const Case& open_case, const Peer& host) {
  return node.peers.health(host) == Health::kDead ||
         (!open_case.key.flow.is_tcp() && node.peers.trouble(host) >= kBypassedWithin);
}

}  // namespace

bool Passing::has_case(const Key& key) const {
  // A host that has disowned one packet's numbers may own the next one's, so that is asked about by itself.
  const Case* open_case = cases_.find(key);
  return open_case != nullptr && (open_case->follows_hints || !node_.peers.has_quorum());
}

void Passing::pass_to_home(const Key& key, const Packet& packet, Time received) {
  node_.counters.add(Counter::kLookupLocal);
  node_.transport.send(seats_.holder(key.shard, node_.self.site),
                       msg::Moved{.ingress = node_.self.id,
                                  .received = on_fabrics_clock(node_, received),
                                  .packet = packet.bytes,
                                  .id = evidence_in(packet) ? passed_.keep(packet, received) : 0});
}

bool Passing::hold(const Key& key, const Packet& packet, Time received, NodeId host) {
  return hold_with_earlier(key, packet, received) ||
         resets_.add(key, {key.flow, packet.ack, host, received, passed_.keep(packet, received, host)});
}

bool Passing::hold_with_earlier(const Key& key, const Packet& packet, Time received) {
  const NodeId host = resets_.see_again(key, packet.ack, received, packet.end_seq() != packet.seq);
  if (host == NodeId::kNone) return false;
  if (passed_.keep(packet, received, host) == 0) node_.counters.add(Counter::kDropNoRoute);
  return true;
}

// A cached route is the host's own word, so even a suspect host gets the packets.
bool Passing::follow_cached_route(Case& open_case) {
  CachedRoute* cached = cache_.find(open_case.key);
  const Peer* host = cached != nullptr ? node_.peers.find(cached->host) : nullptr;
  if (host == nullptr) return false;
  const Route route = cached->route();
  if (node_.peers.alive(*host)) {
    resolve(open_case, route);
    return true;
  }
  if (is_better_kept(node_, open_case, *host)) {
    if (!open_case.key.flow.is_tcp() && !open_case.backlog.empty()) cache_.hold_back(open_case.key, *cached);
    return false;
  }
  open_case.backlog.pass_on(node_, [&](const Backlog::Kept& kept) {
    node_.tunnel(route, kept.bytes, kept.name);
    node_.counters.add(Counter::kTunnelled);
  });
  return false;
}

// A home's route is only a hint, so the packets go by a forwarder that asks the host first.
bool Passing::follow_hint(Case& open_case) {
  const std::optional<Route> route = open_case.follows_hints ? open_case.agreed_route() : std::nullopt;
  const Peer* host = route ? node_.peers.find(route->host) : nullptr;
  if (host == nullptr || is_better_kept(node_, open_case, *host)) return false;
  Peer* next = forwarder_near(node_, seats_, open_case.key.shard, *host);
  if (next == nullptr || (node_.peers.alive(*host) && !node_.peers.alive(*next))) return false;
  open_case.backlog.pass_on(node_, [&](const Backlog::Kept& kept) {
    node_.transport.send(*next, msg::Moved{node_.self.id, on_fabrics_clock(node_, kept.received), route->host,
                                           kept.bytes, kept.name});
    node_.counters.add(Counter::kPassedToHostsSite);
  });
  return node_.peers.alive(*host);
}

// Rule 7. The local home passes them on to the anchor, and they come back if the flow is new.
bool Passing::pass_to_region(Case& open_case) {
  const ShardId shard = open_case.key.shard;
  if (seats_.site_votes(shard) || !is_mapped(node_, open_case.key.flow) || !open_case.named().empty() ||
      !seats_.alive(shard, node_.self.site))
    return false;
  open_case.backlog.pass_on(node_, [&](const Backlog::Kept& kept) {
    node_.transport.send(seats_.holder(shard, node_.self.site),
                         msg::Moved{node_.self.id, on_fabrics_clock(node_, kept.received), NodeId::kNone,
                                    kept.bytes, kept.name});
  });
  if (open_case.due == Time::max())
    cases_.schedule(open_case, node_.now() + patience_for(node_.peers.longest_round_trip()));
  return true;
}

// With no home to say where the host is, the home in its site still lies on the packets' way.
void Passing::pass_to_every_site(Case& open_case) {
  if (!node_.settings.takes(Shortcut::kPacketsToEverySite)) return;
  SiteSet own;
  own.add(node_.self.site);
  open_case.backlog.pass_on(node_, [&](const Backlog::Kept& kept) {
    node_.counters.add(Counter::kPassedToEverySite);
    seats_.send(open_case.key.shard,
                msg::Moved{node_.self.id, on_fabrics_clock(node_, kept.received), NodeId::kNone, kept.bytes,
                           kept.name, /*is_copy=*/true},
                own);
  });
}

// TCP's next resend may be far off, and it takes no harm from a packet that comes twice.
void Passing::resolve(Case& open_case, Route route) {
  if (!open_case.key.flow.is_tcp()) open_case.backlog.drop_passed();
  open_case.backlog.tunnel(node_, route);
  cases_.erase(open_case);
}

// There is nobody to reset, and so nothing to look up.
void Passing::report_closed(const Key& key, const Packet& packet) {
  if (!packet.has(tcp::kRst)) return;
  const msg::Closed closed{key.flow, packet.seq};
  resets_.on_closed(closed);
  node_.transport.send(seats_.nearest_voter(key.shard), closed);
}

bool pass_reset_to_silent_host(Node& node, Route route, const Packet& packet) {
  if (!packet.has(tcp::kRst) || route.hold == HoldId::kNone || node.peers.health(route.host) == Health::kDead)
    return false;
  node.counters.add(Counter::kTunnelled);
  node.tunnel(route, packet.bytes, {});
  return true;
}

}  // namespace ff
