// The agent's programs at the head of a device's tcx lists, where nothing can hide a packet from them.
//
// They outlive the process, and the kernel shows the next agent only their ids. So each is also held by a
// filter on the TUN device, in a chain that no packet enters, with its id for a handle.
#pragma once

#include "io/netlink.h"
#include "io/tcx.h"

namespace ff {

class TcxHooks {
 public:
  // Whose programs a device has. Those of a process that has begun to succeed us count as ours.
  struct Found {
    bool ours = false;
    bool ours_at_ingress = false;
    bool earlier = false;  // An earlier agent's.
    bool others = false;
    bool are_ours_first = true;
  };

  explicit TcxHooks(const BpfObject& programs);

  // Before each round of the calls below. False if the kernel has no tcx.
  bool look(unsigned tun);
  Found find(unsigned index);
  void hook(unsigned index, TcHook hook);
  void remove_earlier(unsigned index) const;
  void unhook(unsigned index) const;
  // After a round that has called find() for every device. It lets go of earlier programs that none has.
  void release_unused();
  bool is_an_agents_tun(unsigned index) { return !netlink_.list_held_programs(index).empty(); }

  static void remove_all(unsigned tun);

 private:
  bool is_ours(uint32_t id);

  const BpfObject& programs_;
  std::map<TcHook, uint32_t> own_;
  Netlink netlink_;
  unsigned tun_ = 0;
  bool is_starting_ = true;
  std::set<uint32_t> held_;
  std::set<uint32_t> earlier_;
  std::set<uint32_t> found_;  // In this round.
};

}  // namespace ff
