#include "control/admin/busiest.h"

#include <algorithm>

namespace ff {
namespace {

// Those that are among the first by either measure.
nlohmann::json busiest_by(const HostSample& sample, std::string (*name_of)(const SampledFlow&)) {
  constexpr size_t kKept = 32;
  using Weights = std::array<double, 2>;
  std::map<std::string, Weights> sums;
  for (const SampledFlow& one : sample.holds) sums[name_of(one)][0] += one.stands_for;
  for (const SampledFlow& one : sample.packets) sums[name_of(one)][1] += one.stands_for;
  std::vector<std::pair<std::string, Weights>> rows(sums.begin(), sums.end());
  nlohmann::json kept = nlohmann::json::object();
  for (const size_t measure : {0, 1}) {
    std::ranges::sort(rows, std::greater(), [&](const auto& row) { return row.second[measure]; });
    for (const auto& [name, weights] : std::span(rows).first(std::min(rows.size(), kKept)))
      kept[name] = {{"connections", weights[0]}, {"packets_per_s", weights[1]}};
  }
  return kept;
}

}  // namespace

nlohmann::json busiest_json(const HostSample& sample) {
  return {{"addresses",
           busiest_by(sample, [](const SampledFlow& one) { return subscriber_of(one.client).to_string(); })},
          {"ports", busiest_by(sample, [](const SampledFlow& one) { return one.service.to_string(); })}};
}

}  // namespace ff
