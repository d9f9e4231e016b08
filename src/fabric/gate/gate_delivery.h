// A route is only a hint, so a packet that comes by one may be of another host's connection. Delivery checks
// each against its hold before a server sees it, and follows the replies, which give the hold its numbers.
#pragma once

#include "fabric/gate/coming_packets.h"
#include "fabric/gate/delivered_names.h"
#include "fabric/gate/gate_expiry.h"
#include "fabric/offload/traffic_meter.h"

namespace ff {

class GateDelivery {
 public:
  GateDelivery(const GateParts& parts, GateExpiry& expiry);

  void on_data(Peer& from, const msg::Data& data) {
    take(from.info, data.hold, coming_.take(data.packet, Direction::kToServer));
  }
  void on_named_data(Peer& from, const msg::NamedData& data);
  // A datagram from a forwarder's kernel that this host's has left to us.
  void on_tunnelled(Bytes datagram);
  void on_ports_used(Peer& from, const msg::PortsUsed& used);
  void on_server_packet(MutableBytes bytes);
  void set_replies_may_be_old(bool may_be) { replies_may_be_old_ = may_be; }
  void on_news(const HoldNews& news);
  // True if the packet names another server than the hold's. Its client has been refused then.
  bool turns_away_stranger(const Hold& hold, const Packet& packet);
  // The hold has taken the packet.
  void deliver(Hold& hold, const Packet& packet);

  ComingPackets& coming() { return coming_; }
  TrafficMeter& meter() { return meter_; }
  DeliveredNames& delivered() { return delivered_; }

 private:
  void take(const NodeInfo& from, HoldId route, const ComingPackets::Coming& coming);
  // False if the packet, which has come `at` that time, is of no connection that the hold has had.
  bool follow_client(NodeId from, Hold& hold, const Packet& packet, Time at);
  // The kernel has passed its handshake's last ACK.
  void open_as_answered(Hold& hold, Time at);
  void catch_up_if_opened(Hold& hold, const Packet& packet, Direction direction);
  void pass(const NodeInfo& from, Hold& hold, const Packet& packet, bool ends_handshake, bool hides_way);
  bool spares_cookie(const Hold& hold, const Packet& packet, bool ends_handshake);
  // False if the reply must not leave.
  bool follow_server(Hold& hold, const Packet& reply);
  void follow_reset(Hold& hold, const Packet& reset);

  Node& node_;
  AgentPorts& ports_;
  HoldTable& table_;
  LentHolds& lent_;
  HomeNotices& homes_;
  TcpRepair& tcp_;
  EndedFlows& ended_flows_;
  const Backends& backends_;
  GateExpiry& expiry_;
  ComingPackets coming_{node_.hasher, table_};
  DeliveredNames delivered_{node_};
  TrafficMeter meter_{node_, lent_.in_use() ? ports_.kernel_holds()->traffic : nullptr};
  std::vector<uint8_t> mended_;
  bool replies_may_be_old_ = false;
  IpAddress stranger_;  // Who is getting the fragments of a datagram that has no hold.
};

}  // namespace ff
