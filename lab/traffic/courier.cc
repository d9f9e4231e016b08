#include "lab/traffic/courier.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <map>

namespace ff::lab {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using boost::system::error_code;

// A round writes to each machine once. After a site's loss that is nearly all of them.
constexpr Duration kShortestRound = 20ms;
constexpr Duration kRoundPerMachine = 500us;

static_assert(std::is_trivially_copyable_v<Observation>);

Tcp::endpoint to_asio(const IpAddress& address, uint16_t port) {
  return {asio::ip::make_address(address.to_string()), port};
}

// One machine's stream. The socket closes with the last read, which tells the sender that all has been
// posted.
class Intake : public std::enable_shared_from_this<Intake> {
 public:
  Intake(Tcp::socket socket, std::deque<Mailbox>& mailboxes)
      : socket_(std::move(socket)), mailboxes_(mailboxes) {}

  void read() {
    socket_.async_read_some(asio::buffer(letters_) + filled_bytes_,
                            [self = shared_from_this()](error_code error, size_t size) {
                              if (error) return;
                              self->post(size);
                              self->read();
                            });
  }

 private:
  void post(size_t size) {
    const size_t whole = (filled_bytes_ + size) / sizeof(Observation);
    const auto owner_of = [&](const Observation& seen) {
      return Clients::owner_of(seen.conn, mailboxes_.size());
    };
    for (std::span rest = std::span(letters_).first(whole); !rest.empty();) {
      const size_t owner = owner_of(rest.front());
      const auto other =
          std::ranges::find_if(rest, [&](const auto& seen) { return owner_of(seen) != owner; });
      mailboxes_[owner].post({rest.begin(), other});
      rest = {other, rest.end()};
    }
    filled_bytes_ = (filled_bytes_ + size) % sizeof(Observation);
    if (filled_bytes_ > 0) std::memmove(letters_.data(), &letters_[whole], filled_bytes_);
  }

  Tcp::socket socket_;
  std::deque<Mailbox>& mailboxes_;
  std::array<Observation, 4096> letters_;
  size_t filled_bytes_ = 0;
};

}  // namespace

class Courier::Receiver {
 public:
  Receiver(const Endpoint& own, std::deque<Mailbox>& mailboxes)
      : mailboxes_(mailboxes), acceptor_(context_, to_asio(own.address, own.port)) {
    accept();
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~Receiver() { context_.stop(); }

 private:
  void accept() {
    acceptor_.async_accept([this](error_code error, Tcp::socket socket) {
      if (!error) std::make_shared<Intake>(std::move(socket), mailboxes_)->read();
      accept();
    });
  }

  std::deque<Mailbox>& mailboxes_;
  asio::io_context context_{1};
  Tcp::acceptor acceptor_;
  std::jthread thread_;
};

class Courier::Sender {
 public:
  Sender(const Endpoint& own, const std::vector<Endpoint>& gateways, std::deque<Mailbox>& mailboxes) {
    for (size_t worker = 0; worker < gateways.size(); ++worker) {
      if (gateways[worker].address == own.address) continue;
      const Tcp::endpoint machine = to_asio(gateways[worker].address, own.port);
      routes_.try_emplace(machine, Tcp::socket(context_))
          .first->second.mailboxes.push_back(&mailboxes[worker]);
    }
  }
  ~Sender() {
    finishes_ = true;
    for (auto& [machine, route] : routes_) ::shutdown(route.socket.native_handle(), SHUT_RDWR);
  }

  void start() {
    for (auto& [machine, route] : routes_) {
      route.socket.connect(machine);
      route.socket.set_option(Tcp::no_delay(true));
      route.socket.non_blocking(true);
    }
    done_ = std::async(std::launch::async, [this] { run(); });
  }

  void finish() {
    finishes_ = true;
    if (done_.valid()) done_.get();
  }

 private:
  struct Route {
    Tcp::socket socket;
    std::vector<Mailbox*> mailboxes;
    std::vector<uint8_t> unsent;
  };

  void run() {
    pthread_setname_np(pthread_self(), "lab-courier");
    const Duration round = std::max(kShortestRound, std::ssize(routes_) * kRoundPerMachine);
    while (!finishes_) {
      for (auto& [machine, route] : routes_) send(route);
      std::this_thread::sleep_for(round);
    }
    for (auto& [machine, route] : routes_) {
      route.socket.non_blocking(false);
      send(route);
    }
    for (auto& [machine, route] : routes_) route.socket.shutdown(Tcp::socket::shutdown_send);
    for (auto& [machine, route] : routes_) route.socket.wait(Tcp::socket::wait_read);
  }

  // A machine that takes nothing does not hold up the others.
  void send(Route& route) {
    for (Mailbox* mailbox : route.mailboxes) {
      mailbox->take(taken_);
      const auto* first = reinterpret_cast<const uint8_t*>(taken_.data());
      route.unsent.insert(route.unsent.end(), first, first + (taken_.size() * sizeof(Observation)));
    }
    if (route.unsent.empty()) return;
    error_code error;
    const size_t written = asio::write(route.socket, asio::buffer(route.unsent), error);
    if (error && error != asio::error::would_block) throw boost::system::system_error(error);
    route.unsent.erase(route.unsent.begin(), route.unsent.begin() + static_cast<ptrdiff_t>(written));
  }

  asio::io_context context_;
  std::map<Tcp::endpoint, Route> routes_;
  std::vector<Observation> taken_;
  std::atomic<bool> finishes_ = false;
  std::future<void> done_;
};

Courier::Courier(const Endpoint& own, const std::vector<Endpoint>& gateways, std::deque<Mailbox>& mailboxes)
    : receiver_(std::make_unique<Receiver>(own, mailboxes)),
      sender_(std::make_unique<Sender>(own, gateways, mailboxes)) {}

Courier::~Courier() = default;

void Courier::start() { sender_->start(); }
void Courier::finish() { sender_->finish(); }

}  // namespace ff::lab
