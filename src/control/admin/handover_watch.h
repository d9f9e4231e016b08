// The admin port's /handover: it starts a successor, and says what became of those that were started.
// Use it on the background thread.
#pragma once

#include <boost/asio/awaitable.hpp>

#include "control/admin/server.h"
#include "io/descriptor.h"

namespace ff {

// A successor that a node has started tells it there why it has failed.
constexpr int kReportDescriptor = 3;

class HandoverWatch {
 public:
  HandoverWatch(Background& background, const Config& config);

  AdminResponse serve(const AdminRequest& request) const;
  // A successor writes to the other end of `report` why it has failed. That end closes with the process.
  // `other_end` is its inode.
  void follow(Descriptor report, ino_t other_end);
  // This process has called a handover off.
  void note_refusal(std::string why) { refusal_ = std::move(why); }
  // A successor has called. From then on it kills itself if it stands still.
  void note_call() { ++calls_; }
  void note_taken_over() { has_taken_over_ = true; }

 private:
  boost::asio::awaitable<void> await_failure(Descriptor report, ino_t other_end);

  Background& background_;
  std::string obstacle_;  // Why this node cannot start a successor.
  size_t under_way_ = 0;
  size_t calls_ = 0;
  size_t failures_ = 0;
  std::string failure_;
  std::string refusal_;
  bool has_taken_over_ = false;
};

}  // namespace ff
