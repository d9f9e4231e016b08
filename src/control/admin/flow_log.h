// Writes a line of JSON for each connection that the node has reset, refused or seen ended. The packet thread
// only copies the newest of its endings, and only when the last ones have been written. So a slow disk costs
// lines, which are counted, and never delays a packet.
#pragma once

#include "control/admin/endings.h"
#include "control/config/config.h"

namespace ff {

class FlowLog {
 public:
  // `wake` makes the packet thread call collect().
  explicit FlowLog(std::function<void()> wake);
  // A write that hangs is left behind.
  ~FlowLog();

  void collect(std::span<const EndingLog* const> logs, const std::shared_ptr<const Config>& config,
               const std::shared_ptr<const Membership>& membership);
  uint64_t left_out() const;

 private:
  struct Writer;

  std::shared_ptr<Writer> writer_;
  bool has_started_ = false;
};

}  // namespace ff
