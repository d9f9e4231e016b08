#include "fabric/gate/gate_limits.h"

namespace ff {

size_t holds_of_service(const HoldTable& table, const Backends& backends, ServiceId service) {
  size_t holds = 0;
  for (size_t backend = 0; backend < backends.count(); ++backend)
    holds += backends.service_of(backend) == service ? table.sizes_by_backend()[backend] : 0;
  return holds;
}

// One record by chance from each of many equal stretches.
void GateLimits::draw(absl::FunctionRef<void(const Hold&)> take) {
  const std::span<const Hold> records = table_.records();
  const size_t count = std::min(records.size(), TableSample::kWanted);
  for (size_t stretch = 0; stretch < count; ++stretch) {
    const uint64_t chance = remix(node_.hasher.seed() + draws_++) % records.size();
    const Hold& hold = records[(stretch * records.size() + chance) / count];
    if (hold.id != HoldId::kNone) take(hold);
  }
}

std::vector<SampledFlow> GateLimits::some_holds() {
  const double each = std::max(static_cast<double>(table_.records().size()) / TableSample::kWanted, 1.0);
  std::vector<SampledFlow> some;
  draw([&](const Hold& hold) { some.push_back({hold.flow.client.address, hold.flow.service, each}); });
  return some;
}

const TableSample& GateLimits::refreshed(TableSample& sample,
                                         absl::FunctionRef<bool(const Hold&)> is_wanted) {
  sample.refresh(node_.now(), [&] {
    draw([&](const Hold& hold) {
      if (is_wanted(hold)) sample.add(hold.flow);
    });
    return TableSample::kWanted;
  });
  return sample;
}

const TableSample& GateLimits::sample_of_all() {
  return refreshed(all_, [](const Hold& /*any*/) { return true; });
}

bool GateLimits::crowds_others_out(const Flow& flow) {
  return sample_of_all().of_address(flow.client.address, table_.size()) > use_by(flow.protocol).free();
}

size_t GateLimits::unconfirmed_of_noisy(const Flow& flow) {
  const auto is_alike = [&](const Hold& hold) {
    return hold.flow.protocol == flow.protocol && hold.unconfirmed();
  };
  return refreshed(flow.is_tcp() ? unconfirmed_tcp_ : unconfirmed_udp_, is_alike)
      .of_others(flow.client.address, table_.unconfirmed(flow));
}

bool GateLimits::has_its_share(ServiceId service) const {
  const double share = node_.settings.services[service].limits.table_share;
  const auto most = static_cast<size_t>(share * static_cast<double>(node_.settings.max_flows));
  return share != 1 && table_.size() >= most && holds_of_service(table_, backends_, service) >= most;
}

bool GateLimits::meets_a_limit(const Packet& first, const Hold* hold) {
  const std::optional<ServiceId> id = node_.services.find(first.flow);
  if (!id || (hold != nullptr && (!first.flow.is_tcp() || hold->has_seen_syn(first.seq)))) return false;
  if (hold == nullptr && has_its_share(*id)) return true;
  const Service& service = node_.settings.services[*id];
  const Limits& limits = service.limits;
  const uint64_t name = census_.name_of(first.flow, *id);
  if (limits.flows_per_address != 0 && (hold == nullptr || !census_.is_live(*hold, service))) {
    if (census_.count(name) >= limits.flows_per_address) return true;
    to_count_ = name;
  }
  if (limits.new_flows_per_second == 0) return false;
  // The packet may yet be dropped, and its ingress send it again. So only its admission uses the token up.
  to_charge_ = {name, RateBuckets::gap_ns_for(limits.new_flows_per_second)};
  RateBuckets trial = openings_[name];
  return !charge(trial);
}

bool GateLimits::charge(RateBuckets& row) const {
  return row.take(to_charge_->name, to_charge_->gap_ns, SlotTime::ns_of(node_.now()));
}

TableStatus GateLimits::status() {
  const TableUse use = use_by(Protocol::kUdp);
  return use.is_crowded() ? sample_of_all().status(table_.size(), use) : TableStatus{};
}

}  // namespace ff
