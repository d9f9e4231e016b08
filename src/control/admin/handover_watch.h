// The admin port's /handover: it starts a successor, and says what became of those that were started.
// Use it on the background thread.
#pragma once

#include <boost/asio/awaitable.hpp>

#include "control/admin/server.h"
#include "io/descriptor.h"

namespace ff {

class HandoverWatch {
 public:
  HandoverWatch(Background& background, const Config& config);

  AdminResponse serve(const AdminRequest& request) const;
  // A successor writes to the other end of `report` why it has failed. That end closes with the process.
  void follow(Descriptor report);
  // This process has called a handover off.
  void note_refusal(std::string why) { refusal_ = std::move(why); }
  void note_taken_over() { has_taken_over_ = true; }

 private:
  boost::asio::awaitable<void> await_failure(Descriptor report);

  Background& background_;
  std::string obstacle_;  // Why this node cannot start a successor.
  size_t under_way_ = 0;
  size_t failures_ = 0;
  std::string failure_;
  std::string refusal_;
  bool has_taken_over_ = false;
};

}  // namespace ff
