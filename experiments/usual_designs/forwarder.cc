// Takes the place of the product's Forwarder: the same liveness and seats, with no votes, lookups or probes.
#include "fabric/forwarder.h"

#include <absl/container/flat_hash_set.h>

#include "experiments/usual_designs/steerer.h"
#include "fabric/cluster/member.h"
#include "fabric/cluster/monitor.h"
#include "fabric/cluster/steward.h"
#include "fabric/dispatcher.h"
#include "fabric/peers/epochs.h"

namespace ff {

struct Forwarder::Parts {
  Parts(Settings settings, const NodeInfo& self, ForwarderPorts& ports, Time now)
      : node(std::move(settings), self, 0, ports, now), steward(node, monitor, [] { return 0.0; }, ports) {}

  void on(Peer& from, const msg::Routed& copy) { steerer.on_copy(from, copy); }
  void on(Peer& /*from*/, const msg::Release& release) { steerer.on_close(release); }
  void on(Peer& from, const msg::Beat& beat) { monitor.on_beat(from, beat, !beat.reply); }
  void on(const Letter& letter, const msg::Report& report) {
    monitor.on_report(*letter.from, letter.relayed, report);
  }
  void on(Peer& from, const msg::Echo& echo) { monitor.on_echo(from, echo); }
  void on(Peer& from, const msg::View& view) { member.on_view(from, view); }
  void on(Peer& /*from*/, const msg::Introduce& introduce) { node.peers.learn(introduce.node, true); }
  void on(Peer& from, const msg::Who& who) {
    const Peer* known = node.peers.find(who.node);
    if (known != nullptr && known->introduced) node.transport.send(from, msg::Introduce{known->info});
  }

  const std::vector<ForwarderRecord>& neighbours() const {
    return *node.peers.membership()->sites[node.self.site].forwarders;
  }

  Node node;
  Dispatcher<Parts> dispatcher{node, *this};
  Seats seats{node, [](auto... /*change*/) {}};
  usual::Steerer steerer{node, seats};
  Member member{node, false};
  Monitor monitor{node};
  Steward steward;
  absl::flat_hash_set<NodeId> neighbours_met;
  bool draining = false;
};

Forwarder::Forwarder(Settings settings, const NodeInfo& self, std::shared_ptr<const Membership> membership,
                     ForwarderPorts& ports, Time now, Origin /*origin*/)
    : parts_(std::make_unique<Parts>(std::move(settings), self, ports, now)) {
  on_membership(std::move(membership), now);
}

Forwarder::~Forwarder() = default;

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
LentRoutes* Forwarder::lent_routes() { return nullptr; }
// NOLINTNEXTLINE(readability-convert-member-functions-to-static)
FloodGuard* Forwarder::flood_guard() { return nullptr; }
// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
ReplyRelay* Forwarder::reply_relay() { return nullptr; }

void Forwarder::on_player_packets(std::span<const Bytes> packets, Time /*received*/, Time now) {
  parts_->node.clocks.advance(now);
  for (const Bytes packet : packets) parts_->steerer.on_packet(packet);
}

void Forwarder::on_players_drained() {}
void Forwarder::send_urgent() {}

void Forwarder::on_datagrams(std::span<const Bytes> datagrams, Time now) {
  parts_->node.clocks.advance(now);
  parts_->dispatcher.receive(datagrams);
}

void Forwarder::on_membership(std::shared_ptr<const Membership> membership, Time now) {
  Node& node = parts_->node;
  node.clocks.advance(now);
  node.transport.flush_all();
  node.peers.on_membership(std::move(membership));
  parts_->seats.on_membership(*node.peers.membership());
  for (const ForwarderRecord& neighbour : parts_->neighbours()) {
    if (parts_->neighbours_met.insert(neighbour.node.id).second)
      parts_->steerer.on_new_neighbour(neighbour.node.id);
  }
}

Time Forwarder::tick(Time now) {
  Parts& parts = *parts_;
  parts.node.clocks.advance(now);
  if (parts.member.beat_due()) {
    const Membership& membership = *parts.node.peers.membership();
    parts.member.beat({.known = membership.revision, .settled = newest_seating(membership)});
  }
  Time due =
      std::min({parts.member.next_beat(), parts.monitor.tick(), parts.steward.tick(), parts.steerer.tick()});
  for (; const std::optional<Letter> letter = parts.node.transport.take_own(); due = now)
    parts.dispatcher.read({&*letter, 1});
  return std::min(due, parts.node.transport.flush());
}

void Forwarder::inherit(const Legacy& /*legacy*/) {}

void Forwarder::set_route_doubt(std::string_view /*reason*/) {}

void Forwarder::set_draining(bool draining, std::optional<SiteSet> /*drained_sites*/) {
  parts_->draining = draining;
}

void Forwarder::set_fault(std::string_view /*reason*/) {}

LiveServices& Forwarder::services() { return parts_->node.services; }

void Forwarder::leave() {}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
bool Forwarder::resume_some(Time /*now*/) { return false; }

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
bool Forwarder::has_left() const { return true; }

void Forwarder::set_cluster_keys(const std::vector<ClusterKey>& keys) {
  parts_->node.transport.set_keys(keys);
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
bool Forwarder::save_slice(Archive& /*archive*/, Revision /*known*/) {
  throw std::runtime_error("this design cannot hand over");
}
bool Forwarder::load_slice(Archive& archive) { return save_slice(archive, Revision::kNone); }
void Forwarder::abandon_handover() {}

Announcement Forwarder::announcement() const {
  const Peers& peers = parts_->node.peers;
  if (parts_->draining || !peers.has_view() || replaced()) return Announcement::kWithdrawn;
  return peers.isolated() ? Announcement::kLastResort : Announcement::kPreferred;
}

bool Forwarder::replaced() const {
  return std::ranges::none_of(parts_->neighbours(), [this](const ForwarderRecord& record) {
    return record.node.id == parts_->node.self.id;
  });
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
bool Forwarder::is_known_to_a_quorum() const { return true; }
// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
bool Forwarder::in_large_fabric() const { return false; }

void Forwarder::on_overload() {}

void Forwarder::before_rest() { parts_->node.transport.flush_before_rest(); }

void Forwarder::on_backlog() {}

ForwarderStatus Forwarder::status() const {
  const Node& node = parts_->node;
  const Membership& membership = *node.peers.membership();
  ForwarderStatus status{.self = node.self,
                         .announcement = announcement(),
                         .revision = membership.revision,
                         .cached_routes = parts_->steerer.size(),
                         .counters = node.counters};
  for (SiteId id = 0; id < node.settings.sites; ++id) {
    const SiteState& site = node.peers.site(id);
    status.sites.push_back({node.peers.site_health(id), site.view.next_hop, site.round_trip,
                            site.view.settled >= newest_seating(membership)});
    for (const HostRecord& host : *membership.sites[id].hosts) {
      ++status.hosts;
      status.hosts_accepting += std::ranges::any_of(host.backends, [&](const BackendRecord& backend) {
        return node.peers.accepts(host.node.id, backend.service);
      });
    }
  }
  for (uint32_t shard = 0; shard < node.settings.shards; ++shard)
    status.seats += parts_->seats.mine(static_cast<ShardId>(shard)) ? 1 : 0;
  status.seats_caught_up = status.seats;
  return status;
}

ShardId Forwarder::shard_of(const Flow& flow) const { return parts_->node.hasher.key(flow).shard; }

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
std::vector<VoteStatus> Forwarder::votes(const Flow& /*flow*/) const { return {}; }

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
const EndingLog& Forwarder::resets() const {
  static const EndingLog kNone;
  return kNone;
}

const EndingLog& Forwarder::refusals() const { return resets(); }

}  // namespace ff
