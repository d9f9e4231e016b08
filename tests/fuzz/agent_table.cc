// An agent that starts on a damaged table refuses it, or runs. The input is laid over a good table with XOR.
#include "fabric/base/timing.h"
#include "fabric/tables/hold_table.h"
#include "tests/fuzz/fuzz.h"
#include "tests/fuzz/small_fabric.h"

namespace ff::fuzzing {
namespace {

TableMemory good_table(const Settings& settings, NodeId owner) {
  TableMemory memory;
  HoldTable table(memory.bytes, settings, {.owner = owner, .fenced_at = kStart + kFenceAfter});
  const Hasher hasher(settings.keys.hash_seed, settings.shards);
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    const Flow flow{{IpAddress::v4(0xc0000202), 1000}, {settings.services[0].addresses[0], 7}, protocol};
    table.add(hasher.key(flow), 0, to_seconds(kStart + 10s))->state = Hold::State::kOpen;
  }
  return memory;
}

}  // namespace

void fuzz(Bytes input) {
  const Settings settings = small_settings();
  const NodeInfo self = node_info(4);
  TableMemory memory = good_table(settings, self.id);
  std::ranges::transform(memory.bytes, input, memory.bytes.begin(), std::bit_xor{});

  Unplugged ports;
  std::optional<Agent> agent;
  try {
    agent.emplace(settings, self, memory.bytes, ports, kStart);
  } catch (const std::runtime_error&) {
    return;
  }
  agent->set_backends({{}});
  for (Time now = kStart; now < kStart + 2 * kFenceAfter; now += 5s) {
    agent->tick(now);
    require(agent->status().holds <= settings.max_flows, "the table holds no more than max_flows");
  }
}

}  // namespace ff::fuzzing
