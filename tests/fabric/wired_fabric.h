// Three sites with a real forwarder and agent each, on a wire that a test can tap and add to.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "fabric/messages.h"
#include "packet/build.h"
#include "tests/fuzz/small_fabric.h"

namespace ff {

using Owned = std::vector<uint8_t>;

Flow flow_from(uint16_t client_port, Protocol protocol, bool v4 = true);
Owned tcp_packet(const Flow& flow, const Segment& segment);
Owned udp_packet(const Flow& flow, size_t payload_bytes = 8);

// Its number is so high that the receiver takes no later datagram from that sender on that channel.
template <typename Message>
Owned seal(const ClusterKey& key, uint32_t from, uint32_t to, const Message& message) {
  const NodeInfo sender = fuzzing::node_info(from);
  Writer writer;
  begin_datagram(writer, sender.address);
  msg::write(writer, message);
  const Bytes sealed = Sealer({key}).seal(
      writer, {msg::kChannelOf<Message>, sender.site, NodeId{to}, uint64_t{1} << 50, sender.id});
  return {sealed.begin(), sealed.end()};
}

// A column is one forwarder and one host of every site.
struct Shape {
  uint32_t columns = 1;
  std::vector<std::vector<int>> round_trips_ms{{10, 10, 10}, {10, 10, 10}, {10, 10, 10}};

  uint32_t sites() const { return static_cast<uint32_t>(round_trips_ms.size()); }
  uint32_t forwarders() const { return columns * sites(); }
};

// Forwarders have the first ids, column by column, and hosts the next: 1 to 3 and 4 to 6 in the usual shape.
// Time moves in steps of 1 ms.
class WiredFabric final : fuzzing::Unplugged {
 public:
  static constexpr uint32_t kNodes = 2 * fuzzing::kSites;

  struct Sent {
    uint32_t to = 0;
    Owned bytes;
    Time at;
    Duration takes = 5ms;
    uint32_t host = 0;  // Of a packet for a server.
  };

  // Returns when the fabric takes connections.
  explicit WiredFabric(size_t max_flows = 50'000, std::optional<size_t> max_holds = std::nullopt,
                       Shape shape = {});

  void from_player(uint32_t id, Bytes packet);
  // The server accepts a SYN, with this ISN, and answers a datagram.
  void answer_as_server(const Packet& packet, uint32_t isn);
  void from_server(const Flow& flow, Owned packet);
  void deliver(uint32_t id, Bytes datagram);
  void run_for(Duration span);
  void set_keys(uint32_t id, const std::vector<ClusterKey>& keys);
  // New processes register with these forwarders' numbers and addresses. No seat moves, unless `seated`.
  void restart_forwarders(const std::vector<uint32_t>& ids, bool seated = false);
  // Likewise, but in an etcd of which the other nodes hear nothing.
  void restart_forwarder_apart(uint32_t id, std::shared_ptr<const Membership> its_own);
  // A new agent takes up the table, and nothing else.
  void crash_agent(uint32_t id);
  // Such an agent, which has yet to read etcd.
  std::unique_ptr<Agent> make_agent(uint32_t id, HoldPreview* preview = nullptr);
  // It registers anew, with a blank table, and all nodes but one forwarder read of that. Returns its new id.
  NodeId reboot_host(uint32_t id, uint32_t unaware_forwarder);
  // It stops for good, and all nodes read that it has lapsed.
  void lapse_host(uint32_t id);
  // Replaces the node by a successor. It calls `between_slices` after each slice but the last.
  // Returns how many slices that took.
  size_t hand_over(uint32_t id, const std::function<void()>& between_slices = [] {});

  const std::shared_ptr<const Membership>& membership() const { return membership_; }
  const Shape& shape() const { return shape_; }
  Forwarder& forwarder(uint32_t id) { return *forwarders_.at(id - 1); }
  std::unique_ptr<Agent>& agent(uint32_t id) { return agents_.at(id - 1 - shape_.forwarders()); }
  MutableBytes table(uint32_t id);
  size_t holds(uint32_t id) const { return agents_.at(id - 1 - shape_.forwarders())->status().holds; }
  // Over all nodes.
  uint64_t count(Counter counter) const;
  uint64_t count(std::string_view family) const;

  Settings settings = fuzzing::small_settings();
  Time now = fuzzing::kStart;
  std::set<uint32_t> frozen;     // These nodes neither run nor receive.
  std::set<uint32_t> paused;     // These do not run, and their datagrams wait for them.
  std::set<uint32_t> cut_off;    // These and the others do not hear each other.
  bool has_lossy_links = false;  // Between the agents and their servers.
  // If set, it takes the place of a forwarder's tick, and reads the datagrams that have come for it.
  std::function<void(uint32_t id, std::deque<Owned>& datagrams)> packet_loop;
  // If set, it takes the packets for players. `sender` is the node that is running, or 0 in a call of the
  // test's.
  std::function<void(uint32_t sender, Bytes packet)> way_out;
  std::vector<Sent> tapped;
  std::vector<Owned> to_players;
  std::vector<Sent> to_servers;

 private:
  void knock(const Endpoint& /*to*/, Bytes /*datagram*/) override {}
  void send_datagram(const Endpoint& to, Bytes datagram) override;
  void send_to_player(const IpAddress& player, Bytes packet) override;
  void send_to_server(uint16_t backend, Bytes packet) override;
  bool loses_packets_unseen() override { return has_lossy_links; }

  void run_node(uint32_t id);
  std::unique_ptr<Forwarder> make_forwarder(uint32_t id);
  Settings agent_settings() const;
  void brief(Agent& agent) const;

  Shape shape_;
  size_t max_holds_;
  uint32_t running_ = 0;
  uint32_t ingress_ = 0;  // Of the last player's packet.
  std::shared_ptr<const Membership> membership_;
  std::vector<std::deque<Owned>> unread_{2 * shape_.forwarders()};
  std::multimap<Time, size_t> arrivals_;  // Of `tapped`, like the next.
  size_t sent_off_ = 0;
  std::vector<std::vector<fuzzing::TableMemory>> tables_;
  std::vector<std::unique_ptr<Forwarder>> forwarders_;
  std::vector<std::unique_ptr<Agent>> agents_;
};

}  // namespace ff
