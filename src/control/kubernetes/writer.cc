#include "control/kubernetes/writer.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

namespace ff::kubernetes {

void Writer::want(const std::string& pod, const std::vector<ApiWrite>& writes) {
  std::vector<Wanted> before = std::exchange(wanted_[pod], {});
  for (const ApiWrite& write : writes) {
    const auto known = std::ranges::find(before, write, &Wanted::write);
    wanted_[pod].push_back(known != before.end() ? std::move(*known) : Wanted{write});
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
      calls += wanted.call ? 1 : 0;
      if (!wanted.call && wanted.due <= now) due.push_back(&wanted);
    }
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
  wanted.due = is_taken ? Time::max() : now + wanted.pause;
}

void Writer::send(Wanted& wanted) {
  auto [path, body, is_patch] = wanted.write;
  if (!is_patch)
    body["firstTimestamp"] = body["lastTimestamp"] =
        fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)));
  wanted.call = is_patch ? api_.patch(path, body) : api_.create(path, body);
}

}  // namespace ff::kubernetes
