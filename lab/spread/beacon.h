// What the machines of one drill tell each other, over UDP: the time, how far each has got, and which faults
// from outside have been seen. Each beats to the first machine, which answers for all. None tells another
// what to do.
#pragma once

#include <mutex>
#include <thread>

#include "io/udp_socket.h"
#include "lab/fleet/hosts.h"
#include "lab/spread/observer.h"

namespace ff::lab {

class Beacon {
 public:
  // Machines with another `run` are not heard. It sets lab_now() to the first machine's clock, and keeps it
  // so.
  Beacon(const Hosts& hosts, size_t machine, uint16_t port, uint64_t run, Observer observer);

  // This machine has come to the next meeting point.
  void arrive();
  // When the last living machine came there, once it has and the clock is set.
  std::optional<Time> met() const;
  // Throws if a machine has fallen silent without a reason.
  void check() const;

  // The scenario's time 0, from which faults are awaited.
  void set_zero(Time zero);
  std::vector<Time> sightings() const;
  // The most that this machine's clock can have differed from the first's, at the moments when that was
  // measured.
  Duration clock_error() const;

 private:
  struct Beat {
    uint64_t run = 0;
    uint32_t machine = 0;
    uint32_t arrivals = 0;
    Time sent;  // On the sender's own clock.
    LastHeard heard{};
  };
  struct Answer {
    uint64_t run = 0;
    Time echoed;
    Time now;
    uint32_t meetings = 0;
    uint32_t sightings = 0;
    Time met_at;
    std::array<Time, 2 * kMostOutsideFaults> seen_at{};
  };
  struct Peer {
    uint32_t arrivals = 0;
    Time heard;
  };
  struct Sample {
    Duration round_trip = Duration::max();
    Duration offset{};
  };

  void serve(const std::stop_token& stop);
  void beat();
  void hear(const Beat& beat);
  void hear(const Answer& answer);
  void sum_up();
  void adjust_clock();
  bool is_dark(size_t machine) const;

  const Hosts& hosts_;
  const size_t machine_;
  const uint16_t port_;
  UdpSocket socket_;

  mutable std::mutex mutex_;
  Beat own_;
  Answer latest_;
  Time answered_;
  Sample best_;  // Since the clock was last adjusted.
  int samples_ = 0;
  bool has_clock_ = false;
  Duration clock_error_{};
  // The first machine's.
  std::vector<Peer> peers_;
  Observer observer_;
  Time zero_ = kNever;

  std::jthread thread_;
};

}  // namespace ff::lab
