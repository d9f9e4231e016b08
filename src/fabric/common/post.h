// Packs messages into sealed datagrams, one being filled for each peer and channel, and unpacks those that
// come. It takes a cut link's datagrams round by a third site. Messages to oneself skip the network.
#pragma once

#include <deque>
#include <functional>

#include "fabric/common/peers.h"
#include "fabric/ports.h"
#include "wire/datagram.h"

namespace ff {

struct Batch {
  Writer writer;
  Peer* to = nullptr;
  Channel channel = Channel::kTunnel;
  size_t empty_size = 0;
  Time due{};
};

struct Letter {
  Peer* from = nullptr;
  bool relayed = false;
  Bytes body;
  Channel channel = Channel::kTable;
  // It has waited in the inbox for so long that its rounds have been won without this home, or soon end.
  bool stale = false;
};

class Post {
 public:
  // `life` counts the processes that have used this node's id, so that sequence numbers never repeat.
  Post(const Settings& settings, const NodeInfo& self, uint32_t life, const Clocks& clocks, Peers& peers,
       Ports& ports, Counters& counters);

  template <typename Message>
  void send(Peer& to, const Message& message) {
    if constexpr (requires { msg::shorten(message); }) {
      if (to.reads_short) return send(to, msg::shorten(message));
    }
    const bool alone =
        !settings_.bundle && msg::kIn<Message, msg::mp_list<msg::Data, msg::Admit, msg::Offer, msg::Ahead,
                                                            msg::Scattered, msg::Fragment, msg::Passed>>;
    Batch& batch = append(to, msg::kChannelOf<Message>, message);
    batch.due = std::min(batch.due, msg::kPatient<Message> ? clocks_.now() + kPatience : clocks_.now());
    if (alone) dispatch(batch);
  }
  // A message to a node that we do not know is lost.
  template <typename Message>
  void send(NodeId to, const Message& message) {
    if (Peer* peer = peers_.find(to)) send(*peer, message);
  }

  // Sends what is due, and returns when the rest will be.
  Time flush() { return flush_until(clocks_.now()); }
  void flush_all() { flush_until(Time::max()); }

  std::optional<Letter> open(Bytes datagram);
  // kNone unless the datagram is authentic.
  NodeId receiver_of(Bytes datagram);
  // The next of this node's messages to itself. They last until the next call.
  std::optional<Letter> take_own();

  // A caretaker cannot know how far its id's sequence numbers have come, so it takes its own from the time.
  static uint64_t sequence_at(Duration wall_clock);
  void number_from(uint64_t sequence) { first_sequence_ = sequence; }
  bool has_sent() const { return has_sent_; }

  void set_keys(const std::vector<ClusterKey>& keys) { sealer_.set_keys(keys); }
  // For a node whose id outlives its process: `find_mark` gives a link's Peer::Link::mark, or null.
  void keep_marks(std::function<uint64_t*(NodeId, Channel)> find_mark) { find_mark_ = std::move(find_mark); }

  void carry(Archive& archive) { archive(first_sequence_, own_); }

 private:
  static constexpr Duration kPatience = 4ms;

  template <typename Message>
  Batch& append(Peer& to, Channel channel, const Message& message) {
    Batch* open = to.links[static_cast<size_t>(channel)].batch;
    Batch& batch = open != nullptr ? *open : begin(to, channel);
    const Writer::Mark before = batch.writer.mark();
    msg::write(batch.writer, message);
    if (batch.writer.size() + kTagBytes > settings_.max_datagram && before.size > batch.empty_size) {
      batch.writer.rewind(before);
      dispatch(batch);
      msg::write(batch.writer, message);
    }
    return batch;
  }

  Batch& begin(Peer& to, Channel channel);
  // Sends the batch's messages, and leaves it open and empty.
  void dispatch(Batch& batch);
  void send_through(Peer& relay, Batch& batch);
  void send_through_others(const Peer& relay, Batch& batch);
  void restart(Batch& batch);
  Bytes seal(Batch& batch, SiteId via);
  Time flush_until(Time limit);
  bool is_fresh(Peer& from, const Header& header);

  const Settings& settings_;
  NodeInfo self_;
  uint64_t first_sequence_;
  bool has_sent_ = false;
  const Clocks& clocks_;
  Peers& peers_;
  Ports& ports_;
  Counters& counters_;
  Sealer sealer_;
  std::function<uint64_t*(NodeId, Channel)> find_mark_;
  std::vector<std::unique_ptr<Batch>> open_;
  std::vector<std::unique_ptr<Batch>> spare_;
  Batch wrapper_;
  std::deque<std::vector<uint8_t>> own_;
  std::vector<uint8_t> own_taken_;
};

}  // namespace ff
