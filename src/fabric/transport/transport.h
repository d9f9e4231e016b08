// Packs messages into sealed datagrams, one being filled for each peer and channel, and unpacks those that
// come. It relays for others, and has them relay where a path is broken. Messages to oneself skip the
// network.
#pragma once

#include <deque>
#include <functional>

#include "fabric/base/ports.h"
#include "fabric/transport/grid.h"
#include "fabric/transport/path_watch.h"
#include "packet/dscp.h"
#include "table/pacing.h"
#include "wire/datagram.h"
#include "wire/tunnel_tokens.h"

namespace ff {

struct Batch {
  Writer writer;
  Peer* to = nullptr;
  Channel channel = Channel::kTunnel;
  uint8_t dscp = 0;
  Batch* next = nullptr;  // For the same peer and channel.
  size_t empty_size = 0;
  size_t reports_end = 0;  // Up to here it holds only other paths' reports, which it relays.
  Time due{};
  bool relays = false;  // It holds messages whose next hop has been chosen, so it goes straight to `to`.
  bool urgent = false;
  bool by_lanes = true;

  bool empty() const { return writer.size() == empty_size; }
  Bytes messages() { return writer.bytes().subspan(empty_size); }
};

struct Letter {
  Peer* from = nullptr;
  bool relayed = false;
  Bytes body;
  Channel channel = Channel::kTable;
  // It has waited in the inbox for so long that its rounds have been won without this home, or soon end.
  bool stale = false;
  uint8_t dscp = 0;
};

class Transport {
 public:
  // `life` counts the processes that have used this node's id, so that sequence numbers never repeat.
  Transport(const Settings& settings, const NodeInfo& self, uint32_t life, const Clocks& clocks, Peers& peers,
            Lanes& lanes, Ports& ports, Counters& counters);

  template <typename Message>
  void send(Peer& to, const Message& message) {
    send(to, message, msg::is_urgent(message));
  }
  template <typename Message>
  void send(Peer& to, const Message& message, bool urgent) {
    uint8_t dscp = 0;
    if constexpr (kCarriesPacket<Message>) dscp = dscp_of(message.packet);
    Batch& batch = append(batch_for(to, msg::kChannelOf<Message>, dscp), message);
    batch.due = std::min(batch.due, clocks_.now() + msg::kPatience<Message>);
    batch.urgent |= urgent;
    if (kCarriesPacket<Message> && !settings_.bundle) dispatch(batch);
  }
  // For a flow-table message that must not wait behind the others.
  template <typename Message>
  void send_on(Channel channel, Peer& to, const Message& message) {
    append(batch_for(to, channel, 0), message).due = clocks_.now();
  }
  // At once, in a datagram of its own and by no lane, so that no busy forwarder holds it up.
  template <typename Message>
  void send_apart(Peer& to, const Message& message) {
    Batch& batch = batch_for(to, msg::kChannelOf<Message>, 0);
    if (!batch.empty()) dispatch(batch);
    batch.by_lanes = false;
    dispatch(append(batch, message));
  }
  // A message to a node that we do not know is lost.
  template <typename Message>
  void send(NodeId to, const Message& message) {
    if (Peer* peer = peers_.find(to)) send(*peer, message);
  }

  // The liveness messages that are queued for `to` go through `hop` as well.
  void copy_through(Peer& hop, Peer& to) {
    if (Batch& batch = batch_for(to, Channel::kLiveness, 0); !batch.empty()) relay_through(hop, batch);
  }

  // Sends what is due, at most once in `batch`, and returns when the rest will be.
  Time flush();
  // What that has kept back would otherwise wait out the whole rest.
  void flush_before_rest();
  void flush_urgent();
  void flush_all() { flush_until(Time::max()); }

  std::optional<Letter> open(Bytes datagram);
  void pass_on(const Letter& letter, const msg::Relay& relay);
  std::optional<Letter> unwrap(const Letter& letter, const msg::Relayed& relayed);
  std::optional<Letter> unwrap(const Letter& letter, const msg::Parcel& parcel);
  bool is_for_us(const msg::Parcel& parcel) const { return parcel.to == self_.id; }
  // A startup forwarder relays no parcels.
  void on_receipt(Peer& from, const msg::Receipt& receipt) {
    if (!is_startup_forwarder_) grid_.on_receipt(from, receipt);
  }
  // kNone unless the datagram is authentic, and was sent to this node's address.
  NodeId receiver_of(Bytes datagram);
  // The next of this node's messages to itself. They last until the next call.
  std::optional<Letter> take_own();

  // A startup forwarder cannot know how far its id's sequence numbers have come, so it takes its own from the
  // time. A node that has seen later ones tells it so.
  static uint64_t sequence_at(Duration wall_clock);
  void number_from(uint64_t sequence) { first_sequence_ = sequence; }
  // Where to go on, or 0 if the word may have been drawn by a copy of one of its own datagrams.
  uint64_t sequence_after(const Peer& from, const msg::Outdated& outdated) const;
  void speak_as_startup_forwarder() { is_startup_forwarder_ = true; }
  bool has_sent() const { return has_sent_; }

  void set_keys(const std::vector<ClusterKey>& keys) {
    sealer_.set_keys(keys);
    tokens_.set_keys(keys);
  }
  // For a node whose id outlives its process: `find_mark` gives a link's Peer::Link::mark, or null.
  void keep_marks(std::function<uint64_t*(NodeId, Channel)> find_mark) { find_mark_ = std::move(find_mark); }

  void ping(Peer& to) { transmit_empty(to, true); }
  // For a path that packets take without the transport.
  void ping(Peer& to, const msg::PortsUsed& question);
  // A retired host is no peer. At most once a millisecond.
  void tell_retired(NodeId host, const Endpoint& address);
  // Rule 10. A voucher is a forwarder whose word may keep a host running, though no report of it is read: a
  // monitor that has been removed, or a startup forwarder that gives reprieves. On the awake clock.
  Time voucher_heard_at() const { return voucher_heard_at_; }
  void note_voucher() { voucher_heard_at_ = clocks_.awake(); }
  const Endpoint& endpoint_of(const Peer& peer) const;
  const TunnelTokens& tokens() const { return tokens_; }

  const Paths& paths() const { return paths_; }
  PathWatch& watch() { return watch_; }
  // The largest player's packet whose datagram keeps within the limit, however it is relayed.
  size_t largest_packet() const;
  bool links_are_lossy() const { return watch_.copies().is_lossy(clocks_.now()); }
  bool loses_most() const { return watch_.loses_most(); }

  // After the peers.
  void serialize(Archive& archive);

 private:
  friend class Grid;
  friend class PathWatch;

  template <typename Message>
  static constexpr bool kCarriesPacket = requires(Message message) { Bytes{message.packet}; };

  // Inside a site nothing holds flow-table messages up, so they need no datagrams of their own. But nothing
  // that a startup forwarder tells a forwarder may pass for a sign of life from the process whose id it has.
  Batch& batch_for(Peer& to, Channel channel, uint8_t dscp) {
    if (channel == Channel::kTable && to.info.site == self_.site) channel = Channel::kTunnel;
    if (is_startup_forwarder_ && !to.is_host) [[unlikely]]
      channel = Channel::kTable;
    Batch* batch = to.links[static_cast<size_t>(channel)].batch;
    while (batch != nullptr && batch->dscp != dscp) batch = batch->next;
    return batch != nullptr ? *batch : begin(to, channel, dscp);
  }

  template <typename Message>
  Batch& append(Batch& batch, const Message& message) {
    const Writer::Mark before = batch.writer.mark();
    msg::write(batch.writer, message);
    if (batch.writer.size() > room_ && before.size > batch.empty_size) {
      batch.writer.rewind(before);
      dispatch(batch);
      msg::write(batch.writer, message);
    }
    return batch;
  }

  Batch& begin(Peer& to, Channel channel, uint8_t dscp);
  void restart(Batch& batch);
  // Sends the batch's messages, and leaves it open and empty.
  void dispatch(Batch& batch);
  void transmit(Batch& batch);
  bool should_ping(const Batch& batch);
  Header header_for(Peer& to, Channel channel);
  void seal_and_send(Batch& batch, bool pings);
  void transmit_empty(Peer& to, bool pings);
  void relay_through(Peer& hop, Batch& batch);
  void copy_heartbeats(Batch& batch);
  template <typename Envelope>
  void enclose(Peer& hop, uint8_t dscp, bool urgent, const Envelope& envelope);
  void enclose(Peer& hop, const msg::Parcel& parcel);
  Peer* grid_relay(const Batch& batch) const;
  msg::Address address_for(const Peer& hop, const Peer& to) const;
  Peer* learn(const msg::Address& address);
  Peer& next_hop(const Batch& batch) const;
  Peer& onward_hop(const Peer& last_hop, Peer& to, const msg::Relay& relay) const;
  // Straight there, and padded to `bytes`.
  void send_alone(Peer& to, const std::variant<msg::Probe, msg::Arrivals, msg::Way>& message,
                  size_t bytes = 0);
  void send_report(Peer& to, const msg::Arrivals& report, bool goes_round);
  bool answer_if_probe(Bytes datagram);
  bool is_to_our_address(const Header& header) const;
  void heed_outdated_sender(const Opened& datagram);
  template <typename Wanted>
  void dispatch_all(Wanted wanted);
  Time flush_until(Time limit);
  bool is_fresh(Peer& from, const Header& header);

  const Settings& settings_;
  NodeInfo self_;
  uint64_t first_sequence_;
  bool has_sent_ = false;
  bool is_startup_forwarder_ = false;
  const Clocks& clocks_;
  Peers& peers_;
  Lanes& lanes_;
  Ports& ports_;
  Counters& counters_;
  Sealer sealer_;
  TunnelTokens tokens_{settings_.keys.cluster};
  Paths paths_;
  PathWatch watch_{settings_, self_, clocks_, peers_, paths_, *this};
  Grid grid_{settings_, clocks_, peers_, lanes_, paths_, *this};
  size_t room_;  // For a batch that may yet be put in an envelope.
  size_t reports_sent_round_ = 0;
  TokenBucket spare_pings_{20, 20};
  Time voucher_heard_at_{};
  Time flushed_at_{};
  std::function<uint64_t*(NodeId, Channel)> find_mark_;
  std::vector<std::unique_ptr<Batch>> open_;
  std::vector<std::unique_ptr<Batch>> spare_;
  Batch empty_;
  std::vector<uint8_t> padded_;
  std::deque<std::vector<uint8_t>> own_;
  std::vector<uint8_t> own_taken_;
};

}  // namespace ff
