// Writes a line of JSON for each connection that the node has reset, refused or seen ended. The packet thread
// only copies the newest of its endings, and only when the last ones have been written. So a slow disk costs
// lines, which are counted, and never delays a packet.
#pragma once

#include <boost/asio/steady_timer.hpp>

#include "control/admin/endings.h"
#include "control/background.h"
#include "control/config/config.h"

namespace ff {

class FlowLog {
 public:
  // `wake` makes the packet thread call collect().
  explicit FlowLog(std::function<void()> wake) : wake_(std::move(wake)) {}
  ~FlowLog() { writer_.stop(); }

  void collect(std::span<const EndingLog* const> logs, const std::shared_ptr<const Config>& config,
               const std::shared_ptr<const Membership>& membership);
  uint64_t left_out() const { return left_out_; }

 private:
  void write(const std::vector<Ending>& endings, const Config& config);

  std::function<void()> wake_;
  bool has_started_ = false;
  std::atomic<bool> is_busy_ = false;
  std::atomic<uint64_t> left_out_ = 0;

  // The writer's.
  Background writer_;
  boost::asio::steady_timer rest_{writer_.io()};
  HostNames host_names_;
  bool has_warned_ = false;
};

}  // namespace ff
