// Takes the place of the product's Agent: the same heartbeats, and no gate. It delivers whatever it gets.
#include "fabric/agent.h"

#include "fabric/cluster/member.h"
#include "fabric/dispatcher.h"
#include "fabric/placement/backends.h"
#include "fabric/placement/claims_read.h"
#include "fabric/tables/hold.h"
#include "packet/parse.h"

namespace ff {

struct Agent::Parts {
  Parts(Settings settings, const NodeInfo& self, AgentPorts& outside, Time now)
      : node(std::move(settings), self, 0, outside, now), ports(outside) {}

  void on(Peer& from, const msg::View& view) { member.on_view(from, view); }
  void on(Peer& /*from*/, const msg::Data& data) {
    const Packet packet = parse_packet(data.packet, Direction::kToServer);
    const std::optional<uint16_t> backend = backend_of(packet.flow);
    node.counters.add(backend ? Counter::kDelivered : Counter::kDropNoService);
    if (backend) ports.send_to_server(*backend, packet.bytes);
  }

  std::optional<uint16_t> backend_of(const Flow& flow) const {
    const std::optional<ServiceId> service = find_service(node.settings.services, flow);
    return service ? backends.pick(*service, flow.service.port, node.hasher.key(flow).position())
                   : std::nullopt;
  }

  Node node;
  Dispatcher<Parts> dispatcher{node, *this};
  AgentPorts& ports;
  Backends backends;
  Member member{node, true};
};

// It keeps no table, but the node maps a file for one.
size_t Agent::table_bytes(const Settings& /*settings*/) { return 4096; }

std::optional<NodeId> Agent::table_owner(Bytes /*table*/) { return std::nullopt; }

std::array<Bytes, 2> Agent::fixed_parts(const Settings& /*settings*/, Bytes /*table*/) { return {}; }

std::span<Hold> Agent::holds_in(const Settings& /*settings*/, MutableBytes /*table*/) { return {}; }

bool Agent::holds_nothing(const Settings& /*settings*/, Bytes /*table*/) { return true; }

std::shared_ptr<HoldPreview> Agent::preview(const Settings& /*settings*/, Bytes /*table*/) { return nullptr; }

Agent::Agent(const Settings& settings, const NodeInfo& self, MutableBytes /*table*/, AgentPorts& ports,
             Time now, HoldPreview* /*preview*/)
    : parts_(std::make_unique<Parts>(settings, self, ports, now)) {}

Agent::~Agent() = default;

void Agent::set_backends(std::vector<LocalBackend> backends) {
  parts_->backends.set(backends, parts_->node.now());
  parts_->member.hurry();
}

void Agent::set_fault(std::string_view /*reason*/) {}
void Agent::set_recorded_addresses(const std::vector<IpAddress>& /*addresses*/) {}
void Agent::recall_blocks(const std::shared_ptr<const Blocks>& /*blocks*/) {}
void Agent::on_lost_resets() {}
// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
Hold* Agent::find_hold(const Flow& /*flow*/) { return nullptr; }

void Agent::on_vanished_server(const Flow& /*flow*/) {}
void Agent::on_overload() {}
void Agent::on_news(std::span<const HoldNews> /*news*/, Time /*now*/) {}
void Agent::before_rest() { parts_->node.transport.flush_before_rest(); }

LiveServices& Agent::services() { return parts_->node.services; }

void Agent::set_cluster_keys(const std::vector<ClusterKey>& keys) { parts_->node.transport.set_keys(keys); }

void Agent::on_datagrams(std::span<const Bytes> datagrams, Time now) {
  parts_->node.clocks.advance(now);
  parts_->dispatcher.receive(datagrams);
}

void Agent::on_server_packets(std::span<const MutableBytes> packets, Time /*now*/) {
  for (const Bytes packet : packets) {
    const Packet reply = parse_packet(packet, Direction::kToClient);
    const bool whole = reply.kind < PacketKind::kTruncated;
    parts_->node.counters.add(whole ? Counter::kReplies : Counter::kDropMalformed);
    if (whole) parts_->ports.send_to_player(reply.flow.client.address, reply.bytes);
  }
}

void Agent::on_membership(std::shared_ptr<const Membership> membership, Time now) {
  Node& node = parts_->node;
  node.clocks.advance(now);
  if (membership->revision < registered_at(node.self.id)) return;
  node.transport.flush_all();
  node.peers.on_membership(std::move(membership));
}

Time Agent::tick(Time now) {
  parts_->node.clocks.advance(now);
  if (parts_->member.beat_due()) parts_->member.beat({.closed = parts_->backends.closed()});
  return std::min(parts_->member.next_beat(), parts_->node.transport.flush());
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
void Agent::serialize(Archive& /*archive*/) { throw std::runtime_error("this design cannot hand over"); }

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
bool Agent::beat_if_late(Time /*now*/) { return false; }

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
LeaseNeed Agent::lease_need() const { return LeaseNeed::kNoChange; }

ClaimsRead Agent::claims_read() const { return ff::claims_read(parts_->node); }

void Agent::end_udp_flows(uint16_t /*backend*/, std::span<const uint16_t> /*sorted_ports*/) {}

void Agent::on_lease(Time /*asked_at*/, Time /*now*/) {}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
bool Agent::is_starting() const { return false; }

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
bool Agent::has_gone_deaf() const { return false; }

void Agent::check_table() {}

void Agent::doubt_table(Time /*last_run*/) {}

void Agent::set_replies_may_be_old(bool /*may_be*/) {}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
bool Agent::trusts_table() const { return true; }

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
bool Agent::finished() const { return false; }

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
std::string_view Agent::reply_fault() const { return {}; }
// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
bool Agent::replies_seem_lost() const { return false; }
// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
bool Agent::in_large_fabric() const { return false; }

std::span<const Hold> Agent::records() const { return {}; }  // NOLINT(*-to-static)

HostSample Agent::sample() const { return {}; }  // NOLINT(*-to-static)

AgentStatus Agent::status() const {
  return {parts_->node.self, parts_->member.has_fresh_view(), 0,
          std::vector<size_t>(parts_->backends.count()), parts_->node.counters};
}

std::optional<uint16_t> Agent::backend_of(const Flow& flow) const { return parts_->backend_of(flow); }

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the product's interface.
const EndingLog& Agent::resets() const {
  static const EndingLog kNone;
  return kNone;
}

const EndingLog& Agent::refusals() const { return resets(); }

}  // namespace ff
