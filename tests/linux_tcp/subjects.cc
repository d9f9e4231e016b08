#include "tests/linux_tcp/subjects.h"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include <deque>
#include <fstream>

#include "io/clock.h"
#include "io/poller.h"
#include "io/socket_address.h"
#include "io/tun.h"
#include "lab/traffic/tcp_end.h"

namespace ff::lab {
namespace {

// Near the end of the sequence space, so that the numbers wrap.
constexpr uint32_t kIsn = 0xfffffff0;

class Emulated : public Subject {
 public:
  Emulated(Tuple tuple, bool probes, Duration phase)
      : tuple_(tuple), now_(1h + phase), end_({.loss_probe = probes}, kIsn), buffer_(kMaxPacketBytes) {}

  Time now() const override { return now_; }
  void set_path(Duration round_trip) override { end_.set_rtt(round_trip); }
  void connect() override { end_.connect(now_, effects_); }
  void write(size_t bytes) override { end_.write(bytes, now_, effects_); }
  void close() override { end_.close(now_, effects_); }
  void receive(const Message& message) override {
    const Bytes packet = encode(message, Direction::kToClient, buffer_);
    end_.receive(decode(packet, Direction::kToClient, now_).value(), now_, effects_);
  }
  bool has_failed() override { return effects_.reset; }

  std::optional<Message> next(Time deadline) override {
    while (effects_.packets.empty() && now_ < deadline) {
      now_ = std::min(end_.deadline(), deadline);
      end_.expire(now_, effects_);
    }
    if (effects_.packets.empty()) return std::nullopt;
    Message message = effects_.packets.front();
    effects_.packets.erase(effects_.packets.begin());
    message.tuple = tuple_;
    return message;
  }

 private:
  Tuple tuple_;
  Time now_;
  TcpEnd end_;
  Effects effects_;
  std::vector<uint8_t> buffer_;
};

class Kernel : public Subject {
 public:
  explicit Kernel(Tuple tuple) : flow_(tuple.flow()), tun_("players"), buffer_(kMaxPacketBytes) {
    const std::string commands = fmt::format(
        "ip address add {} dev players {} && ip route add {} dev players", flow_.client.address.to_string(),
        tuple.is_v6 ? "nodad" : "", flow_.service.address.to_string());
    if (std::system(commands.c_str()) != 0) throw std::runtime_error("failed: " + commands);
    // A kernel worker adds an IPv6 address's local route later. Until then it can send, but not receive.
    const std::string is_local = "ip -6 route show table local dev players | grep -q '^local " +
                                 flow_.client.address.to_string() + " '";
    for (const Time end = clock_now() + 30s; tuple.is_v6 && std::system(is_local.c_str()) != 0;) {
      if (clock_now() > end) throw std::runtime_error("failed: " + is_local);
    }
    // No test may learn from the one before.
    std::ofstream("/proc/sys/net/ipv4/tcp_no_metrics_save") << 1;
    socket_ = Descriptor(
        checked(socket(tuple.is_v6 ? AF_INET6 : AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket"));
    const int on = 1;
    const linger abort{.l_onoff = 1, .l_linger = 0};
    checked(setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "TCP_NODELAY");
    // The usual one. BBR would pace the segments.
    checked(setsockopt(socket_.get(), IPPROTO_TCP, TCP_CONGESTION, "cubic", 5), "TCP_CONGESTION");
    checked(setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &abort, sizeof abort), "SO_LINGER");
    const SocketAddress local = SocketAddress::of(flow_.client);
    checked(bind(socket_.get(), &local.any, local.size()), "bind");
    poller_.watch(tun_.fd(), 0);
  }

  Time now() const override { return clock_now(); }
  void connect() override {
    const SocketAddress service = SocketAddress::of(flow_.service);
    if (::connect(socket_.get(), &service.any, service.size()) < 0 && errno != EINPROGRESS)
      checked(-1, "connect");
  }
  void write(size_t bytes) override { checked(::write(socket_.get(), buffer_.data(), bytes), "write"); }
  void close() override {
    checked(shutdown(socket_.get(), SHUT_WR), "shutdown");
    closing_ = true;
  }
  void receive(const Message& message) override {
    tun_.send(encode(message, Direction::kToClient, buffer_));
    tun_.flush();
  }

  bool has_failed() override {
    tcp_info info{};
    socklen_t size = sizeof info;
    checked(getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size), "TCP_INFO");
    return info.tcpi_state == TCP_CLOSE && !closing_;  // TIME-WAIT shows as TCP_CLOSE too.
  }

  std::optional<Message> next(Time deadline) override {
    // It looks once more after the deadline, since this process may have stood still until then.
    for (bool is_over = false; sent_.empty() && !is_over;) {
      is_over = now() >= deadline;
      poller_.wait_until(deadline);
      for (const Bytes packet : tun_.receive()) {
        if (const auto message = decode(packet, Direction::kToServer, now())) sent_.push_back(*message);
      }
    }
    if (sent_.empty()) return std::nullopt;
    const Message message = sent_.front();
    sent_.pop_front();
    return message;
  }

 private:
  Flow flow_;
  TunDevice tun_;
  Descriptor socket_;
  bool closing_ = false;
  Poller poller_;
  std::deque<Message> sent_;
  std::vector<uint8_t> buffer_;
};

}  // namespace

std::unique_ptr<Subject> emulated_client(Tuple tuple, bool probes, Duration phase) {
  return std::make_unique<Emulated>(tuple, probes, phase);
}
std::unique_ptr<Subject> kernel_client(Tuple tuple, bool probes) {
  std::ofstream("/proc/sys/net/ipv4/tcp_early_retrans") << (probes ? 3 : 0);
  return std::make_unique<Kernel>(tuple);
}

}  // namespace ff::lab
