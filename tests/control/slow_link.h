// A TCP relay on loopback that delivers the server's bytes late.
#pragma once

#include <absl/strings/match.h>

#include <atomic>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>

#include "control/asio_endpoint.h"
#include "control/background.h"
#include "tests/control/fixtures.h"

namespace ff::test {

class SlowLink {
 public:
  SlowLink(const Endpoint& server, Duration delay) : server_(server), delay_(delay) {
    boost::asio::co_spawn(background_.io(), accept(), boost::asio::detached);
    background_.start();
  }
  ~SlowLink() { background_.stop(); }

  std::string url() const { return "http://" + address_.to_string(); }
  // From now on the server is like a member of etcd whose disk hangs: it answers only what needs no quorum.
  void stall() { is_stalled_ = true; }
  // From now on a request for the list of members gets no answer, or its connection is closed.
  void lose_member_lists(bool closes) { lists_ = closes ? Lists::kClosed : Lists::kLost; }
  // From now on it gets 429, as from a proxy that limits requests.
  void put_off_member_lists() { lists_ = Lists::kPutOff; }
  // The open connections pass nothing more, like those of a proxy whose server has lost power.
  void silence() { ++silences_; }
  // From now on no new watch gets an answer, as through a proxy that waits for the end of each.
  void hold_back_watches() { holds_back_watches_ = true; }
  size_t watches() const { return watches_; }
  // Another server has the address from now on, and the old connections end.
  void lead_to(const Endpoint& server) {
    background_.post([this, server] {
      server_ = server;
      for (const auto& client : std::exchange(clients_, {})) {
        if (const Socket open = client.lock()) open->close();
      }
    });
  }

 private:
  using Tcp = boost::asio::ip::tcp;
  using Socket = std::shared_ptr<Tcp::socket>;
  enum class Lists : uint8_t { kPassed, kLost, kClosed, kPutOff };

  // `needs_disk` is about the connection's last request.
  boost::asio::awaitable<void> copy(Socket from, Socket to, bool is_answer,
                                    std::shared_ptr<bool> needs_disk) {
    const Duration delay = is_answer ? delay_ : 0s;
    const unsigned silences = silences_;
    for (std::string bytes(1 << 16, '\0');;) {
      const size_t size =
          co_await from->async_read_some(boost::asio::buffer(bytes), boost::asio::use_awaitable);
      if (lists_ != Lists::kPassed && absl::StrContains(bytes.substr(0, size), "/member/list")) {
        constexpr std::string_view kBusy = "HTTP/1.1 429 Too Many Requests\r\nConnection: close\r\n\r\n";
        if (lists_ == Lists::kPutOff) boost::asio::write(*from, boost::asio::buffer(kBusy));
        if (lists_ != Lists::kLost) from->close();
        co_return;
      }
      const bool is_watch = absl::StrContains(bytes.substr(0, size), "/v3/watch");
      if (is_watch) ++watches_;
      if (silences != silences_ || (is_watch && holds_back_watches_)) continue;
      if (!is_answer) *needs_disk = !absl::StrContains(bytes.substr(0, size), R"("serializable":true)");
      if (is_answer && *needs_disk && is_stalled_) continue;
      const auto timer = std::make_shared<boost::asio::steady_timer>(from->get_executor(), delay);
      timer->async_wait([timer, to, late = bytes.substr(0, size)](boost::system::error_code error) {
        boost::asio::write(*to, boost::asio::buffer(late), error);
      });
    }
  }

  boost::asio::awaitable<void> accept() {
    for (;;) {
      const auto client =
          std::make_shared<Tcp::socket>(co_await acceptor_.async_accept(boost::asio::use_awaitable));
      const auto server = std::make_shared<Tcp::socket>(background_.io());
      boost::system::error_code refused;
      if (server->connect(asio_endpoint<Tcp>(server_), refused)) continue;
      clients_.push_back(client);
      const auto needs_disk = std::make_shared<bool>();
      boost::asio::co_spawn(background_.io(), copy(client, server, false, needs_disk), boost::asio::detached);
      boost::asio::co_spawn(background_.io(), copy(server, client, true, needs_disk), boost::asio::detached);
    }
  }

  Endpoint server_;
  Duration delay_;
  std::atomic<bool> is_stalled_ = false;
  std::atomic<unsigned> silences_ = 0;
  std::atomic<bool> holds_back_watches_ = false;
  std::atomic<size_t> watches_ = 0;
  std::atomic<Lists> lists_ = Lists::kPassed;
  Endpoint address_ = free_endpoint();
  Background background_;
  Tcp::acceptor acceptor_{background_.io(), asio_endpoint<Tcp>(address_)};
  std::vector<std::weak_ptr<Tcp::socket>> clients_;
};

}  // namespace ff::test
