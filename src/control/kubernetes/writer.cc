#include "control/kubernetes/writer.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

namespace ff::kubernetes {

// A patch that is on its way is waited for, or it could land after the next.
void Writer::want(const std::string& pod, const std::vector<ApiWrite>& writes) {
  std::vector<Wanted>& all = wanted_[pod];
  std::vector<Wanted> before = std::exchange(all, {});
  for (Wanted& old : before) {
    if (!old.write.is_patch || old.due == Time::max() || std::ranges::count(writes, old.write) > 0) continue;
    old.is_outdated |=
        !old.write.is_unseen || std::ranges::count(writes, old.write.path, &ApiWrite::path) > 0;
    if (old.call || !old.is_outdated) all.push_back(std::exchange(old, {}));
  }
  for (const ApiWrite& write : writes) {
    const auto known = std::ranges::find(before, write, &Wanted::write);
    all.push_back(known != before.end() ? std::move(*known) : Wanted{write});
    all.back().is_outdated = false;
  }
}

void Writer::forget_all_but(const ObjectWatch::Objects& pods) {
  std::erase_if(wanted_, [&](const auto& one) { return !pods.contains(one.first); });
}

void Writer::advance(Time now) {
  constexpr int kMostCalls = 8;
  int calls = 0;
  std::vector<Wanted*> due;
  for (auto& [pod, all] : wanted_) {
    for (Wanted& wanted : all) {
      if (wanted.call && wanted.call->done()) take_answer(wanted, now);
    }
    std::erase_if(all, [](const Wanted& one) { return one.is_outdated && !one.call; });
    if (std::ranges::any_of(all, [](const Wanted& one) { return one.call != nullptr; })) {
      ++calls;
      continue;
    }
    // One that the API server refuses, perhaps for good, does not hold up the others.
    const auto next = std::ranges::find_if(all, [&](const Wanted& one) {
      return one.due <= now || (one.due != Time::max() && !one.was_refused);
    });
    if (next != all.end() && next->due <= now) due.push_back(&*next);
  }
  for (Wanted* wanted : due) {
    if (++calls <= kMostCalls) send(*wanted);
  }
}

void Writer::take_answer(Wanted& wanted, Time now) {
  const Api::Call call = std::move(wanted.call);
  const bool is_taken = call->status() / 100 == 2;
  if (!is_taken && wanted.pause == Duration{})
    spdlog::warn("cannot write {} at the API server: {}", wanted.write.path, call->failure());
  wanted.pause = std::clamp<Duration>(2 * wanted.pause, 250ms, call->was_refused() ? 60s : 4s);
  wanted.was_refused = call->was_refused();
  wanted.due = is_taken ? Time::max() : now + call->retry_after(kLongestRetryAfter).value_or(wanted.pause);
}

void Writer::send(Wanted& wanted) {
  auto [path, body, is_patch, is_unseen] = wanted.write;
  if (!is_patch)
    body["firstTimestamp"] = body["lastTimestamp"] =
        fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)));
  wanted.call = is_patch ? api_.patch(path, body) : api_.create(path, body);
}

}  // namespace ff::kubernetes
