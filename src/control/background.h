// One thread for a node's unhurried work: the admin port, health checks and reloads.
#pragma once

#include <spdlog/spdlog.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <thread>

namespace ff {

class Background {
 public:
  ~Background() { stop(); }

  // Tasks wait until then, so what they use can be made first.
  void start() {
    thread_ = std::thread([this] { run(); });
  }
  // After this nothing more runs, so what the tasks use can be destroyed.
  void stop() {
    io_.stop();
    if (thread_.joinable()) thread_.join();
  }

  template <typename Task>
  void post(Task task) {
    boost::asio::post(io_, std::move(task));
  }
  boost::asio::io_context& io() { return io_; }

 private:
  // A failure in this work must not take the packet thread down with it.
  void run() {
    while (!io_.stopped()) {
      try {
        io_.run();
      } catch (const std::exception& error) {
        spdlog::error("a background task failed: {}", error.what());
      }
    }
  }

  boost::asio::io_context io_;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> busy_{io_.get_executor()};
  std::thread thread_;
};

}  // namespace ff
