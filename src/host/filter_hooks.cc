#include "host/filter_hooks.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace ff {

void FilterHooks::hook_tun(const TunDevice& tun, unsigned index, const Device& device) {
  attach_and_test(index, device, TcHook::kIngress, "from_agent", [&] { return tests_.reach_ingress(tun); });
}

void FilterHooks::hook(unsigned index, const Device& device) {
  if (hooked_.emplace(index, TcHook::kIngress).second || !has_tc_filter(index, TcHook::kIngress, 0))
    attach_tc(index, TcHook::kIngress, programs_.program(program_at(TcHook::kIngress)), device.name);
  // A copy at tcx would count the tests too.
  attach_and_test(index, device, TcHook::kEgress, program_at(TcHook::kEgress), [&] {
    return has_tc_filter(index, TcHook::kEgress, 0) && tests_.reach_egress(index, device);
  });
}

void FilterHooks::attach_and_test(unsigned index, const Device& device, TcHook hook, const char* program,
                                  const std::function<bool()>& is_reached) {
  const bool is_known = !hooked_.emplace(index, hook).second;
  if (is_known && is_reached()) return;
  // The second time it goes ahead of the filters that have been added since.
  for (int tries = 0; tries < 2; ++tries) {
    attach_tc(index, hook, programs_.program(program), device.name);
    if (is_reached()) {
      if (is_known) spdlog::warn("the agent's tc filter on {} had gone, and is back", device.name);
      return;
    }
    detach_tc(index, hook);
  }
  throw std::runtime_error(fmt::format(
      "packets on {} do not reach the agent's tc filter: another filter is in the way", device.name));
}

FilterHooks::Place FilterHooks::place_at(unsigned index, TcHook hook) {
  std::vector<TcFilter> filters = netlink_.list_filters(index, hook == TcHook::kIngress);
  // That of a forwarder on this machine takes none of our packets.
  std::erase_if(filters, [](const TcFilter& one) { return one.handle == kFilterHandle + kExitFilterNumber; });
  const auto own = std::ranges::find(filters, kFilterHandle, &TcFilter::handle);
  if (own == filters.begin()) return Place::kFirst;
  if (own == filters.end()) return filters.front().priority > 1 ? Place::kFirst : Place::kBehind;
  return own->priority == filters.front().priority ? Place::kBehindItsEqual : Place::kBehind;
}

bool FilterHooks::is_preceded(unsigned index) {
  return std::ranges::any_of(kTcHooks, [&](TcHook hook) { return place_at(index, hook) != Place::kFirst; });
}

// Among the filters of one priority, the newest runs first.
void FilterHooks::overtake_others(unsigned index, const Device& device) {
  for (const TcHook hook : kTcHooks) {
    const Place place = place_at(index, hook);
    if (place == Place::kFirst) continue;
    if (place == Place::kBehind) {
      throw std::runtime_error(fmt::format(
          "another tc filter on {} runs before the agent's: give it a priority above 8", device.name));
    }
    detach_tc(index, hook);
    attach_tc(index, hook, programs_.program(program_at(hook)), device.name);
  }
}

bool FilterHooks::has_hooked(unsigned index) {
  return std::ranges::any_of(kTcHooks, [&](TcHook hook) {
    return std::ranges::count(netlink_.list_filters(index, hook == TcHook::kIngress), kFilterHandle,
                              &TcFilter::handle) > 0;
  });
}

void FilterHooks::unhook(unsigned index) {
  if (!has_hooked(index)) return;
  for (const TcHook hook : kTcHooks) {
    detach_tc(index, hook);
    hooked_.erase({index, hook});
  }
}

void FilterHooks::forget_all_but(const std::map<unsigned, Device>& devices) {
  std::erase_if(hooked_, [&](const auto& one) { return !devices.contains(one.first); });
}

}  // namespace ff
