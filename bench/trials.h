// Offers a contestant packets at set rates, and counts what arrives whole at the sinks.
#pragma once

#include <mutex>
#include <optional>
#include <thread>

#include "bench/hosts.h"
#include "bench/senders.h"
#include "io/udp_socket.h"

namespace ff::bench {

// `trial(rate)` gives the rate that was reached, or nothing if too much was lost. Returns the best of them.
double find_highest_rate(double first_rate, absl::FunctionRef<std::optional<double>(double)> trial);

// The check for a datagram of frames.
void check_frames(const Population& population, Bytes datagram, Tally& tally, Hosts::Send answer);

class Trials {
 public:
  using Check = std::function<void(Bytes datagram, Tally& tally, Hosts::Send answer)>;

  // Each sink's thread gets its own copy of what `make_check` returns. Each of the contestant's
  // `cores` adds as many senders.
  Trials(const Population& population, decltype(Offer::make_sender) make_sender,
         const std::function<Check()>& make_check, size_t cores = 1);

  // Sends a packet of each flow, again and more slowly until they all arrive.
  void open_flows();
  // The same for a contestant that is slow to open flows: it never has many packets waiting.
  void open_flows_slowly() { pass_over_flows(true); }
  // For one that is then much faster, until it forgets a flow. From now on the flows take turns, so that all
  // of them stay in use.
  void keep_flows_open();
  // Packets a second, with under 0.1% lost. `recover` is called after each trial that overloads.
  double highest_pps(double first_pps, const std::function<void()>& recover = [] {});
  // One more trial. Returns the cores that a process used meanwhile, by its count of CPU seconds.
  double cores_used_at(double pps, const std::function<double()>& cpu_s);
  // Of the best trial.
  double packets_per_datagram() const { return packets_per_datagram_; }
  Duration longest_wait() const { return longest_wait_; }
  // The first rate, down from highest_pps() in steps of a tenth, at which under 0.1% are lost or late. 0 if
  // there is none.
  double highest_pps_in_time();

 private:
  struct Arrivals {
    Tally tally;
    Time last;
  };

  void sink(const std::stop_token& stop, UdpSocket socket, const Check& check);
  Arrivals await_arrivals();
  // The rate at the sinks, or nothing if too much was lost.
  std::optional<double> run(uint64_t count, double pps, const std::function<uint32_t(uint64_t)>& flow_at);

  // Sends a packet of each flow, as fast as they arrive.
  void pass_over_flows(bool forward);
  std::optional<double> run_at(double pps);

  Population population_;
  decltype(Offer::make_sender) make_sender_;
  size_t lanes_;
  size_t senders_;
  uint64_t sent_ = 0;
  bool flows_take_turns_ = false;
  double best_pps_ = 0;
  double packets_per_datagram_ = 0;
  Duration longest_wait_{};
  double last_missed_ = 0;  // The share of the last trial's packets that were lost or late.
  std::mutex mutex_;
  Arrivals arrivals_;
  std::vector<bool> seen_;  // By serial, in this trial.
  std::vector<std::jthread> sinks_;
};

}  // namespace ff::bench
