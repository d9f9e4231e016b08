// The threads that give Clients and Servers a socket and a clock, and what little they share.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <thread>

#include "io/frames.h"
#include "lab/traffic/clients.h"
#include "lab/traffic/crosslink.h"
#include "lab/traffic/servers.h"

namespace ff::lab {

// Holds the latest World. Readers keep their copy for as long as they like.
class Bulletin {
 public:
  Bulletin(const Scenario& scenario, Bands bands) : world_(std::make_shared<World>(scenario, bands)) {}

  std::shared_ptr<const World> read() const {
    const std::scoped_lock lock(reading_);
    return world_;
  }
  bool is_latest(const World* world) const { return latest_.load(std::memory_order_acquire) == world; }

  template <typename Change>
  void change(Change&& change) {
    const std::scoped_lock writer(writing_);
    const auto next = std::make_shared<World>(*read());
    change(*next);
    const std::scoped_lock lock(reading_);
    world_ = next;
    latest_.store(next.get(), std::memory_order_release);
  }

 private:
  mutable std::mutex reading_;
  std::mutex writing_;
  std::shared_ptr<const World> world_;
  std::atomic<const World*> latest_ = nullptr;
};

// Observations on their way to one client worker.
class Mailbox {
 public:
  void post(std::span<const Observation> observations) {
    const std::scoped_lock lock(mutex_);
    letters_.insert(letters_.end(), observations.begin(), observations.end());
  }
  void take(std::vector<Observation>& into) {
    into.clear();
    const std::scoped_lock lock(mutex_);
    letters_.swap(into);
  }

 private:
  std::mutex mutex_;
  std::vector<Observation> letters_;
};

struct Commons {
  const Plan& plan;
  Bulletin& bulletin;
  std::deque<Mailbox>& mailboxes;
  Endpoint bind;
  size_t bundle_bytes = 0;
  const std::vector<Endpoint>& gateways;
  size_t datagram_bytes = 0;  // Between the machines.
  Duration beat = kTick;      // How often it wakes for its timers.
};

class Worker : protected Outlet {
 public:
  explicit Worker(const Commons& commons);

  const Endpoint& address() const { return address_; }
  Progress progress() const;
  bool is_settled() const { return is_settled_; }

  void start();
  // The thread then has its last word, unless `abandon` is set, and ends.
  void ask_to_stop(bool abandon);
  void join();
  // After join().
  virtual Figures& figures() = 0;

 protected:
  virtual void take(const Datagram& datagram, Time now) = 0;
  virtual void advance(Time now) = 0;
  virtual void finish(Time now) = 0;
  virtual void use(const World& world) = 0;

  void send(const Endpoint& to, uint16_t channel, Bytes packet) override {
    frames_.send(to, channel, packet);
  }
  void send_plain(const Addressee& to, const Message& message, Direction direction) override;
  void report(const Observation& seen) override;
  void refresh_world();
  void flush();
  UdpSocket& socket() { return socket_; }
  void publish(const Progress& progress, bool is_settled);
  const World& world() const { return *world_; }

  Commons commons_;
  bool wakes_for_packets_ = false;

 private:
  void run();
  bool read_socket(Duration budget);

  UdpSocket socket_;
  Endpoint address_;
  FrameWriter frames_;
  std::vector<std::optional<size_t>> places_;  // In `frames_`, by Addressee::index.
  std::shared_ptr<const World> world_;
  std::vector<std::vector<Observation>> outbox_;
  mutable std::mutex mutex_;
  Progress progress_;
  std::atomic<bool> is_settled_ = false;
  std::atomic<bool> stops_ = false;
  std::atomic<bool> abandons_ = false;
  std::thread thread_;
};

class ClientWorker final : public Worker {
 public:
  ClientWorker(const Commons& commons, int index);

  Figures& figures() override { return clients_.judge().figures(); }
  History& history() { return clients_.judge().history(); }
  Breakdown breakdown() const;

 private:
  void take(const Datagram& datagram, Time now) override;
  void advance(Time now) override;
  void finish(Time now) override;
  void use(const World& world) override { clients_.set_world(world); }
  bool carry(const Transit& transit, Time now) override {
    return crosslink_ && crosslink_->carry(world(), transit, now);
  }
  void read_mail(Time now);

  Mailbox& mailbox_;
  std::vector<Observation> mail_;
  std::optional<Crosslink> crosslink_;
  Clients clients_;
};

class ServerWorker final : public Worker {
 public:
  // `share` is its part of all connections.
  ServerWorker(const Commons& commons, double share);

  Figures& figures() override { return servers_.figures(); }
  std::vector<uint64_t> accepted(size_t host) const;

 private:
  void take(const Datagram& datagram, Time now) override;
  void advance(Time now) override;
  void finish(Time now) override;
  void use(const World& world) override { servers_.set_world(world); }

  Servers servers_;
};

}  // namespace ff::lab
