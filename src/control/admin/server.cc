#include "control/admin/server.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <set>

#include "control/admin/signed_call.h"
#include "control/asio_endpoint.h"
#include "control/config/config.h"
#include "control/config/key_file.h"
#include "control/operate/admin_client.h"

namespace ff {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using Request = http::request<http::string_body>;
using Stream = boost::beast::tcp_stream;

constexpr size_t kMaxClients = 64;
// Claims that wait for etcd come on top, and are fewer than this, so they keep no renewal out.
constexpr size_t kMaxAnswering = 384;
constexpr size_t kMaxBodyBytes = 1024;
constexpr Duration kClientPatience = 10s;
constexpr Duration kAnswerPatience = 2s;
constexpr Duration kTimeToAsk = 500ms;
constexpr Duration kRoomPause = 5ms;
constexpr Duration kListenPause = 100ms;
constexpr uint64_t kFailuresBeforeWarning = 20;  // In an upgrade, the old process still has the port.
constexpr auto kNoThrow = asio::as_tuple(asio::use_awaitable);

// "Bearer TOKEN" for programs, or the password of Basic authentication for browsers.
std::string token_of(const Request& request) {
  const std::string header = request[http::field::authorization];
  absl::string_view rest = header;
  if (absl::ConsumePrefix(&rest, "Bearer ")) return std::string(rest);
  std::string pair;
  if (!absl::ConsumePrefix(&rest, "Basic ") || !absl::Base64Unescape(rest, &pair)) return "";
  return pair.substr(pair.find(':') + 1);
}

// A web page can point a name of its own at loopback, but the Host header then gives it away.
bool names_this_machine(const Request& request) {
  const std::string host = request[http::field::host];
  const std::string name = host.substr(0, host.rfind(':'));
  return name.empty() || name == "localhost" || name.starts_with('[') || IpAddress::parse(name);
}

std::string unescaped(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> plain(
      curl_easy_unescape(nullptr, text.c_str(), 0, nullptr), curl_free);
  return plain.get();
}

AdminRequest read_target(const Request& request) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(std::string(request.target()), absl::MaxSplits('?', 1));
  AdminRequest result{.post = request.method() == http::verb::post, .path = parts.first};
  for (const absl::string_view pair : absl::StrSplit(parts.second, '&', absl::SkipEmpty())) {
    const auto [name, value] =
        std::pair<std::string, std::string>(absl::StrSplit(pair, absl::MaxSplits('=', 1)));
    result.query.emplace(name, unescaped(value));
  }
  return result;
}

bool is_for_game_servers(const AdminRequest& request) {
  return request.is_about_claims() || request.path == "/server-id";
}

// As the options of `key token`.
std::string weakest_token_for(AdminRequest request) {
  if (!is_for_game_servers(request)) return request.post ? " --change" : "";
  const std::string& owner = request.query["owner"];
  return !owner.empty() && is_plain_name(owner) ? " --claim --owner " + owner : " --claim";
}

http::response<http::string_body> to_http(AdminResponse answer) {
  http::response<http::string_body> response;
  response.result(answer.status);
  response.set(http::field::content_type, answer.type);
  response.set(http::field::cache_control, "no-store");
  response.set("X-Content-Type-Options", "nosniff");
  response.set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'");
  if (response.result() == http::status::unauthorized) {
    response.set(http::field::www_authenticate, "Basic realm=\"flowfabric\"");
  }
  response.keep_alive(false);
  response.body() = std::move(answer.body);
  response.prepare_payload();
  return response;
}

// Since the client connected, or last got a part of its answer. Its time in the kernel's queue counts, so a
// long queue of idle ones is soon worked off.
Duration unanswered_for(Stream& stream) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(stream.socket().native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) < 0)
    return Duration::max();
  return 1ms * info.tcpi_last_data_sent;
}

}  // namespace

struct AdminServer::Listener : std::enable_shared_from_this<Listener> {
  Listener(asio::io_context& io, const Endpoint& own_address, Handler own_handler)
      : address(own_address), handler(std::move(own_handler)), acceptor(io) {}

  bool allows(const Request& request) const {
    if (request.method() == http::verb::get && is_loopback(address.address) && names_this_machine(request))
      return true;
    const std::string offered = token_of(request);
    const auto is_offered = [&](const std::string& token) { return is_same_secret(token, offered); };
    const std::string service = service_in_token(offered);
    AdminRequest target = read_target(request);
    const std::string& owner = target.query["owner"];
    return std::ranges::any_of(keys, [&](const ClusterKey& key) {
      if (is_offered(change_token(key))) return true;
      if (!target.post && is_offered(read_token(key))) return true;
      if (!is_for_game_servers(target)) return false;
      if (!service.empty())
        return is_offered(services_token(key, service, "")) ||
               is_offered(services_token(key, service, owner));
      return is_offered(claim_token(key)) || (!owner.empty() && is_offered(owners_token(key, owner)));
    });
  }

  std::optional<SignedCall> signed_call(const Request& request) const {
    const std::string header = request[http::field::authorization];
    if (!header.starts_with(kSignedScheme)) return std::nullopt;
    const std::pair<std::string, std::string> offered =
        absl::StrSplit(header.substr(kSignedScheme.size()), ' ');
    std::vector<ClusterKey> signers = keys;
    if (request.method() == http::verb::get)
      std::ranges::transform(keys, std::back_inserter(signers),
                             [](const auto& key) { return readers_key(read_token(key)); });
    for (const ClusterKey& key : signers) {
      for (const Endpoint& admin : reached_at) {
        SignedCall call{key,
                        admin,
                        challenge,
                        offered.first,
                        request.method() == http::verb::post,
                        std::string(request.target())};
        if (is_same_secret(call.request_signature(), offered.second)) return call;
      }
    }
    return std::nullopt;
  }

  bool try_listening() {
    try {
      acceptor = tcp::acceptor(acceptor.get_executor(), asio_endpoint<tcp>(address));
      return true;
    } catch (const boost::system::system_error& error) {
      if (++failures == kFailuresBeforeWarning) {
        spdlog::warn("cannot open the admin port {} yet: {}", address.to_string(), error.code().message());
      }
      return false;
    }
  }

  asio::awaitable<AdminResponse> answer(const Request& request) {
    if (std::string(request.target()) == kChallengePath) co_return AdminResponse{200, challenge};
    const std::optional<SignedCall> call = signed_call(request);
    if (only_signed_questions && (!call || call->post))
      co_return AdminResponse{403, "This address answers only the questions of flowfabric's commands.\n"};
    if (call) {
      const bool has_fabrics_key = std::ranges::count(keys, call->key) > 0;
      AdminResponse response = co_await handle(request, /*is_signed=*/has_fabrics_key);
      response.body.insert(0, call->answer_signature(response.status, response.body));
      co_return response;
    }
    if (!allows(request)) {
      co_return AdminResponse{401, fmt::format("This needs the token that `flowfabric key token{}` prints.\n",
                                               weakest_token_for(read_target(request)))};
    }
    co_return co_await handle(request, /*is_signed=*/false);
  }

  asio::awaitable<AdminResponse> handle(const Request& request, bool is_signed) {
    struct Pending {
      asio::steady_timer timer;
      std::optional<AdminResponse> response;
    };
    const auto pending =
        std::make_shared<Pending>(asio::steady_timer(acceptor.get_executor(), kAnswerPatience));
    AdminRequest target = read_target(request);
    target.is_signed = is_signed;
    target.only_service = service_in_token(token_of(request));
    handler(target, [pending](AdminResponse response) {
      pending->response = std::move(response);
      pending->timer.cancel();
    });
    if (!pending->response) co_await pending->timer.async_wait(kNoThrow);
    co_return pending->response.value_or(AdminResponse{503, "The node is not serving.\n"});
  }

  static asio::awaitable<void> serve(std::shared_ptr<Listener> self, std::shared_ptr<Stream> stream) {
    const absl::Cleanup leave = [&] {
      self->clients.remove(stream);
      self->answering.erase(stream);
    };
    stream->expires_after(kClientPatience);
    boost::beast::flat_buffer buffer;
    http::request_parser<http::string_body> parser;
    parser.body_limit(kMaxBodyBytes);
    co_await http::async_read(*stream, buffer, parser, asio::use_awaitable);
    self->answering.insert(stream);
    const auto response = to_http(co_await self->answer(parser.get()));
    self->answering.erase(stream);
    co_await http::async_write(*stream, response, asio::use_awaitable);
  }

  static asio::awaitable<void> accept(std::shared_ptr<Listener> self) {
    asio::steady_timer pause(self->acceptor.get_executor());
    for (;;) {
      while (self->clients.size() >= kMaxClients + std::min(self->answering.size(), kMaxAnswering)) {
        // First, so that the requests that have come are read.
        pause.expires_after(kRoomPause);
        co_await pause.async_wait(asio::use_awaitable);
        self->close_idle_clients();
      }
      if (self->acceptor.is_open() || self->try_listening()) {
        auto [error, socket] = co_await self->acceptor.async_accept(kNoThrow);
        if (!error) {
          self->admit(std::move(socket));
          continue;
        }
      }
      pause.expires_after(kListenPause);
      co_await pause.async_wait(asio::use_awaitable);
    }
  }

  // So that they cannot lock the port. One whose request is being carried out must learn how that ended.
  void close_idle_clients() {
    clients.remove_if([&](const std::shared_ptr<Stream>& client) {
      if (answering.contains(client) || unanswered_for(*client) < kTimeToAsk) return false;
      client->close();
      return true;
    });
  }

  void admit(tcp::socket socket) {
    clients.push_back(std::make_shared<Stream>(std::move(socket)));
    asio::co_spawn(acceptor.get_executor(), serve(shared_from_this(), clients.back()), asio::detached);
  }

  Endpoint address;
  std::array<Endpoint, 2> reached_at;  // From this site, and from the others.
  const std::string challenge = fresh_nonce();
  bool only_signed_questions = false;
  Handler handler;
  tcp::acceptor acceptor;
  std::vector<ClusterKey> keys;
  std::list<std::shared_ptr<Stream>> clients;
  std::set<std::shared_ptr<Stream>> answering;
  uint64_t failures = 0;
};

AdminServer::AdminServer(Background& background, const Endpoint& address, const Config& config,
                         const Handler& handler) {
  const auto listen = [&](const Endpoint& at, const Endpoint& advertised, bool only_questions) {
    const auto listener = listeners_.emplace_back(std::make_shared<Listener>(background.io(), at, handler));
    listener->reached_at = {reachable_admin(advertised, config.node.address),
                            reachable_admin(advertised, config.node.wan_address)};
    listener->only_signed_questions = only_questions;
    listener->keys = config.settings.keys.cluster;
    listener->try_listening();
    asio::co_spawn(background.io(), Listener::accept(listener), asio::detached);
  };
  listen(address, address, false);
  if (config.remote_commands)
    listen({config.node.address.address, address.port}, advertised_admin(config).value(), true);
}

void AdminServer::set_keys(const std::vector<ClusterKey>& keys) {
  for (const auto& listener : listeners_) listener->keys = keys;
}

}  // namespace ff
