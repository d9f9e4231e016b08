#include "lab/net/etcd_proxy.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <list>
#include <map>
#include <random>
#include <thread>

#include "control/asio_endpoint.h"

namespace ff::lab {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using Clock = std::chrono::steady_clock;

constexpr auto kCutPoll = 20ms;
constexpr auto kMinRetransmit = 200ms;
// A node keeps a spare connection to every member that it has asked, and each costs two descriptors here.
// With so many sessions, one that has had its answer first gives up its socket to the member, and later
// closes.
constexpr size_t kManySessions = 4000;
constexpr auto kAnswerIsWholeAfter = 100ms;
constexpr auto kLongestIdle = 3500ms;  // One that is in use carries a request every 3 s.
constexpr int kMaxRetransmits = 5;
constexpr size_t kWindowBytes = size_t{4} << 20;

struct Shared {
  const Network& network;
  std::mt19937_64 random;
  std::map<std::string, int> site_by_peer_header;  // Lower case.
  size_t sessions = 0;
};

// One connection, as two delay lines.
class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(Shared& shared, const ProxyRoute& route, tcp::socket client)
      : shared_(shared),
        route_(route),
        client_site_(route.client_site.value_or(route.member_site)),
        client_(std::move(client)),
        member_(client_.get_executor()),
        idle_(client_.get_executor()),
        requests_{client_, member_, asio::steady_timer(client_.get_executor())},
        replies_{member_, client_, asio::steady_timer(client_.get_executor())} {}

  void start() {
    ++shared_.sessions;
    error_code ignored;
    client_.set_option(tcp::no_delay(true), ignored);
    read(requests_);
  }

 private:
  struct Chunk {
    Clock::time_point due;
    std::string bytes;  // Empty: the sender closed.
  };
  struct Line {
    tcp::socket& from;
    tcp::socket& to;
    asio::steady_timer timer;
    std::deque<Chunk> chunks;
    size_t queued_bytes = 0;
    bool window_full = false;
    std::array<char, 16384> buffer;
  };

  LinkConditions link_of(const Line& line) const {
    const auto conditions = shared_.network.conditions();
    if (&line == &requests_) return conditions->links.at(client_site_).at(route_.member_site);
    LinkConditions link = conditions->links.at(route_.member_site).at(client_site_);
    if (route_.client_site) link.delay += conditions->sites.at(client_site_).membership_lag;
    return link;
  }

  // TCP needs its acknowledgements, so a cut of either direction stops both.
  bool is_cut() const { return link_of(requests_).cut || link_of(replies_).cut; }

  Duration transit_time(const Line& line) {
    const LinkConditions link = link_of(line);
    Duration time = link.delay;
    std::bernoulli_distribution lost(link.loss);
    for (int i = 0; i < kMaxRetransmits && lost(shared_.random); ++i) time += kMinRetransmit * (1 << i);
    return time;
  }

  void learn_caller(std::string_view bytes) {
    if (!bytes.starts_with("GET ") && !bytes.starts_with("POST ")) return;
    const std::string head = absl::AsciiStrToLower(std::string(bytes.substr(0, bytes.find("\r\n\r\n"))));
    for (const auto& [header, site] : shared_.site_by_peer_header) {
      if (absl::StrContains(head, header)) client_site_ = site;
    }
  }

  void read(Line& line) {
    line.from.async_read_some(asio::buffer(line.buffer),
                              [this, self = shared_from_this(), &line](error_code error, size_t size) {
                                if (closed_ || error == asio::error::operation_aborted) return;
                                received(line, {line.buffer.data(), error ? 0 : size});
                              });
  }

  void received(Line& line, std::string_view bytes) {
    // A caller that gives up before it is connected leaves no trace at the member.
    if (bytes.empty() && !member_.is_open() && is_cut()) return close();
    if (&line == &requests_ && !route_.client_site) learn_caller(bytes);
    is_watch_ = is_watch_ || bytes.starts_with("POST /v3/watch");
    ++chunks_read_;
    if (&line == &replies_ && route_.client_site && !is_watch_ && shared_.sessions > kManySessions)
      if_idle_for(kAnswerIsWholeAfter, &Session::let_member_go);
    enqueue(line, bytes);
    line.window_full = line.queued_bytes > kWindowBytes;
    if (!bytes.empty() && !line.window_full) read(line);
  }

  void enqueue(Line& line, std::string_view bytes) {
    line.chunks.push_back({Clock::now() + transit_time(line), std::string(bytes)});
    line.queued_bytes += bytes.size();
    if (line.chunks.size() == 1) deliver_at(line, line.chunks.front().due);
  }

  void deliver_at(Line& line, Clock::time_point due) {
    line.timer.expires_at(due);
    line.timer.async_wait([this, self = shared_from_this(), &line](error_code) {
      if (!closed_) deliver(line);
    });
  }

  void deliver(Line& line) {
    if (is_cut()) return deliver_at(line, Clock::now() + kCutPoll);
    const Chunk& chunk = line.chunks.front();
    if (chunk.bytes.empty()) return close();
    if (!line.to.is_open()) return connect();
    asio::async_write(line.to, asio::buffer(chunk.bytes),
                      [this, self = shared_from_this(), &line](error_code, size_t) {
                        // A failed write needs no handling: the other line reads the same failure, and
                        // carries the close.
                        if (!closed_) delivered(line);
                      });
  }

  void delivered(Line& line) {
    line.queued_bytes -= line.chunks.front().bytes.size();
    line.chunks.pop_front();
    if (!line.chunks.empty()) deliver_at(line, line.chunks.front().due);
    if (line.window_full && line.queued_bytes <= kWindowBytes) {
      line.window_full = false;
      read(line);
    }
  }

  void if_idle_for(Duration time, void (Session::*act)()) {
    idle_.expires_after(time);
    idle_.async_wait([this, self = shared_from_this(), act, read = chunks_read_](error_code error) {
      if (!error && !closed_ && chunks_read_ == read && !replies_.window_full) (this->*act)();
    });
  }

  // The next request connects again.
  void let_member_go() {
    error_code ignored;
    member_.close(ignored);
    if_idle_for(kLongestIdle, &Session::hang_up);
  }

  // As any HTTP server may.
  void hang_up() {
    if (replies_.chunks.empty() && !is_cut()) close();
  }

  void connect() {
    member_.async_connect(asio_endpoint<tcp>(route_.member),
                          [this, self = shared_from_this()](error_code error) {
                            if (closed_) return;
                            if (error) return enqueue(replies_, {});
                            member_.set_option(tcp::no_delay(true), error);
                            read(replies_);
                            deliver(requests_);
                          });
  }

  void close() {
    closed_ = true;
    --shared_.sessions;
    idle_.cancel();
    error_code ignored;
    client_.close(ignored);
    member_.close(ignored);
    requests_.timer.cancel();
    replies_.timer.cancel();
  }

  Shared& shared_;
  const ProxyRoute route_;
  int client_site_;
  tcp::socket client_;
  tcp::socket member_;
  asio::steady_timer idle_;
  Line requests_;
  Line replies_;
  uint64_t chunks_read_ = 0;
  bool is_watch_ = false;
  bool closed_ = false;
};

}  // namespace

class EtcdProxy::Impl {
 public:
  Impl(const Network& network, const std::vector<ProxyRoute>& routes, uint64_t seed)
      : shared_{network, std::mt19937_64(seed)} {
    for (const ProxyRoute& route : routes) {
      if (!route.client_site) {
        shared_.site_by_peer_header["x-peerurls: http://" + route.listen.to_string()] = route.member_site;
      }
      if (route.is_here) accept(acceptors_.emplace_back(context_, asio_endpoint<tcp>(route.listen)), route);
    }
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~Impl() { context_.stop(); }

 private:
  void accept(tcp::acceptor& acceptor, const ProxyRoute& route) {
    acceptor.async_accept([this, &acceptor, route](error_code error, tcp::socket client) {
      if (!error) std::make_shared<Session>(shared_, route, std::move(client))->start();
      accept(acceptor, route);
    });
  }

  Shared shared_;
  asio::io_context context_{1};
  std::list<tcp::acceptor> acceptors_;
  std::jthread thread_;
};

EtcdProxy::EtcdProxy(const Network& network, const std::vector<ProxyRoute>& routes, uint64_t seed)
    : impl_(std::make_unique<Impl>(network, routes, seed)) {}

EtcdProxy::~EtcdProxy() = default;

}  // namespace ff::lab
