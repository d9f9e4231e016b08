// A forwarder offers its routes to BIRD in a table of the kernel's that no packet consults. They lead to a
// device that only their keeper holds open. The keeper is another process, which outlives a handover and may
// itself be replaced, so it reads the addresses from a memory file, and each message says where.
#pragma once

#include "fabric/base/status.h"
#include "io/netlink.h"
#include "io/spot_checks.h"
#include "io/tun.h"

namespace ff {

// Lists are only ever added to the file, so the keeper never reads half of one.
class AddressLists {
 public:
  struct Place {
    uint64_t offset = 0;
    uint64_t count = 0;  // With 0 it names no list.

    bool operator==(const Place&) const = default;
  };

  static Descriptor make_file();
  explicit AddressLists(Descriptor file) : file_(std::move(file)) {}

  Place add(std::span<const IpAddress> addresses) const;
  std::vector<IpAddress> read(Place place) const;

 private:
  Descriptor file_;
};

// A successor names no addresses until it is sure of them, and the routes keep those that they have.
struct RouteOffer {
  AddressLists::Place addresses{};
  Announcement announcement = Announcement::kWithdrawn;
};

class OfferedRoutes {
 public:
  explicit OfferedRoutes(const AddressLists& lists) : lists_(lists) {}

  void set(const RouteOffer& offer);

 private:
  void change_to(const RouteOffer& offer);
  bool add(const IpAddress& address);
  KernelRoute route(const IpAddress& address, Announcement announcement) const;

  const AddressLists& lists_;
  TunDevice device_{"ff-announce%d"};
  unsigned device_index_ = 0;
  Netlink netlink_;
  RouteOffer offer_;
  std::vector<IpAddress> addresses_;
  SpotChecks checks_;
  int failures_ = 0;
};

}  // namespace ff
