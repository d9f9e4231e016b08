// Blocks come from etcd and end with time, and limits come with the services. Most fabrics have neither, and
// must not pay for them. This compiles both, whenever they change, into what a packet can be judged by.
#pragma once

#include <memory>

#include "fabric/base/live_services.h"
#include "fabric/limits/packet_rules.h"
#include "membership/block.h"
#include "packet/parse.h"
#include "table/zeroed_array.h"

namespace ff {

class Rules {
 public:
  Rules(const Settings& settings, const LiveServices& live)
      : services_(settings.services), live_(live), checkpoint_{.seed = remix(settings.keys.hash_seed)} {
    compile(nullptr, Time{});  // A packet may come before the first tick.
  }

  // `blocks` may be null.
  void follow(const std::shared_ptr<const Blocks>& blocks, Time now) {
    if (blocks != blocks_ || now >= compile_at_ || lists_seen_ != live_.lists()) compile(blocks, now);
  }

  bool judges_packets() const { return judges_packets_; }
  Policed judge(const Packet& packet, Time now);
  bool blocks(const Flow& flow) const { return has_blocks_ && is_blocked(flow); }
  // No block has begun or ended since.
  Time blocks_changed_at() const { return blocks_changed_at_; }
  // Whether any service has a limit that its new flows may meet.
  bool limits_flows() const { return limits_flows_; }
  bool counts_addresses() const { return counts_addresses_; }
  bool shares_tables() const { return shares_tables_; }

  // For the kernel's copy. The first changes whenever the others may have.
  uint64_t edition() const { return edition_; }
  uint64_t seed() const { return checkpoint_.seed; }
  const PacketRules& packet_rules() const { return packet_rules_; }
  std::span<const ServiceRange> ranges() const { return ranges_; }

 private:
  void compile(const std::shared_ptr<const Blocks>& blocks, Time now);
  RangeList compile_blocks(Time now);
  void compile_services();
  bool is_blocked(const Flow& flow) const;
  auto range_at() const {
    return [this](uint32_t index) { return &ranges_[index]; };
  }

  bool judges_packets_ = false;
  bool has_blocks_ = false;
  bool limits_flows_ = false;
  bool counts_addresses_ = false;
  bool shares_tables_ = false;
  const std::vector<Service>& services_;
  const LiveServices& live_;
  uint64_t lists_seen_ = 0;
  std::shared_ptr<const Blocks> blocks_;
  Time compile_at_ = Time::min();
  Time blocks_changed_at_ = Time::min();
  uint64_t edition_ = 0;
  PacketRules packet_rules_{};
  std::vector<ServiceRange> ranges_;
  ZeroedArray<RateBuckets, RateBuckets::kRows> buckets_;
  Checkpoint checkpoint_;
};

}  // namespace ff
