#include "fabric/offload/traffic_meter.h"

namespace ff {

static_assert(TrafficCounts::kServices == kMaxServices);

// It may have counted for an earlier agent.
TrafficMeter::TrafficMeter(const Knowledge& node, TrafficCounts* of_kernel)
    : node_(node), of_kernel_(of_kernel) {
  take_from_kernel();
  own_->by_core.front() = {};
}

// The kernel's counts are never cleared, or a quiet core would not reach its next sample.
void TrafficMeter::take_from_kernel() {
  for (size_t service = 0; of_kernel_ != nullptr && service < node_.settings.services.size(); ++service) {
    for (const auto way : {&ServiceTraffic::delivered, &ServiceTraffic::replies}) {
      for (const auto unit : {&Volume::packets, &Volume::bytes}) {
        uint64_t sum = 0;
        for (const auto& of_core : of_kernel_->by_core) sum += load_once(of_core[service].*way.*unit);
        own_->by_core.front()[service].*way.*unit += sum - std::exchange(taken_[service].*way.*unit, sum);
      }
    }
  }
}

std::vector<ServiceTraffic> TrafficMeter::totals() {
  take_from_kernel();
  const auto all = std::span(own_->by_core.front()).first(node_.settings.services.size());
  return {all.begin(), all.end()};
}

std::vector<SampledFlow> TrafficMeter::recent_packets() const {
  constexpr Duration kWindow = 5s;
  const auto age_of = [now = node_.now()](const PacketSample& one) {
    return now - SlotTime::time_of(one.at, now);
  };
  std::vector<SampledFlow> recent;
  for (const TrafficCounts* counts : {own_.get(), of_kernel_}) {
    if (counts == nullptr) continue;
    const uint64_t sampled = load_once(counts->sampled);
    const auto samples = std::span(counts->samples).first(std::min<size_t>(sampled, TrafficCounts::kSamples));
    // A busy host's ring reaches back less far.
    const Duration window =
        sampled > samples.size()
            ? std::clamp<Duration>(age_of(samples[sampled % samples.size()]), 1ms, kWindow)
            : kWindow;
    const double each = PacketSample::kOneIn / std::chrono::duration<double>(window).count();
    for (const PacketSample& one : samples) {
      if (age_of(one) <= window) recent.push_back({one.client, one.service, each});
    }
  }
  return recent;
}

}  // namespace ff
