#include "fabric/base/counters.h"

#include <algorithm>

#include "wire/archive.h"

namespace ff {

std::vector<std::optional<Counter>> carry_counter_names(Archive& archive) {
  std::vector<std::pair<std::string, std::string>> names;
  for (const CounterName& name : kCounterNames) names.emplace_back(name.family, name.cause);
  archive(names);
  std::vector<std::optional<Counter>> own;
  for (const auto& [family, cause] : names) {
    const auto* found = std::ranges::find(kCounterNames, CounterName{family, cause});
    own.emplace_back();
    if (found != kCounterNames.end()) own.back() = static_cast<Counter>(found - kCounterNames.begin());
  }
  return own;
}

void Counters::serialize(Archive& archive) {
  const Counters before = std::exchange(*this, {});
  for (const std::optional<Counter> counter : carry_counter_names(archive)) {
    uint64_t value = counter ? before[*counter] : 0;
    std::map<ServiceId, uint64_t> parts;
    for (const auto& [which, count] : before.by_service) {
      if (which.second == counter) parts[which.first] = count;
    }
    archive(value, parts);
    if (!counter) continue;
    add(*counter, value);
    for (const auto& [service, count] : parts) by_service[{service, *counter}] = count;
  }
}

}  // namespace ff
