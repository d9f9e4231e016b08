// One worker's game servers. They tell the owner of each connection what they saw. No socket and no clock.
#pragma once

#include "lab/check/figures.h"
#include "lab/traffic/doubles.h"
#include "lab/traffic/progress.h"
#include "lab/traffic/slot_index.h"
#include "lab/traffic/talker.h"
#include "lab/traffic/wheel.h"
#include "lab/traffic/world.h"

namespace ff::lab {

class Servers {
 public:
  // `share` is this worker's part of all connections.
  Servers(const Plan& plan, double share, const World& world, Outlet& outlet, Time now);

  // It must stay valid until the next call.
  void set_world(const World& world) { world_ = &world; }
  // A packet that a host's agent hands to the server at `channel`. It may wait until the next advance().
  void receive(int host, uint16_t channel, Bytes packet, Time now);
  void advance(Time now);
  // Says the last word on up to `most` connections. Returns whether that was all.
  bool finish(uint32_t most);

  const Progress& progress() const { return progress_; }
  Figures& figures() { return figures_; }
  // By host, the new connections in each second of the timed part.
  const std::vector<std::vector<uint64_t>>& accepted() const { return accepted_; }

 private:
  struct alignas(64) Session {
    Alarm write_alarm;
    Alarm ends_alarm;
    Tuple tuple;
    ConnId conn = kNoConn;
    ServerId server = kNoServer;
    uint32_t later_packets = 0;
    uint16_t stream_errors = 0;
    uint8_t site = kNoSite;      // Where the packet that was sent last came in.
    uint32_t next_datagram = 0;  // See Doubles.
    uint32_t path_us = 0;        // From its client, through `site`.
    Time last_packet;
    Time last_sent;  // Of the packets that have come.
    Duration worst_delay{};
    Talker talker;
  };

  struct Handed {
    Message message;
    ServerId server = kNoServer;
  };

  // What a batch has brought through one site.
  struct Brought {
    uint64_t packets = 0;
    Duration worst_added_delay{};
  };

  static constexpr size_t kBatch = 256;

  uint32_t slot_of(const Handed& handed);
  bool handle_smoothly(uint32_t slot, const Handed& handed, Time now);
  void handle_waiting(Time now);
  void handle(const Handed& handed, Time now);
  void check_once(const Handed& handed, Session* session, Time now);
  void handle_unknown(const Handed& handed, Time now);
  void accept(const Handed& handed, Time now);
  void count_accepted(ServerId server, Time now);
  void count(Session& session, const Message& message, Time now);
  void report_packet(Observation::Kind kind, const Handed& handed, Time now);
  void update_rtt(Session& session);
  Payloads payloads_of(const Session& session) const;
  bool is_undisturbed(const Session& session, Time now) const;
  void ring(uint32_t slot, Time now);
  void apply(uint32_t slot, Time now);
  void note_delay(Session& session, Duration delay);
  void plot_batch(Time now);
  void send(ServerId server, const Message& message, Time now);
  void report_closed(const Session& session);
  void close(uint32_t slot);

  const Plan& plan_;
  const World* world_;
  Outlet& outlet_;
  uint64_t seed_;
  Slots<Session> sessions_;
  SlotIndex index_;
  SlotTimers<Session, &Session::write_alarm> write_timers_;
  SlotTimers<Session, &Session::ends_alarm> ends_timers_;
  std::array<Handed, kBatch> waiting_;
  size_t waiting_count_ = 0;
  std::array<Brought, kNoSite + 1> brought_;
  size_t strangers_ = 0;  // Half-open sessions of floods.
  uint32_t finished_ = 0;
  Doubles doubles_;
  Effects effects_;
  Progress progress_;
  Figures figures_;
  std::vector<std::vector<uint64_t>> accepted_;
  std::vector<uint8_t> buffer_;
};

}  // namespace ff::lab
