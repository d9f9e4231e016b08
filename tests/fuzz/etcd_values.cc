// Values in etcd are refused, or give a membership that a forwarder can run with. Each line of the input is
// a key, a space and a value; with no value the key is deleted.
#include <absl/strings/str_split.h>

#include "control/registry/mirror.h"
#include "control/services/record.h"
#include "tests/fuzz/fuzz.h"
#include "tests/fuzz/small_fabric.h"

namespace ff::fuzzing {

void fuzz(Bytes input) {
  Config config{.sites = {"a", "b", "c"}, .settings = small_settings()};
  config.settings.shards = kShards;
  const KeySpace keys(config);
  Mirror mirror(config);
  const NodeInfo self = node_info(1);
  uint32_t revision = 1;
  mirror.apply({keys.forwarder(self.site, 0), encode(Registration{self}), EtcdRevision{revision}});
  Unplugged ports;
  Forwarder forwarder(config.settings, self, mirror.snapshot(), ports, kStart);

  const std::vector<std::string> lines = absl::StrSplit(std::string(as_text(input)), '\n');
  for (const std::string& line : lines) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(line, absl::MaxSplits(' ', 1));
    const etcd::Entry entry{keys.all() + parts.first, parts.second, EtcdRevision{++revision},
                            parts.second.empty()};
    try {
      if (entry.key == keys.service_answer()) decode_service_answer(entry);
      if (entry.key == keys.services()) {
        const ServiceRecord record = decode_services(entry);
        forwarder.services().set(
            record.is_applied() ? record.in_force.services : config.settings.services,
            {record.version, record.is_applied(), record.proposed.services, record.step});
      }
      entry.key == keys.fabric() ? check_fits(config, decode_fabric(entry)) : mirror.apply(entry);
    } catch (const Refused&) {
      return;
    }
  }
  mirror.reach(EtcdRevision{revision});
  const std::shared_ptr<const Membership> membership = mirror.snapshot();
  membership->pick_host(0, revision, [](NodeId) { return true; });
  forwarder.on_membership(membership, kStart);
  forwarder.tick(kStart);
  require(forwarder.status().seats <= kShards, "there is at most one seat a shard");
}

}  // namespace ff::fuzzing
