// Three sites with a forwarder and a host each, joined by a queue that a fuzzer or a test may meddle with.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "fabric/agent.h"
#include "fabric/forwarder.h"
#include "wire/datagram.h"

namespace ff::fuzzing {

constexpr SiteId kSites = 3;
constexpr Time kStart{1000s};

inline Settings small_settings() {
  const Service service{"game",
                        {IpAddress::parse("198.51.100.1").value(), IpAddress::parse("2001:db8::1").value()},
                        {Protocol::kTcp, Protocol::kUdp},
                        {{1, 100}}};
  const Service chat{"chat", {service.addresses.front()}, {Protocol::kTcp}, {{200, 209}, {300, 300}}};
  return {.sites = kSites,
          .services = {service, chat},
          .keys = {1, {ClusterKey{1}}},
          .shards = 4,
          .max_flows = 6};
}

// Forwarders have the ids 1 to 3, and hosts 4 to 6.
inline NodeInfo node_info(uint32_t id) {
  const Endpoint address{IpAddress::v4(0xc0000201), static_cast<uint16_t>(id)};
  return {NodeId{id}, static_cast<SiteId>((id - 1) % kSites), address, address};
}

// Memory for an agent's table.
struct alignas(64) TableMemory {
  std::array<uint8_t, 2048> bytes{};
};

class Unplugged : public ForwarderPorts, public AgentPorts {
 public:
  void knock(const Endpoint& /*to*/, Bytes /*datagram*/) override {}
  void send_datagram(const Endpoint& /*to*/, Bytes /*datagram*/) override {}
  void send_to_player(const IpAddress& /*player*/, Bytes /*packet*/) override {}
  bool reserve_table(Bytes /*part*/) override { return true; }
  const HoldMemory* kernel_holds() override { return nullptr; }
  bool loses_packets_unseen() override { return false; }
  bool routes_by_player() override { return false; }
  std::vector<Flow> take_unreached_flows() override { return {}; }
  bool take_no_socket(const Flow& /*flow*/) override { return false; }
  void send_to_server(uint16_t /*backend*/, Bytes /*packet*/) override {}
  LedgerMemory* ledger() override { return nullptr; }
  void change_membership(const MembershipChange& /*change*/) override {}
};

class SmallFabric final : Unplugged {
 public:
  struct InFlight {
    Header header;
    std::vector<uint8_t> body;
  };

  // Returns when the fabric takes connections.
  SmallFabric();

  void from_player(SiteId site, Bytes packet);
  void from_servers(MutableBytes packet);
  void from_server(SiteId site, MutableBytes packet) { agents_[site]->on_server_packet(packet, now_); }
  // Each is sealed with the fabric's key as it is delivered.
  std::deque<InFlight>& in_flight() { return in_flight_; }

  void run_for(Duration span);
  void freeze_for(Duration span) { now_ += span; }
  void restart_agent(SiteId site);
  // The new host alone reads the registration that has given it the last one's id.
  void reboot_host_with_its_id(SiteId site);
  void replace_forwarder(SiteId site);
  void retire_host(SiteId site);
  // The host falls silent, and nobody is told.
  void cut_off_host(SiteId site) { cut_off_ = node_info(1 + kSites + site).id; }
  // Does as etcd would with the retirements that the forwarders have asked for.
  void apply_retirements();
  // On every host, backends 0 and 1 serve "game" and backend 2 serves "chat".
  void set_accepting(SiteId site, bool accepting);
  void set_backends(SiteId site, std::vector<LocalBackend> backends) {
    agents_[site]->set_backends(std::move(backends));
  }

  Bytes table(SiteId site) const { return tables_[site].bytes; }
  const Agent& agent(SiteId site) const { return *agents_[site]; }
  Agent& agent(SiteId site) { return *agents_[site]; }
  const Forwarder& forwarder(SiteId site) const { return *forwarders_[site]; }

  std::function<void(Bytes)> on_player_packet = [](Bytes) {};
  std::function<void(uint16_t, Bytes)> on_server_packet = [](uint16_t, Bytes) {};
  std::function<bool(const Flow&)> has_met_closed_port = [](const Flow&) { return false; };
  std::vector<Flow> unreached;  // For the next agent that asks.

 private:
  void knock(const Endpoint& /*to*/, Bytes /*datagram*/) override {}
  void send_datagram(const Endpoint& to, Bytes datagram) override;
  void send_to_player(const IpAddress& player, Bytes packet) override;
  void send_to_server(uint16_t backend, Bytes packet) override;
  bool take_no_socket(const Flow& flow) override { return has_met_closed_port(flow); }
  std::vector<Flow> take_unreached_flows() override { return std::exchange(unreached, {}); }
  void change_membership(const MembershipChange& change) override;

  void seat(const NodeInfo& forwarder);
  void publish();
  void deliver(InFlight& letter);
  Time tick_all();

  Settings settings_ = small_settings();
  Sealer sealer_{settings_.keys.cluster};
  std::map<std::tuple<NodeId, NodeId, Channel>, uint64_t> sequences_;  // A gap would pass for a loss.
  Time now_ = kStart;
  std::deque<InFlight> in_flight_;
  NodeId cut_off_ = NodeId::kNone;
  std::optional<MembershipChange> asked_;
  Membership next_;
  std::shared_ptr<const Membership> published_;
  SiteId rebooted_ = kSites;
  std::array<TableMemory, kSites> tables_;
  std::array<std::optional<Forwarder>, kSites> forwarders_;
  std::array<std::optional<Agent>, kSites> agents_;
};

}  // namespace ff::fuzzing
