#include "control/admin/handover_watch.h"

#include <fcntl.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/read.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

namespace ff {

HandoverWatch::HandoverWatch(Background& background, const Config& config) : background_(background) {
  if (config.threads > 1) obstacle_ = "a forwarder with --threads cannot hand over: stop it and start it";
  if (config.is_supervised)
    obstacle_ = "this agent runs under --supervise: start the new container, or send the supervisor SIGUSR2";
}

AdminResponse HandoverWatch::serve(const AdminRequest& request) const {
  if (request.post) {
    if (!obstacle_.empty()) return {409, obstacle_ + "\n"};
    if (under_way_ > 0) return {409, "another handover is under way\n"};
    kill(getpid(), SIGUSR2);
  }
  const nlohmann::json state{
      {"process", getpid()},     {"version", FLOWFABRIC_VERSION}, {"has_taken_over", has_taken_over_},
      {"under_way", under_way_}, {"failures", failures_},         {"last_failure", failure_}};
  return {200, state.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n",
          "application/json"};
}

void HandoverWatch::follow(Descriptor report) {
  if (under_way_++ == 0) refusal_.clear();
  boost::asio::co_spawn(background_.io(), await_failure(std::move(report)), boost::asio::detached);
}

boost::asio::awaitable<void> HandoverWatch::await_failure(Descriptor report) {
  namespace asio = boost::asio;
  asio::posix::stream_descriptor stream(background_.io(), fcntl(report.get(), F_DUPFD_CLOEXEC, 0));
  std::string said;
  co_await asio::async_read(stream, asio::dynamic_buffer(said), asio::as_tuple(asio::use_awaitable));
  failure_ = said.empty() ? "the new process ended without a word" : "the new process says: " + said;
  if (!refusal_.empty()) failure_ += "\nthe running one says: " + refusal_;
  ++failures_;
  --under_way_;
}

}  // namespace ff
