// A file system that is frozen or full can hold up a write for any time, and the players of an agent that
// waits for seconds are reset. So another thread does the writing. The caller waits for it, since a crash
// must lose nothing, but only for as long as a working disk takes.
#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>
#include <future>

#include "io/signals.h"
#include "packet/time.h"

namespace ff {

class DiskThread {
 public:
  DiskThread() {
    start_without_signals([this] { thread_ = std::make_unique<boost::asio::thread_pool>(1); });
  }
  ~DiskThread() { thread_->join(); }

  // Tasks run in order, and must not throw. False if this one is still to be done.
  bool run(std::function<void()> task) {
    constexpr Duration kPatience = 100ms;
    const Duration patience = is_behind() ? Duration{} : kPatience;
    last_ = boost::asio::post(*thread_, boost::asio::use_future(std::move(task)));
    return last_.wait_for(patience) == std::future_status::ready;
  }
  bool is_behind() const { return last_.valid() && last_.wait_for(0s) != std::future_status::ready; }
  void wait() const {
    if (last_.valid()) last_.wait();
  }

 private:
  std::unique_ptr<boost::asio::thread_pool> thread_;
  std::future<void> last_;
};

}  // namespace ff
