// What a client's packets have shown an ingress: how to reset it, and whether it is still routed here.
#pragma once

#include "packet/time.h"
#include "wire/archive.h"

namespace ff {

// What a packet tells about how to reset its sender.
struct Evidence {
  uint32_t seq = 0;
  uint32_t ack = 0;
};

constexpr Duration kBusyGap = 200ms;  // The longest between a busy client's packets.

// The router takes a client away without a word. Only one that sends all the time shows that by its silence.
class Sightings {
 public:
  // A bare ACK shows that the client is here, but its pace is the server's.
  void see_ack(Time at) {
    if (!last_at_) first_at_ = at;
    last_at_ = at;
  }
  void see_data(Time at) {
    if (!data_at_ || at - *data_at_ >= kBusyGap) {
      paused_ = data_at_.has_value();
      run_from_ = at;
    }
    data_at_ = at;
    see_ack(at);
  }

  bool any() const { return last_at_.has_value(); }
  Time first_at() const { return first_at_; }
  Time last_at() const { return last_at_.value_or(Time{}); }
  // Its latest packets came in a run, and not merely as copies of one.
  bool is_steady() const { return run() >= kCopiesWithin; }
  // It has kept that up, and never paused.
  bool is_busy() const { return !paused_ && run() >= kBusyGap; }
  bool has_left(Time now) const { return is_steady() && now - last_at() > kBusyGap; }

  void carry(Archive& archive) { archive(first_at_, last_at_, data_at_, run_from_, paused_); }

 private:
  static constexpr Duration kCopiesWithin = 20ms;

  Duration run() const { return data_at_.value_or(run_from_) - run_from_; }

  Time first_at_{};
  std::optional<Time> last_at_;
  std::optional<Time> data_at_;
  Time run_from_{};
  bool paused_ = false;
};

}  // namespace ff
