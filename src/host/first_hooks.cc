#include "host/first_hooks.h"

#include <fmt/format.h>

namespace ff {

std::string FirstHooks::restore(const WayOut& v4, const WayOut& v6, unsigned tun,
                                const std::map<unsigned, Device>& devices) {
  // The kernel waits tens of milliseconds for each link, at a start and at an exit, and the players wait too.
  constexpr size_t kMostLinks = 4;
  struct Exit {
    unsigned index;
    bool is_preceded;
    bool can_overtake;  // Among the filters of one priority, the newest runs first.
  };
  std::vector<Exit> exits;
  for (const std::set<unsigned>* ways : {&v4.usual_exits, &v6.usual_exits, &v4.exits, &v6.exits}) {
    for (const unsigned index : *ways) {
      const auto device = devices.find(index);
      if (index == tun || device == devices.end() || device->second.is_loopback) continue;
      if (std::ranges::count(exits, index, &Exit::index) > 0) continue;
      const std::vector<TcFilter> filters = netlink_.list_egress_filters(index);
      const auto own = std::ranges::find(filters, kFilterHandle, &TcFilter::handle);
      const bool is_preceded = own != filters.end() && own != filters.begin();
      exits.push_back({index, is_preceded, is_preceded && own->priority == filters.front().priority});
    }
  }
  std::ranges::stable_partition(exits, &Exit::is_preceded);
  const std::span<const Exit> chosen = std::span(exits).first(std::min(exits.size(), kMostLinks));
  std::erase_if(links_,
                [&](const auto& one) { return std::ranges::count(chosen, one.first, &Exit::index) == 0; });
  for (const Exit& exit : chosen) {
    if (!links_.contains(exit.index))
      links_.emplace(exit.index, attach_before_tc(exit.index, programs_.program("leaving_first")));
  }
  std::string fault;
  for (const Exit& exit : exits) {
    const auto link = links_.find(exit.index);
    if (!exit.is_preceded || (link != links_.end() && link->second)) continue;
    const std::string& name = devices.at(exit.index).name;
    if (exit.can_overtake) {
      detach_tc(exit.index, TcHook::kEgress);
      attach_tc(exit.index, TcHook::kEgress, programs_.program("leaving"), name);
    } else {
      fault =
          fmt::format("another tc filter on {} runs before the agent's: give it a priority above 8", name);
    }
  }
  return fault;
}

}  // namespace ff
