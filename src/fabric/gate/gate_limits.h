// One address, or one service, must not take all of a host's table. This says which new connections the gate
// turns away for that reason. It is asked about no open one, so it evicts nothing and delays no moved player.
#pragma once

#include "fabric/gate/address_census.h"
#include "fabric/limits/crowding.h"
#include "fabric/placement/backends.h"

namespace ff {

size_t holds_of_service(const HoldTable& table, const Backends& backends, ServiceId service);

class GateLimits {
 public:
  GateLimits(const Knowledge& node, HoldTable& table, const Backends& backends)
      : node_(node), table_(table), backends_(backends) {}

  // The tighter of the bounds on this protocol's holds.
  TableUse use_by(Protocol protocol) const {
    const TableUse all{table_.size(), node_.settings.max_flows};
    // Ended UDP flows keep their holds, and must leave room for TCP.
    const TableUse udp{table_.udp_size(), all.capacity - all.capacity / 16};
    return protocol == Protocol::kUdp && udp.free() < all.free() ? udp : all;
  }

  // `hold` is the tuple's, or null.
  bool refuses(const Packet& first, const Hold* hold) {
    to_count_.reset();
    to_charge_.reset();
    return (hold == nullptr && use_by(first.flow.protocol).is_crowded() && crowds_others_out(first.flow)) ||
           (node_.rules.limits_flows() && meets_a_limit(first, hold));
  }
  // The packet that was last asked about has been admitted.
  void on_admitted(const Hold& hold) {
    if (to_count_) census_.add(hold, *to_count_);
    if (to_charge_) charge(openings_[to_charge_->name]);
  }
  // The unconfirmed holds of a few noisy addresses, which are no reason to make this client wait.
  size_t unconfirmed_of_noisy(const Flow& flow);

  Time tick() { return census_.tick(); }
  TableStatus status();
  std::vector<SampledFlow> some_holds();

 private:
  struct Charge {
    uint64_t name;
    uint32_t gap_ns;
  };

  // Takes the token of `to_charge_`. False if there is none.
  bool charge(RateBuckets& row) const;
  bool crowds_others_out(const Flow& flow);
  bool meets_a_limit(const Packet& first, const Hold* hold);
  bool has_its_share(ServiceId service) const;
  void draw(absl::FunctionRef<void(const Hold&)> take);
  const TableSample& refreshed(TableSample& sample, absl::FunctionRef<bool(const Hold&)> is_wanted);
  const TableSample& sample_of_all();

  const Knowledge& node_;
  HoldTable& table_;
  const Backends& backends_;
  std::optional<uint64_t> to_count_;
  std::optional<Charge> to_charge_;
  AddressCensus census_{node_, table_};
  ZeroedArray<RateBuckets, RateBuckets::kRows> openings_;
  uint64_t draws_ = 0;
  TableSample all_{node_.services, node_.rules};
  TableSample unconfirmed_tcp_{node_.services, node_.rules};
  TableSample unconfirmed_udp_{node_.services, node_.rules};
};

}  // namespace ff
