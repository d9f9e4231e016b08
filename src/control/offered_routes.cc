#include "control/offered_routes.h"

#include <absl/container/flat_hash_set.h>
#include <sys/mman.h>

namespace ff {
namespace {

constexpr uint32_t kOfferedTable = 7100;
constexpr uint32_t kMetricIfPreferred = 100;
constexpr uint32_t kMetricOfALastResort = 200;
constexpr int kMostFailures = 20;  // In a row. The device is then out of reach, as in another namespace.

}  // namespace

Descriptor AddressLists::make_file() {
  return Descriptor(checked(memfd_create("addresses", MFD_CLOEXEC), "cannot make a memory file"));
}

AddressLists::Place AddressLists::add(std::span<const IpAddress> addresses) const {
  const off_t end = checked(lseek(file_.get(), 0, SEEK_END), "cannot list the addresses");
  if (std::cmp_not_equal(pwrite(file_.get(), addresses.data(), addresses.size_bytes(), end),
                         addresses.size_bytes()))
    throw std::runtime_error("there is no memory for the list of addresses");
  return {static_cast<uint64_t>(end), addresses.size()};
}

std::vector<IpAddress> AddressLists::read(Place place) const {
  std::vector<IpAddress> addresses(place.count);
  checked(
      pread(file_.get(), addresses.data(), place.count * sizeof(IpAddress), static_cast<off_t>(place.offset)),
      "cannot read the addresses");
  return addresses;
}

KernelRoute OfferedRoutes::route(const IpAddress& address, Announcement announcement) const {
  return {Prefix::host(address), device_index_, kOfferedTable,
          announcement == Announcement::kPreferred ? kMetricIfPreferred : kMetricOfALastResort};
}

bool OfferedRoutes::add(const IpAddress& address) {
  return netlink_.add_route_if_absent(route(address, offer_.announcement));
}

// Another program may take the device down or delete it between any two steps. All its routes go with it, so
// nothing stale is left, and the next call puts them back.
void OfferedRoutes::set(const RouteOffer& offer) {
  try {
    change_to(offer);
    failures_ = 0;
  } catch (const std::system_error& error) {
    constexpr std::array kOfALostDevice{ENETDOWN, ENODEV, EBADFD};
    if (std::ranges::count(kOfALostDevice, error.code().value()) == 0 || ++failures_ > kMostFailures) throw;
  }
}

void OfferedRoutes::change_to(const RouteOffer& offer) {
  const Announcement before = offer_.announcement;
  const bool is_offered = offer.announcement != Announcement::kWithdrawn;
  const bool has_new_list = offer.addresses.count != 0 && offer.addresses != offer_.addresses;
  const auto add_one = std::bind_front(&OfferedRoutes::add, this);
  if (is_offered || before != Announcement::kWithdrawn) device_index_ = device_.restore();
  offer_.announcement = offer.announcement;
  if (before == offer.announcement && !has_new_list)
    return is_offered ? checks_.run(addresses_, add_one) : void();

  std::vector<IpAddress> unwanted = addresses_;
  if (has_new_list) addresses_ = lists_.read(offer_.addresses = offer.addresses);
  // Add before removing, or a change of preference would pass through a withdrawal.
  if (is_offered) std::ranges::for_each(addresses_, add_one);
  if (before == Announcement::kWithdrawn) return;
  if (before == offer.announcement) {
    const absl::flat_hash_set<IpAddress> kept(addresses_.begin(), addresses_.end());
    std::erase_if(unwanted, [&](const IpAddress& address) { return kept.contains(address); });
  }
  for (const IpAddress& address : unwanted) netlink_.remove_route(route(address, before));
}

}  // namespace ff
