// If each of a process's threads had programs of its own, a packet would try them in turn. So one set is
// loaded, by the first thread that needs it, and each thread has its part of the maps. Any thread may call
// these functions. They may take milliseconds, and throw if the kernel refuses.
#pragma once

#include <mutex>

#include "fabric/admission/flood_guard.h"
#include "fabric/offload/lent_routes.h"
#include "io/bpf_object.h"
#include "io/devices.h"
#include "io/tun.h"
#include "kernel/forwarder_maps.h"

namespace ff {

class ForwarderPrograms {
 public:
  // The programs can read it for as long as it lives.
  using Table = std::shared_ptr<const RouteTable>;

  explicit ForwarderPrograms(uint16_t threads = 1) : threads_(threads) {}

  // It has no table yet.
  RouteMemory memory_of(uint16_t thread);
  // `generation` counts a thread's tables, of which two may live at once.
  Table make_table(uint16_t thread, uint32_t generation, size_t slots);
  // In place of any earlier programs. Returns the device's index.
  unsigned attach(const TunDevice& tun);
  // `place` is that of the card with this index.
  void attach_to_card(const Descriptor& place, unsigned card);
  // Puts a program at the other Ethernet cards that players come by, if the kernel has a hook that ends with
  // the process.
  void guard_cards(const std::map<unsigned, Device>& devices);
  BpfObject& object();

  // These are quick, and are for a thread that has its memory. It has read `packet` from its queue.
  SieveMemory sieve_of(uint16_t thread) const;
  void note_flood(uint16_t thread, bool is_flooded) const;
  void note_reader(uint16_t thread, Bytes packet) const;

 private:
  const uint16_t threads_;
  std::mutex mutex_;
  Inheritance none_;
  std::unique_ptr<BpfObject> object_;
  bpf::ThreadChoice* choice_ = nullptr;
  bpf::Cards* cards_ = nullptr;
  std::map<unsigned, std::optional<Descriptor>> guarded_cards_;
  std::span<SlotsControl> controls_;
  std::span<TunnelSource> sources_;
  std::span<LentHost> hosts_;
  KernelRules rules_;
  std::span<FloodSieve> sieves_;
  std::span<ShedTuples> shed_tuples_;
  std::span<GuardedAddresses> guarded_;
};

}  // namespace ff
