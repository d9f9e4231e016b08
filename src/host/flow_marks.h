// A host may route a container's replies by its connection's mark. Netfilter tracks such a TCP connection
// only through its handshake, so the mark cannot be learnt again.
#pragma once

#include "host/flow_file.h"

namespace ff {

struct FlowMark {
  bool operator==(const FlowMark&) const = default;

  uint32_t mark = 0;
  bpf::Exit exit{};
};

using FlowMarks = FlowFile<FlowMark>;
static_assert(sizeof(FlowMarks::Record) == 68);

}  // namespace ff
