// Which of the host's devices get the agent's programs, and in which way. Tcx disturbs no packet and nobody's
// qdisc, and nothing hides it, but it is slow to change. So a starting agent, whose players wait, makes do
// with filters wherever those serve.
#pragma once

#include "host/filter_hooks.h"
#include "host/tcx_hooks.h"
#include "host/ways_out.h"

namespace ff {

class DeviceHooks {
 public:
  // `own` is the address of the fabric's socket. A successor shares its maps with the programs that it finds.
  DeviceHooks(const BpfObject& programs, const HookTests& tests, const IpAddress& own, bool is_successor)
      : tests_(tests),
        own_(own),
        is_successor_(is_successor),
        filters_(programs, tests),
        tcx_(programs),
        departed_(programs.map<uint32_t, bool>("departed_map")) {}

  // Returns a fault, or nothing. Throws if the usual route's replies would pass unseen.
  std::string restore(const TunDevice& tun, unsigned tun_index, const WayOut& v4, const WayOut& v6,
                      const std::map<unsigned, Device>& devices);

  static void remove(const std::string& tun_name);

 private:
  // The most urgent first.
  enum class Role : uint8_t {
    kUplink,   // It has the usual route.
    kFabric,   // It has the address that the tunnels lead to.
    kExit,     // Some other route leads to players by it.
    kNetwork,  // It has an address, as a bridge for containers does.
    kGuest,    // It leads to no player, but may lead to a container.
    kNone,
  };

  // What holds for one call of restore().
  struct Round {
    bool has_tcx = false;
    bool forwards = false;
    std::set<unsigned> with_ingress_qdisc;
    Time ends{};  // What can wait is then left for the next.
    size_t uplinks = 0;
    bool has_hooked_all = true;
    std::string fault{};
  };

  void note_departures(const std::map<unsigned, Device>& devices);
  Role role_of(unsigned index, const Device& device, const WayOut& v4, const WayOut& v6, const Round& round);
  bool needs_tcx(unsigned index, const TcxHooks::Found& found, const Round& round);
  void hook(unsigned index, const Device& device, Role role, Round& round);
  void hook_by_filters(unsigned index, const Device& device, Role role, Round& round);
  bool is_guest_due(unsigned index, const Device& device, const TcxHooks::Found& found);
  void dismiss_earlier(const std::map<unsigned, Device>& devices);

  const HookTests& tests_;
  const IpAddress own_;
  const bool is_successor_;
  FilterHooks filters_;
  TcxHooks tcx_;
  BpfMap<uint32_t, bool> departed_;
  Netlink netlink_;
  std::set<unsigned> present_;
  std::set<unsigned> found_at_start_;
  std::map<unsigned, Time> guests_;  // When each is to get its filters.
  bool has_looked_ = false;
  bool has_dismissed_ = false;
};

}  // namespace ff
