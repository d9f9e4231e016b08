// Players' packets that reach a forwarder before etcd has registered it. They are kept for the Forwarder, and
// a SYN that reaches its deadline here is refused.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "fabric/settings.h"
#include "fabric/status.h"

namespace ff {

class WaitingRoom {
 public:
  using Send = absl::FunctionRef<void(const IpAddress& player, Bytes packet)>;

  WaitingRoom(std::vector<Service> services, Time now) : services_(std::move(services)), opened_at_(now) {}

  void keep(Bytes packet, Time received);
  void expire(Time now, Send send_to_player);
  // Empties the room, oldest first.
  void empty_into(absl::FunctionRef<void(Bytes packet, Time received)> take);

  Announcement announcement(Time now) const;

 private:
  struct Kept {
    std::vector<uint8_t> bytes;
    Time received;
  };

  std::vector<Service> services_;
  Time opened_at_;
  std::deque<Kept> kept_;
};

}  // namespace ff
