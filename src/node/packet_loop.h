// The packet thread's loop, the same for both roles: sleep, read both inputs in fair turns, tick, flush.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "control/control_plane.h"
#include "io/heap.h"
#include "io/knocks.h"
#include "io/pacer.h"
#include "io/poller.h"
#include "io/signals.h"
#include "io/udp_socket.h"
#include "node/backlog.h"
#include "node/former_address.h"
#include "node/handover.h"
#include "node/links.h"
#include "node/path_order.h"
#include "node/queue_watch.h"
#include "node/unread_datagrams.h"
#include "wire/channel.h"

namespace ff {

// Takes over the process's signals. Call it before any thread is started.
Signals node_signals();

class PacketLoop {
 public:
  class Reader {
   public:
    virtual ~Reader() = default;
    virtual void on_datagrams(std::span<const Bytes> datagrams, Time now) = 0;
    virtual void on_packets(const Link::Batch& batch, Time now) = 0;
    // Between the two, in a pass that may be long.
    virtual void send_urgent() {}
    // Before each batch. Returns whether it has queued a datagram that cannot wait for the pass to end.
    virtual bool beat_if_late(Time /*now*/) { return false; }
  };

  // What reads the inputs until the node is registered.
  class Interim : public Reader {
   public:
    // Returns when to be called again.
    virtual Time tick(Time now) = 0;
  };

  // A state machine and what surrounds it.
  class Node : public Reader, public Succession::Estate {
   public:
    // The control plane has something new.
    virtual void on_control(Time now) = 0;
    // SIGTERM or SIGINT.
    virtual void on_stop(Time now) = 0;
    // Packets for it may have been dropped, or have waited long.
    virtual void on_overload() {}
    // That is true of its fabric datagrams.
    virtual void on_backlog() {}
    // Returns when to be called again, or nothing to end the loop.
    virtual std::optional<Time> tick(Time now) = 0;
    // After a tick that has left nothing to do.
    virtual void before_rest() {}
    virtual bool in_large_fabric() const = 0;
  };

  // It binds the fabric's socket.
  PacketLoop(const Config& config, Link& link, Inheritance& inheritance, Signals signals);

  // For the control plane to call, from any thread.
  std::function<void()> waker() const;
  // Waits for the node's registration. Nothing if it was told to stop first. A successor also waits for a
  // membership, and throws once its `predecessor` gives up. With no `interim`, the inputs are left unread.
  std::optional<ControlPlane::Joined> join(ControlPlane& control,
                                           const std::optional<Predecessor>& predecessor,
                                           Interim* interim = nullptr);
  // One turn, with no wait. Returns when the next is due.
  Time serve(Interim& interim);
  enum class End : uint8_t { kByItself, kHandedOver };
  End run(Node& node, ControlPlane& control, Announcer* announcer = nullptr);

  void send_datagram(const Endpoint& to, Bytes datagram) {
    fabric_.send(to, datagram, datagram[kDscpOffset]);
  }
  void knock(const Endpoint& to, Bytes datagram);
  void flush();

 private:
  // When the next pass may begin.
  struct Rest {
    Time at_least{};
    Time unless_knocked{};
  };
  struct Pollers {
    Poller idle;     // Wakes for any input.
    Poller resting;  // Wakes for a knock.
  };

  // Returns whether the process was told to stop.
  bool take_signals(ControlPlane& control) const;
  void receive_datagrams(Time now);
  void read_datagrams(Reader& reader);
  bool is_fabric_drained() const { return unread_.empty() && fabric_.drained() && former_.drained(); }
  // Returns whether it left both empty.
  bool read_inputs(Reader& reader);
  void watch_queues(Node& node, bool drained, Time now);
  // Returns when it needs another pass.
  Time keep_order(Time began, bool drained, Time now);
  void note_pass(const Node& node, Time began, bool drained);
  Rest plan_rest(Time began);
  // Until the next pass. Returns the sources that are ready.
  std::span<const uint32_t> wait(Pollers& pollers, Rest rest, Time idle_until);
  std::span<const uint32_t> sleep_on(Poller& poller, Time until);
  ControlPlane::SocketDrops drops() const;
  void report_drops(Time now);

  Signals signals_;
  Doorbell doorbell_;
  UdpSocket fabric_;
  Knocks knocks_;
  FormerAddress former_;
  absl::flat_hash_set<Endpoint> knocked_;  // In this pass.
  bool has_urgent_ = false;                // Among the datagrams that are queued.
  UnreadDatagrams unread_;
  Backlog backlog_;
  Link& link_;
  Inheritance& inheritance_;
  Duration batch_;
  Pacer pacer_;
  PathOrder order_{batch_};
  // A node that serves a crowd, or has many peers and little for each, rests for longer unless one knocks.
  bool rests_long_ = false;
  Crowd crowd_;
  Pacer long_pacer_{Pacer::kLongGap, 2};
  bool busy_ = false;  // The last pass left no time to rest.
  size_t inputs_ = 0;  // The last pass's datagrams and packets.
  HeapTrimmer trimmer_;
  QueueWatch queues_;

  Duration turn_{};           // How long one input may be read while the other waits.
  int64_t destinations_ = 0;  // Of the last pass's fabric datagrams.
  uint64_t reported_drops_ = 0;
  Time report_at_;
};

}  // namespace ff
