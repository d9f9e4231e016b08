// The agent's programs as tc filters. Every kernel has those, and replaces one at once. But they need a
// clsact qdisc, which keeps out an `ingress` one, and they cannot get ahead of another kind's filter of
// priority 1.
#pragma once

#include "host/hook_tests.h"
#include "io/netlink.h"

namespace ff {

class FilterHooks {
 public:
  FilterHooks(const BpfObject& programs, const HookTests& tests) : programs_(programs), tests_(tests) {}

  // These throw if packets do not reach the filter.
  void hook_tun(const TunDevice& tun, unsigned index, const Device& device);
  void hook(unsigned index, const Device& device);
  // An earlier filter may end the search for some packets only, which no test shows. Throws if one stays.
  void overtake_others(unsigned index, const Device& device);
  void unhook(unsigned index);

  bool has_hooked(unsigned index);
  // Whether another filter runs before ours, or would.
  bool is_preceded(unsigned index);
  void forget_all_but(const std::map<unsigned, Device>& devices);

 private:
  enum class Place : uint8_t { kFirst, kBehindItsEqual, kBehind };

  Place place_at(unsigned index, TcHook hook);
  void attach_and_test(unsigned index, const Device& device, TcHook hook, const char* program,
                       const std::function<bool()>& is_reached);

  const BpfObject& programs_;
  const HookTests& tests_;
  Netlink netlink_;
  std::set<std::pair<unsigned, TcHook>> hooked_;  // By this process: the others may have an older program.
};

inline const char* program_at(TcHook hook) { return hook == TcHook::kIngress ? "arriving" : "leaving"; }

}  // namespace ff
