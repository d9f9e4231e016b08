// Where an agent was before it moved within its machine. The others send there until etcd has told them of
// the move, which can take longer than they wait for a silent host, and longer than this process lives. So a
// file in state_dir names that address for as long as they do.
#pragma once

#include <optional>

#include "control/config/config.h"
#include "io/inheritance.h"
#include "io/poller.h"
#include "io/udp_socket.h"
#include "packet/time.h"

namespace ff {

class FormerAddress {
 public:
  static std::optional<Endpoint> read(const std::filesystem::path& state_dir);
  // Makes the file say what `config` does.
  static void record(const Config& config);

  FormerAddress(const Config& config, Inheritance& inheritance);

  void wake(Poller& poller, uint32_t token) const {
    if (socket_) poller.watch(socket_->fd(), token);
  }

  // It gives the address up once nobody sends there.
  std::span<const Datagram> receive(Time now) {
    if (!socket_) return {};
    const std::span<const Datagram> batch = socket_->receive();
    if (!batch.empty() || !used_at_) used_at_ = now;
    if (now - *used_at_ < kUnusedAfter) return batch;
    give_up();
    return {};
  }
  bool drained() const { return !socket_ || socket_->drained(); }

 private:
  static constexpr Duration kUnusedAfter = 5s;

  void give_up();

  std::filesystem::path state_dir_;
  Inheritance& inheritance_;
  std::optional<UdpSocket> socket_;
  std::optional<Time> used_at_;
};

}  // namespace ff
