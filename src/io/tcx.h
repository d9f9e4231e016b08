// From Linux 6.6 on, each of a device's two hooks has a list of programs that run ahead of all its tc
// filters, and need no qdisc. The kernel can take tens of milliseconds over each change of a list.
#pragma once

#include "io/bpf_object.h"

namespace ff {

// That of a program or a map. No other of its kind has it while it lives.
uint32_t bpf_id_of(int descriptor);
// Empty without CAP_SYS_ADMIN.
std::string name_of_program(uint32_t id);

struct TcxList {
  // The programs' ids, in their order. Nothing if the kernel has no such lists, or the device has gone.
  std::optional<std::vector<uint32_t>> read() const;
  // It stays when the process ends. Throws if the kernel refuses.
  void put_first(int program) const;
  // The same until the descriptor is closed. Nothing if the kernel cannot.
  std::optional<Descriptor> link_first(int program) const;
  void remove(uint32_t id) const;

  unsigned device = 0;
  TcHook hook = TcHook::kIngress;
};

}  // namespace ff
