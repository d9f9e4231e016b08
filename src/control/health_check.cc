#include "control/health_check.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/experimental/awaitable_operators.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "control/asio_endpoint.h"

namespace ff {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::use_awaitable;
using asio::ip::tcp;
using asio::ip::udp;
using namespace asio::experimental::awaitable_operators;

// Why a check failed. Empty if it passed.
using Failure = asio::awaitable<std::string>;

Failure check_tcp(const CheckConfig& check) {
  tcp::socket socket(co_await asio::this_coro::executor);
  co_await socket.async_connect(asio_endpoint<tcp>(check.address), use_awaitable);
  if (check.kind == CheckKind::kTcp) co_return "";
  http::request<http::empty_body> request(http::verb::get, check.path, 11);
  request.set(http::field::host, check.address.to_string());
  request.keep_alive(false);
  co_await http::async_write(socket, request, use_awaitable);
  boost::beast::flat_buffer buffer;
  http::response_parser<http::string_body> parser;
  co_await http::async_read(socket, buffer, parser, use_awaitable);
  const unsigned status = parser.get().result_int();
  co_return http::to_status_class(status) == http::status_class::successful ? ""
                                                                            : fmt::format("HTTP {}", status);
}

Failure check_udp(const CheckConfig& check) {
  udp::socket socket(co_await asio::this_coro::executor);
  socket.connect(asio_endpoint<udp>(check.address));
  co_await socket.async_send(asio::buffer(check.send), use_awaitable);
  std::string answer(check.expect.size() + 1, '\0');
  answer.resize(co_await socket.async_receive(asio::buffer(answer), use_awaitable));
  co_return answer.starts_with(check.expect) ? "" : "an unexpected answer";
}

Failure check_unbounded(const CheckConfig& check) {
  try {
    if (check.kind == CheckKind::kUdp) co_return co_await check_udp(check);
    co_return co_await check_tcp(check);
  } catch (const boost::system::system_error& error) {
    co_return error.code().message();
  }
}

Failure check_once(const CheckConfig& check) {
  asio::steady_timer timer(co_await asio::this_coro::executor, check.timeout);
  const auto first = co_await (check_unbounded(check) || timer.async_wait(use_awaitable));
  co_return first.index() == 0 ? std::get<0>(first) : "no answer in time";
}

}  // namespace

struct HealthCheck::State {
  CheckConfig check;
  OnVerdict on_verdict;  // Empty once the check has been destroyed.
  std::optional<bool> healthy;
  int contrary_results = 0;

  void count(const std::string& failure) {
    const bool passed = failure.empty();
    contrary_results = healthy == passed ? 0 : contrary_results + 1;
    if (healthy && contrary_results < (passed ? check.rise : check.fall)) return;
    healthy = passed;
    contrary_results = 0;
    if (on_verdict) on_verdict(passed, failure);
  }

  static asio::awaitable<void> run(std::shared_ptr<State> self) {
    asio::steady_timer next(co_await asio::this_coro::executor);
    while (self->on_verdict) {
      next.expires_after(self->check.interval);
      self->count(co_await check_once(self->check));
      co_await next.async_wait(use_awaitable);
    }
  }
};

HealthCheck::HealthCheck(Background& background, const CheckConfig& config, OnVerdict on_verdict)
    : state_(std::make_shared<State>(config, std::move(on_verdict))) {
  asio::co_spawn(background.io(), State::run(state_), asio::detached);
}

HealthCheck::~HealthCheck() { state_->on_verdict = nullptr; }

}  // namespace ff
