// Tells the routers whether to send players to this forwarder.
#pragma once

#include <memory>

#include "control/config/config.h"
#include "fabric/base/status.h"
#include "io/inheritance.h"

namespace ff {

std::string_view announcement_name(Announcement announcement);

// What a router of the UDP kind hears: "<site> <number> <announcement's name>\n".
struct AnnouncementLine {
  int site = 0;
  int number = 0;
  Announcement announcement = Announcement::kWithdrawn;
};
std::optional<AnnouncementLine> parse_announcement(Bytes datagram);

// A packet thread repeats its announcement this often, and loses its route once it has been silent this long.
constexpr Duration kAnnounceEvery = 50ms;
constexpr Duration kWithdrawAfterSilence = 250ms;

// A new one announces nothing. What it announces ends with its process, however that ends, unless a successor
// has inherited it.
class Announcer {
 public:
  // Call it before the process starts a thread or opens a socket, since it may fork.
  static std::unique_ptr<Announcer> make(const Config& config, Inheritance& inheritance);
  virtual ~Announcer() = default;

  // Cheap while nothing changes. Call it at least once in kAnnounceEvery.
  void announce(Announcement announcement, Time now) {
    if (announcement == announced_ && now < repeat_at_) return;
    announced_ = announcement;
    repeat_at_ = now + repeat_;
    say(announcement);
  }
  void repeat(Time now) { announce(announced_, now); }
  // Those of the services, from the next announcement on.
  virtual void set_addresses(const std::vector<IpAddress>& /*addresses*/) {}
  // What the routers are told, which is less if the route is shared.
  virtual Announcement in_force() const { return announced_; }

 protected:
  explicit Announcer(Duration repeat) : repeat_(repeat) {}

 private:
  virtual void say(Announcement announcement) = 0;

  Duration repeat_;
  Announcement announced_ = Announcement::kWithdrawn;
  Time repeat_at_;
};

}  // namespace ff
